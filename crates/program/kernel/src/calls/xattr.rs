//! Extended attributes. They are kept, and mean nothing to the kernel: there are no access lists.

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::{
    AT_SYMLINK_NOFOLLOW, IN_ATTRIB, S_IFDIR, S_IFMT, S_IFREG, XATTR_CREATE, XATTR_REPLACE, XATTR_SIZE_MAX,
};

use super::attributes::change;
use super::calls;
use crate::call::{Call, Outcome, require};
use crate::file::Fd;
use crate::fs;
use crate::fs::{Access, Identity, InodeId, NAME_MAX, Node, Via};
use crate::task::CapabilitySet;

calls![
    setxattr = set::<ByPath>,
    lsetxattr = set::<ByLink>,
    fsetxattr = set::<ByDescriptor>,
    getxattr = get::<ByPath>,
    lgetxattr = get::<ByLink>,
    fgetxattr = get::<ByDescriptor>,
    listxattr = list::<ByPath>,
    llistxattr = list::<ByLink>,
    flistxattr = list::<ByDescriptor>,
    removexattr = remove::<ByPath>,
    lremovexattr = remove::<ByLink>,
    fremovexattr = remove::<ByDescriptor>,
];

/// For all of a file's names and values, which are one row. About what ext4 allows.
const ROOM_PER_FILE: usize = 4096;

/// How a call's first argument names its file.
trait Naming {
    fn find(cx: &mut Call, file: u64) -> Result<(Node, Via), Errno>;
}

struct ByPath;
struct ByLink;
struct ByDescriptor;

impl Naming for ByPath {
    fn find(cx: &mut Call, path: u64) -> Result<(Node, Via), Errno> {
        cx.reach(Fd::WORKING_DIRECTORY, GuestAddr(path), 0)
    }
}

impl Naming for ByLink {
    fn find(cx: &mut Call, path: u64) -> Result<(Node, Via), Errno> {
        cx.reach(Fd::WORKING_DIRECTORY, GuestAddr(path), AT_SYMLINK_NOFOLLOW)
    }
}

impl Naming for ByDescriptor {
    fn find(cx: &mut Call, fd: u64) -> Result<(Node, Via), Errno> {
        cx.reach_open(Fd(fd as i32))
    }
}

fn set<N: Naming>(
    cx: &mut Call,
    file: u64,
    name: GuestAddr,
    value: GuestAddr,
    size: usize,
    flags: u32,
) -> Outcome {
    require(flags & !(XATTR_CREATE | XATTR_REPLACE) == 0, Errno::EINVAL)?;
    require(size <= XATTR_SIZE_MAX as usize, Errno::E2BIG)?;
    let (id, via, name) = prepare::<N>(cx, file, name, Access::WRITE)?;
    let mut attributes = cx.kernel.fs.tree.attributes(id);
    let existed = attributes.insert(name, cx.read_array(value.cast(), size)?).is_some();
    require(!existed || flags & XATTR_CREATE == 0, Errno::EEXIST)?;
    require(existed || flags & XATTR_REPLACE == 0, Errno::ENODATA)?;
    let total: usize = attributes.iter().map(|(name, value)| name.len() + value.len()).sum();
    require(total <= ROOM_PER_FILE && fs::free_inodes(cx) > 0, Errno::ENOSPC)?;
    cx.kernel.fs.tree.set_attributes(id, attributes);
    change(cx, Node::Inode(id), &via, IN_ATTRIB, |_| ())
}

fn get<N: Naming>(cx: &mut Call, file: u64, name: GuestAddr, to: GuestAddr, size: usize) -> Outcome {
    let (id, _, name) = prepare::<N>(cx, file, name, Access::READ)?;
    let value = cx.kernel.fs.tree.attributes(id).remove(&name).ok_or(Errno::ENODATA)?;
    answer(cx, &value, to, size)
}

fn list<N: Naming>(cx: &mut Call, file: u64, to: GuestAddr, size: usize) -> Outcome {
    let Node::Inode(id) = N::find(cx, file)?.0 else { return Ok(0) };
    let names: Vec<u8> =
        cx.kernel.fs.tree.attributes(id).into_keys().flat_map(|name| name.into_iter().chain([0])).collect();
    answer(cx, &names, to, size)
}

fn remove<N: Naming>(cx: &mut Call, file: u64, name: GuestAddr) -> Outcome {
    let (id, via, name) = prepare::<N>(cx, file, name, Access::WRITE)?;
    let mut attributes = cx.kernel.fs.tree.attributes(id);
    attributes.remove(&name).ok_or(Errno::ENODATA)?;
    cx.kernel.fs.tree.set_attributes(id, attributes);
    change(cx, Node::Inode(id), &via, IN_ATTRIB, |_| ())
}

/// The file and the attribute's name, if the caller may have this access to it. See xattr(7).
fn prepare<N: Naming>(
    cx: &mut Call,
    file: u64,
    name: GuestAddr,
    access: Access,
) -> Result<(InodeId, Via, Vec<u8>), Errno> {
    let (node, via) = N::find(cx, file)?;
    let too_long = |errno| if errno == Errno::ENAMETOOLONG { Errno::ERANGE } else { errno };
    let name = cx.read_string(name, NAME_MAX + 1).map_err(too_long)?;
    require(!name.is_empty(), Errno::ERANGE)?;
    let Node::Inode(id) = node else { return Err(Errno::EOPNOTSUPP) };
    let (identity, status) = (Identity::effective(cx), node.stat(cx.kernel));
    let refusal = if access == Access::WRITE { Errno::EPERM } else { Errno::ENODATA };
    if name.starts_with(b"user.") {
        require(matches!(status.mode & S_IFMT, S_IFREG | S_IFDIR), refusal)?;
        identity.check(cx, &status, access)?;
    } else {
        require(name.starts_with(b"trusted.") || name.starts_with(b"security."), Errno::EOPNOTSUPP)?;
        require(identity.has(CapabilitySet::SYS_ADMIN), refusal)?;
    }
    Ok((id, via, name))
}

/// A size of zero only asks for the length.
fn answer(cx: &mut Call, bytes: &[u8], to: GuestAddr, size: usize) -> Outcome {
    if size > 0 {
        require(bytes.len() <= size, Errno::ERANGE)?;
        cx.write_bytes(to, bytes)?;
    }
    Ok(bytes.len() as u64)
}
