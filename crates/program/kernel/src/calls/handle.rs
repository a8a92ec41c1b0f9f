//! Naming files by handle, and opening them so.

use abi::{Errno, GuestAddr, UserPtr};
use linux_raw_sys::general::{AT_EMPTY_PATH, AT_SYMLINK_FOLLOW, AT_SYMLINK_NOFOLLOW};

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Fd, OpenFlags};
use crate::fs::{self, Handle, Node};
use crate::task::CapabilitySet;

calls![name_to_handle_at: "nothing in /proc or /sys, and no memory files", open_by_handle_at];

const LONGEST_HANDLE: u32 = 128;
const OUR_LENGTH: u32 = size_of::<Handle>() as u32;

abi::user_struct! {
    /// The start of `struct file_handle`.
    struct Head {
        length: u32,
        kind: u32,
    }
}

abi::on_i386! { Head; }

fn behind(head: UserPtr<Head>) -> UserPtr<Handle> {
    (head.addr + size_of::<Head>() as u64).cast()
}

fn name_to_handle_at(
    cx: &mut Call,
    from: Fd,
    path: GuestAddr,
    head: UserPtr<Head>,
    mount_id: UserPtr<u32>,
    flags: u32,
) -> Outcome {
    const NO_KIND: u32 = 0xff;
    cx.require_upgrade("name_to_handle_at", Errno::ENOSYS)?;
    require(flags & !(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH) == 0, Errno::EINVAL)?;
    let stays = if flags & AT_SYMLINK_FOLLOW == 0 { AT_SYMLINK_NOFOLLOW } else { 0 };
    let node = cx.find(from, path, flags & AT_EMPTY_PATH | stays)?;
    let (Node::Inode(id), Some(mount)) = (node, node.mount(cx.kernel)) else {
        return fail(Errno::EOPNOTSUPP);
    };
    let room = cx.read(head)?.length;
    require(room <= LONGEST_HANDLE, Errno::EINVAL)?;
    cx.write(mount_id, &mount.id)?;
    cx.write(
        head,
        &Head { length: OUR_LENGTH, kind: if room < OUR_LENGTH { NO_KIND } else { Handle::KIND } },
    )?;
    require(room >= OUR_LENGTH, Errno::EOVERFLOW)?;
    let handle = cx.handle_of(id);
    cx.write(behind(head), &handle)?;
    Ok(0)
}

fn open_by_handle_at(cx: &mut Call, neighbour: Fd, head: UserPtr<Head>, flags: OpenFlags) -> Outcome {
    cx.require_upgrade("open_by_handle_at", Errno::ENOSYS)?;
    require(cx.credentials().has(CapabilitySet::DAC_READ_SEARCH), Errno::EPERM)?;
    let Head { length, kind } = cx.once(|cx| cx.read(head))?;
    require((1..=LONGEST_HANDLE).contains(&length), Errno::EINVAL)?;
    let neighbour =
        if neighbour == Fd::WORKING_DIRECTORY { cx.working_directory() } else { cx.node(neighbour)? };
    require(kind == Handle::KIND && length >= OUR_LENGTH, Errno::ESTALE)?;
    let handle = cx.once(|cx| cx.read(behind(head)))?;
    let node = cx.node_with(handle, neighbour)?;
    Ok(fs::open_node(cx, node, flags)?.into())
}
