//! No answered write is lost when the host moves a program's pages, or takes them away. Nothing is scrubbed here.
//!
//! On a machine with one memory node, only a process itself can have its private pages moved. So that case is a
//! test of `platform`'s.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;
use std::{io, ptr, thread};

use libtest_mimic::Trial;
use rustix::mm::{MapFlags, ProtFlags};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::counter::{ADDRESS, Counter};
use crate::embedded::run_for;
use crate::hangs::HangGuard;

const PAGES: usize = 512;
const LENGTH: usize = PAGES * abi::PAGE_SIZE as usize;
/// As in `wide_heap.c`.
const FEW_PAGES: usize = 50;
const PRIVATE: &[&str] = &["/counter"];
const SHARED: &[&str] = &["/counter", "shared"];

pub fn all() -> Vec<Trial> {
    crate::trials![
        no_write_is_lost_after_shared_pages_have_moved_during_cuts,
        no_write_is_lost_as_private_pages_become_live_and_are_moved_and_reclaimed,
        no_write_is_lost_if_its_page_is_reclaimed_before_the_cut,
        no_write_is_lost_if_the_host_is_asked_for_a_huge_page_before_the_cut,
        no_write_is_lost_from_a_wide_mapping_whose_pages_are_reclaimed,
        no_write_is_lost_from_a_wide_mapping_whose_log_overruns_and_whose_pages_are_reclaimed,
    ]
}

fn no_write_is_lost_after_shared_pages_have_moved_during_cuts() {
    count_through(SHARED, |counter, host| {
        let (going, ended) = mpsc::channel::<()>();
        let mover =
            thread::spawn(move || host.move_pages_while(|| ended.try_recv() == Err(TryRecvError::Empty)));
        raise_all(counter, "2", || {});
        drop(going);
        mover.join().unwrap();
    });
}

fn no_write_is_lost_as_private_pages_become_live_and_are_moved_and_reclaimed() {
    let on_its_own_thread = thread::spawn(|| {
        let (mut counter, mut rounds) = (Counter::start("sandbox/page_counters.c", PRIVATE), 1..);
        let mut raise = |counter: &mut Counter, before_cut: &dyn Fn()| {
            raise_all(counter, &rounds.next().unwrap().to_string(), before_cut)
        };
        // The second time, the pages begin as the image's.
        for _ in 0..2 {
            raise(&mut counter, &|| {});
            assert!(!HostMapping::find().is_shared);
            let guard = &mut HangGuard::new();
            while !HostMapping::find_if_mapped().is_some_and(|host| host.is_shared) {
                guard.check().unwrap();
                raise(&mut counter, &|| {});
            }
            let host = HostMapping::find();
            raise(&mut counter, &|| host.advise(libc::MADV_PAGEOUT).unwrap());
            let (going, ended) = mpsc::channel::<()>();
            let mover =
                thread::spawn(move || host.move_pages_while(|| ended.try_recv() == Err(TryRecvError::Empty)));
            raise(&mut counter, &|| {});
            drop(going);
            mover.join().unwrap();
            raise(&mut counter, &|| {});
            counter = counter.fail_over();
        }
        raise(&mut counter, &|| {});
    });
    on_its_own_thread.join().unwrap();
}

/// Without swap, the host only unmaps shared pages, and leaves private ones.
fn no_write_is_lost_if_its_page_is_reclaimed_before_the_cut() {
    for command in [PRIVATE, SHARED] {
        count_through(command, |counter, host| {
            raise_all(counter, "2", || host.advise(libc::MADV_PAGEOUT).unwrap())
        });
    }
}

fn no_write_is_lost_if_the_host_is_asked_for_a_huge_page_before_the_cut() {
    for command in [PRIVATE, SHARED] {
        count_through(command, |counter, host| {
            raise_all(counter, "2", || assert!(host.advise(libc::MADV_COLLAPSE).is_err()));
        });
    }
}

fn no_write_is_lost_from_a_wide_mapping_whose_pages_are_reclaimed() {
    write_widely("f", FEW_PAGES);
}

fn no_write_is_lost_from_a_wide_mapping_whose_log_overruns_and_whose_pages_are_reclaimed() {
    write_widely("m", 6000);
}

/// After a write, the host reclaims what it can. The mapping then meets a cut, or is unmapped, or loses its space.
/// Each case has a sandbox of its own, since a later look at the witness would find what an earlier step had lost.
fn write_widely(order: &'static str, pages: usize) {
    const LENGTH: usize = 80 << 20;
    let cases = [("shared", ""), ("shared", "p"), ("shared", "x"), ("inherited", ""), ("inherited", "p")];
    for (heap, ending) in cases {
        let on_its_own_thread = thread::spawn(move || {
            let mut counter = Counter::start("sandbox/wide_heap.c", &["/counter", heap]);
            counter.ask(b"f");
            counter.let_fall_asleep();
            let processes = mapping_widely();
            assert!(!processes.is_empty() || !sandbox::can_track_without_traps().unwrap());

            carry_out_unwatched(&mut counter, order);
            // It refuses a range with gaps, though only after it has done the rest.
            processes.into_iter().for_each(|process| _ = advise(process, LENGTH, libc::MADV_PAGEOUT));
            if !ending.is_empty() {
                carry_out_unwatched(&mut counter, ending);
            }
            counter.commit();
            let expected = (FEW_PAGES + pages).to_string();
            assert_eq!(counter.fail_over().ask(b"c"), expected, "{heap}, and then {ending:?}");
        });
        on_its_own_thread.join().unwrap();
    }
}

