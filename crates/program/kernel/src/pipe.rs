//! Pipes, and the pipes behind FIFOs.

use abi::{Errno, GuestAddr, PAGE_SIZE, Signal};
use linux_raw_sys::general::{F_GETPIPE_SZ, F_SETPIPE_SZ, S_IFIFO};
use linux_raw_sys::ioctl::FIONREAD;
use model::Sysctl;
use serde::{Deserialize, Serialize};
use state::{Map, Queues};

use crate::Kernel;
use crate::call::{Call, Outcome, fail, guest, require};
use crate::file::{Buffer, FileOps, OpenFile, OpenFlags, Ready, Stat, Transfer};
use crate::task::Tid;
use crate::wait::{Channel, Wait};

/// `PIPE_BUF`: a write of at most this many bytes is never split.
const ATOMIC_WRITE: usize = 4096;
const DEFAULT_CAPACITY: usize = 64 << 10;
/// Like `fs.pipe-max-size`.
/// A pipe has no position. This one marks a FIFO's reader that came after the last writer had gone.
pub(crate) const CAME_AFTER_HANG_UP: u64 = 1;

state::id! {
    struct PipeId(u64);
}

#[derive(Debug, Serialize, Deserialize)]
struct Shared {
    capacity: usize,
    readers: u32,
    writers: u32,
    /// A FIFO that is still waiting for its first writer has not hung up.
    had_writer: bool,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Pipes {
        shared: Map<PipeId, Shared, 64>,
        bytes: Queues<PipeId, 65>,
    }
}

/// An open end of a pipe. The open file's access mode says which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pipe(PipeId);

impl Pipe {
    /// Makes a pipe with one end open.
    pub fn create(cx: &mut Call, flags: OpenFlags) -> Pipe {
        Pipe(PipeId(cx.kernel.fresh_id())).reopen(cx, flags)
    }

    /// Opens one more end, without waiting for the other side.
    pub fn reopen(self, cx: &mut Call, flags: OpenFlags) -> Pipe {
        let pipes = &mut cx.kernel.pipes;
        if !pipes.shared.contains_key(&self.0) {
            let unopened = Shared { capacity: DEFAULT_CAPACITY, readers: 0, writers: 0, had_writer: false };
            pipes.shared.insert(self.0, unopened);
        }
        let shared = &mut pipes.shared[self.0];
        shared.readers += u32::from(flags.readable());
        shared.writers += u32::from(flags.writable());
        shared.had_writer |= flags.writable();
        self
    }

    /// Opens the FIFO that `id` names, by the rules of fifo(7).
    ///
    /// A thread that waits here counts as its side through its wait record alone, so nothing has to be
    /// undone if it is interrupted or killed.
    pub fn open_named(cx: &mut Call, id: u64, flags: OpenFlags) -> Outcome<Pipe> {
        require(flags.readable() || flags.writable(), Errno::EINVAL)?;
        let (pipe, meeting) = (Pipe(PipeId(id)), Channel::FifoOpening(id));
        let mut own = Ready::empty();
        own.set(Ready::READ, flags.readable());
        own.set(Ready::WRITE, flags.writable());
        let wanted = (Ready::READ | Ready::WRITE) - own;

        // One that can't run now could not open its end. It looks again when it can.
        let waiters = cx.kernel.waits.waiters(meeting, own.bits());
        for tid in Vec::from_iter(waiters.filter(|&tid| cx.kernel.is_held_back(tid))) {
            cx.kernel.wake(tid, false);
        }
        let is_open = |shared: &Shared| if flags.writable() { shared.readers } else { shared.writers } > 0;
        let has_partner = wanted.is_empty()
            || cx.progress.woken
            || cx.kernel.pipes.shared.get(&pipe.0).is_some_and(is_open)
            || cx.kernel.waits.waiters(meeting, own.bits()).next().is_some();
        if !has_partner {
            if !flags.contains(OpenFlags::NONBLOCK) {
                return Wait::default().or(meeting, wanted).block();
            }
            require(flags.readable(), Errno::ENXIO)?;
        }
        cx.kernel.notify(meeting, own);
        Ok(pipe.reopen_by_name(cx, flags))
    }

