//! The context that a system call runs in, and the ways in which one ends.

use std::time::Duration;

use abi::{Dialect, Errno, GuestAddr, TimeSpec, UserData, UserPtr};
use serde::{Deserialize, Serialize};
use state::Moment;
use zerocopy::IntoBytes;

use crate::memory::{Guest, SpaceId};
use crate::task::{Credentials, Pid, Process, Thread, Tid};
use crate::wait::Wait;
use crate::{Host, Kernel};

/// The kernel and the host, at work for one thread.
pub(crate) struct Call<'a> {
    pub kernel: &'a mut Kernel,
    pub host: &'a mut dyn Host,
    pub tid: Tid,
    pub pid: Pid,
    pub space: SpaceId,
    /// How [`Call::read`] and [`Call::write`] lay out structures. It is set when a call is dispatched.
    pub dialect: Dialect,
    pub progress: Progress,
    /// What this attempt has used of its [turn](crate::turn).
    pub work: u64,
    /// Its [arguments](crate::arguments), once it has read any that way, and whether it is doing so.
    pub copies: Option<crate::arguments::Copies>,
    pub reads_once: bool,
}

/// What a call remembers from before it blocked, besides its [arguments](crate::arguments) and its files.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// This is not the first attempt.
    pub resumed: bool,
    /// A channel ended the last wait, and not the deadline or a signal.
    pub woken: bool,
    pub deadline: Option<Moment>,
    /// Bytes or items already transferred. A signal that interrupts the call returns these, if any.
    pub done: u64,
    /// For the call's own use.
    pub note: u64,
}

pub(crate) type Outcome<T = u64> = Result<T, Stop>;

/// Why a call gives no value.
#[derive(Debug)]
pub(crate) enum Stop {
    Fail(Errno),
    Block(Wait),
    /// It has had its [turn](crate::turn), and has more to do.
    Pause,
    /// The thread has ended, or has become another program and is ready to run as that.
    Diverted,
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Stop {
        Stop::Fail(errno)
    }
}

pub(crate) fn fail<T>(errno: Errno) -> Outcome<T> {
    Err(Stop::Fail(errno))
}

/// Fails with `errno` unless `condition` holds.
pub(crate) fn require(condition: bool, errno: Errno) -> Result<(), Errno> {
    if condition { Ok(()) } else { Err(errno) }
}

/// The caller's memory, borrowed so that the kernel's other parts stay free, even to be changed.
macro_rules! guest {
    ($cx:expr) => {
        $crate::memory::Guest {
            memory: &mut $cx.kernel.memory,
            files: &$cx.kernel.files,
            fs: &mut $cx.kernel.fs,
            host: &mut *$cx.host,
            space: $cx.space,
        }
    };
}
pub(crate) use guest;

impl<'a> Call<'a> {
    pub fn new(kernel: &'a mut Kernel, host: &'a mut dyn Host, tid: Tid) -> Self {
        let Thread { pid, space, .. } = kernel.tasks.threads[tid];
        Call {
            kernel,
            host,
            tid,
            pid,
            space,
            dialect: Dialect::empty(),
            progress: Progress::default(),
            work: 0,
            copies: None,
            reads_once: false,
        }
    }

    pub fn thread(&self) -> &Thread {
        &self.kernel.tasks.threads[self.tid]
    }

    pub fn thread_mut(&mut self) -> &mut Thread {
        &mut self.kernel.tasks.threads[self.tid]
    }

    pub fn process(&self) -> &Process {
        &self.kernel.tasks.processes[self.pid]
    }

    pub fn process_mut(&mut self) -> &mut Process {
        &mut self.kernel.tasks.processes[self.pid]
    }

    pub fn credentials(&self) -> &Credentials {
        &self.thread().credentials
    }

    pub fn now(&self) -> Moment {
        self.host.now()
    }

    /// The time since 1970.
    pub fn wall_time(&self) -> Duration {
        self.host.boot_time() + (self.now() - Moment(0))
    }

