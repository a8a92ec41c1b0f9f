//! A signal that is pending for a process finds a thread, though a restore has lost its addressee.

use kernel::Next;
use syscalls::x86_64::Sysno;

use crate::caller::{Caller, SCRATCH};

#[test]
fn a_sleeping_thread_is_told_of_a_signal_that_a_restore_of_version_2_leaves_to_it() {
    const NEW_THREAD: u64 = 0x10f00;
    const SIGUSR1: u64 = 10;
    let caller = &mut Caller::start();
    let action = caller.put(SCRATCH, &[SCRATCH, 0x0400_0000, SCRATCH, 0].map(u64::to_le_bytes).concat());
    caller.call(Sysno::rt_sigaction, &[SIGUSR1, action, 0, 8]);
    let id = caller.call(Sysno::clone, &[NEW_THREAD, SCRATCH + 0x4000]);
    let worker = caller.kernel.poll_runnable(&mut caller.host).unwrap();
    assert_eq!(caller.trap(worker, Sysno::pause, &[]), Next::Leave);
    caller.call(Sysno::kill, &[id, SIGUSR1]);
    assert_eq!(caller.trap(caller.tid, Sysno::pause, &[]), Next::Leave);

    caller.take_over_version_2();
    assert!(std::iter::from_fn(|| caller.kernel.poll_woken()).any(|tid| tid == caller.tid));
}
