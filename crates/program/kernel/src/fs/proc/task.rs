//! The files that describe a process or a thread. See proc_pid(5).

use std::ops::Range;

use abi::{GuestAddr, PAGE_SIZE, Protection, SigSet};
use serde::{Deserialize, Serialize};
use state::Moment;

use self::Generator::{Listed, Whole};
use super::memory::{figures, in_kilobytes};
use super::system::ticks;
use super::{Listing, processors};
use crate::Kernel;
use crate::call::Call;
use crate::clock::Clock;
use crate::file::{Fd, FileId, OpenFlags};
use crate::fs::mounts;
use crate::memory::{Area, Space};
use crate::signal::ANY_THREAD;
use crate::task::{Ids, Life, Limit, Pid, Process, Size, Thread, Tid, Traffic};

/// A process, or one of its threads. It may have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Task {
    pub pid: Pid,
    pub thread: Option<Tid>,
}

/// Makes a file's contents, for a task that exists.
#[derive(Clone, Copy)]
pub(super) enum Generator {
    Whole(fn(&mut Call, Task) -> Vec<u8>),
    /// They can be long.
    Listed(fn(&mut Call, Task, &mut Listing)),
}

/// Name, permissions and contents. Saved state names these by their index, so a new one goes at the end.
pub(super) const FILES: &[(&str, u32, Generator)] = &[
    ("auxv", 0o400, Whole(auxiliary_vector)),
    ("cgroup", 0o444, Whole(|_, _| "0::/\n".into())),
    ("cmdline", 0o444, Listed(command_line)),
    ("comm", 0o644, Whole(|cx, task| [task.name(cx.kernel), b"\n"].concat())),
    ("environ", 0o400, Listed(|cx, task, out| read_memory(cx, task, out, |it| it.environment.clone()))),
    ("limits", 0o444, Whole(limits)),
    ("maps", 0o444, Listed(|cx, task, out| maps(cx.kernel, task, out, |_| String::new()))),
    ("mountinfo", 0o444, Whole(|cx, _| mounts::details(cx).into())),
    ("mounts", 0o444, Whole(|cx, _| mounts::table(cx).into())),
    ("oom_score_adj", 0o644, Whole(|cx, task| format!("{}\n", task.oom_adjustment(cx.kernel)).into())),
    ("smaps", 0o444, Listed(|cx, task, out| maps(cx.kernel, task, out, area_details))),
    ("stat", 0o444, Whole(stat)),
    ("statm", 0o444, Whole(statm)),
    ("status", 0o444, Whole(status)),
    ("coredump_filter", 0o644, Whole(core_dump_filter)),
    ("io", 0o400, Whole(io)),
    ("oom_score", 0o444, Whole(|_, _| "0\n".into())),
    ("wchan", 0o444, Whole(|_, _| "0".into())),
    ("children", 0o444, Whole(children)),
    ("cpuset", 0o444, Whole(|_, _| "/\n".into())),
    ("gid_map", 0o644, Whole(|_, _| SAME_IDS.into())),
    ("numa_maps", 0o444, Listed(numa_maps)),
    ("oom_adj", 0o644, Whole(old_oom_adjustment)),
    ("schedstat", 0o444, Whole(|cx, task| format!("{} 0 0\n", task.run_time(cx).as_nanos()).into())),
    ("setgroups", 0o644, Whole(|_, _| "allow\n".into())),
    ("smaps_rollup", 0o444, Whole(all_areas)),
    ("uid_map", 0o644, Whole(|_, _| SAME_IDS.into())),
];

const SAME_IDS: &str = "         0          0 4294967295\n";
/// What `smaps` says of an area, after its sizes.
const USES_OF_PAGES: &str = "Rss Pss Shared_Clean Shared_Dirty Private_Clean Private_Dirty Referenced Anonymous LazyFree \
    AnonHugePages ShmemPmdMapped FilePmdMapped Shared_Hugetlb Private_Hugetlb Swap SwapPss Locked";

/// By `RLIMIT_*` number, with their units.
const LIMITS: [(&str, &str); 16] = [
    ("cpu time", "seconds"),
    ("file size", "bytes"),
    ("data size", "bytes"),
    ("stack size", "bytes"),
    ("core file size", "bytes"),
    ("resident set", "bytes"),
    ("processes", "processes"),
    ("open files", "files"),
    ("locked memory", "bytes"),
    ("address space", "bytes"),
    ("file locks", "locks"),
    ("pending signals", "signals"),
    ("msgqueue size", "bytes"),
    ("nice priority", ""),
    ("realtime priority", ""),
    ("realtime timeout", "us"),
];

