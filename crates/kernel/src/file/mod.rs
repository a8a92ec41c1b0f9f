//! Open files of every kind, and the descriptors that name them.
//!
//! An [`OpenFile`] is what Linux calls an open file description. What it does is up to its [`Body`].

mod buffer;
mod console;
mod descriptors;
mod operations;

use abi::Errno;
use serde::{Deserialize, Serialize};
use state::Table;

pub(crate) use self::buffer::Buffer;
pub(crate) use self::console::Console;
pub(crate) use self::descriptors::{Descriptor, Descriptors, Fd, MOST_DESCRIPTORS, TableId};
pub(crate) use self::operations::{Contents, FileOps, Ready, Stat, Transfer};
use crate::call::Call;

state::id! {
    pub(crate) struct FileId(u64);
}

macro_rules! bodies {
    ($($variant:ident($type:ty),)*) => {
        /// The object behind an open file: a small handle, with its state in its owner's tables.
        #[derive(Clone, Copy, Debug, Serialize, Deserialize)]
        pub(crate) enum Body {
            $($variant($type),)*
        }

        impl std::ops::Deref for Body {
            type Target = dyn FileOps;

            fn deref(&self) -> &Self::Target {
                match self {
                    $(Body::$variant(body) => body,)*
                }
            }
        }
    };
}

bodies! {
    // The file system.
    Regular(crate::fs::RegularFile),
    Directory(crate::fs::DirectoryFile),
    Device(crate::fs::DeviceFile),
    Proc(crate::fs::ProcFile),
    Path(crate::fs::PathFile),
    Inotify(crate::fs::Inotify),

    // The process's own.
    Console(Console),
    SharedMemory(crate::memory::SharedMemory),
    Process(crate::task::ProcessFile),

    // Pipes, pollers and sockets.
}

bitflags::bitflags! {
    /// The `O_*` flags.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
    pub(crate) struct OpenFlags: u32 {
        const WRITE_ONLY = 0o1;
        const READ_WRITE = 0o2;
        const CREATE = 0o100;
        const EXCLUSIVE = 0o200;
        const NO_TERMINAL = 0o400;
        const TRUNCATE = 0o1000;
        const APPEND = 0o2000;
        const NONBLOCK = 0o4000;
        const DATA_SYNC = 0o10000;
        const ASYNC = 0o20000;
        const DIRECT = 0o40000;
        const LARGE_FILE = 0o100000;
        const DIRECTORY = 0o200000;
        const NO_FOLLOW = 0o400000;
        const NO_ACCESS_TIME = 0o1000000;
        const CLOSE_ON_EXEC = 0o2000000;
        const FILE_SYNC = 0o4000000;
        const PATH = 0o10000000;
        const TEMPORARY = 0o20000000;
    }
}

impl OpenFlags {
    pub fn readable(self) -> bool {
        !self.intersects(Self::PATH | Self::WRITE_ONLY)
    }

    pub fn writable(self) -> bool {
        !self.contains(Self::PATH) && self.contains(Self::WRITE_ONLY) != self.contains(Self::READ_WRITE)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OpenFile {
    pub id: FileId,
    pub body: Body,
    pub flags: OpenFlags,
    /// For bodies that can seek, which keep it up to date themselves.
    pub position: u64,
    /// What `F_SETOWN` was given.
    pub owner: i32,
    /// Descriptors, mappings and messages in flight.
    pub references: u32,
}

impl OpenFile {
    pub fn is_nonblocking(&self) -> bool {
        self.flags.contains(OpenFlags::NONBLOCK)
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Files {
        pub open: Table<FileId, OpenFile, 4>,
        pub descriptors: Descriptors,
        console_input: console::Input,
    }
}

/// Like `fs.file-max`: the kernel's tables live in the host's memory.
const MOST_OPEN_FILES: usize = 1 << 20;

impl Call<'_> {
    /// Makes an open file. The caller owns one reference to it.
    pub fn open_file(&mut self, body: Body, flags: OpenFlags) -> FileId {
        let id = FileId(self.kernel.fresh_id());
        let flags = flags - OpenFlags::CLOSE_ON_EXEC;
        self.kernel.files.open.insert(id, OpenFile { id, body, flags, position: 0, owner: 0, references: 1 });
        id
    }

    /// Makes an open file and gives it the lowest free descriptor. On failure the body is closed.
    pub fn install(&mut self, body: Body, flags: OpenFlags) -> Result<Fd, Errno> {
        let file = self.open_file(body, flags);
        let fd = if self.kernel.files.open.len() > MOST_OPEN_FILES {
            Err(Errno::ENFILE)
        } else {
            self.add_descriptor(
                Fd(0),
                Descriptor { file, close_on_exec: flags.contains(OpenFlags::CLOSE_ON_EXEC) },
            )
        };
        self.release_file(file);
        fd
    }

    pub fn retain_file(&mut self, file: FileId) {
        self.kernel.files.open[file].references += 1;
    }

    /// Gives up a reference. The last one closes the body.
    pub fn release_file(&mut self, file: FileId) {
        let open = &mut self.kernel.files.open[file];
        open.references -= 1;
        if open.references == 0 {
            let open = *open;
            self.kernel.files.open.remove(&file);
            open.body.close(self, &open);
            crate::fs::file_released(self, &open);
        }
    }
}
