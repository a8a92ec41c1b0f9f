//! From a path to an open file.

use std::time::Duration;

use abi::Errno;
use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};

use super::contents::{mark_changed, object_of};
use super::inode::Data;
use super::names::{create_nameless, writable_directory};
use super::{
    Access, Device, DeviceFile, DirectoryFile, Follow, Identity, InodeId, Kind, Node, ProcFile, Regular,
    RegularFile, Restrictions, Via, Walk, await_writers, create, report, report_attribute, resize,
};
use crate::Kernel;
use crate::call::{Call, Outcome, Stop, fail, require};
use crate::file::{Body, Fd, FileId, FileOps, OpenFile, OpenFlags, Stat};
use crate::pipe::{CAME_AFTER_HANG_UP, Pipe};
use crate::terminal::TerminalFile;
use crate::wait::{OnSignal, Wait};

/// How often a call asks whether a large base file is ready.
const LOOK_AGAIN: Duration = Duration::from_millis(10);
/// The flags that only say how to open, which `F_GETFL` does not show.
const ONLY_FOR_OPENING: OpenFlags =
    OpenFlags::CREATE.union(OpenFlags::EXCLUSIVE).union(OpenFlags::NO_TERMINAL).union(OpenFlags::TRUNCATE);
const USABLE_WITH_PATH: OpenFlags =
    OpenFlags::PATH.union(OpenFlags::DIRECTORY).union(OpenFlags::NO_FOLLOW).union(OpenFlags::CLOSE_ON_EXEC);

/// A file opened with `O_PATH`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PathFile(pub(super) Node);

impl FileOps for PathFile {
    fn name(&self, kernel: &Kernel, _: &OpenFile) -> Vec<u8> {
        self.0.describe(kernel)
    }

    fn stat(&self, kernel: &Kernel, _: &OpenFile) -> Stat {
        self.0.stat(kernel)
    }
}

impl Node {
    /// The caller owns one reference to the result.
    pub fn open_as_path(self, cx: &mut Call) -> FileId {
        self.hold(cx);
        cx.open_file(Body::Path(PathFile(self)), OpenFlags::PATH)
    }
}

/// Those of the flags that count.
fn checked(cx: &Call, flags: OpenFlags) -> Result<OpenFlags, Errno> {
    let mut flags = flags & OpenFlags::all();
    if !cx.dialect.contains(abi::Dialect::SHORT_SIZES) {
        flags |= OpenFlags::LARGE_FILE;
    }
    if flags.contains(OpenFlags::PATH) {
        flags &= USABLE_WITH_PATH;
    }
    require(!flags.contains(OpenFlags::CREATE | OpenFlags::DIRECTORY), Errno::EINVAL)?;
    let is_temporary = flags.contains(OpenFlags::TEMPORARY);
    require(!is_temporary || flags.contains(OpenFlags::DIRECTORY) && flags.writable(), Errno::EINVAL)?;
    Ok(flags)
}

/// Opens what has been found by its handle.
pub(crate) fn open_node(cx: &mut Call, node: Node, flags: OpenFlags) -> Outcome<Fd> {
    let flags = checked(cx, flags)?;
    if cx.reserved_descriptor().is_none() {
        cx.free_descriptor(Fd(0))?;
    }
    require(!flags.contains(OpenFlags::CREATE | OpenFlags::EXCLUSIVE), Errno::EEXIST)?;
    require(!flags.contains(OpenFlags::DIRECTORY) || node.is_directory(cx.kernel), Errno::ENOTDIR)?;
    if flags.contains(OpenFlags::TEMPORARY) {
        return Ok(open_temporary(cx, node, flags, 0)?);
    }
    open_existing(cx, node, Via::Home, flags)
}

