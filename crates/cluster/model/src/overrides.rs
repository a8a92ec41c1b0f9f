//! What an operator has decided about files that an update may not change by itself.

use std::path::Path;

use serde::{Deserialize, Serialize};

/// Stands among the paths to overwrite, and covers none, so a daemon of the first release passes it over.
const BESIDE_LOGS: &str = "data beside plain logs";

/// Each path is absolute, and stands for all that is beneath it too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overrides {
    pub overwrite: Vec<String>,
    pub keep: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Override {
    Overwrite,
    Keep,
}

impl Overrides {
    pub fn is_empty(&self) -> bool {
        self.overwrite.is_empty() && self.keep.is_empty()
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

    /// Lets data that the program has only read change, if all that it has written in that tree are plain logs.
    pub fn disregard_logs(&mut self) {
        self.overwrite.push(BESIDE_LOGS.to_owned());
    }

    pub fn disregards_logs(&self) -> bool {
        self.overwrite.iter().any(|it| it == BESIDE_LOGS)
    }

    /// For an undo that nobody has typed. What was left is left again. But the program may have written anything
    /// since, so nothing is overwritten, and what was is judged anew.
    pub fn for_undo(&self) -> Self {
        let was_left_whole =
            |kept: &&String| !self.overwrite.iter().any(|it| it != *kept && Path::new(it).starts_with(kept));
        Self { overwrite: Vec::new(), keep: self.keep.iter().filter(was_left_whole).cloned().collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nearest_path_decides_and_only_whole_names_match() {
        let overrides = Overrides { overwrite: vec!["/app".into()], keep: vec!["/app/data".into()] };
        let decisions = ["/app/data/db", "/app/database", "/apple"].map(|path| overrides.of(path));
        assert_eq!(decisions, [Some(Override::Keep), Some(Override::Overwrite), None]);
    }

    #[test]
    fn an_undo_overwrites_nothing_and_keeps_no_folder_in_which_something_was_changed() {
        let keep = vec!["/db".into(), "/seed".into()];
        let back = Overrides { overwrite: vec!["/db/settings".into()], keep }.for_undo();
        assert_eq!(["/db/settings", "/seed"].map(|path| back.of(path)), [None, Some(Override::Keep)]);
    }
}
