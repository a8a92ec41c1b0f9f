//! Runs the kernel inside the program's own processes.
//!
//! This code runs only in a sandbox, in the copy of the executable that the `platform` maps there. Its statics
//! and its heap are common to all of the sandbox's processes, and are used under one lock. The supervisor
//! uses nothing of it but [`entry_points`], the [`protocol`] and the saved [`Floats`].
//!
//! A system call's way: `entry` saves the thread's registers, after a trap or from a call site that `patches`
//! has made into a jump. `world` takes the lock and has the kernel answer, which reaches memory through `host`.
//! If the thread must wait, the `scheduler` gives the same carrier another. The last carrier to run out of
//! threads saves what has changed (`saving`), and waits for the supervisor over the `link`.

mod arrears;
mod carrier;
mod contention;
mod entry;
mod floats;
mod host;
mod host_stores;
mod i386;
mod imports;
mod line;
mod link;
mod lock;
mod logging;
mod mail;
mod meter;
mod patches;
mod prefetch;
pub mod protocol;
mod queue;
mod readers;
mod relay;
mod saving;
mod scheduler;
mod share;
mod traps;
mod world;

pub use floats::Floats;

pub fn entry_points() -> platform::EntryPoints {
    platform::EntryPoints {
        carrier: entry::understudy_carrier_starts as *const () as u64,
        signal_handler: entry::understudy_signal_handler as *const () as u64,
        imports: imports::all(),
        missing_import: imports::missing as *const () as u64,
    }
}
