//! What every kind of open file can be asked to do.

use abi::{Errno, GuestAddr, TimeSpec};
use serde::{Deserialize, Serialize};
use state::{ContentHash, ObjectId};

use super::{Buffer, OpenFile};
use crate::Kernel;
use crate::call::{Call, Outcome, fail};
use crate::task::Tid;
use crate::wait::Channel;

bitflags::bitflags! {
    /// The `POLL*` bits.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
    pub(crate) struct Ready: u32 {
        /// `POLLIN` and `POLLRDNORM`.
        const READ = 0x1 | 0x40;
        const PRIORITY = 0x2;
        /// `POLLOUT` and `POLLWRNORM`.
        const WRITE = 0x4 | 0x100;
        const ERROR = 0x8;
        const HANG_UP = 0x10;
        const INVALID = 0x20;
        const READ_HANG_UP = 0x2000;
    }
}

/// How one read or write is to be made.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transfer {
    /// Where, if not at the file's position. Only given to a body that [`FileOps::can_seek`].
    pub offset: Option<u64>,
    pub nonblocking: bool,
}

/// What a mapping of a file shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Contents {
    Blob(ContentHash),
    /// It must last as long as the open file does.
    Object(ObjectId),
    /// Fresh memory, as `/dev/zero` gives.
    Zeros,
}

abi::user_struct! {
    pub(crate) struct Stat {
        pub device: u64,
        pub inode: u64,
        pub links: u64,
        pub mode: u32,
        pub uid: u32,
        pub gid: u32,
        pub padding: u32,
        pub special_device: u64,
        pub size: u64,
        pub block_size: u64,
        pub blocks: u64,
        pub accessed: TimeSpec,
        pub modified: TimeSpec,
        pub changed: TimeSpec,
        pub reserved: [u64; 3],
    }
}

impl Stat {
    /// For a file that is in no directory.
    pub fn anonymous(inode: u64, mode: u32) -> Stat {
        Stat { device: 14, inode, links: 1, mode, block_size: 4096, ..Stat::default() }
    }
}

/// The callers have checked the file's access mode.
pub(crate) trait FileOps {
    /// What `/proc/self/fd` shows for it.
    fn name(&self, kernel: &Kernel, file: &OpenFile) -> Vec<u8>;

    /// Fills `buffer`, and returns [`Buffer::done`]. A body that blocks halfway keeps its count in
    /// `cx.progress.done`, and skips that much when it is called again. So does `write`.
    fn read(&self, _cx: &mut Call, _file: &OpenFile, _buffer: &mut Buffer, _how: Transfer) -> Outcome {
        fail(Errno::EINVAL)
    }

    fn write(&self, _cx: &mut Call, _file: &OpenFile, _buffer: &mut Buffer, _how: Transfer) -> Outcome {
        fail(Errno::EINVAL)
    }

    /// What it is ready for, as the thread `asker` sees it.
    fn readiness(&self, _kernel: &Kernel, _file: &OpenFile, _asker: Tid) -> Ready {
        Ready::READ | Ready::WRITE
    }

    /// Where changes of readiness are announced. `None` if it never changes, and epoll refuses the file.
    fn channel(&self, _kernel: &Kernel, _asker: Tid) -> Option<Channel> {
        None
    }

    fn can_seek(&self) -> bool {
        false
    }

    fn seek(&self, _cx: &mut Call, _file: &OpenFile, _offset: i64, _whence: u32) -> Outcome {
        fail(Errno::ESPIPE)
    }

    fn stat(&self, _kernel: &Kernel, file: &OpenFile) -> Stat {
        Stat::anonymous(file.id.0, 0o600)
    }

    fn ioctl(&self, _cx: &mut Call, _file: &OpenFile, _request: u32, _argument: GuestAddr) -> Outcome {
        fail(Errno::ENOTTY)
    }

    /// The `fcntl` commands that are not about descriptors, flags or locks: seals and pipe sizes.
    fn control(&self, _cx: &mut Call, _file: &OpenFile, _command: u32, _argument: u64) -> Outcome {
        fail(Errno::EINVAL)
    }

    /// Prepares to be mapped. `may_write` says that stores through the mapping could reach the file.
    fn map(&self, _cx: &mut Call, _file: &OpenFile, _may_write: bool) -> Result<Contents, Errno> {
        Err(Errno::ENODEV)
    }

    /// The pipe behind it, for `splice` and its kin.
    fn as_pipe(&self) -> Option<crate::pipe::Pipe> {
        None
    }

    /// The last reference is gone.
    fn close(&self, _cx: &mut Call, _file: &OpenFile) {}
}
