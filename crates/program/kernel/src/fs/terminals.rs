//! The entries of `/dev/pts`, which come and go with their pseudo-terminals.

use abi::Errno;

use super::node::free_if_unused;
use super::{Identity, Inode, InodeId, Kind, Node};
use crate::call::{Call, require};
use crate::terminal::FIRST_SLAVE;

fn directory(cx: &Call) -> Option<InodeId> {
    let tree = &cx.kernel.fs.tree;
    let found = tree.known_child(tree.known_child(InodeId::ROOT, b"dev")?, b"pts")?;
    tree.inodes[found].is_directory().then_some(found)
}

/// Whether a program is to think that the node is on a devpts. Older C libraries open no terminal without one.
pub(crate) fn is_among_terminals(cx: &Call, node: Node) -> bool {
    let Node::Inode(id) = node else { return false };
    let is_slave = |device: u64| device >> 8 == FIRST_SLAVE >> 8;
    directory(cx) == Some(id)
        || matches!(cx.kernel.fs.tree.inodes[id].kind, Kind::CharacterDevice(it) if is_slave(it))
}

pub(crate) fn add_slave_device(cx: &mut Call, number: u8) -> Result<(), Errno> {
    let (directory, name) = (directory(cx).ok_or(Errno::ENODEV)?, number.to_string().into_bytes());
    require(cx.kernel.fs.tree.known_child(directory, &name).is_none(), Errno::EBUSY)?;
    let Identity { uid, gid, .. } = Identity::effective(cx);
    let device =
        Inode::new(Kind::CharacterDevice(FIRST_SLAVE + u64::from(number)), 0o620, cx.wall_time().into());
    cx.kernel.fs.tree.add_named(directory, &name, Inode { uid, gid, ..device });
    Ok(())
}

/// Unless the program has put something else there.
pub(crate) fn remove_slave_device(cx: &mut Call, number: u8) {
    let name = number.to_string().into_bytes();
    if let Some(directory) = directory(cx)
        && let Some(id) = cx.kernel.fs.tree.known_child(directory, &name)
        && let Kind::CharacterDevice(_) = cx.kernel.fs.tree.inodes[id].kind
    {
        cx.kernel.fs.tree.detach(directory, &name);
        free_if_unused(cx, id);
    }
}
