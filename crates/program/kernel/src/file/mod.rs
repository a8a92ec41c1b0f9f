//! Open files of every kind, and the descriptors that name them.
//!
//! An [`OpenFile`] is what Linux calls an open file description. What it does is up to its [`Body`].

mod buffer;
mod console;
mod descriptor_table;
mod descriptors;
mod kept;
mod operations;
mod signal_driven;
mod terms;

use std::collections::BTreeSet;

use abi::{Errno, UserPtr};
use serde::{Deserialize, Serialize};
use state::{Map, Table};

pub(crate) use self::buffer::Buffer;
pub(crate) use self::console::Console;
pub(crate) use self::descriptor_table::{Descriptors, TableId};
pub(crate) use self::descriptors::{Descriptor, Fd, MAX_DESCRIPTORS};
pub(crate) use self::operations::{Contents, FileOps, Ready, Stat, Transfer};
pub(crate) use self::signal_driven::{Owner, Target};
use crate::call::{Call, Outcome, require};
use crate::task::Tid;
use crate::wait::{Channel, Wait};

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
    Segment(crate::system_v::IpcId),

    // Pipes, pollers and sockets.
    Pipe(crate::pipe::Pipe),
    Counter(crate::event::CounterFile),
    Timer(crate::event::TimerFile),
    Signals(crate::event::SignalFile),
    Epoll(crate::epoll::Epoll),
    Socket(crate::net::Socket),
    Terminal(crate::terminal::TerminalFile),
    PosixQueue(crate::posix_queue::QueueId),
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
    /// From the flags of a call like `eventfd2` or `socket`, which allows only these two.
    pub fn for_anonymous_file(bits: u32) -> Result<OpenFlags, Errno> {
        let flags = OpenFlags::from_bits_retain(bits);
        require((Self::CLOSE_ON_EXEC | Self::NONBLOCK).contains(flags), Errno::EINVAL)?;
        Ok(flags | Self::READ_WRITE)
    }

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
    pub owner: Owner,
    /// Descriptors in blocks, mappings and messages in flight.
    pub references: u32,
}

impl OpenFile {
    pub fn is_nonblocking(&self) -> bool {
        self.flags.contains(OpenFlags::NONBLOCK)
    }

    /// Blocks until the file may be ready, unless it is non-blocking or its timeout has run out.
    pub fn wait_for<T>(&self, cx: &mut Call, way: Ready) -> Outcome<T> {
        let channel =
            self.body.channel(cx.kernel, cx.tid).filter(|_| !cx.on_its_terms(*self).is_nonblocking());
        let wait = Wait::default().or(channel.ok_or(Errno::EAGAIN)?, way);
        Err(crate::net::limit_by_timeout(cx, self.id, way, wait))
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Files {
        pub open: Map<FileId, OpenFile, 4>,
        pub descriptors: Descriptors,
        console_input: console::Input,
        /// Most calls keep one file.
        kept: Map<Tid, kept::Kept, 80>,
        also_kept: Table<(Tid, Fd), FileId, 50>,
        terms: Table<(Tid, FileId), terms::Terms, 195>,
        /// The descriptors that waiting calls will give, and that nothing else may take.
        reserved: Table<(TableId, Fd), Tid, 52>,
        /// Unix sockets and terminals with `O_ASYNC` that a write has found full. They owe one signal for room.
        found_full: Table<FileId, (), 220>,
        /// The descriptor through which each file was given `O_ASYNC` or `F_NOTIFY`, which its signals name.
        named_in_signals: Table<FileId, Fd, 159>,
    }
    derived {
        /// References that [`Call::release_files`] is about to give up. Empty between calls.
        releasing: Vec<FileId>,
        /// The files that have an owner to signal.
        signal_driven: BTreeSet<(Channel, FileId)>,
    }
}

/// Like `fs.file-max`: the kernel's tables live in the host's memory.
const MAX_OPEN_FILES: usize = 1 << 20;
const LEAST_BUFFER_BUDGET: u64 = 16 << 20;

impl Call<'_> {
    /// Makes an open file. The caller owns one reference to it.
    pub fn open_file(&mut self, body: Body, flags: OpenFlags) -> FileId {
        let id = FileId(self.kernel.fresh_id());
        let flags = flags - OpenFlags::CLOSE_ON_EXEC;
        self.kernel
            .files
            .open
            .insert(id, OpenFile { id, body, flags, position: 0, owner: Owner::default(), references: 1 });
        id
    }

    /// Makes an open file and gives it the reserved or the lowest free descriptor. On failure the body is closed.
    pub fn install(&mut self, body: Body, flags: OpenFlags) -> Result<Fd, Errno> {
        let file = self.open_file(body, flags);
        let descriptor = Descriptor { file, close_on_exec: flags.contains(OpenFlags::CLOSE_ON_EXEC) };
        let fd = if let Some(fd) = self.reserved_descriptor() {
            self.set_descriptor(fd, descriptor);
            Ok(fd)
        } else if self.kernel.files.open.len() > MAX_OPEN_FILES {
            Err(Errno::ENFILE)
        } else {
            self.add_descriptor(Fd(0), descriptor)
        };
        self.release_file(file);
        fd
    }

    /// Installs both bodies and tells the program their descriptors, or closes both.
    pub fn install_pair(&mut self, to: UserPtr<[i32; 2]>, pair: [(Body, OpenFlags); 2]) -> Result<(), Errno> {
        let [first, second] = pair.map(|(body, flags)| self.install(body, flags));
        let told = first.and_then(|first| self.write(to, &[first.0, second?.0]));
        if told.is_err() {
            [first, second].into_iter().flatten().try_for_each(|fd| self.close(fd))?;
        }
        told
    }

    /// For objects that will become open files, of which there are `pending` already.
    pub fn check_room_for_file(&self, pending: usize) -> Result<(), Errno> {
        require(self.kernel.files.open.len() + pending < MAX_OPEN_FILES, Errno::ENFILE)?;
        self.require_memory(Errno::ENOMEM)
    }

    /// Pipes and unix sockets keep their bytes in the host's memory. They may always have a part of the memory limit,
    /// and beyond that what is free of it.
    pub fn check_buffer_budget(&self, more: usize) -> Result<(), Errno> {
        let budget = (self.host.machine().memory_limit / 8).max(LEAST_BUFFER_BUDGET);
        let buffered = self.kernel.pipes.buffered() + self.kernel.net.buffered();
        // Each byte is in a record too.
        require(
            (buffered + more) as u64 <= budget || 2 * more as u64 <= self.room_for_names(),
            Errno::ENOBUFS,
        )
    }

    /// Releases the files of messages. Closing one may drop more messages, without limit, so an
    /// inner call only adds to the outer one's list.
    pub fn release_files(&mut self, files: Vec<FileId>) {
        let is_inner = !self.kernel.files.releasing.is_empty();
        self.kernel.files.releasing.extend(files);
        if !is_inner {
            let mut released = 0;
            while let Some(&file) = self.kernel.files.releasing.get(released) {
                self.release_file(file);
                released += 1;
            }
            self.kernel.files.releasing.clear();
        }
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
            self.kernel.epolls.forget_file(file);
            self.kernel.forget_signal_driven(&open);
            self.kernel.files.found_full.remove(&file);
            self.kernel.files.named_in_signals.remove(&file);
            crate::fs::drop_file_locks(self, &open);
            open.body.close(self, &open);
            crate::fs::file_released(self, &open);
        } else {
            self.collect_garbage(file);
        }
    }
}
