//! How tests share a machine, and what a test and `run-tests` tell each other about that.

mod room;

use std::sync::LazyLock;

pub use room::{Disk, Needs, Room, Share, confine, set_of};
use serde::{Deserialize, Serialize};

/// Holds a [`Grant`], in a process that `run-tests` has started.
pub const GRANT_VARIABLE: &str = "UNDERSTUDY_GRANT";
/// A test that was given too little prints this and its [`Needs`], and exits with [`NEEDS_MORE_STATUS`].
pub const NEEDS_MORE: &str = "this test needs ";
pub const NEEDS_MORE_STATUS: i32 = 75;
/// A test prints this, and a number of milliseconds, for each load whose waits it limits.
pub const LONGEST_WAIT: &str = "longest wait outside outages: ";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Grant {
    pub given: Needs,
    /// All that there is.
    pub machine: Needs,
}

pub static GRANT: LazyLock<Option<Grant>> =
    LazyLock::new(|| serde_json::from_str(&std::env::var(GRANT_VARIABLE).ok()?).ok());

impl Grant {
    /// Returns only if this is enough. Otherwise the test is started anew with more, so ask before judging.
    pub fn insist_on(self, needs: Needs) {
        if self.given.or(needs.within(self.machine)) != self.given {
            println!("\n{NEEDS_MORE}{}", serde_json::json!(needs));
            std::process::exit(NEEDS_MORE_STATUS);
        }
    }
}
