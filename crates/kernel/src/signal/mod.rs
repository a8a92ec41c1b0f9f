use crate::call::Call;
use crate::{Kernel, Pid, Tid};
use abi::{SigInfo, SigSet, Signal};
use state::Moment;

state::saved! {
    #[derive(Default)]
    pub(crate) struct Signals {
        placeholder: state::Single<u8, 19>,
    }
}

impl Kernel {
    /// Sends a signal from outside to the program.
    pub fn signal_program(&mut self, _signal: Signal) {
        todo!()
    }
    /// The signals pending for a thread or its process.
    pub(crate) fn pending_signals(&self, _tid: Tid) -> SigSet {
        todo!()
    }
    /// Dequeues one of `wanted`, for signalfd.
    pub(crate) fn take_signal(&mut self, _tid: Tid, _wanted: SigSet) -> Option<SigInfo> {
        todo!()
    }
    pub(crate) fn expire_timer(&mut self, _pid: Pid, _timer: i32, _due: Moment, _now: Moment) {
        todo!()
    }
}

impl Call<'_> {
    /// Sends the calling thread a signal, such as `SIGPIPE`.
    pub fn raise(&mut self, _signal: Signal) {
        todo!()
    }
    /// Whether a handler would interrupt this call if it blocked now.
    pub fn is_interrupted(&self) -> bool {
        todo!()
    }
    /// Replaces the signal mask until the call ends, as `ppoll` does. A null pointer leaves it alone.
    pub fn mask_signals_for_call(
        &mut self,
        _mask: abi::UserPtr<SigSet>,
        _size: u64,
    ) -> Result<(), abi::Errno> {
        todo!()
    }
}