pub(crate) fn open(
    cx: &mut Call,
    from: Fd,
    path: &[u8],
    flags: OpenFlags,
    mode: u32,
    restrictions: Restrictions,
) -> Outcome<Fd> {
    let flags = checked(cx, flags)?;
    let is_temporary = flags.contains(OpenFlags::TEMPORARY);
    let would_write = flags.intersects(OpenFlags::CREATE | OpenFlags::TRUNCATE | OpenFlags::TEMPORARY);
    require(!(would_write && restrictions.contains(Restrictions::CACHED)), Errno::EAGAIN)?;
    if cx.reserved_descriptor().is_none() {
        cx.free_descriptor(Fd(0))?;
    }
    if let Some(Node::Inode(fifo)) = cx.kept_node() {
        return open_fifo(cx, fifo, Via::Home, flags);
    }

    let exclusive = flags.contains(OpenFlags::CREATE | OpenFlags::EXCLUSIVE);
    let stopper = if path.ends_with(b"/") { OpenFlags::CREATE } else { OpenFlags::NO_FOLLOW };
    let stops_at_link = exclusive || flags.contains(stopper);
    let follow = if stops_at_link { Follow::No } else { Follow::Yes };
    let target = Walk::new(cx, from).restricted(restrictions).target(path, follow)?;
    require(
        !(flags.contains(OpenFlags::CREATE) && target.ends_in_slash && target.is_ordinary()),
        Errno::EISDIR,
    )?;
    let node = match target.node {
        Some(_) if exclusive => return fail(Errno::EEXIST),
        Some(node) => node,
        None if flags.contains(OpenFlags::CREATE) => {
            let id = create(cx, &target, Kind::empty_file(), mode)?;
            return Ok(install(cx, Node::Inode(id), Via::Home, Body::Regular(RegularFile(id)), flags)?);
        }
        None => {
            if path.strip_prefix(b"/dev/").is_some_and(|name| !name.contains(&b'/')) {
                note_refused_device(cx, path);
            }
            return fail(Errno::ENOENT);
        }
    };
    require(!flags.contains(OpenFlags::DIRECTORY) || node.is_directory(cx.kernel), Errno::ENOTDIR)?;
    if is_temporary {
        return Ok(open_temporary(cx, node, flags, mode)?);
    }
    if let Node::Inode(id) = node
        && target.is_ordinary()
        && let Node::Inode(directory) = target.directory
    {
        cx.kernel.fs.tree.remember_name(id, directory, &target.name);
    }
    let is_foreign = match node.file_type(cx.kernel) {
        S_IFCHR => !is_known_device(node.stat(cx.kernel).special_device),
        file_type => file_type == S_IFBLK,
    };
    if is_foreign && !flags.contains(OpenFlags::PATH) {
        note_refused_device(cx, path);
    }
    open_existing(cx, node, target.into(), flags)
}

/// Unless the program has put something else in its place.
pub(crate) fn open_null(cx: &mut Call) -> Option<Fd> {
    let node = Walk::new(cx, Fd::WORKING_DIRECTORY).find(b"/dev/null", 0).ok()?;
    let status = node.stat(cx.kernel);
    let is_null = status.mode & S_IFMT == S_IFCHR
        && matches!(Device::numbered(status.special_device), Some(Device::Null));
    is_null.then(|| open_existing(cx, node, Via::Home, OpenFlags::LARGE_FILE).ok())?
}

fn is_known_device(number: u64) -> bool {
    Device::numbered(number).is_some() || TerminalFile::answers_to(number)
}

fn note_refused_device(cx: &mut Call, path: &[u8]) {
    cx.kernel.tasks.note_unsupported(format!("open of the device {}", path.escape_ascii()));
}