impl Task {
    pub(super) fn process(pid: Pid) -> Task {
        Task { pid, thread: None }
    }

    pub(super) fn thread(pid: Pid, tid: Tid) -> Task {
        Task { pid, thread: Some(tid) }
    }

    pub(super) fn number(self) -> i32 {
        self.thread.map_or(self.pid.0, |tid| tid.0)
    }

    pub(super) fn exists(self, kernel: &Kernel) -> bool {
        match self.thread {
            Some(tid) => kernel.tasks.threads.get(&tid).is_some_and(|thread| thread.pid == self.pid),
            None => kernel.tasks.visible_process(self.pid).is_some(),
        }
    }

    /// The thread itself, or the one that speaks for the process. A zombie has none.
    pub(super) fn speaking_thread(self, kernel: &Kernel) -> Option<Tid> {
        let named = Tid(self.number());
        match self.thread {
            _ if Task::thread(self.pid, named).exists(kernel) => Some(named),
            Some(_) => None,
            None => kernel.tasks.threads_of(self.pid).next(),
        }
    }

    pub(super) fn speaker(self, kernel: &Kernel) -> Option<&Thread> {
        self.speaking_thread(kernel).map(|tid| &kernel.tasks.threads[tid])
    }

    pub(super) fn space(self, kernel: &Kernel) -> Option<&Space> {
        kernel.memory.spaces.get(&self.speaker(kernel)?.space)
    }

    pub(super) fn open_file(self, kernel: &Kernel, fd: Fd) -> Option<FileId> {
        Some(kernel.files.descriptors.get(self.speaker(kernel)?.files, fd)?.file)
    }

    fn record(self, kernel: &Kernel) -> &Process {
        kernel.tasks.visible_process(self.pid).expect("the task exists")
    }

    /// As [`Task::speaker`], for what process 1 has too.
    fn persona(self, kernel: &Kernel) -> Option<&Thread> {
        kernel.tasks.visible_thread(self.speaking_thread(kernel).unwrap_or(Tid(self.number())))
    }

    fn oom_adjustment(self, kernel: &Kernel) -> i16 {
        self.record(kernel).preferences.oom_score_adjustment
    }

    fn run_time(self, cx: &mut Call) -> std::time::Duration {
        cx.read_clock(self.thread.map_or(Clock::Process(self.pid), Clock::Thread))
    }

    fn name(self, kernel: &Kernel) -> &[u8] {
        self.persona(kernel).map_or(&[], |thread| &thread.name)
    }

    fn state(self, kernel: &Kernel) -> &'static str {
        match (self.record(kernel).life, self.speaking_thread(kernel)) {
            _ if self.pid == Pid::INIT => "S (sleeping)",
            (Life::Zombie(_), _) | (_, None) => "Z (zombie)",
            (Life::Stopped, _) => "T (stopped)",
            (Life::Running, Some(tid)) if kernel.waits.is_asleep(tid) => "S (sleeping)",
            // To make its call again after a restore is no wake-up.
            (Life::Running, Some(tid))
                if kernel.waits.is_astray(tid) && kernel.deliverable_to(self.pid, tid).is_empty() =>
            {
                "S (sleeping)"
            }
            (Life::Running, _) => "R (running)",
        }
    }
}

fn auxiliary_vector(cx: &mut Call, task: Task) -> Vec<u8> {
    task.space(cx.kernel).map_or(Vec::new(), |space| space.words(space.auxiliary_vector.as_flattened()))
}

fn command_line(cx: &mut Call, task: Task, out: &mut Listing) {
    match task.pid {
        Pid::INIT => out.text = [task.name(cx.kernel), b"\0"].concat(),
        _ => read_memory(cx, task, out, |space| space.arguments.clone()),
    }
}

/// As far as it can be read.
fn read_memory(cx: &mut Call, task: Task, out: &mut Listing, part: fn(&Space) -> Range<GuestAddr>) {
    let Some(&Thread { space, .. }) = task.speaker(cx.kernel) else { return };
    let Range { start, end } = part(&cx.kernel.memory.spaces[space]);
    let pieces = (out.first::<u64>()..end - start).step_by(PAGE_SIZE as usize).map_while(|done| {
        let mut bytes = vec![0; (end - start - done).min(PAGE_SIZE) as usize];
        cx.kernel.read_memory(cx.host, space, start + done, &mut bytes).ok()?;
        Some((done, bytes))
    });
    out.rows(pieces, |_, bytes| bytes);
}

