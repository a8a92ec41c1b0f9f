//! Files that deliver events and no data: eventfd, timerfd and signalfd.

mod counter;
mod signals;
mod timer;

use abi::SigSet;
use state::Table;

pub(crate) use self::counter::CounterFile;
pub(crate) use self::signals::SignalFile;
pub(crate) use self::timer::{TimerFile, TimerSetting};

state::saved! {
    #[derive(Default)]
    pub(crate) struct EventFiles {
        counters: Table<u64, u64, 66>,
        timers: Table<u64, timer::Timer, 67>,
        signal_masks: Table<u64, SigSet, 68>,
    }
}