fn open_existing(cx: &mut Call, node: Node, via: Via, flags: OpenFlags) -> Outcome<Fd> {
    if flags.contains(OpenFlags::PATH) {
        return Ok(install(cx, node, via, Body::Path(PathFile(node)), flags)?);
    }
    let (status, identity) = (node.stat(cx.kernel), Identity::effective(cx));
    let mut access = Access::empty();
    access.set(Access::READ, !flags.contains(OpenFlags::WRITE_ONLY) || flags.contains(OpenFlags::READ_WRITE));
    access.set(
        Access::WRITE,
        flags.intersects(OpenFlags::WRITE_ONLY | OpenFlags::READ_WRITE | OpenFlags::TRUNCATE),
    );
    let file_type = status.mode & S_IFMT;
    require(file_type != S_IFLNK, Errno::ELOOP)?;
    let would_change = access.contains(Access::WRITE) || flags.contains(OpenFlags::CREATE);
    require(file_type != S_IFDIR || !would_change, Errno::EISDIR)?;
    if !matches!(node, Node::Nameless(_)) {
        identity.check(cx, &status, access)?;
    }
    require(!flags.contains(OpenFlags::NO_ACCESS_TIME) || identity.acts_as_owner(&status), Errno::EPERM)?;

    let body = match (node, file_type) {
        (_, S_IFDIR) => Body::Directory(DirectoryFile(node)),
        (Node::Inode(id), S_IFREG) => {
            require(!access.contains(Access::WRITE) || !is_running(cx.kernel, id), Errno::ETXTBSY)?;
            let is_in_reach =
                flags.contains(OpenFlags::LARGE_FILE) || status.size <= super::LARGEST_SMALL_FILE;
            require(is_in_reach, Errno::EOVERFLOW)?;
            let mut events = 0;
            if flags.contains(OpenFlags::TRUNCATE) {
                await_writers(cx, id)?;
                resize(cx, id, 0)?;
                events = mark_changed(cx, id) | IN_MODIFY;
            }
            if cx.kernel.fs.tree.is_preparing(cx.host.base(), id) {
                return wait_for_base_file(cx);
            }
            cx.kernel.fs.tree.pin(cx.host.base(), id)?;
            // It is the program's from now on, like a table whose changes are all still in a log.
            if flags.writable() && matches!(cx.kernel.fs.tree.inodes[id].regular().data, Data::Blob(_)) {
                object_of(cx, id)?;
            }
            let fd = install(cx, node, via, Body::Regular(RegularFile(id)), flags)?;
            if events != 0 {
                report_attribute(cx, id, &Via::File(cx.descriptor(fd)?.file), events);
            }
            return Ok(fd);
        }
        (Node::Inode(inode), S_IFCHR) => match Device::numbered(status.special_device) {
            Some(device) => Body::Device(DeviceFile { inode, device }),
            None => {
                let terminal = TerminalFile::open(cx, status.special_device, flags)?;
                return install_special(cx, inode, via, Body::Terminal(terminal), flags);
            }
        },
        (Node::Inode(id), S_IFIFO) => return open_fifo(cx, id, via, flags),
        (Node::Proc(proc), _) => {
            require(!access.contains(Access::WRITE) || status.mode & S_IWUSR != 0, Errno::EACCES)?;
            Body::Proc(ProcFile(proc))
        }
        (Node::Nameless(file), S_IFIFO) => return Ok(reopen_pipe(cx, file, flags)?),
        _ => return fail(Errno::ENXIO),
    };
    Ok(install(cx, node, via, body, flags)?)
}

fn open_fifo(cx: &mut Call, id: InodeId, via: Via, flags: OpenFlags) -> Outcome<Fd> {
    let Kind::Fifo(pipe) = cx.kernel.fs.tree.inodes[id].kind else { return fail(Errno::ENXIO) };
    let opened = Pipe::open_named(cx, pipe, flags);
    if let Err(Stop::Block(_)) = opened {
        cx.keep_node(Node::Inode(id));
    }
    let pipe = opened?;
    let fd = install_special(cx, id, via, Body::Pipe(pipe), flags)?;
    // A reader that did not wait for a writer is told only of the end of one that it has met.
    if flags.contains(OpenFlags::NONBLOCK) && pipe.has_hung_up(cx.kernel) {
        let file = cx.descriptor(fd)?.file;
        cx.kernel.files.open[file].position = CAME_AFTER_HANG_UP;
    } else if flags.writable() && pipe.has_first_writer(cx.kernel) {
        for (&file, _) in cx.kernel.fs.special_files.iter().filter(|&(_, &inode)| inode == id) {
            if cx.kernel.files.open.get(&file).is_some_and(|file| file.position == CAME_AFTER_HANG_UP) {
                cx.kernel.files.open[file].position = 0;
            }
        }
    }
    Ok(fd)
}

fn install_special(cx: &mut Call, id: InodeId, via: Via, body: Body, flags: OpenFlags) -> Outcome<Fd> {
    let fd = cx.install(body, flags - ONLY_FOR_OPENING)?;
    Node::Inode(id).hold(cx);
    let file = cx.descriptor(fd)?.file;
    cx.kernel.fs.special_files.insert(file, id);
    report(cx, id, &via, IN_OPEN);
    cx.kernel.fs.note_opening(id, file, via);
    Ok(fd)
}

/// Opens a pipe or a standard stream through `/proc/self/fd`.
fn reopen_pipe(cx: &mut Call, file: FileId, flags: OpenFlags) -> Result<Fd, Errno> {
    require(flags.readable() || flags.writable(), Errno::EINVAL)?;
    let body = match cx.kernel.files.open[file].body {
        Body::Pipe(pipe) => Body::Pipe(pipe.reopen_by_name(cx, flags)),
        console @ Body::Console(_) => console,
        _ => return Err(Errno::ENXIO),
    };
    cx.install(body, flags - ONLY_FOR_OPENING)
}

