//! What a new service finds in its file system besides the base.

use std::net::Ipv4Addr;

use abi::Errno;
use linux_raw_sys::general::S_IFREG;

use super::device::DEVICES;
use super::proc::MOUNTS;
use super::{Follow, Identity, Inode, InodeId, Kind, Node, Walk, contents, context};
use crate::Launch;
use crate::call::{Call, require};
use crate::file::Fd;
use crate::task::{CapabilitySet, Credentials};

/// Directories that every program finds, whatever its base has, with their permissions. A base may widen 755.
const STANDARD_DIRECTORIES: &[(&str, u32)] = &[
    ("/tmp", 0o1777),
    ("/var/tmp", 0o1777),
    ("/var/log", 0o755),
    ("/var/lib", 0o755),
    ("/var/cache", 0o755),
    ("/run", 0o755),
    ("/run/lock", 0o1777),
    ("/root", 0o700),
    ("/home", 0o755),
    ("/dev/shm", 0o1777),
    ("/dev/pts", 0o755),
];

const STANDARD_LINKS: &[(&str, &str)] = &[
    ("/dev/fd", "/proc/self/fd"),
    ("/dev/stdin", "/proc/self/fd/0"),
    ("/dev/stdout", "/proc/self/fd/1"),
    ("/dev/stderr", "/proc/self/fd/2"),
    ("/var/run", "../run"),
    ("/var/lock", "../run/lock"),
];

pub(super) const HOSTS: &[u8] = b"/etc/hosts";
pub(super) const SHADOW: &[u8] = b"/etc/shadow";
/// What follows an account's name there.
pub(super) const NO_PASSWORD: &str = ":*:::::::";
pub(super) const LOCALHOST: &str = "127.0.0.1\tlocalhost";
pub(super) const LONGEST_PASSWD: u64 = 4 << 20;

const ROOT_USER: Identity = Identity { uid: 0, gid: 0, capabilities: CapabilitySet::all() };

pub fn is_standard_directory(path: &str) -> bool {
    STANDARD_DIRECTORIES.iter().any(|(standard, _)| *standard == path)
}

/// The target of a link that every service gets.
pub(super) fn standard_link(path: &[u8]) -> Option<&'static str> {
    STANDARD_LINKS.iter().find(|(standard, _)| standard.as_bytes() == path).map(|(_, target)| *target)
}

/// Puts the first process in its working directory, which is made for it if it is missing.
/// A program that is started again keeps the files that it had.
pub(crate) fn start(cx: &mut Call, launch: &Launch) -> Result<(), Errno> {
    let is_new = cx.kernel.fs.tree.inodes.is_empty();
    if is_new {
        let root = Inode::new(Kind::Directory { origin: Some(b"/".to_vec()) }, 0o755, cx.wall_time().into());
        cx.kernel.fs.tree.add(Inode { links: 2, ..root });
    }
    cx.thread_mut().fs = context::first_context(cx);
    if is_new {
        cx.host.base().hard_links().into_iter().for_each(|paths| super::update::join_hard_links(cx, paths));
        furnish(cx);
    }
    super::update::renew_outdated(cx);
    let owner = Identity::effective(cx);
    for volume in &launch.volumes {
        let _ = ensure(cx, volume, Kind::EMPTY_DIRECTORY, 0o755, owner);
    }
    for &model::Fifo { ref path, mode, owner: model::User { uid, gid } } in &launch.fifos {
        let kind = Kind::Fifo(cx.kernel.fresh_id());
        let _ = ensure(cx, &model::path_text::to_bytes(path), kind, mode, Identity { uid, gid, ..ROOT_USER });
    }
    let working = ensure(cx, &launch.workdir, Kind::EMPTY_DIRECTORY, 0o755, owner)?;
    cx.change_working_directory(working)
}

/// The base may have a file in the way of any of these, and then the program goes without it.
fn furnish(cx: &mut Call) {
    for name in MOUNTS.map(str::as_bytes) {
        let mount_point = Inode::new(Kind::EMPTY_DIRECTORY, 0o555, cx.wall_time().into());
        cx.kernel.fs.tree.add_named(InodeId::ROOT, name, mount_point);
    }
    for &(path, permissions) in STANDARD_DIRECTORIES {
        if let Ok(Node::Inode(id)) =
            ensure(cx, path.as_bytes(), Kind::EMPTY_DIRECTORY, permissions, ROOT_USER)
        {
            // Ubuntu's syslog makes its files in /var/log by its group's right.
            let own = &mut cx.kernel.fs.tree.inodes[id].permissions;
            if permissions != 0o755 || *own & permissions != permissions {
                *own = permissions;
            }
        }
    }
    for (name, number, _) in DEVICES {
        let _ =
            ensure(cx, format!("/dev/{name}").as_bytes(), Kind::CharacterDevice(number), 0o666, ROOT_USER);
    }
    for &(path, target) in STANDARD_LINKS {
        let _ = ensure(cx, path.as_bytes(), Kind::Symlink(target.into()), 0o777, ROOT_USER);
    }
    let _ = add_own_name(cx, &own_name(cx));
    let _ = add_shadow(cx);
    let _ = add_system_log(cx);
}

pub(super) fn own_name(cx: &Call) -> String {
    let name = String::from_utf8_lossy(&cx.kernel.tasks.system.hostname);
    format!("\n{}\t{name}\n", cx.kernel.net.stack.address())
}

