//! Confined host processes that hold a program and our kernel, and trap what the program does.
//!
//! A host process has no privileges, no root folder and no network, and a seccomp filter that turns every
//! system call into a signal. Two kinds of thread live in it:
//!
//! - *Carriers* run the program's threads. When one makes a call, faults or is kicked, the carrier goes on
//!   in the kernel, whose memory all of a sandbox's processes share. The program can reach that memory too.
//! - The *control thread* makes the few host calls that only the process itself can, such as `mmap`.
//!   The supervisor approves each one. The program can't reach this thread.
//!
//! [`Platform`] is the supervisor's side. It is used from one thread, and its processes die with that thread.
//! The `runtime` crate is the other side.

mod carriers;
mod channel;
mod clock;
mod cpu;
mod crowds;
mod error;
mod events;
mod fault_log;
mod filter;
mod fpu;
mod frame;
mod gathering;
mod heap;
mod i386;
mod keys;
pub mod layout;
mod listener;
mod loader;
mod memory;
mod parking;
mod platform;
mod priority;
mod private;
mod probe;
mod recent_blocks;
mod shared;
mod stillness;
mod stub;
mod template;
mod ticks;
mod tracking;
mod unlogged;
mod userfault;
mod warming;
mod witness;

pub use carriers::{Carrier, CarrierId};
pub use channel::{Core, MAX_MAIL, Status};
pub use clock::{clock_discipline, host_clock, host_wall_clock};
pub use cpu::CpuFeatures;
pub use error::{Error, Result};
pub use events::{Deadline, GLANCE, MAX_GLANCES, Woken};
pub use fault_log::FaultLog;
pub use fpu::{FPU_LINE, Fpu, FrameLayouts, XsaveArea, XsaveLayout};
pub use frame::{CODE_SEGMENT, Context, Fault, Information, STACK_SEGMENT, Stop, may_have_lost_pages};
pub use heap::Heap;
pub use i386::{VDSO_OF_I386, can_run_i386, has_local_tables};
pub use keys::{KERNEL_KEY_RIGHTS, has_protection_keys};
pub use loader::{EntryPoints, executable_base};
pub use memory::{Access, LentFile, Mapping, Protected};
pub use platform::{Platform, ProcessId};
pub use priority::{UrgentApart, run_in_real_time};
pub use private::{PrivateMapping, Reader};
pub use shared::SharedMemory;
pub use stub::{LABELS, is_in_stub};
pub use ticks::{FAULTS_IN_A_TICK, ticks_in_a_signal};
pub use tracking::{CROWD, GAP_IN_A_CROWD, Protector, Scanner, Sought, Tracking};
pub use witness::{Filler, Witness};