fn core_dump_filter(cx: &mut Call, task: Task) -> Vec<u8> {
    format!("{:08x}\n", task.record(cx.kernel).preferences.core_dump_filter.unwrap_or(0x33)).into()
}

fn old_oom_adjustment(cx: &mut Call, task: Task) -> Vec<u8> {
    format!("{}\n", (task.oom_adjustment(cx.kernel) * 17 / 1000).min(15)).into()
}

fn children(cx: &mut Call, task: Task) -> Vec<u8> {
    let children = cx.kernel.tasks.children_of(task.pid).filter(|_| task.number() == task.pid.0);
    String::from_iter(children.map(|child| format!("{} ", child.0))).into()
}

/// Nothing reaches a disk by the process's own doing.
fn io(cx: &mut Call, task: Task) -> Vec<u8> {
    let Traffic { read, written } = cx.kernel.tasks.traffic.get(&task.pid).copied().unwrap_or_default();
    let counted = format!(
        "rchar: {}\nwchar: {}\nsyscr: {}\nsyscw: {}\n",
        read.bytes, written.bytes, read.calls, written.calls
    );
    (counted + "read_bytes: 0\nwrite_bytes: 0\ncancelled_write_bytes: 0\n").into_bytes()
}

pub(super) fn descriptor_info(kernel: &Kernel, task: Task, fd: Fd) -> Option<Vec<u8>> {
    let descriptor = kernel.files.descriptors.get(task.speaker(kernel)?.files, fd)?;
    let mut file = kernel.files.open[descriptor.file];
    file.flags.set(OpenFlags::CLOSE_ON_EXEC, descriptor.close_on_exec);
    let node = crate::fs::Node::of(kernel, &file);
    let (inode, mount) = (node.stat(kernel).inode, node.mount(kernel).unwrap_or(&mounts::ROOT).id);
    Some(
        format!(
            "pos:\t{}\nflags:\t0{:o}\nmnt_id:\t{mount}\nino:\t{inode}\n",
            file.position,
            file.flags.bits()
        )
        .into_bytes(),
    )
}

fn limits(cx: &mut Call, task: Task) -> Vec<u8> {
    let line = |name: &str, soft: &str, hard: &str, unit: &str| {
        format!("{name:<25} {soft:<20} {hard:<20} {unit:<10}\n")
    };
    let show = |value: u64| if value == Limit::NONE { "unlimited".to_owned() } else { value.to_string() };
    let mut text = line("Limit", "Soft Limit", "Hard Limit", "Units");
    for ((name, unit), limit) in LIMITS.iter().zip(task.record(cx.kernel).limits.0) {
        text += &line(&format!("Max {name}"), &show(limit.soft), &show(limit.hard), unit);
    }
    text.into_bytes()
}

/// A row for each area.
fn list_areas<Text: AsRef<[u8]>>(
    kernel: &Kernel,
    task: Task,
    out: &mut Listing,
    describe: impl Fn(&Space, &Area) -> Text,
) {
    let Some(&Thread { space, .. }) = task.speaker(kernel) else { return };
    let areas = kernel.memory.areas_from(space, GuestAddr(out.first())).map(|area| (area.start.0, area));
    out.rows(areas, |_, area| describe(&kernel.memory.spaces[space], area));
}

fn numa_maps(cx: &mut Call, task: Task, out: &mut Listing) {
    list_areas(cx.kernel, task, out, |_, area| format!("{:08x} default\n", area.start.0));
}

fn maps(kernel: &Kernel, task: Task, out: &mut Listing, details: fn(&Area) -> String) {
    list_areas(kernel, task, out, |space, area| {
        let overlaps = |part: &Range<GuestAddr>| area.start < part.end && part.start < area.end;
        let (offset, device, inode, name) = match area.view {
            Some(view) => {
                let file = &kernel.files.open[view.file];
                let status = crate::fs::Node::of(kernel, file).shown_stat(kernel);
                (view.offset, status.device, status.inode, file.body.name(kernel, file))
            }
            None if area.start >= space.top() => (0, 0, 0, "[vdso]".into()),
            None if overlaps(&space.stack) => (0, 0, 0, "[stack]".into()),
            None if overlaps(&space.heap) => (0, 0, 0, "[heap]".into()),
            None => (0, 0, 0, Vec::new()),
        };
        let rights = [(Protection::READ, 'r'), (Protection::WRITE, 'w'), (Protection::EXECUTE, 'x')];
        let rights: String = rights
            .iter()
            .map(|&(right, mark)| if area.protection.contains(right) { mark } else { '-' })
            .collect();
        let sharing = if area.is_shared() { 's' } else { 'p' };
        let head = format!(
            "{:08x}-{:08x} {rights}{sharing} {offset:08x} 00:{device:02x} {inode}",
            area.start.0, area.end.0
        );
        let width = if name.is_empty() { 0 } else { 72 };
        [format!("{head:<width$} ").as_bytes(), &name, b"\n", details(area).as_bytes()].concat()
    });
}

