//! What no log may say, whatever has failed.

use std::fs;

use super::{Lab, Machine};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alarm {
    /// Or an abort. A test build may lose only a thread by a panic, where a release build loses the process.
    Panic,
    /// Between copies. The scrub repairs it, so no client need ever see it.
    Difference,
}

impl Alarm {
    pub fn in_line(line: &str) -> Option<Self> {
        let signs = [
            ("panicked at", Self::Panic),
            ("memory allocation of ", Self::Panic),
            ("has overflowed its stack", Self::Panic),
            ("the scrub found", Self::Difference),
        ];
        signs.into_iter().find_map(|(words, alarm)| line.contains(words).then_some(alarm))
    }
}

impl Lab {
    /// Each with its machine's name and its line.
    pub fn alarms(&self) -> Vec<(Alarm, String)> {
        let mut alarms = Vec::new();
        for machine in self.layout().machines().into_iter().chain([Machine::Clients]) {
            let log = fs::read(self.log(machine)).unwrap_or_default();
            for line in String::from_utf8_lossy(&log).lines() {
                alarms.extend(Alarm::in_line(line).map(|alarm| (alarm, format!("{machine}: {line}"))));
            }
        }
        alarms
    }

    /// For when its logs are about to be deleted.
    pub(crate) fn print_first_alarm(&self) {
        if let Some((_, line)) = self.alarms().first() {
            eprintln!("in the log of {line}");
        }
    }
}
