//! The file system.

mod base;

use abi::Errno;

pub use self::base::{Base, BaseEntry, BaseKind, Blob};
use crate::call::Call;
use crate::file::FileId;

state::saved! {
    #[derive(Default)]
    pub(crate) struct FileSystem {
        placeholder: state::Single<u8, 32>,
    }
}

state::id! {
    /// A root, working directory and umask, which threads share or copy (`CLONE_FS`).
    pub(crate) struct ContextId(u64);
}

/// Makes the file system of a new service, and the first process's context in `workdir`.
pub(crate) fn start(_cx: &mut Call, _workdir: &[u8]) -> Result<(), Errno> {
    todo!("set cx.thread_mut().fs")
}

/// A context for a new thread: the same one with one more user, or a copy.
pub(crate) fn inherit_context(_cx: &mut Call, _context: ContextId, _share: bool) -> ContextId {
    todo!()
}

pub(crate) fn release_context(_cx: &mut Call, _context: ContextId) {
    todo!()
}

/// Opens a regular file that the caller may execute. The caller owns one reference to the result.
pub(crate) fn open_executable(
    _cx: &mut Call,
    _directory: i32,
    _path: &[u8],
    _flags: u32,
) -> Result<FileId, Errno> {
    todo!()
}

/// The caller closed a descriptor of this file, which drops its process's POSIX locks on it.
pub(crate) fn descriptor_closed(_cx: &mut Call, _file: FileId) {}

/// Directories that every program finds, whatever its base has, with their permissions.
const STANDARD_DIRECTORIES: [(&str, u32); 6] = [
    ("/tmp", 0o1777),
    ("/var/tmp", 0o1777),
    ("/run", 0o755),
    ("/root", 0o700),
    ("/dev/shm", 0o1777),
    ("/home", 0o755),
];

pub fn is_standard_directory(path: &str) -> bool {
    STANDARD_DIRECTORIES.iter().any(|(standard, _)| *standard == path)
}
