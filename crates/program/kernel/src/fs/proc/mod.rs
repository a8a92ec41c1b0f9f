//! `/proc` and `/sys`. They have no inodes: each node is worked out from the kernel's state when asked for.

mod attributes;
mod catalog;
mod control_group;
mod file;
mod listing;
mod memory;
mod network;
mod processors;
mod system;
mod system_v;
mod task;
mod texts;

use abi::Errno;
use serde::{Deserialize, Serialize};

use self::catalog::{Entry, Item};
pub(crate) use self::file::ProcFile;
pub(crate) use self::listing::Listing;
use self::task::{FILES, Task};
pub(super) use self::texts::Texts;
use super::node::Link;
use super::{InodeId, Node};
use crate::call::Call;
use crate::compat::v3_paths;
use crate::file::{Descriptors, Fd};
use crate::task::{CapabilitySet, Pid, Tid};

/// The names in the root that lead here.
pub(super) const MOUNTS: [&str; 2] = ["proc", "sys"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ProcNode {
    /// An entry of the [`catalog`].
    System(usize),
    /// The directory of a CPU.
    Cpu(u32),
    Task(Task, Part),
    /// One of [`NAMESPACES`], which only links lead to.
    Namespace(usize),
    /// Any other entry of the [`catalog`] that there is one of for each CPU.
    OfCpu(usize, u32),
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

/// A [`ProcNode`], without the distinctions that only saved state makes.
enum Place {
    Catalog(&'static Entry, u32),
    Task(Task, Part),
    Namespace(usize),
}

impl Part {
    /// An entry of one of the two directories of descriptors.
    fn for_descriptor(self, fd: Fd) -> Part {
        if self == Part::Descriptors { Part::Descriptor(fd) } else { Part::DescriptorInfo(fd) }
    }
}

impl ProcNode {
    pub(super) fn mounted_at(directory: InodeId, name: &[u8]) -> Option<ProcNode> {
        let mount = MOUNTS.iter().find(|mount| directory == InodeId::ROOT && mount.as_bytes() == name)?;
        Some(ProcNode::System(catalog::id_of(&format!("/{mount}"))))
    }

    fn of(entry: &Entry, cpu: u32) -> ProcNode {
        match entry.path.contains('#') {
            false => ProcNode::System(entry.id),
            true if entry.path == processors::DIRECTORY_OF_A_CPU => ProcNode::Cpu(cpu),
            true => ProcNode::OfCpu(entry.id, cpu),
        }
    }

    fn place(self) -> Place {
        match self {
            ProcNode::System(id) => Place::Catalog(catalog::entry(id), 0),
            ProcNode::Cpu(cpu) => {
                Place::Catalog(catalog::entry(catalog::id_of(processors::DIRECTORY_OF_A_CPU)), cpu)
            }
            ProcNode::OfCpu(id, cpu) => Place::Catalog(catalog::entry(id), cpu),
            ProcNode::Task(task, part) => Place::Task(task, part),
            ProcNode::Namespace(kind) => Place::Namespace(kind),
        }
    }

    pub(super) fn path(self) -> String {
        match self.parent() {
            _ if matches!(self, ProcNode::Namespace(_)) => format!("{}:[{}]", self.name(), self.inode()),
            Node::Proc(parent) => format!("{}/{}", parent.path(), self.name()),
            _ => format!("/{}", self.name()),
        }
    }

    pub(super) fn name(self) -> String {
        match self.place() {
            Place::Catalog(entry, cpu) => entry.name().replace('#', &cpu.to_string()),
            Place::Task(task, Part::Directory) => task.number().to_string(),
            Place::Task(_, Part::Descriptor(fd) | Part::DescriptorInfo(fd)) => fd.0.to_string(),
            Place::Task(_, Part::Namespace(kind)) | Place::Namespace(kind) => NAMESPACES[kind].to_owned(),
            Place::Task(_, Part::File(file)) => FILES[file].0.to_owned(),
            Place::Task(_, part) => {
                NAMED_PARTS.iter().filter(|named| named.1 == part).map(|named| named.0).collect()
            }
        }
    }

    /// Its place among its siblings, which stays the same while others come and go.
    pub(super) fn rank(self) -> u64 {
        (match self.place() {
            Place::Catalog(entry, cpu) => entry.rank(cpu),
            Place::Task(task, Part::Directory) => v3_paths::PATHS.len() + task.number() as usize,
            Place::Task(_, Part::Descriptor(fd) | Part::DescriptorInfo(fd)) => fd.0 as usize,
            Place::Task(_, Part::Namespace(kind)) | Place::Namespace(kind) => kind,
            Place::Task(_, Part::File(file)) => NAMED_PARTS.len() + file,
            Place::Task(_, part) => NAMED_PARTS.iter().take_while(|named| named.1 != part).count(),
        }) as u64
    }

    pub(super) fn parent(self) -> Node {
        let parent = match self.place() {
            Place::Catalog(entry, cpu) => entry.parent.map(|id| ProcNode::of(catalog::entry(id), cpu)),
            Place::Task(Task { thread: None, .. }, Part::Directory) => {
                Some(ProcNode::System(catalog::id_of("/proc")))
            }
            Place::Task(task, Part::Directory) => {
                Some(ProcNode::Task(Task::process(task.pid), Part::Threads))
            }
            Place::Task(task, Part::Descriptor(_)) => Some(ProcNode::Task(task, Part::Descriptors)),
            Place::Task(task, Part::DescriptorInfo(_)) => Some(ProcNode::Task(task, Part::DescriptorInfos)),
            Place::Task(task, Part::Namespace(_)) => Some(ProcNode::Task(task, Part::Namespaces)),
            Place::Task(task, _) => Some(ProcNode::Task(task, Part::Directory)),
            Place::Namespace(_) => None,
        };
        parent.map_or(Node::Inode(InodeId::ROOT), Node::Proc)
    }

    /// A name that is not there is noted for `status`.
    pub(super) fn look_up(self, cx: &mut Call, name: &[u8]) -> Option<ProcNode> {
        let child = str::from_utf8(name).ok().and_then(|name| self.child(cx, name));
        if child.is_none() && cx.kernel.unmet.has_room_for_path() && self.is_missed(cx, name) {
            let directory = match self.place() {
                Place::Catalog(entry, _) => entry.path.replace('#', "N"),
                _ => "/proc/PID".to_owned(),
            };
            cx.kernel.unmet.note_missed_path(format!("{directory}/{}", name.escape_ascii()));
        }
        child
    }

    /// Not if the program only finds the end of something that is numbered, or an operator is looking around.
    fn is_missed(self, cx: &Call, name: &[u8]) -> bool {
        let stem = |name: &[u8]| {
            name[..name.iter().rposition(|it| !it.is_ascii_digit()).map_or(0, |it| it + 1)].to_vec()
        };
        let is_of_series = |sibling: &Entry| stem(sibling.name().replace('#', "0").as_bytes()) == stem(name);
        let is_lacking = match self.place() {
            Place::Catalog(entry, _) => !entry.children().any(|it| stem(name) != name && is_of_series(it)),
            Place::Task(task, part) => part == Part::Directory && task.exists(cx.kernel),
            Place::Namespace(_) => false,
        };
        is_lacking && !stem(name).is_empty() && !cx.kernel.tasks.outsiders.contains_key(&cx.pid)
    }

    fn child(self, cx: &Call, name: &str) -> Option<ProcNode> {
        let tasks = &cx.kernel.tasks;
        let number = name.parse::<i32>().ok().filter(|number| number.to_string() == name);
        let (task, part) = match (self.place(), number) {
            (Place::Catalog(entry, _), Some(number)) if entry.path == "/proc" => {
                match tasks.threads.get(&Tid(number)) {
                    Some(thread) if thread.pid != Pid(number) => {
                        (Task::thread(thread.pid, Tid(number)), Part::Directory)
                    }
                    _ => (Task::process(Pid(number)), Part::Directory),
                }
            }
            (Place::Catalog(entry, cpu), _) => {
                let likely = entry.children().filter(|it| it.name() == name || it.name().ends_with('#'));
                return nodes_for(cx, likely, cpu).into_iter().find(|child| child.name() == name);
            }
            (Place::Task(task, Part::Threads), Some(number)) => {
                (Task::thread(task.pid, Tid(number)), Part::Directory)
            }
            (Place::Task(task, list @ (Part::Descriptors | Part::DescriptorInfos)), Some(number)) => {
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
        match self.place() {
            Place::Catalog(entry, cpu) => {
                let mut children = nodes_for(cx, entry.children(), cpu);
                if entry.path == "/proc" {
                    let pids = [Pid::INIT].iter().chain(kernel.tasks.processes.keys());
                    children.extend(pids.map(|&pid| directory_of(Task::process(pid))));
                }
                children.sort_by_cached_key(|child| child.rank());
                children
            }
            Place::Task(task, Part::Directory) if task.exists(kernel) => {
                let named = NAMED_PARTS.iter().map(|named| named.1);
                let parts = named.filter(|&part| part != Part::Threads || task.thread.is_none());
                let files = if cx.is_upgraded() { FILES.len() } else { v3_paths::FILES_OF_A_TASK };
                parts.chain((0..files).map(Part::File)).map(|part| ProcNode::Task(task, part)).collect()
            }
            Place::Task(Task { pid, .. }, Part::Threads) => {
                kernel.tasks.threads_of(pid).map(|tid| directory_of(Task::thread(pid, tid))).collect()
            }
            Place::Task(task, Part::Namespaces) => {
                (0..NAMESPACES.len()).map(|kind| ProcNode::Task(task, Part::Namespace(kind))).collect()
            }
            Place::Task(task, list @ (Part::Descriptors | Part::DescriptorInfos)) => {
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
        let (task, part) = match self.place() {
            Place::Catalog(Entry { item: Item::Link(target), .. }, cpu) => {
                return text(target.replace('#', &cpu.to_string()));
            }
            Place::Catalog(Entry { item: Item::ComputedLink(target), .. }, _) => return text(target(cx)),
            Place::Catalog(..) | Place::Namespace(_) => return Ok(None),
            Place::Task(task, part) => (task, part),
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
}

/// What some entries of a directory stand for, if that is the directory of this CPU or of none.
fn nodes_for(cx: &Call, entries: impl Iterator<Item = &'static Entry>, cpu: u32) -> Vec<ProcNode> {
    let nodes_of = |entry: &'static Entry| {
        let cpus = if entry.name().ends_with('#') { 0..cx.host.machine().cpus } else { cpu..cpu + 1 };
        cpus.map(move |cpu| ProcNode::of(entry, cpu))
    };
    entries.filter(|entry| cx.is_upgraded() || !entry.is_new()).flat_map(nodes_of).collect()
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
