//! The library OS: tasks, memory, files, sockets and time as plain data.
//!
//! The kernel does no I/O and has no clock or randomness of its own; those come through [`Host`]. All
//! of it is saved as records, so a [`Kernel`] that is loaded from them goes on where the saved one was.
//!
//! Its driver takes threads from [`Kernel::poll_runnable`], runs each until it traps, and reports that
//! with [`Kernel::trap`]. A call that can't finish leaves a wait record, and is made again from the
//! start when something that it waits for happens. System calls are in [`calls`], one file a family.

#![forbid(unsafe_code)]

mod alarm;
mod arguments;
mod call;
pub mod calls;
mod clock;
mod compat;
mod dump;
mod epoll;
mod event;
mod exec;
mod file;
mod footprint;
pub mod fs;
mod host;
mod launch;
mod memory;
mod net;
mod operator;
mod pipe;
mod posix_queue;
mod quarantine;
mod run;
mod seccomp;
mod signal;
mod sysctl;
mod system_v;
mod takeover;
mod task;
mod terminal;
mod turn;
mod unmet;
mod wait;

pub use model::{Awaited, Unmet};
use state::{LoadError, Moment, RecordSource, Saved, Single};
pub use tcp::Mark;

pub use crate::dump::{Core, CorePiece, CoreSource, LAST_CORE};
pub use crate::host::{Host, Machine, Objects, OutOfMemory, Processor, Stream, Synchronization};
pub use crate::launch::{Launch, LaunchError};
pub use crate::memory::{Backing, Mapping, SpaceId};
pub use crate::run::{Next, Sleep, Trap};
pub use crate::task::{ExitStatus, LOCAL_SEGMENTS, Pid, Tid, is_ending};

/// The version of Linux that programs are told they run on.
const RELEASE: &str = "6.1.0-understudy";
const RELEASE_AS_2_6: &str = "2.6.61-understudy";

state::saved! {
    #[derive(Default)]
    pub struct Kernel {
        last_id: Single<u64, 1>,
        /// Those that have been set.
        sysctls: state::Table<u8, u64, 90>,
        unmet: unmet::Wishes,
        tasks: task::Tasks,
        seccomp: seccomp::Seccomp,
        signals: signal::Signals,
        crashes: dump::crash::Crashes,
        waits: wait::Waits,
        arguments: arguments::Arguments,
        alarms: alarm::Alarms,
        memory: memory::Memory,
        pages: footprint::Pages,
        files: file::Files,
        system_v: system_v::SystemV,
        posix_queues: posix_queue::PosixQueues,

        fs: fs::FileSystem,

        pipes: pipe::Pipes,
        events: event::EventFiles,
        epolls: epoll::Epolls,
        net: net::Network,
        terminals: terminal::Terminals,
        operator: operator::Operator,
    }
    derived {
        scheduler: run::Scheduler,
    }
}

impl Kernel {
    /// Goes on from saved records. Every thread that was running is runnable again.
    pub fn restore(records: &dyn RecordSource) -> Result<Kernel, LoadError> {
        let mut kernel = Kernel::load(records)?;
        kernel.tasks.rebuild_index();
        kernel.seccomp.rebuild_index();
        kernel.memory.aio.polls.rebuild_index();
        kernel.waits.rebuild_index();
        kernel.alarms.rebuild_index();
        kernel.epolls.rebuild_index();
        kernel.net.rebuild_index(&kernel.files);
        kernel.apply_local_ports();
        kernel.rebuild_signal_driven();
        kernel.wake_misnamed_futexes();
        kernel.rebuild_heirs();
        kernel.rebuild_schedule();
        kernel.retell_udp_ports();
        kernel.resolve_aliases();
        Ok(kernel)
    }

    /// When [`Kernel::advance`] next has something to do.
    pub fn deadline(&self) -> Option<Moment> {
        self.alarms
            .earliest()
            .into_iter()
            .chain(self.net.stack.next_deadline())
            .chain(self.sessions_deadline())
            .chain(self.memory.aio.polls.has_due().then_some(Moment(0)))
            .chain(self.memory.next_drop())
            .min()
    }

    /// Fires the timers that are due.
    pub fn advance(&mut self, host: &mut dyn Host) {
        let now = host.now();
        self.ring_alarms(host, now);
        self.advance_sessions(now);
        self.with_stack(|stack| stack.advance(now));
        self.complete_due_polls(host);
        if self.memory.next_drop().is_some_and(|due| due <= now) {
            self.memory.drop_loose_areas(now);
        }
    }

    /// A number that the service has never used, for any kind of id.
    fn fresh_id(&mut self) -> u64 {
        *self.last_id += 1;
        *self.last_id
    }
}
