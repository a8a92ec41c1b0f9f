//! `/proc` and `/sys`. They have no inodes: each node is worked out from the kernel's state when asked for.

mod file;
mod system;
mod system_v;
mod task;

use std::hash::BuildHasher;

use abi::Errno;
use linux_raw_sys::general::{S_IFDIR, S_IFLNK, S_IFREG};
use serde::{Deserialize, Serialize};

pub(crate) use self::file::ProcFile;
use self::system::{ITEMS, Item};
use self::task::{FILES, Task};
use super::node::Link;
use super::{InodeId, Node};
use crate::Kernel;
use crate::call::Call;
use crate::file::{Descriptors, Fd, Stat};
use crate::task::{CapabilitySet, Pid, Tid};

/// The names in the root that lead here.
pub(super) const MOUNTS: [&str; 2] = ["proc", "sys"];
const CPU_DIRECTORY: &str = "/sys/devices/system/cpu";
const PROC_DEVICE: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ProcNode {
    /// One of [`ITEMS`].
    System(usize),
    /// The empty directory that stands for a CPU.
    Cpu(u32),
    Task(Task, Part),
    /// One of [`NAMESPACES`], which only links lead to.
    Namespace(usize),
}

/// What is in the directory of a process or thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Part {
    Directory,
    /// One of [`FILES`].
    File(usize),
    Descriptors,
    Descriptor(Fd),
    Threads,
    Executable,
    WorkingDirectory,
    Root,
    Network,
    DescriptorInfos,
    DescriptorInfo(Fd),
    Memory,
    Namespaces,
    /// The link to one of [`NAMESPACES`].
    Namespace(usize),
}

/// All processes are in the same ones.
const NAMESPACES: [&str; 7] = ["cgroup", "ipc", "mnt", "net", "pid", "user", "uts"];

const NAMED_PARTS: [(&str, Part); 9] = [
    ("fd", Part::Descriptors),
    ("task", Part::Threads),
    ("exe", Part::Executable),
    ("cwd", Part::WorkingDirectory),
    ("root", Part::Root),
    ("net", Part::Network),
    ("fdinfo", Part::DescriptorInfos),
    ("mem", Part::Memory),
    ("ns", Part::Namespaces),
];

impl Part {
    /// An entry of one of the two directories of descriptors.
    fn for_descriptor(self, fd: Fd) -> Part {
        if self == Part::Descriptors { Part::Descriptor(fd) } else { Part::DescriptorInfo(fd) }
    }
}

impl ProcNode {
    pub(super) fn mounted_at(directory: InodeId, name: &[u8]) -> Option<ProcNode> {
        let mount = MOUNTS.iter().find(|mount| directory == InodeId::ROOT && mount.as_bytes() == name)?;
        ProcNode::at(&format!("/{mount}"))
    }

    fn at(path: &str) -> Option<ProcNode> {
        ITEMS.iter().position(|(known, _)| *known == path).map(ProcNode::System)
    }

    pub(super) fn path(self) -> String {
        match self.parent() {
            _ if matches!(self, ProcNode::Namespace(_)) => format!("{}:[{}]", self.name(), self.inode()),
            Node::Proc(parent) => format!("{}/{}", parent.path(), self.name()),
            _ => format!("/{}", self.name()),
        }
    }

    pub(super) fn name(self) -> String {
        match self {
            ProcNode::System(item) => split(ITEMS[item].0).1.to_owned(),
            ProcNode::Cpu(cpu) => format!("cpu{cpu}"),
            ProcNode::Task(task, Part::Directory) => task.number().to_string(),
            ProcNode::Task(_, Part::Descriptor(fd) | Part::DescriptorInfo(fd)) => fd.0.to_string(),
            ProcNode::Task(_, Part::Namespace(kind)) | ProcNode::Namespace(kind) => {
                NAMESPACES[kind].to_owned()
            }
            ProcNode::Task(_, Part::File(file)) => FILES[file].0.to_owned(),
            ProcNode::Task(_, part) => {
                NAMED_PARTS.iter().filter(|named| named.1 == part).map(|named| named.0).collect()
            }
        }
    }