    /// As [`Pipe::reopen`], for a FIFO or a path in `/dev/fd`.
    pub fn reopen_by_name(self, cx: &mut Call, flags: OpenFlags) -> Pipe {
        if flags.writable() {
            cx.note_fed_pipe(self);
        }
        self.reopen(cx, flags)
    }

    pub fn is_open(self, kernel: &Kernel) -> bool {
        kernel.pipes.shared.contains_key(&self.0)
    }

    pub fn has_hung_up(self, kernel: &Kernel) -> bool {
        kernel.pipes.shared.get(&self.0).is_some_and(|shared| shared.writers == 0 && shared.had_writer)
    }

    /// Whether one writer is all that has joined its readers.
    pub fn has_first_writer(self, kernel: &Kernel) -> bool {
        let shared = &kernel.pipes.shared[self.0];
        shared.writers == 1 && shared.readers > 0
    }

    fn changes(self) -> Channel {
        Channel::Object(self.0.0)
    }

    fn wait_for<T>(self, events: Ready, nonblocking: bool) -> Outcome<T> {
        require(!nonblocking, Errno::EAGAIN)?;
        Wait::default().or(self.changes(), events).block()
    }

    /// How many bytes can be read, once some can. None means that the last writer has gone.
    pub fn await_bytes(self, cx: &Call, nonblocking: bool) -> Outcome<usize> {
        let unread = cx.kernel.pipes.bytes.get(self.0).len();
        if unread == 0 && cx.kernel.pipes.shared[self.0].writers > 0 {
            return self.wait_for(Ready::READ, nonblocking);
        }
        Ok(unread)
    }

    /// How many bytes can be written, once `least` can.
    pub fn await_room(self, cx: &mut Call, least: usize, nonblocking: bool) -> Outcome<usize> {
        if cx.kernel.pipes.shared[self.0].readers == 0 {
            cx.raise(Signal::SIGPIPE);
            return fail(Errno::EPIPE);
        }
        let room = self.room(cx.kernel);
        if room < least {
            return self.wait_for(Ready::WRITE, nonblocking);
        }
        if cx.check_buffer_budget(room).is_ok() {
            return Ok(room);
        }
        require(!nonblocking, Errno::ENOMEM)?;
        // Like one of a user who has too many on Linux, the pipe stays small, and its writer waits for its reader.
        let held = cx.kernel.pipes.bytes.get(self.0).len();
        cx.kernel.pipes.shared[self.0].capacity = held.max(ATOMIC_WRITE);
        match self.room(cx.kernel) {
            room if room < least => self.wait_for(Ready::WRITE, nonblocking),
            room => Ok(room),
        }
    }

    pub fn has_reader(self, kernel: &Kernel) -> bool {
        kernel.pipes.shared[self.0].readers > 0
    }

    pub fn has_writer(self, kernel: &Kernel) -> bool {
        kernel.pipes.shared[self.0].writers > 0
    }

    pub fn room(self, kernel: &Kernel) -> usize {
        kernel.pipes.shared[self.0].capacity - kernel.pipes.bytes.get(self.0).len()
    }

    pub fn peek(self, kernel: &Kernel, count: usize) -> Vec<u8> {
        kernel.pipes.bytes.get(self.0).slices(0, count).concat()
    }

    pub fn consume(self, kernel: &mut Kernel, count: usize) {
        let was_full = self.room(kernel) < ATOMIC_WRITE;
        kernel.pipes.bytes.get_mut(self.0).consume(count);
        if was_full {
            kernel.notify(self.changes(), Ready::WRITE);
        } else {
            kernel.signal_owners(self.changes(), Ready::WRITE);
        }
    }

    /// The caller has made sure of the room.
    pub fn push(self, kernel: &mut Kernel, bytes: &[u8]) {
        kernel.pipes.bytes.get_mut(self.0).push(bytes);
        kernel.notify(self.changes(), Ready::READ);
    }

    fn write_some(self, cx: &mut Call, buffer: &mut Buffer, least: usize, nonblocking: bool) -> Outcome<()> {
        let mut bytes = vec![0; self.await_room(cx, least, nonblocking)?.min(buffer.remaining())];
        let count = buffer.take(&mut cx.guest(), &mut bytes)?;
        self.push(cx.kernel, &bytes[..count]);
        Ok(())
    }