/// Many servers look up their own host name as they start, and no name server knows this one.
pub(super) fn add_own_name(cx: &mut Call, line: &str) -> Result<(), Errno> {
    let hosts = ensure(cx, HOSTS, Kind::empty_file(), 0o644, ROOT_USER)?;
    let (hosts, size) = pin(cx, hosts)?;
    let localhost = if size == 0 { LOCALHOST } else { "" };
    contents::write_at(cx, hosts, size, [localhost, line].concat().as_bytes())
}

/// The names of a copied service lead to the copy, so that it doesn't take the original for itself.
/// `name` becomes the first of them.
pub(crate) fn change_own_name(cx: &mut Call, old: Ipv4Addr, new: Ipv4Addr, name: &str) -> Result<(), Errno> {
    let hosts = Walk::new(cx, Fd::WORKING_DIRECTORY).find(HOSTS, 0)?;
    let (hosts, size) = pin(cx, hosts)?;
    require(size <= contents::STEP, Errno::EFBIG)?;
    let mut lines = vec![0; size as usize];
    contents::read_at(cx, hosts, 0, &mut lines)?;
    let start = format!("{old}\t");
    let rename = |line: &[u8]| {
        let Some(names) = line.strip_prefix(start.as_bytes()) else { return line.to_vec() };
        let first = format!("{new}\t{name}");
        let others = names.split(|&byte| byte == b' ').filter(|&other| other != name.as_bytes());
        Vec::from_iter([first.as_bytes()].into_iter().chain(others)).join(&b' ')
    };
    let changed = Vec::from_iter(lines.split(|&byte| byte == b'\n').map(rename)).join(&b'\n');
    if changed == lines {
        return Ok(());
    }
    contents::write_at(cx, hosts, 0, &changed)?;
    contents::resize(cx, hosts, changed.len() as u64)?;
    contents::note_change(cx, hosts, &super::Via::Home);
    Ok(())
}

/// The machine's `/etc/shadow` is private, and PAM refuses an account that has no line there, even to root.
/// So each account gets a line that no password matches.
fn add_shadow(cx: &mut Call) -> Result<(), Errno> {
    let find = |cx: &mut Call, path| Walk::new(cx, Fd::WORKING_DIRECTORY).acting_as(ROOT_USER).find(path, 0);
    if find(cx, SHADOW).is_ok() {
        return Ok(());
    }
    let passwd = find(cx, b"/etc/passwd")?;
    let (passwd, size) = pin(cx, passwd)?;
    let mut accounts = vec![0; size.min(LONGEST_PASSWD) as usize];
    contents::read_at(cx, passwd, 0, &mut accounts)?;
    let accounts = String::from_utf8_lossy(&accounts);
    let names = accounts.lines().filter_map(|line| Some(line.split_once(':')?.0));
    let lines: String = names.map(|name| format!("{name}{NO_PASSWORD}\n")).collect();
    let shadow = ensure(cx, SHADOW, Kind::empty_file(), 0o600, ROOT_USER)?;
    let (shadow, _) = pin(cx, shadow)?;
    contents::write_at(cx, shadow, 0, lines.as_bytes())
}

/// It belongs to root, whoever the first process is.
fn add_system_log(cx: &mut Call) -> Result<(), Errno> {
    let own = std::mem::replace(&mut cx.thread_mut().credentials, Credentials::of(0, 0));
    let umask = cx.replace_umask(0o111);
    let opened = crate::net::open_system_log(cx);
    cx.replace_umask(umask);
    cx.thread_mut().credentials = own;
    opened
}

/// Readies a regular file for use, and gives its size.
fn pin(cx: &mut Call, node: Node) -> Result<(InodeId, u64), Errno> {
    let (Node::Inode(id), S_IFREG) = (node, node.file_type(cx.kernel)) else { return Err(Errno::EINVAL) };
    cx.kernel.fs.tree.pin(cx.host.base(), id)?;
    Ok((id, cx.kernel.fs.tree.inodes[id].regular().size))
}

/// What is at a path. If nothing is, it is made, along with the directories above it.
fn ensure(cx: &mut Call, path: &[u8], kind: Kind, permissions: u32, owner: Identity) -> Result<Node, Errno> {
    let walk = |cx: &mut Call, path| {
        Walk::new(cx, Fd::WORKING_DIRECTORY).acting_as(ROOT_USER).target(path, Follow::Yes)
    };
    let path = if path.is_empty() { b"/" } else { path };
    let target = match (walk(cx, path), path.iter().rposition(|byte| *byte == b'/')) {
        (Err(Errno::ENOENT), Some(slash)) => {
            ensure(cx, &path[..slash], Kind::EMPTY_DIRECTORY, 0o755, owner)?;
            walk(cx, path)?
        }
        (target, _) => target?,
    };
    match (target.node, target.directory) {
        (Some(node), _) => Ok(node),
        (None, Node::Inode(directory)) => {
            let inode = Inode {
                uid: owner.uid,
                gid: owner.gid,
                ..Inode::new(kind, permissions, cx.wall_time().into())
            };
            Ok(Node::Inode(cx.kernel.fs.tree.add_named(directory, &target.name, inode)))
        }
        (None, _) => Err(Errno::ENOENT),
    }
}
