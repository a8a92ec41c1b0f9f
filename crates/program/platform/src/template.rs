//! The template: an empty, confined process, from which every host process of a sandbox is forked.
//!
//! It is a tiny executable made in memory. It runs a script of host calls that maps the stub, throws
//! away all that `execve` gave it, and gives up its privileges. No program ever runs in it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use zerocopy::{Immutable, IntoBytes};

use crate::error::{Doing, Error, Result};
use crate::layout::{BOARD, BOARD_SIZE, BOOT, BOOT_SCRIPT, HOST_TOP, PAGE, STUB};
use crate::listener::Listener;
use crate::shared::SharedMemory;
use crate::stub::{self, LABELS};
use crate::{filter, frame};

/// The template's own descriptor for the listener, which the supervisor must have it close.
pub(crate) const LISTENER: i32 = 0;

/// Each supervisor's processes run as this user plus its process id: far above any real account.
const FIRST_USER: u64 = 0x5500_0000;

// The executable's five pages: headers and boot code, script, the script's data, stub, vDSO.
const BOOT_CODE: usize = 128;
const SCRIPT_DATA: u64 = BOOT + 2 * PAGE;
const STUB_IN_FILE: u64 = BOOT + 3 * PAGE;
const FILE_SIZE: u64 = 5 * PAGE;

pub(crate) struct Template {
    pub pid: Pid,
    pub pidfd: OwnedFd,
    pub listener: Listener,
}

/// What differs between templates.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub base: u64,
    pub signal_handler: u64,
}

pub(crate) fn start(board: &SharedMemory, plan: Plan) -> Result<Template> {
    let script = Script::for_confinement(plan);
    let mut executable = File::from(memfd_create("stub", MemfdFlags::CLOEXEC).doing("make the stub")?);
    executable.write_all(&script.executable()).doing("write the stub")?;
    let root = removed_folder().doing("make an empty root")?;
    let by_descriptor = |file: &File| format!("/proc/self/fd/{}", file.as_raw_fd());
    let mut child = Command::new(by_descriptor(&executable))
        .arg0("understudy-stub")
        .env_clear()
        .current_dir(by_descriptor(&root))
        .stdin(board.as_fd().try_clone_to_owned().doing("share the board")?)
        .stdout(Stdio::piped())
        .spawn()
        .doing("start the stub")?;
    await_listener(&mut child, &script).inspect_err(|_| {
        let _ = child.kill();
        let _ = child.wait();
    })
}

fn await_listener(child: &mut Child, script: &Script) -> Result<Template> {
    let pid = Pid::from_child(child);
    let pidfd = pidfd_open(pid, PidfdFlags::empty()).doing("watch the stub")?;
    let mut failed_step = Vec::new();
    child.stdout.take().expect("it was piped").read_to_end(&mut failed_step).doing("hear from the stub")?;
    // After closing its output it installs the filter, and from then on can't tell us anything.
    let mut rest = Duration::from_micros(20);
    loop {
        if let Some(status) = child.try_wait().doing("watch the stub")? {
            let step = failed_step.first().map_or(script.purposes.len() - 1, |&step| step.into());
            let cause = io::Error::from_raw_os_error(status.code().ok_or(Error::Killed)?);
            return Err(Error::Host { action: script.purposes[step], cause });
        }
        match pidfd_getfd(&pidfd, LISTENER, PidfdGetfdFlags::empty()) {
            Ok(listener) if failed_step.is_empty() => {
                return Ok(Template { pid, pidfd, listener: Listener::new(listener) });
            }
            Ok(_) | Err(rustix::io::Errno::BADF | rustix::io::Errno::SRCH) => {}
            Err(cause) => return Err(cause).doing("hand over the stub's listener"),
        }
        std::thread::sleep(rest);
        rest = (rest * 2).min(Duration::from_millis(2));
    }
}

/// A folder that has been removed holds nothing, and nothing can be made in it.
fn removed_folder() -> io::Result<File> {
    File::open(tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?.path())
}

/// Whether we can become any user. Otherwise a user namespace gives the privileges that confinement takes.
fn is_real_root() -> bool {
    let has_all_users = |map: String| map.contains("4294967295");
    rustix::process::geteuid().is_root()
        && std::fs::read_to_string("/proc/self/uid_map").is_ok_and(has_all_users)
}

#[derive(Default)]
struct Script {
    /// Each step is its own index, a call's number, and six arguments.
    steps: Vec<[u64; 8]>,
    purposes: Vec<&'static str>,
    data: Vec<u8>,
}

impl Script {
    fn for_confinement(plan: Plan) -> Self {
        let mut script = Self::default();
        script.empty_memory();
        script.catch_signals(plan.signal_handler);
        script.give_up_privileges();
        script.trap_everything(plan.base);
        script
    }

    fn empty_memory(&mut self) {
        let end = BOOT + FILE_SIZE;
        self.call("unmap the host's vDSO and stack", libc::SYS_munmap, &[end, HOST_TOP - end]);
        let fixed = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as u64;
        self.call("move the stub", libc::SYS_mremap, &[STUB_IN_FILE, 2 * PAGE, 2 * PAGE, fixed, STUB]);
        let (read, shared) = (libc::PROT_READ as u64, (libc::MAP_SHARED | libc::MAP_FIXED) as u64);
        self.call("map the board", libc::SYS_mmap, &[BOARD, BOARD_SIZE, read, shared, 0, 0]);
        // One fault would make a whole huge page writable, and the fault log would name only one page of it.
        self.call("refuse huge pages", libc::SYS_prctl, &[libc::PR_SET_THP_DISABLE as u64, 1]);
        let name = self.constant(b"understudy-stub\0");
        self.call("name the stub", libc::SYS_prctl, &[libc::PR_SET_NAME as u64, name]);
    }

