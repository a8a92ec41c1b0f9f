//! What an operator has decided about files that an update may not change by itself.

use serde::{Deserialize, Serialize};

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
        let covering = all.filter(|(named, _)| std::path::Path::new(path).starts_with(named));
        covering.map(|(named, decision)| (named.len(), decision)).max().map(|(_, decision)| decision)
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
}