/// Only the size is known for each area.
fn area_details(area: &Area) -> String {
    let known = [("Size", area.len()), ("KernelPageSize", PAGE_SIZE), ("MMUPageSize", PAGE_SIZE)];
    figures(&format!("Size KernelPageSize MMUPageSize {USES_OF_PAGES}"), &known, in_kilobytes)
}

fn all_areas(cx: &mut Call, task: Task) -> Vec<u8> {
    let Some(&Thread { space, .. }) = task.speaker(cx.kernel) else { return Vec::new() };
    let areas = || cx.kernel.memory.areas_from(space, GuestAddr(0));
    let (start, end) =
        (areas().next().map_or(0, |it| it.start.0), areas().next_back().map_or(0, |it| it.end.0));
    let resident = cx.kernel.size_of(cx.host, task.pid).resident;
    let known = ["Rss", "Pss", "Private_Dirty", "Referenced", "Anonymous"].map(|name| (name, resident));
    let head = format!("{start:08x}-{end:08x} ---p 00000000 00:00 0");
    format!("{head:<72} [rollup]\n{}", figures(USES_OF_PAGES, &known, in_kilobytes)).into_bytes()
}

fn stat(cx: &mut Call, task: Task) -> Vec<u8> {
    let run_time = task.run_time(cx);
    let kernel = &*cx.kernel;
    let (process, nothing) = (task.record(kernel), Space::default());
    let Space { heap, stack, arguments, environment, .. } = task.space(kernel).unwrap_or(&nothing);
    let nice = task.speaker(kernel).map_or(0, |thread| thread.nice);
    let Size { mapped, resident } = cx.kernel.size_of(cx.host, task.pid);
    let stack_start = stack.start.max((arguments.start - 1).page_floor()).min(stack.end);
    let fields = [
        format!(
            ") {} {} {} {} 0 -1 0",
            &task.state(kernel)[..1],
            process.parent.0,
            process.group.0,
            process.session.0
        ),
        format!("0 0 0 0 {} 0 {} 0", ticks(run_time), ticks(process.children_run_time)),
        format!("{} {nice} {} 0", 20 + nice, kernel.tasks.threads_of(task.pid).count().max(1)),
        format!("{} {mapped} {} {}", ticks(process.started - Moment(0)), resident / PAGE_SIZE, Limit::NONE),
        format!("0 0 {} 0 0 0 0 0 0 0 0 0 17 0 0 0 0 0 0 0 0 {}", stack_start.0, heap.start.0),
        format!(
            "{} {} {} {} 0\n",
            arguments.start.0, arguments.end.0, environment.start.0, environment.end.0
        ),
    ];
    [format!("{} (", task.number()).as_bytes(), task.name(kernel), fields.join(" ").as_bytes()].concat()
}

fn statm(cx: &mut Call, task: Task) -> Vec<u8> {
    let Size { mapped, resident } = cx.kernel.size_of(cx.host, task.pid);
    format!("{0} {1} 0 0 0 {0} 0\n", mapped / PAGE_SIZE, resident / PAGE_SIZE).into_bytes()
}