    /// Its place among its siblings, which stays the same while others come and go.
    pub(super) fn rank(self) -> u64 {
        (match self {
            ProcNode::System(item) => item,
            ProcNode::Cpu(cpu) => ITEMS.len() + cpu as usize,
            ProcNode::Task(task, Part::Directory) => ITEMS.len() + task.number() as usize,
            ProcNode::Task(_, Part::Descriptor(fd) | Part::DescriptorInfo(fd)) => fd.0 as usize,
            ProcNode::Task(_, Part::Namespace(kind)) | ProcNode::Namespace(kind) => kind,
            ProcNode::Task(_, Part::File(file)) => NAMED_PARTS.len() + file,
            ProcNode::Task(_, part) => NAMED_PARTS.iter().take_while(|named| named.1 != part).count(),
        }) as u64
    }

    pub(super) fn parent(self) -> Node {
        let parent = match self {
            ProcNode::System(item) => ProcNode::at(split(ITEMS[item].0).0),
            ProcNode::Cpu(_) => ProcNode::at(CPU_DIRECTORY),
            ProcNode::Task(Task { thread: None, .. }, Part::Directory) => ProcNode::at("/proc"),
            ProcNode::Task(task, Part::Directory) => {
                Some(ProcNode::Task(Task::process(task.pid), Part::Threads))
            }
            ProcNode::Task(task, Part::Descriptor(_)) => Some(ProcNode::Task(task, Part::Descriptors)),
            ProcNode::Task(task, Part::DescriptorInfo(_)) => {
                Some(ProcNode::Task(task, Part::DescriptorInfos))
            }
            ProcNode::Task(task, Part::Namespace(_)) => Some(ProcNode::Task(task, Part::Namespaces)),
            ProcNode::Task(task, _) => Some(ProcNode::Task(task, Part::Directory)),
            ProcNode::Namespace(_) => None,
        };
        parent.map_or(Node::Inode(InodeId::ROOT), Node::Proc)
    }

    pub(super) fn child(self, cx: &Call, name: &[u8]) -> Option<ProcNode> {
        let (tasks, name) = (&cx.kernel.tasks, str::from_utf8(name).ok()?);
        let number = name.parse::<i32>().ok().filter(|number| number.to_string() == name);
        let (task, part) = match (self, number) {
            (ProcNode::System(item), Some(number)) if ITEMS[item].0 == "/proc" => {
                match tasks.threads.get(&Tid(number)) {
                    Some(thread) if thread.pid != Pid(number) => {
                        (Task::thread(thread.pid, Tid(number)), Part::Directory)
                    }
                    _ => (Task::process(Pid(number)), Part::Directory),
                }
            }
            (ProcNode::System(item), _) if ITEMS[item].0 != CPU_DIRECTORY => {
                return ProcNode::at(&format!("{}/{name}", ITEMS[item].0));
            }
            (ProcNode::Task(task, Part::Threads), Some(number)) => {
                (Task::thread(task.pid, Tid(number)), Part::Directory)
            }
            (ProcNode::Task(task, list @ (Part::Descriptors | Part::DescriptorInfos)), Some(number)) => {
                task.open_file(cx.kernel, Fd(number))?;
                (task, list.for_descriptor(Fd(number)))
            }
            _ => return self.children(cx).into_iter().find(|child| child.name() == name),
        };
        task.exists(cx.kernel).then_some(ProcNode::Task(task, part))
    }