fn open_temporary(cx: &mut Call, directory: Node, flags: OpenFlags, mode: u32) -> Result<Fd, Errno> {
    let directory = writable_directory(cx, directory, Errno::EOPNOTSUPP)?;
    let regular = Regular { awaits_name: !flags.contains(OpenFlags::EXCLUSIVE), ..Regular::default() };
    let id = create_nameless(cx, directory, Kind::Regular(regular), mode)?;
    cx.kernel.fs.tree.inodes[id].name = format!("#{}", id.0).into_bytes();
    cx.kernel.fs.tree.keep_device(id);
    cx.kernel.fs.outlasting.insert((directory, id), ());
    install(cx, Node::Inode(id), Via::Home, Body::Regular(RegularFile(id)), flags)
}

pub(crate) fn open_memory_file(
    cx: &mut Call,
    name: &[u8],
    seals: u32,
    flags: OpenFlags,
) -> Result<Fd, Errno> {
    let regular = Regular { seals: Some(seals), ..Regular::default() };
    let id = create_nameless(cx, InodeId::ROOT, Kind::Regular(regular), 0)?;
    let inode = &mut cx.kernel.fs.tree.inodes[id];
    (inode.name, inode.permissions) = ([b"memfd:", name].concat(), 0o777);
    install(
        cx,
        Node::Inode(id),
        Via::Home,
        Body::Regular(RegularFile(id)),
        flags | OpenFlags::READ_WRITE | OpenFlags::LARGE_FILE,
    )
}

/// Has the call made again soon, when the large base file that it needs may be ready.
pub(crate) fn wait_for_base_file<T>(cx: &Call) -> Outcome<T> {
    Wait::default().until(Some(cx.now() + LOOK_AGAIN)).on_signal(OnSignal::Defer).block()
}

/// Opens a regular file that the caller may execute. The caller owns one reference to the result.
/// If it `may_wait`, a large base file gives `EAGAIN` until it is ready.
pub(crate) fn open_executable(
    cx: &mut Call,
    directory: i32,
    path: &[u8],
    flags: u32,
    may_wait: bool,
) -> Result<FileId, Errno> {
    let (node, via) = Walk::new(cx, Fd(directory)).reach(path, flags)?;
    let id = match (node, node.file_type(cx.kernel)) {
        (Node::Inode(id), S_IFREG) => id,
        (_, S_IFLNK) => return Err(Errno::ELOOP),
        _ => return Err(Errno::EACCES),
    };
    Identity::effective(cx).check(cx, &node.stat(cx.kernel), Access::EXECUTE)?;
    require(!is_being_written(cx.kernel, id), Errno::ETXTBSY)?;
    require(!(may_wait && cx.kernel.fs.tree.is_preparing(cx.host.base(), id)), Errno::EAGAIN)?;
    cx.kernel.fs.tree.pin(cx.host.base(), id)?;
    node.hold(cx);
    report(cx, id, &via, IN_OPEN);
    if cx.kernel.fs.tree.inodes[id].regular().size > 0 {
        report(cx, id, &via, IN_ACCESS);
    }
    let file = cx.open_file(Body::Regular(RegularFile(id)), OpenFlags::LARGE_FILE);
    cx.kernel.fs.note_opening(id, file, via);
    Ok(file)
}

/// Whether a file is some process's program, which must not change under it.
pub(crate) fn is_running(kernel: &Kernel, id: InodeId) -> bool {
    let mut programs = kernel.memory.spaces.values().filter_map(|space| space.executable);
    kernel.fs.tree.inodes[id].holds > 0
        && programs.any(|file| Node::of(kernel, &kernel.files.open[file]) == Node::Inode(id))
}

/// The descriptor that `memfd_create` gives doesn't count, so that a memory file can be run.
pub(super) fn is_being_written(kernel: &Kernel, id: InodeId) -> bool {
    let inode = &kernel.fs.tree.inodes[id];
    let writes =
        |file: &OpenFile| file.flags.writable() && matches!(file.body, Body::Regular(it) if it.0 == id);
    inode.holds > 0 && inode.regular().seals.is_none() && kernel.files.open.values().any(writes)
}

/// The hold lasts until [`super::file_released`].
fn install(cx: &mut Call, node: Node, via: Via, body: Body, flags: OpenFlags) -> Result<Fd, Errno> {
    node.hold(cx);
    if let (Node::Inode(id), false) = (node, flags.contains(OpenFlags::PATH)) {
        report(cx, id, &via, IN_OPEN);
    }
    let fd = cx.install(body, flags - ONLY_FOR_OPENING)?;
    if let Node::Inode(id) = node {
        let file = cx.descriptor(fd)?.file;
        cx.kernel.fs.note_opening(id, file, via);
    }
    Ok(fd)
}
