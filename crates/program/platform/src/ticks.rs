//! Ticks: the host sends a carrier `SIGTRAP` after every few faults, so that the kernel can stop it at a full epoch.
//!
//! A signal costs as much as three faults. A program can pass the size that its epoch may have by about two signals'
//! worth of pages, so where that size is large, one signal stands for several ticks.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::Pid;

use crate::carriers::CarrierId;
use crate::fault_log::open_event;
use crate::layout::PAGE;
use crate::platform::Platform;

pub const FAULTS_IN_A_TICK: u64 = 16;
const MOST_IN_A_SIGNAL: u64 = 8;

pub(crate) struct Ticks {
    event: OwnedFd,
    faults: u64,
}

impl Ticks {
    pub fn start(thread: Pid) -> io::Result<Self> {
        let event = open_event(thread, FAULTS_IN_A_TICK, |event| {
            event.set_sigtrap(1);
            event.set_remove_on_exec(1);
        })?;
        Ok(Self { event, faults: FAULTS_IN_A_TICK })
    }
}

/// If this many bytes may be written unnoticed.
pub fn ticks_in_a_signal(unnoticed: u64) -> u64 {
    1 << (unnoticed / (2 * FAULTS_IN_A_TICK * PAGE)).clamp(1, MOST_IN_A_SIGNAL).ilog2()
}

impl Platform {
    /// If the host refuses, the carrier has died, which is found out anyway.
    pub fn set_ticks_in_a_signal(&mut self, id: CarrierId, count: u64) {
        let faults = count * FAULTS_IN_A_TICK;
        let ticks = self.host_thread(id).and_then(|thread| thread.ticks.as_mut());
        if let Some(ticks) = ticks.filter(|ticks| ticks.faults != faults) {
            ticks.faults = faults;
            let request = perf_event_open_sys::bindings::PERIOD.into();
            // SAFETY: this request reads one number.
            unsafe { libc::ioctl(ticks.event.as_raw_fd(), request, &faults) };
            self.status().to_kernel.ticks_in_a_signal.store(count, Relaxed);
        }
    }
}
