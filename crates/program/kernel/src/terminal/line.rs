//! What a terminal keeps besides its settings and queues: flow control, packet mode and the cursor.

use linux_raw_sys::general::{EXTPROC, IXON};
use serde::{Deserialize, Serialize};

use super::settings::Settings;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Line {
    /// Of the slave's output.
    pub flow: Flow,
    pub is_master_suspended: bool,
    /// In packet mode, the [`Notices`] that the master has yet to read.
    pub notices: Option<u8>,
    /// Echo that waits for output to be started.
    pub unshown: Vec<u8>,
    /// Where the cursor is, and where it was when the line that is being typed began.
    pub column: u32,
    pub first_column: u32,
    pub is_next_literal: bool,
    /// Whether only root may open the slave again.
    pub is_exclusive: bool,
    pub other_speeds: [u32; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Flow {
    #[default]
    Running,
    /// By the stop key.
    Paused,
    /// By `tcflow`, which no key undoes.
    Suspended,
}

bitflags::bitflags! {
    /// The `TIOCPKT_*` bits.
    #[derive(Clone, Copy)]
    pub(super) struct Notices: u8 {
        const INPUT_FLUSHED = 1;
        const OUTPUT_FLUSHED = 2;
        const STOPPED = 4;
        const STARTED = 8;
        const NO_USUAL_FLOW_CONTROL = 16;
        const USUAL_FLOW_CONTROL = 32;
        const SETTINGS_CHANGED = 64;
    }
}

impl Line {
    pub fn has_notices(&self) -> bool {
        self.notices.is_some_and(|bits| bits != 0)
    }

    pub fn announce(&mut self, news: Notices, outdated: Notices) {
        self.notices = self.notices.map(|bits| bits & !outdated.bits() | news.bits());
    }

    /// Announces which of two opposites holds, if that has changed.
    fn announce_change(&mut self, [was_on, is_on]: [bool; 2], on: Notices, off: Notices) {
        if was_on != is_on {
            self.announce(if is_on { on } else { off }, on | off);
        }
    }

    pub fn set_flow(&mut self, flow: Flow) {
        let runs = [std::mem::replace(&mut self.flow, flow), flow].map(|flow| flow == Flow::Running);
        self.announce_change(runs, Notices::STARTED, Notices::STOPPED);
    }

    pub fn press_flow_key(&mut self, flow: Flow) {
        if self.flow != Flow::Suspended {
            self.set_flow(flow);
        }
    }

    pub fn follow(&mut self, old: Settings, new: Settings) {
        self.is_next_literal &= old.is_canonical() == new.is_canonical();
        if old.on_input(IXON) && !new.on_input(IXON) {
            self.press_flow_key(Flow::Running);
        }
        let is_usual = [old, new].map(|settings| settings.has_usual_flow_control());
        self.announce_change(is_usual, Notices::USUAL_FLOW_CONTROL, Notices::NO_USUAL_FLOW_CONTROL);
        if old.has(EXTPROC) || new.has(EXTPROC) {
            self.announce(Notices::SETTINGS_CHANGED, Notices::empty());
        }
    }
}
