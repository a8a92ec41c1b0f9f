//! How many of another machine's heartbeats get lost on the way here. They are numbered, so a sender
//! that is merely late with them doesn't look lossy.

use crate::link::Grade;
use crate::settings::link::{LONGEST_RUN, LOST};

const WINDOW: u32 = LOST.1;

#[derive(Default)]
pub(crate) struct Loss {
    latest: Option<u8>,
    /// A bit for each heartbeat that has not come, the latest's lowest.
    missing: u32,
    is_lossy: bool,
}

impl Loss {
    pub fn note(&mut self, serial: u8) {
        let latest = *self.latest.get_or_insert(serial);
        let (ahead, behind) = (serial.wrapping_sub(latest), latest.wrapping_sub(serial));
        if u32::from(behind) < WINDOW {
            self.missing &= !(1 << behind);
        } else if ahead <= LONGEST_RUN + 1 {
            self.missing = ((self.missing << ahead) | ((1 << ahead) - 2)) & ((1 << WINDOW) - 1);
            self.latest = Some(serial);
        } else {
            (self.latest, self.missing) = (Some(serial), 0);
        }
        self.is_lossy = self.missing.count_ones() >= LOST.0 || (self.is_lossy && self.missing != 0);
    }

    /// Once bad, it stays so until it is good.
    pub fn grade(&self) -> Grade {
        match self.missing {
            0 => Grade::Good,
            _ if self.is_lossy => Grade::Bad,
            _ => Grade::Uneven,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(serials: impl IntoIterator<Item = u8>) -> Grade {
        let mut loss = Loss::default();
        serials.into_iter().for_each(|serial| loss.note(serial));
        loss.grade()
    }

    #[test]
    fn late_and_repeated_beats_outages_and_wrapping_are_no_loss() {
        assert_eq!(after([250, 252, 251, 252, 253, 254, 255, 0, 1, 90, 91]), Grade::Good);
    }

    #[test]
    fn a_lossy_machine_is_forgiven_after_a_window_without_loss() {
        let lossy = [0, 2, 4, 6, 8];
        assert_eq!(after(lossy[..4].to_vec()), Grade::Uneven);
        assert_eq!(after(lossy.into_iter().chain(9..30)), Grade::Bad);
        assert_eq!(after(lossy.into_iter().chain(9..32)), Grade::Good);
    }
}
