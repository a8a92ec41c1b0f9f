//! The file system: a read-only base, everything that the program wrote over it, and `/proc`.
//!
//! There is one [`tree`] of inodes. Those of the [`base`] join it when the program first names them,
//! and from then on are like any other. A path is resolved to a [`Node`] by a [`walk`].

mod base;
mod claims;
mod contents;
mod context;
mod core_file;
mod device;
mod directory;
mod dnotify;
mod export;
mod handles;
mod import;
mod inode;
mod inotify;
mod locks;
mod mounts;
mod names;
mod node;
mod open;
mod permission;
mod proc;
mod regular;
mod space;
mod staging;
mod start;
mod terminals;
mod tree;
mod update;
mod via;
mod walk;

use state::{Table, Weighed};

pub use self::base::{Base, BaseEntry, BaseKind, Blob};
pub(crate) use self::claims::{await_writers, pause_writing, release_claim, report_unfinished_write};
pub(crate) use self::contents::{
    CHUNK, LARGEST_SMALL_FILE, STEP, allocate, mappings_of, note_change, note_resize, punch_hole, resize,
    zero_range,
};
pub(crate) use self::context::{ContextId, first_context, inherit_context, release_context};
pub(crate) use self::core_file::CoreFile;
pub(crate) use self::device::{Device, DeviceFile};
pub(crate) use self::directory::{DirectoryFile, Listed, list, long_position, short_position};
pub(crate) use self::dnotify::watch_directory;
pub use self::export::{ExportedFile, ExportedKind};
pub(crate) use self::handles::Handle;
pub(crate) use self::import::copy_in;
pub(crate) use self::inode::{Inode, InodeId, Kind, Regular, Timestamp};
pub(crate) use self::inotify::{Inotify, report, report_attribute, report_transfer, report_use};
pub(crate) use self::locks::{
    Lockable, drop_file_locks, drop_process_locks, forget_table, has_locks, is_wanted_lock_free,
    lock_records, lock_whole_file, set_table_apart, share_process_locks, wake_deadlocked,
};
pub(crate) use self::names::{Renaming, create, find_socket, free_inodes, link, make_socket, remove, rename};
pub(crate) use self::node::{Node, note_access};
pub(crate) use self::open::{
    PathFile, is_running, open, open_executable, open_memory_file, open_node, open_null, wait_for_base_file,
};
pub(crate) use self::permission::{Access, Identity};
pub(crate) use self::proc::{Listing, ProcFile};
pub(crate) use self::regular::{RegularFile, sync_if_asked};
pub use self::space::DiskUse;
pub use self::start::is_standard_directory;
pub(crate) use self::start::{change_own_name, start};
pub(crate) use self::terminals::{add_slave_device, is_among_terminals, remove_slave_device};
pub(crate) use self::update::rebase;
pub use self::update::{Claimed, FileSource};
pub(crate) use self::via::Via;
pub(crate) use self::walk::{Follow, NAME_MAX, Restrictions, Target, Walk};
use crate::call::Call;
use crate::file::{FileId, OpenFile};

state::saved! {
    #[derive(Default)]
    pub(crate) struct FileSystem {
        pub tree: tree::Tree,
        space: space::Space,
        contexts: Table<ContextId, context::Context, 36>,
        /// The inodes of open FIFOs and terminals, whose bodies know nothing of the file system.
        special_files: Table<FileId, InodeId, 37>,
        texts: proc::Texts,
        claims: Table<crate::Tid, claims::Claim, 61>,
        generations: handles::Generations,
        locks: locks::Locks,
        inotify: inotify::Watchers,
        /// What each open directory has asked of `F_NOTIFY`.
        directory_watches: Table<(InodeId, FileId), u32, 45>,
        /// Paths that the program deleted from an earlier base, and that this one lacks.
        whiteouts: Table<u64, String, 122>,
        /// What the program had opened of the system files that it had before an import, each with its path.
        outdated: Table<InodeId, String, 200>,
        /// The files that were opened by another name than the one that their inode remembers, or by one that is gone.
        opened_as: Weighed<(InodeId, FileId), via::Place, 226>,
        /// Those of the second kind, by that name's directory, which lasts as long as they do.
        lost_names: Table<(InodeId, FileId), (), 250>,
        /// The inodes that outlast their last name, by that name's directory, which lasts as long as they do.
        outlasting: Table<(InodeId, InodeId), (), 247>,
    }
    derived {
        /// The calls that wait for a claim to end, longest first.
        line: Vec<(crate::Tid, claims::Claim)>,
    }
}

/// The last reference to an open file of any kind is gone.
pub(crate) fn file_released(cx: &mut Call, file: &OpenFile) {
    let node = Node::of(cx.kernel, file);
    if node == Node::Nameless(file.id) {
        return;
    }
    if let Node::Inode(inode) = node {
        inotify::report_close(cx, inode, file);
        via::forget(cx, inode, file.id);
    }
    dnotify::forget(cx, node, file.id);
    cx.kernel.fs.special_files.remove(&file.id);
    cx.kernel.fs.texts.forget(file.id);
    node.release(cx);
}
