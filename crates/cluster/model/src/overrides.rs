//! What an operator has said about the files that an update may change.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};

/// What holds for every update of a service. Each path is absolute, and stands for all that is beneath it too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NamedPaths {
    pub release: BTreeSet<String>,
    pub keep: BTreeSet<String>,
}

/// What holds for one update only.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overrides {
    pub overwrite: Vec<String>,
    /// In a rollout's undo, this has what the failed release added and has written.
    pub keep: Vec<String>,
    /// The paths of the secrets that it takes away.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub release: Vec<String>,
    /// Means nothing. Release 0.3 set it, and a spec that lost it would no longer have its digest.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    disregards_logs: bool,
}

impl Overrides {
    /// It repeats what `saved` keeps, since a control daemon of release 0.3 would drop that, and pass on the rest.
    pub fn new(overwrite: Vec<String>, saved: &NamedPaths) -> Self {
        let keep = saved.keep.iter().filter(|it| !overwrite.contains(it)).cloned().collect();
        Self { overwrite, keep, release: Vec::new(), disregards_logs: false }
    }
}

/// Both together, as the kernel goes by them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileRules {
    pub named: NamedPaths,
    overwrite: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileRule<'a> {
    /// With the nearest path that says so.
    Release(&'a str),
    Overwrite,
    Keep,
}

impl FileRules {
    /// An `--overwrite` suspends a saved `--keep` of the same path.
    pub fn new(saved: &NamedPaths, Overrides { overwrite, keep, release, .. }: &Overrides) -> Self {
        let (mut named, overwrite) = (saved.clone(), BTreeSet::from_iter(overwrite.iter().cloned()));
        named.keep = &named.keep - &overwrite;
        named.keep.extend(keep.iter().cloned());
        named.release.extend(release.iter().cloned());
        Self { named, overwrite }
    }

    /// A path is kept unless a longer one that covers it says otherwise.
    pub fn of(&self, path: &str) -> Option<FileRule<'_>> {
        let kept = nearest(&self.named.keep, path).map(str::len);
        let counts = |named: &&str| Some(named.len()) > kept;
        let overwrite = nearest(&self.overwrite, path).filter(counts).map(|_| FileRule::Overwrite);
        let release = || nearest(&self.named.release, path).filter(counts).map(FileRule::Release);
        overwrite.or_else(release).or(kept.map(|_| FileRule::Keep))
    }

    pub fn keeps(&self, path: &str) -> bool {
        self.of(path) == Some(FileRule::Keep)
    }

    /// Whether this very path is to be overwritten, and not only a folder above it.
    pub fn overwrites_by_name(&self, path: &str) -> bool {
        self.overwrite.contains(path) && !self.keeps(path)
    }
}

fn nearest<'a>(named: &'a BTreeSet<String>, path: &str) -> Option<&'a str> {
    Path::new(path).ancestors().find_map(|it| named.get(it.to_str()?)).map(String::as_str)
}

#[cfg(test)]
mod tests {
    use super::FileRule::{Keep, Overwrite, Release};
    use super::*;

    fn rules(release: &str, keep: &str, overwrite: &str) -> FileRules {
        let paths = |text: &str| Vec::from_iter(text.split_whitespace().map(str::to_owned));
        let [release, keep] = [release, keep].map(|it| BTreeSet::from_iter(paths(it)));
        let saved = NamedPaths { release, keep };
        FileRules::new(&saved, &Overrides::new(paths(overwrite), &saved))
    }

    #[test]
    fn the_nearest_path_decides_and_only_whole_names_match() {
        let rules = rules("/app /app/data/bin", "/app/data", "");
        let found = ["/app/data/db", "/app/database", "/app/data/bin/x", "/apple"].map(|path| rules.of(path));
        assert_eq!(found, [Some(Keep), Some(Release("/app")), Some(Release("/app/data/bin")), None]);
    }

    #[test]
    fn a_spec_that_has_lost_its_saved_paths_still_keeps_them_in_its_update() {
        let saved = NamedPaths { keep: ["/app/db".to_owned()].into(), ..NamedPaths::default() };
        let overrides = Overrides::new(vec!["/app".into()], &saved);
        assert!(FileRules::new(&NamedPaths::default(), &overrides).keeps("/app/db/tables"));
    }

    #[test]
    fn an_overwrite_reaches_into_a_kept_folder_only_by_its_own_path_or_a_longer_one() {
        for (overwrite, expected) in [("/", Keep), ("/db", Overwrite), ("/db/seed", Overwrite)] {
            assert_eq!(rules("", "/db", overwrite).of("/db/seed"), Some(expected), "{overwrite}");
        }
        assert_eq!(rules("/app/bin", "", "/app").of("/app/bin/x"), Some(Overwrite));
    }
}
