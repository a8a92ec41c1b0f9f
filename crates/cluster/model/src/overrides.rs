//! What an operator has decided about files that an update may not change by itself.

use std::path::Path;

use serde::{Deserialize, Serialize, Serializer};

/// Each path is absolute, and stands for all that is beneath it too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overrides {
    pub overwrite: Vec<String>,
    pub keep: Vec<String>,
    /// Lets data that the program has only read change, if all that it has written are plain logs. A node of the first
    /// release would drop this, and so take the spec for another.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disregards_logs: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Override {
    Overwrite,
    Keep,
}

impl Overrides {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The longest path that covers it decides, and of two that are alike, the one that keeps it.
    pub fn of(&self, path: &str) -> Option<Override> {
        let overwrite = self.overwrite.iter().map(|named| (named, Override::Overwrite));
        let all = overwrite.chain(self.keep.iter().map(|named| (named, Override::Keep)));
        let covering = all.filter(|(named, _)| Path::new(path).starts_with(named));
        covering.map(|(named, decision)| (named.len(), decision)).max().map(|(_, decision)| decision)
    }

    /// Whether this very path is to be overwritten, and not only a folder above it.
    pub fn overwrites_by_name(&self, path: &str) -> bool {
        self.overwrite.iter().any(|named| named == path) && self.of(path) == Some(Override::Overwrite)
    }

    /// For an encoding by position, from which no field may be left out.
    pub fn serialize_whole<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self { overwrite, keep, disregards_logs } = self;
        (overwrite, keep, disregards_logs).serialize(out)
    }

    /// For an undo that nobody has typed. What was left is left again. But the program may have written anything
    /// since, so nothing is overwritten, and what was is judged anew.
    pub fn for_undo(&self) -> Self {
        let was_left_whole =
            |kept: &&String| !self.overwrite.iter().any(|it| it != *kept && Path::new(it).starts_with(kept));
        Self { keep: self.keep.iter().filter(was_left_whole).cloned().collect(), ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nearest_path_decides_and_only_whole_names_match() {
        let overrides = Overrides {
            overwrite: vec!["/app".into()],
            keep: vec!["/app/data".into()],
            disregards_logs: false,
        };
        let decisions = ["/app/data/db", "/app/database", "/apple"].map(|path| overrides.of(path));
        assert_eq!(decisions, [Some(Override::Keep), Some(Override::Overwrite), None]);
    }

    #[test]
    fn an_undo_overwrites_nothing_and_keeps_no_folder_in_which_something_was_changed() {
        let keep = vec!["/db".into(), "/seed".into()];
        let back =
            Overrides { overwrite: vec!["/db/settings".into()], keep, disregards_logs: true }.for_undo();
        assert!(!back.disregards_logs);
        assert_eq!(["/db/settings", "/seed"].map(|path| back.of(path)), [None, Some(Override::Keep)]);
    }
}