    fn catch_signals(&mut self, handler: u64) {
        const SA_RESTORER: i32 = 0x0400_0000;
        let everything = self.constant(&u64::MAX);
        self.call("block signals", libc::SYS_rt_sigprocmask, &[libc::SIG_SETMASK as u64, everything, 0, 8]);
        // The handler blocks nothing, so that it can go back to the program without a host call.
        let flags = (libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER | SA_RESTORER) as u64;
        let action = self.constant(&[handler, flags, LABELS.signal_return, 0]);
        for signal in frame::CAUGHT {
            self.call("catch a signal", libc::SYS_rt_sigaction, &[signal as u64, action, 0, 8]);
        }
    }

    fn give_up_privileges(&mut self) {
        const CAPABILITIES_VERSION_3: u32 = 0x2008_0522;
        let is_root = is_real_root();
        // A new network namespace takes locks that the whole host shares, for which a takeover must not wait. In
        // a replica's jail there is no privilege to join a ready one, so there the filter alone keeps sockets away.
        let is_jailed = !is_root && rustix::process::getpid().is_init();
        let network = if is_jailed { 0 } else { libc::CLONE_NEWNET };
        let namespaces = network | if is_root { 0 } else { libc::CLONE_NEWUSER };
        self.call(
            "make empty namespaces (are user namespaces allowed?)",
            libc::SYS_unshare,
            &[namespaces as u64],
        );
        let here = self.constant(b".\0");
        self.call("enter an empty root", libc::SYS_chroot, &[here]);
        let zeros = self.constant(&[0u64; 3]);
        if !is_jailed {
            self.call("forbid core dumps", libc::SYS_setrlimit, &[libc::RLIMIT_CORE.into(), zeros]);
        }
        if is_root {
            let user = FIRST_USER + u64::from(std::process::id());
            self.call("drop groups", libc::SYS_setgroups, &[0, 0]);
            self.call("change group", libc::SYS_setresgid, &[user; 3]);
            self.call("change user", libc::SYS_setresuid, &[user; 3]);
        }
        // Signals from a terminal are for the supervisor to pass on.
        self.call("leave the supervisor's process group", libc::SYS_setpgid, &[0, 0]);
        let header = self.constant(&[CAPABILITIES_VERSION_3, 0]);
        self.call("drop capabilities", libc::SYS_capset, &[header, zeros]);
        self.call("forbid new privileges", libc::SYS_prctl, &[libc::PR_SET_NO_NEW_PRIVS as u64, 1]);
        // An unprivileged supervisor needs the right to trace it.
        if is_root {
            self.call("forbid tracing", libc::SYS_prctl, &[libc::PR_SET_DUMPABLE as u64, 0]);
        }
        let with_supervisor = [libc::PR_SET_PDEATHSIG as u64, libc::SIGKILL as u64];
        self.call("tie the stub to its supervisor", libc::SYS_prctl, &with_supervisor);
    }

    fn trap_everything(&mut self, base: u64) {
        self.call("close descriptors", libc::SYS_close_range, &[0, u32::MAX.into()]);
        let filter = filter::program(base);
        let instructions = self.constant(filter.as_slice());
        let program = self.constant(&[filter.len() as u64, instructions]);
        let arguments =
            [libc::SECCOMP_SET_MODE_FILTER.into(), libc::SECCOMP_FILTER_FLAG_NEW_LISTENER, program];
        self.call("install a seccomp filter", libc::SYS_seccomp, &arguments);
    }

    fn call(&mut self, purpose: &'static str, number: i64, arguments: &[u64]) {
        let mut step = [self.steps.len() as u64, number as u64, 0, 0, 0, 0, 0, 0];
        step[2..][..arguments.len()].copy_from_slice(arguments);
        self.steps.push(step);
        self.purposes.push(purpose);
    }

    /// Gives the address that the value will have in the template.
    fn constant<T: IntoBytes + Immutable + ?Sized>(&mut self, value: &T) -> u64 {
        let offset = self.data.len().next_multiple_of(8);
        self.data.resize(offset, 0);
        self.data.extend(value.as_bytes());
        SCRIPT_DATA + offset as u64
    }

    fn executable(&self) -> Vec<u8> {
        let mut steps = self.steps.clone();
        steps.push([0, u64::MAX, LABELS.control, 0, 0, 0, 0, 0]);
        let mut file = vec![0; FILE_SIZE as usize];
        let mut put = |address: u64, bytes: &[u8]| {
            file[(address - BOOT) as usize..][..bytes.len()].copy_from_slice(bytes);
        };
        put(BOOT, &elf_headers());
        put(BOOT + BOOT_CODE as u64, stub::boot());
        put(BOOT_SCRIPT, steps.as_bytes());
        put(SCRIPT_DATA, &self.data);
        put(STUB_IN_FILE, stub::code());
        put(STUB_IN_FILE + PAGE, stub::vdso());
        file
    }
}

/// The headers of an executable that is one readable and executable segment.
fn elf_headers() -> Vec<u8> {
    let (header_size, segment_size) = (64u16, 56u16);
    [
        b"\x7fELF\x02\x01\x01\0\0\0\0\0\0\0\0\0",
        [libc::ET_EXEC, libc::EM_X86_64, 1, 0].as_bytes(),
        [BOOT + BOOT_CODE as u64, header_size.into(), 0].as_bytes(),
        [0, 0, header_size, segment_size, 1, 0, 0, 0].as_bytes(),
        [libc::PT_LOAD, libc::PF_R | libc::PF_X].as_bytes(),
        [0, BOOT, BOOT, FILE_SIZE, FILE_SIZE, PAGE].as_bytes(),
    ]
    .concat()
}
