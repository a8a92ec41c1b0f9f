//! One large file in memory, which answers as late as a disk.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, InitFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request,
    WriteFlags,
};
use memmap2::{Advice, MmapMut, MmapOptions, UncheckedAdvice};
use parking_lot::Mutex;

use crate::costs::{Costs, FLUSH};
use crate::later::Later;

/// Only what is stored takes memory.
const SIZE: u64 = 64 << 30;
const PAGE: u32 = 4096;
const REQUESTS_AT_ONCE: u16 = 256;

pub struct Device {
    bytes: Arc<Mutex<MmapMut>>,
    costs: Mutex<Costs>,
    later: Later,
}

impl Device {
    pub fn new() -> io::Result<Self> {
        let bytes = MmapOptions::new().len(SIZE as usize).no_reserve_swap().map_anon()?;
        // To make room for one, Linux moves other pages, and waits for any that this very disk has yet to write.
        _ = bytes.advise(Advice::NoHugePage);
        Ok(Self {
            bytes: Arc::new(bytes.into()),
            costs: Costs::new(Instant::now()).into(),
            later: Later::start(),
        })
    }
}

fn within(offset: u64, length: u64) -> Range<usize> {
    offset.min(SIZE) as usize..offset.saturating_add(length).min(SIZE) as usize
}

impl Filesystem for Device {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        _ = config.set_max_background(REQUESTS_AT_ONCE);
        config.add_capabilities(InitFlags::FUSE_ASYNC_DIO).map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let about = FileAttr {
            ino,
            size: SIZE,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: PAGE,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &about);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (bytes, place) = (self.bytes.clone(), within(offset, size.into()));
        let end = self.costs.lock().end_of(Instant::now(), place.len());
        self.later.at(end, move || reply.data(&bytes.lock()[place]));
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let place = within(offset, data.len() as u64);
        let length = place.len();
        let end = self.costs.lock().end_of(Instant::now(), length);
        let mut bytes = self.bytes.lock();
        // One call in place of a fault for each page.
        _ = bytes.advise_range(Advice::PopulateWrite, place.start, length);
        bytes[place].copy_from_slice(&data[..length]);
        self.later.at(end, move || reply.written(length as u32));
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        sleep(FLUSH);
        reply.ok();
    }

    /// This is how a loop device passes on that blocks are free, or are to be zeros.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let erases = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        if !mode.intersects(erases) || !(offset | length).is_multiple_of(PAGE.into()) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let (bytes, place) = (self.bytes.lock(), within(offset, length));
        // SAFETY: this turns the range into zeros, and under the lock nothing borrows from it.
        match unsafe { bytes.unchecked_advise_range(UncheckedAdvice::DontNeed, place.start, place.len()) } {
            Ok(()) => reply.ok(),
            Err(error) => reply.error(error.into()),
        }
    }
}
