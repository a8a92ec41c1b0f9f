//! Empty host processes that run a program and trap what it does.
//!
//! A host process holds the program's memory and a one-page stub, and nothing else: it has no
//! privileges, no root folder, no network, and a seccomp filter that turns every system call into a
//! signal. Two kinds of thread live in it:
//!
//! - *Carriers* run the program's threads. When one stops, for a call, a fault or a kick, the stub's
//!   signal handler waits for the supervisor, which rewrites the signal frame in shared memory. The
//!   carrier may then go on as a different thread of the program. The program can wreck a carrier.
//! - The *control thread* makes the few host calls that only the process itself can, such as `mmap`.
//!   The supervisor approves each one. The program can't reach this thread.
//!
//! [`Platform`] is the supervisor's side. It is used from one thread, and its processes die with that thread.

mod carriers;
mod cores;
mod counter;
mod cpu;
mod drafts;
mod error;
mod events;
mod fault_log;
mod filter;
mod fpu;
mod frame;
mod heap;
mod layout;
mod listener;
mod memory;
mod parking;
mod platform;
mod priority;
mod shared;
mod stub;
mod template;
mod userfault;

pub use carriers::CarrierId;
pub use counter::{host_clock, host_wall_clock};
pub use cpu::CpuFeatures;
pub use error::{Error, Result};
pub use events::{Deadline, Event, Woken};
pub use fault_log::FaultLog;
pub use fpu::{FPU_SIZE, Fpu};
pub use frame::{Fault, Stop};
pub use heap::release_free_memory;
pub use layout::{MAX_CARRIERS, VDSO};
pub use memory::{Access, LentFile, Mapping, Tracking};
pub use platform::{Platform, ProcessId};
pub use priority::run_in_real_time;
