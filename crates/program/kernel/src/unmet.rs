//! What a program has wanted of its machine in vain, for its operator to read.

use std::hash::Hasher;

use model::Unmet;
use model::bounds::MOST_LETTERS_OF_A_CALL;
use siphasher::sip::SipHasher13;
use state::Table;

use crate::Kernel;

state::saved! {
    /// Both are by the [`digest`] of a name or path.
    #[derive(Default)]
    pub(crate) struct Wishes {
        /// The name and value of each setting that reads back as it was set, though the kernel doesn't act so.
        settings: Table<u64, (String, String), 147>,
        missed_paths: Table<u64, String, 148>,
    }
    derived {
        is_told: bool,
    }
}

/// The same in every release, so saved state may have it.
pub(crate) fn digest(name: &str) -> u64 {
    let mut hasher = SipHasher13::new();
    hasher.write(name.as_bytes());
    hasher.finish()
}

impl Wishes {
    pub fn setting(&self, name: &str) -> Option<&str> {
        Some(&self.settings.get(&digest(name))?.1)
    }

    /// With no value, the kernel acts as the setting now reads.
    pub fn note_setting(&mut self, name: &str, value: Option<String>) {
        match value {
            Some(value) => self.settings.insert(digest(name), (name.to_owned(), value)),
            None => self.settings.remove(&digest(name)),
        };
        self.is_told = false;
    }

    pub fn has_room_for_path(&self) -> bool {
        self.missed_paths.len() < Unmet::MOST
    }

    pub fn note_missed_path(&mut self, path: String) {
        if path.len() <= MOST_LETTERS_OF_A_CALL && !self.missed_paths.contains_key(&digest(&path)) {
            self.missed_paths.insert(digest(&path), path);
            self.is_told = false;
        }
    }

    /// For a new run, which may be of another program.
    pub fn forget(&mut self) {
        self.settings.remove_range(..);
        self.missed_paths.remove_range(..);
        self.is_told = false;
    }
}

impl Kernel {
    /// Gives nothing if that is as it was last given.
    pub fn take_unmet(&mut self) -> Option<Unmet> {
        let Wishes { settings, missed_paths, is_told } = &mut self.unmet;
        let sorted = |mut list: Vec<String>| {
            list.sort_unstable();
            list
        };
        let pair = |(name, value): &(String, String)| format!("{name}={}", value.replace('\t', " "));
        (!std::mem::replace(is_told, true)).then(|| Unmet {
            missed_paths: sorted(missed_paths.values().cloned().collect()),
            ineffective_settings: sorted(settings.values().map(pair).collect()),
        })
    }
}