    /// When a timeout runs out, counted from the call's first attempt.
    pub fn deadline_after(&mut self, timeout: Duration) -> Moment {
        *self.progress.deadline.get_or_insert_with(|| self.host.now() + timeout)
    }

    /// Ends a transfer that stopped after `done` bytes. It resumes from there, or reports them and not the error.
    pub fn stop_after(&mut self, done: u64, stop: Stop) -> Outcome {
        self.progress.done = done;
        if done > 0 && matches!(stop, Stop::Fail(_)) { Ok(done) } else { Err(stop) }
    }

    pub fn guest(&mut self) -> Guest<'_> {
        guest!(self)
    }

    pub fn read<T: UserData>(&mut self, from: UserPtr<T>) -> Result<T, Errno> {
        if !self.dialect.keeps::<T>() {
            return self.read_converted(from);
        }
        let mut value = T::new_zeroed();
        self.read_bytes(from.addr, value.as_mut_bytes())?;
        Ok(value)
    }

    #[inline(never)]
    fn read_converted<T: UserData>(&mut self, from: UserPtr<T>) -> Result<T, Errno> {
        let mut room = T::new_zeroed();
        let bytes = &mut room.as_mut_bytes()[..self.dialect.size_of::<T>()];
        self.read_bytes(from.addr, bytes)?;
        self.dialect.decode(bytes).ok_or(Errno::EFAULT)
    }

    pub fn read_unless_null<T: UserData>(&mut self, from: UserPtr<T>) -> Result<Option<T>, Errno> {
        if from.is_null() { Ok(None) } else { self.read(from).map(Some) }
    }

    /// A span, or what is left of it once the call has slept. A null pointer is no timeout.
    pub fn read_timeout(&mut self, from: UserPtr<TimeSpec>) -> Result<Option<Duration>, Errno> {
        if let Some(deadline) = self.progress.deadline.filter(|_| self.progress.resumed && !from.is_null()) {
            return Ok(Some(deadline - self.now()));
        }
        self.read_unless_null(from)?.map(TimeSpec::to_duration).transpose()
    }

    /// The caller bounds `count`.
    pub fn read_array<T: UserData>(&mut self, from: UserPtr<T>, count: usize) -> Result<Vec<T>, Errno> {
        if !self.dialect.keeps::<T>() {
            let size = self.dialect.size_of::<T>();
            let mut bytes = vec![0; count * size];
            self.read_bytes(from.addr, &mut bytes)?;
            return Ok(bytes.chunks(size).filter_map(|item| self.dialect.decode(item)).collect());
        }
        let mut values: Vec<T> = std::iter::repeat_with(T::new_zeroed).take(count).collect();
        self.read_bytes(from.addr, values.as_mut_bytes())?;
        Ok(values)
    }

    /// Reads a C string of fewer than `limit` bytes, or fails with `ENAMETOOLONG`.
    pub fn read_string(&mut self, from: GuestAddr, limit: usize) -> Result<Vec<u8>, Errno> {
        self.guest().read_string(from, limit)
    }

    pub fn write<T: UserData>(&mut self, to: UserPtr<T>, value: &T) -> Result<(), Errno> {
        match self.dialect.keeps::<T>() {
            true => self.write_bytes(to.addr, value.as_bytes()),
            false => self.write_converted(to, value),
        }
    }

    #[inline(never)]
    fn write_converted<T: UserData>(&mut self, to: UserPtr<T>, value: &T) -> Result<(), Errno> {
        self.write_bytes(to.addr, self.dialect.encode_in(*value, &mut T::new_zeroed())?)
    }

    pub fn write_unless_null<T: UserData>(&mut self, to: UserPtr<T>, value: &T) -> Result<(), Errno> {
        if to.is_null() { Ok(()) } else { self.write(to, value) }
    }

    pub fn write_bytes(&mut self, to: GuestAddr, bytes: &[u8]) -> Result<(), Errno> {
        self.guest().write(to, bytes)
    }
}
