//! `O_ASYNC`: pipes, sockets and terminals that send their owner `SIGIO` when there is news.

use abi::{SigInfo, Signal};
use smallvec::SmallVec;

use super::{Body, FileId, OpenFile, OpenFlags, Ready};
use crate::Kernel;
use crate::net::Socket;
use crate::task::{Pid, Tid};
use crate::wait::Channel;

impl Kernel {
    pub(crate) fn set_file_flags(&mut self, id: FileId, flags: OpenFlags) {
        self.forget_signal_driven(&{ self.files.open[id] });
        self.files.open[id].flags = flags;
        self.files.signal_driven.extend(self.signal_driven_entry(&self.files.open[id]));
    }

    pub(super) fn forget_signal_driven(&mut self, file: &OpenFile) {
        if let Some(entry) = self.signal_driven_entry(file) {
            self.files.signal_driven.remove(&entry);
        }
    }

    pub(crate) fn rebuild_signal_driven(&mut self) {
        self.files.signal_driven =
            self.files.open.values().filter_map(|file| self.signal_driven_entry(file)).collect();
    }

    fn signal_driven_entry(&self, file: &OpenFile) -> Option<(Channel, FileId)> {
        // These have the same channel whoever asks.
        let can_signal = matches!(file.body, Body::Pipe(_) | Body::Socket(_) | Body::Terminal(_));
        let channel =
            (can_signal && file.flags.contains(OpenFlags::ASYNC)).then(|| file.body.channel(self, Tid(0)))?;
        Some((channel?, file.id))
    }

    pub(crate) fn signal_owners(&mut self, channel: Channel, events: Ready) {
        let files = self.files.signal_driven.range((channel, FileId(0))..=(channel, FileId(u64::MAX)));
        let concerned =
            files.map(|&(_, id)| &self.files.open[id]).filter(|file| events.intersects(news_for(file)));
        for owner in concerned.map(|file| file.owner).collect::<SmallVec<[i32; 1]>>() {
            let info = SigInfo::from_kernel(Signal::SIGIO);
            match owner {
                0 => {}
                1.. => self.signal_process(Pid(owner), info),
                _ => self.signal_group(Pid(owner.wrapping_neg()), info),
            }
        }
    }
}

fn news_for(file: &OpenFile) -> Ready {
    match file.body {
        Body::Pipe(_) if file.flags.writable() => Ready::WRITE | Ready::ERROR,
        Body::Socket(Socket::Inet(_)) => Ready::all(),
        // The others announce room after every read, which would be no news.
        _ => Ready::READ | Ready::HANG_UP,
    }
}