/// Ends no epoch, and serves the sandbox so seldom that its logs are not read meanwhile.
fn carry_out_unwatched(counter: &mut Counter, order: &str) {
    let mut guard = HangGuard::new();
    counter.sandbox.give_input(order.as_bytes());
    while !counter.sandbox.has_output() {
        guard.check().unwrap();
        run_for(&mut counter.sandbox, Duration::from_micros(100)).unwrap();
        thread::sleep(Duration::from_millis(15));
    }
    counter.sandbox.take_output().unwrap();
}

/// Raises every counter four times: `disturbed` does the second round, and a failover comes before the last.
fn count_through(command: &'static [&str], disturbed: fn(&mut Counter, HostMapping)) {
    // Host processes are children of the thread that made the sandbox.
    let on_its_own_thread = thread::spawn(move || {
        let mut counter = Counter::start("sandbox/page_counters.c", command);
        raise_all(&mut counter, "1", || {});
        disturbed(&mut counter, HostMapping::find());
        raise_all(&mut counter, "3", || {});
        raise_all(&mut counter.fail_over(), "4", || {});
    });
    on_its_own_thread.join().unwrap();
}

fn raise_all(counter: &mut Counter, expected: &str, before_cut: impl Fn()) {
    let wrong = Vec::from_iter((0..PAGES).filter(|_| counter.ask_and(b".", &before_cut) != expected));
    assert!(wrong.is_empty(), "these counters did not reach {expected}: {wrong:?}");
}

fn advise(process: Pid, length: usize, advice: i32) -> io::Result<()> {
    let process = pidfd_open(process, PidfdFlags::empty()).unwrap();
    let range = libc::iovec { iov_base: ADDRESS as *mut _, iov_len: length };
    // SAFETY: `range` is only read, and its addresses are another process's.
    match unsafe { libc::syscall(libc::SYS_process_madvise, process.as_raw_fd(), &range, 1, advice, 0) } {
        ..0 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

/// The host processes that map more of the heap at once than a mapping that is not wide can.
fn mapping_widely() -> Vec<Pid> {
    let is_wide = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
        Some((ADDRESS..ADDRESS + (80 << 20)).contains(&start) && end - start > 32 << 20)
    };
    let maps_widely = |child: &&str| {
        let maps = fs::read_to_string(format!("/proc/{child}/maps")).unwrap_or_default();
        maps.lines().any(|line| is_wide(line) == Some(true))
    };
    let children = fs::read_to_string("/proc/thread-self/children").unwrap();
    children.split_whitespace().filter(maps_widely).filter_map(|it| Pid::from_raw(it.parse().ok()?)).collect()
}

/// The counters' pages, in the host process.
struct HostMapping {
    process: Pid,
    offset_in_file: u64,
    is_shared: bool,
}

impl HostMapping {
    fn range() -> String {
        format!("{ADDRESS:x}-{:x}", ADDRESS + LENGTH as u64)
    }

    fn find() -> Self {
        Self::find_if_mapped().expect("a host process maps the counters")
    }

    fn find_if_mapped() -> Option<Self> {
        let in_child = |child: &str| {
            let maps = fs::read_to_string(format!("/proc/{child}/maps")).ok()?;
            let mut fields = maps.lines().find(|line| line.starts_with(&Self::range()))?.split(' ');
            let (is_shared, offset) = (fields.nth(1)?.ends_with('s'), fields.next()?);
            let process = Pid::from_raw(child.parse().ok()?)?;
            Some(Self { process, offset_in_file: u64::from_str_radix(offset, 16).ok()?, is_shared })
        };
        let children = fs::read_to_string("/proc/thread-self/children").unwrap();
        children.split_whitespace().find_map(in_child)
    }

    fn advise(&self, advice: i32) -> io::Result<()> {
        advise(self.process, LENGTH, advice)
    }

    /// Maps the same shared pages here, and has the host move them for everyone, as compaction does.
    fn move_pages_while(&self, goes_on: impl Fn() -> bool) {
        const MOVE_ALL: u64 = 4;
        let file =
            File::open(format!("/proc/{}/map_files/{}", self.process.as_raw_pid(), Self::range())).unwrap();
        let flags = MapFlags::SHARED | MapFlags::POPULATE;
        // SAFETY: the host chooses the mapping's address, and nothing here reads it.
        unsafe {
            let at =
                rustix::mm::mmap(ptr::null_mut(), LENGTH, ProtFlags::READ, flags, file, self.offset_in_file)
                    .unwrap();
            while goes_on() {
                let moved =
                    libc::syscall(libc::SYS_mbind, at, LENGTH, libc::MPOL_LOCAL, 0u64, 0u64, MOVE_ALL);
                assert_eq!(moved, 0, "{}", io::Error::last_os_error());
            }
            rustix::mm::munmap(at, LENGTH).unwrap();
        }
    }
}
