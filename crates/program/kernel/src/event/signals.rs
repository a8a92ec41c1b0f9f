//! signalfd: reading takes the reader's own pending signals.

use abi::{Errno, Layout, SigInfo, SigSet};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::Kernel;
use crate::call::{Call, Outcome, require};
use crate::file::{Buffer, FileOps, OpenFile, Ready, Transfer};
use crate::task::Tid;
use crate::wait::{Channel, Wait};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SignalFile {
    id: u64,
}

abi::user_struct! {
    /// `struct signalfd_siginfo`.
    struct Report {
        number: i32,
        errno: i32,
        code: i32,
        pid: u32,
        uid: u32,
        fd: i32,
        timer: u32,
        band: u32,
        overrun: u32,
        trap_number: u32,
        status: u32,
        integer: u32,
        pointer: u64,
        user_time: u64,
        system_time: u64,
        address: u64,
        address_bits: u16,
        padding: u16,
        call: u32,
        call_address: u64,
        architecture: u32,
        reserved: [u32; 7],
    }
}

impl From<SigInfo> for Report {
    fn from(info: SigInfo) -> Report {
        let [first, value, user_time, system_time] = info.fields;
        let (low, high) = (first as u32, (first >> 32) as u32);
        let common = Report { number: info.number, errno: info.errno, code: info.code, ..Report::default() };
        match info.layout() {
            Layout::Sender => Report { pid: low, uid: high, ..common },
            Layout::Value => Report { pid: low, uid: high, integer: value as u32, pointer: value, ..common },
            Layout::Timer => {
                Report { timer: low, overrun: high, integer: value as u32, pointer: value, ..common }
            }
            Layout::Child => {
                Report { pid: low, uid: high, status: value as u32, user_time, system_time, ..common }
            }
            Layout::Poll => Report { band: low, fd: value as i32, ..common },
            Layout::Fault => Report { address: first, ..common },
            Layout::MemoryError => Report { address: first, address_bits: value as u16, ..common },
            Layout::Call => Report {
                call_address: first,
                call: value as u32,
                architecture: (value >> 32) as u32,
                ..common
            },
        }
    }
}

impl SignalFile {
    pub fn create(kernel: &mut Kernel) -> SignalFile {
        SignalFile { id: kernel.fresh_id() }
    }

    pub fn mask(self, kernel: &Kernel) -> SigSet {
        kernel.events.signal_masks[self.id]
    }

    pub fn set_mask(self, cx: &mut Call, mask: SigSet) {
        cx.kernel.events.signal_masks.insert(self.id, mask.blockable());
        cx.kernel.notify(Channel::Signals(cx.pid), Ready::READ);
    }
}

impl FileOps for SignalFile {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        b"anon_inode:[signalfd]".to_vec()
    }

    fn read(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        require(buffer.remaining() >= size_of::<Report>(), Errno::EINVAL)?;
        let mask = self.mask(cx.kernel);
        while buffer.remaining() >= size_of::<Report>()
            && let Some(info) = cx.kernel.take_signal(cx.tid, mask)
        {
            buffer.put(&mut cx.guest(), Report::from(info).as_bytes())?;
        }
        if buffer.done() == 0 {
            require(!how.nonblocking, Errno::EAGAIN)?;
            return Wait::on(Channel::Signals(cx.pid)).block();
        }
        Ok(buffer.done())
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, asker: Tid) -> Ready {
        let pending = kernel.pending_signals(asker) & kernel.events.signal_masks[self.id];
        if pending.is_empty() { Ready::empty() } else { Ready::READ }
    }

    fn channel(&self, kernel: &Kernel, asker: Tid) -> Option<Channel> {
        Some(Channel::Signals(kernel.tasks.threads[asker].pid))
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        cx.kernel.events.signal_masks.remove(&self.id);
    }
}