    fn resize(self, kernel: &mut Kernel, wanted: u64) -> Outcome {
        require(wanted <= 1 << 31, Errno::EINVAL)?;
        let capacity = wanted.max(PAGE_SIZE).next_power_of_two();
        require(capacity <= kernel.sysctl(Sysctl::LargestPipe).next_power_of_two(), Errno::EPERM)?;
        require(capacity as usize >= kernel.pipes.bytes.get(self.0).len(), Errno::EBUSY)?;
        kernel.pipes.shared[self.0].capacity = capacity as usize;
        kernel.notify(self.changes(), Ready::WRITE);
        Ok(capacity)
    }
}

impl Pipes {
    pub fn buffered(&self) -> usize {
        self.bytes.total()
    }
}

impl FileOps for Pipe {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        format!("pipe:[{}]", self.0.0).into_bytes()
    }

    fn read(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        if buffer.remaining() == 0 || self.await_bytes(cx, how.nonblocking)? == 0 {
            return Ok(0);
        }
        let unread = cx.kernel.pipes.bytes.get(self.0).slices(0, buffer.remaining());
        let count = buffer.put_both(&mut guest!(cx), unread)?;
        self.consume(cx.kernel, count);
        Ok(count as u64)
    }

    fn write(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        let least = if buffer.remaining() <= ATOMIC_WRITE { buffer.remaining() } else { 1 };
        buffer.skip(cx.progress.done as usize);
        while buffer.remaining() > 0 {
            if let Err(stop) = self.write_some(cx, buffer, least, how.nonblocking) {
                return cx.stop_after(buffer.done(), stop);
            }
        }
        Ok(buffer.done())
    }

    fn readiness(&self, kernel: &Kernel, file: &OpenFile, _: Tid) -> Ready {
        let shared = &kernel.pipes.shared[self.0];
        let mut ready = Ready::empty();
        if file.flags.readable() {
            ready.set(Ready::READ, !kernel.pipes.bytes.get(self.0).is_empty());
            ready.set(Ready::HANG_UP, self.has_hung_up(kernel) && file.position != CAME_AFTER_HANG_UP);
        }
        if file.flags.writable() {
            ready.set(Ready::WRITE, self.room(kernel) >= ATOMIC_WRITE);
            ready.set(Ready::ERROR, shared.readers == 0);
        }
        ready
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(self.changes())
    }

    fn stat(&self, _: &Kernel, _: &OpenFile) -> Stat {
        Stat::anonymous(self.0.0, S_IFIFO | 0o600)
    }

    fn ioctl(&self, cx: &mut Call, _: &OpenFile, request: u32, argument: GuestAddr) -> Outcome {
        require(request == FIONREAD, Errno::ENOTTY)?;
        cx.write(argument.cast(), &(cx.kernel.pipes.bytes.get(self.0).len() as i32))?;
        Ok(0)
    }

    fn control(&self, cx: &mut Call, _: &OpenFile, command: u32, argument: u64) -> Outcome {
        match command {
            F_GETPIPE_SZ => Ok(cx.kernel.pipes.shared[self.0].capacity as u64),
            F_SETPIPE_SZ => self.resize(cx.kernel, u64::from(argument as u32)),
            _ => fail(Errno::EINVAL),
        }
    }

    fn as_pipe(&self) -> Option<Pipe> {
        Some(*self)
    }

    fn close(&self, cx: &mut Call, file: &OpenFile) {
        let pipes = &mut cx.kernel.pipes;
        let shared = &mut pipes.shared[self.0];
        shared.readers -= u32::from(file.flags.readable());
        shared.writers -= u32::from(file.flags.writable());
        match (shared.readers, shared.writers) {
            (0, 0) => {
                pipes.shared.remove(&self.0);
                pipes.bytes.clear(self.0);
            }
            (0, _) if file.flags.readable() => cx.kernel.notify(self.changes(), Ready::ERROR),
            (_, 0) if file.flags.writable() => cx.kernel.notify(self.changes(), Ready::HANG_UP),
            _ => {}
        }
    }
}