    /// In the order of their ranks.
    pub(super) fn children(self, cx: &Call) -> Vec<ProcNode> {
        let kernel = &*cx.kernel;
        let directory_of = |task| ProcNode::Task(task, Part::Directory);
        match self {
            ProcNode::System(item) => {
                let path = ITEMS[item].0;
                let fixed =
                    (0..ITEMS.len()).filter(|&item| split(ITEMS[item].0).0 == path).map(ProcNode::System);
                match path {
                    "/proc" => {
                        let pids = [Pid::INIT].iter().chain(kernel.tasks.processes.keys());
                        fixed.chain(pids.map(|&pid| directory_of(Task::process(pid)))).collect()
                    }
                    CPU_DIRECTORY => fixed.chain((0..cx.host.machine().cpus).map(ProcNode::Cpu)).collect(),
                    _ => fixed.collect(),
                }
            }
            ProcNode::Task(task, Part::Directory) if task.exists(kernel) => {
                let named = NAMED_PARTS.iter().map(|named| named.1);
                let parts = named.filter(|&part| part != Part::Threads || task.thread.is_none());
                parts.chain((0..FILES.len()).map(Part::File)).map(|part| ProcNode::Task(task, part)).collect()
            }
            ProcNode::Task(Task { pid, .. }, Part::Threads) => {
                kernel.tasks.threads_of(pid).map(|tid| directory_of(Task::thread(pid, tid))).collect()
            }
            ProcNode::Task(task, Part::Namespaces) => {
                (0..NAMESPACES.len()).map(|kind| ProcNode::Task(task, Part::Namespace(kind))).collect()
            }
            ProcNode::Task(task, list @ (Part::Descriptors | Part::DescriptorInfos)) => {
                let table = task.speaker(kernel).map(|thread| thread.files);
                let descriptors = table
                    .into_iter()
                    .flat_map(|table| kernel.files.descriptors.list(table, Descriptors::ALL));
                descriptors.map(|(fd, _)| ProcNode::Task(task, list.for_descriptor(fd))).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn link(self, cx: &Call) -> Result<Option<Link>, Errno> {
        let kernel = &*cx.kernel;
        let text = |target: String| Ok(Some(Link::Text(target.into_bytes())));
        let (task, part) = match self {
            ProcNode::System(item) => {
                return if let Item::Link(target) = ITEMS[item].1 { text(target(cx)) } else { Ok(None) };
            }
            ProcNode::Cpu(_) | ProcNode::Namespace(_) => return Ok(None),
            ProcNode::Task(task, part) => (task, part),
        };
        let context = || task.speaker(kernel).map(|thread| &kernel.fs.contexts[thread.fs]);
        let to_file = |file| Link::Jump(Node::of(kernel, &kernel.files.open[file]), Some(file));
        let to = |node| Link::Jump(node, None);
        let link = match part {
            Part::Descriptor(fd) => task.open_file(kernel, fd).map(to_file),
            Part::Executable => task.space(kernel).and_then(|space| space.executable).map(to_file),
            Part::WorkingDirectory => context().map(|context| to(context.working)),
            Part::Root => context().map(|context| to(context.root)),
            Part::Network => return text("/proc/net".to_owned()),
            Part::Namespace(kind) => Some(to(Node::Proc(ProcNode::Namespace(kind)))),
            _ => return Ok(None),
        };
        require_same_user(cx, task)?;
        link.ok_or(Errno::ENOENT).map(Some)
    }

    pub(super) fn stat(self, kernel: &Kernel) -> Stat {
        let mode = match self {
            ProcNode::System(item) => match ITEMS[item].1 {
                Item::Directory => S_IFDIR | 0o555,
                Item::Link(_) => S_IFLNK | 0o777,
                Item::Text(_) | Item::Computed(_) | Item::OfInterface(_) => S_IFREG | 0o444,
                Item::Setting => S_IFREG | 0o644,
            },
            ProcNode::Cpu(_)
            | ProcNode::Task(
                _,
                Part::Directory
                | Part::Descriptors
                | Part::Threads
                | Part::DescriptorInfos
                | Part::Namespaces,
            ) => S_IFDIR | 0o555,
            ProcNode::Task(_, Part::File(file)) => S_IFREG | FILES[file].1,
            ProcNode::Task(_, Part::DescriptorInfo(_)) => S_IFREG | 0o400,
            ProcNode::Task(_, Part::Memory) => S_IFREG | 0o600,
            ProcNode::Namespace(_) => S_IFREG | 0o444,
            ProcNode::Task(..) => S_IFLNK | 0o777,
        };
        let (owner, links) = match self {
            // Programs count their threads by the links of this directory.
            ProcNode::Task(task, Part::Threads) => {
                (task.speaker(kernel), 2 + kernel.tasks.threads_of(task.pid).count())
            }
            ProcNode::Task(task, _) => (task.speaker(kernel), 1),
            _ => (None, 1),
        };
        let (uid, gid) = owner
            .map_or((0, 0), |thread| (thread.credentials.user.effective, thread.credentials.group.effective));
        Stat { device: PROC_DEVICE, links: links as u64, uid, gid, ..Stat::anonymous(self.inode(), mode) }
    }

    fn inode(self) -> u64 {
        // A namespace's number is in its link's text too, where a 32-bit program must find the same.
        let unused_bits = if matches!(self, ProcNode::Namespace(_)) { 32 } else { 12 };
        rustc_hash::FxBuildHasher.hash_one(self) >> unused_bits | 1
    }
}

/// Only root may look into the files and memory of another user's process.
fn require_same_user(cx: &Call, task: Task) -> Result<(), Errno> {
    let identity = super::Identity::effective(cx);
    let is_own =
        task.speaker(cx.kernel).is_none_or(|thread| thread.credentials.user.effective == identity.uid);
    crate::call::require(
        task.pid == cx.pid || identity.has(CapabilitySet::SYS_PTRACE) || is_own,
        Errno::EACCES,
    )
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or_default()
}