fn status(cx: &mut Call, task: Task) -> Vec<u8> {
    const IGNORE: u64 = 1;
    let cpus = cx.host.machine().cpus;
    let kernel = &*cx.kernel;
    let process = task.record(kernel);
    let mut rows = vec![
        ("Name", task.name(kernel).escape_ascii().to_string()),
        ("State", task.state(kernel).to_owned()),
        ("Tgid", task.pid.0.to_string()),
        ("Ngid", "0".to_owned()),
        ("Pid", task.number().to_string()),
        ("PPid", process.parent.0.to_string()),
        ("TracerPid", "0".to_owned()),
    ];
    if let Some(Thread { credentials, fs, mask, files, space, shunned_cpus, .. }) = task.persona(kernel) {
        let tid = task.speaking_thread(kernel).unwrap_or(Tid(task.number()));
        let ids = |ids: Ids| format!("{}\t{}\t{}\t{}", ids.real, ids.effective, ids.saved, ids.file_system);
        let signals_with = |wanted: fn(u64) -> bool| {
            let actions = kernel.signals.actions_of(task.pid).into_iter();
            let signals: Vec<_> =
                actions.filter(|(_, action)| wanted(action.handler)).map(|(signal, _)| signal).collect();
            format!("{:016x}", SigSet::of(&signals).bits)
        };
        let kilobytes = |bytes: u64| format!("{:>8} kB", bytes >> 10);
        let Size { mapped, resident } = cx.kernel.size_of(cx.host, task.pid);
        let peak = kernel.peak_of(cx.host, task.pid);
        let highest = kernel.files.descriptors.highest(*files);
        let areas = kernel.memory.areas_from(*space, GuestAddr(0));
        let data: u64 = areas
            .filter(|area| !area.is_shared() && area.protection.contains(Protection::WRITE))
            .map(Area::len)
            .sum();
        let stack = task.space(kernel).map_or(0, |space| space.stack.end - space.stack.start);
        let may_use = |cpu| shunned_cpus.checked_shr(cpu).is_none_or(|bits| bits & 1 == 0);
        let pending_for = |tid| format!("{:016x}", kernel.signals.pending.signals((task.pid, tid)).bits);
        let most_signals = process.limits.0[linux_raw_sys::general::RLIMIT_SIGPENDING as usize].soft;
        rows.extend([
            ("Umask", format!("{:04o}", kernel.fs.contexts.get(fs).map_or(0, |context| context.umask))),
            ("Uid", ids(credentials.user)),
            ("Gid", ids(credentials.group)),
            ("Groups", credentials.groups.iter().map(|gid| format!("{gid} ")).collect()),
            ("FDSize", highest.map_or(0, |fd| fd.0 as u32 + 1).max(64).next_power_of_two().to_string()),
            ("NStgid", task.pid.0.to_string()),
            ("NSpid", task.number().to_string()),
            ("NSpgid", process.group.0.to_string()),
            ("NSsid", process.session.0.to_string()),
            ("VmPeak", kilobytes(peak.mapped)),
            ("VmSize", kilobytes(mapped)),
            ("VmLck", kilobytes(0)),
            ("VmPin", kilobytes(0)),
            ("VmHWM", kilobytes(peak.resident)),
            ("VmRSS", kilobytes(resident)),
            ("RssAnon", kilobytes(resident)),
            ("RssFile", kilobytes(0)),
            ("RssShmem", kilobytes(0)),
            ("VmData", kilobytes(data.saturating_sub(stack))),
            ("VmStk", kilobytes(stack)),
            ("VmExe", kilobytes(0)),
            ("VmLib", kilobytes(0)),
            ("VmPTE", kilobytes(0)),
            ("VmSwap", kilobytes(0)),
            ("HugetlbPages", kilobytes(0)),
            ("THP_enabled", "0".to_owned()),
            ("Threads", kernel.tasks.threads_of(task.pid).count().max(1).to_string()),
            ("SigQ", format!("{}/{most_signals}", kernel.signals.pending.len())),
            ("SigPnd", pending_for(tid)),
            ("ShdPnd", pending_for(ANY_THREAD)),
            ("SigBlk", format!("{:016x}", mask.bits)),
            ("SigIgn", signals_with(|handler| handler == IGNORE)),
            ("SigCgt", signals_with(|handler| handler > IGNORE)),
            ("CapInh", format!("{:016x}", credentials.capabilities.inheritable)),
            ("CapPrm", format!("{:016x}", credentials.capabilities.permitted)),
            ("CapEff", format!("{:016x}", credentials.capabilities.effective)),
            ("CapBnd", format!("{:016x}", credentials.capabilities.bounding)),
            ("CapAmb", format!("{:016x}", credentials.capabilities.ambient)),
            ("NoNewPrivs", u8::from(process.no_new_privileges).to_string()),
            ("Seccomp", kernel.seccomp.number_of_mode(tid).to_string()),
            ("Seccomp_filters", kernel.seccomp.filters_of(tid).count().to_string()),
            ("Cpus_allowed", processors::mask(cpus, may_use)),
            ("Cpus_allowed_list", processors::list(cpus, may_use)),
            ("Mems_allowed", "00000000,00000001".to_owned()),
            ("Mems_allowed_list", "0".to_owned()),
            ("voluntary_ctxt_switches", "0".to_owned()),
            ("nonvoluntary_ctxt_switches", "0".to_owned()),
        ]);
    }
    rows.into_iter().flat_map(|(name, value)| format!("{name}:\t{value}\n").into_bytes()).collect()
}
