//! The lints and builds that go on beside the first tests.

use std::fs;
use std::path::PathBuf;

/// The file that will hold their exit status, if there are any.
pub struct OtherBuilds(pub Option<PathBuf>);

impl OtherBuilds {
    /// `None` while they go on.
    pub fn have_succeeded(&self) -> Option<bool> {
        let Some(file) = &self.0 else { return Some(true) };
        Some(fs::read_to_string(file).ok()?.strip_suffix('\n')? == "0")
    }
}
