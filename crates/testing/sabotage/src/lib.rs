//! Deliberate bugs, which prove that the checks can fail, and [`stops`] at named points.
//!
//! Only test builds have the feature `sabotage`. There the variable `UNDERSTUDY_SABOTAGE` names a [`Bug`].
//! In any other build [`is`] is constantly false, so the compiler drops every hook; `make build` checks that.

#![forbid(unsafe_code)]

pub mod stops;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "sabotage", derive(clap::ValueEnum))]
pub enum Bug {
    ReleaseBeforeCommit,
    /// Only bare ACKs are released before their epoch is committed.
    EarlyAck,
    GatewayIgnoresTerms,
    /// A new primary releases while a gateway may still have a lease from the old one.
    IgnoreOldLeases,
    SkipDirtyPage,
    /// A written page doesn't even reach the primary's own image.
    MissWrite,
    /// A file's page leaves the cache without having been written to the disk.
    LoseFilePage,
    /// A changed kernel object is left out of an epoch.
    SkipRecord,
    PromoteStale,
    PromoteHalfCopied,
    /// A replica whose process restarts keeps its vote, though its disk was rolled back.
    KeepVoteOnOldDisk,
    /// A rally counts whatever disk is on a voter's node.
    CountAnyDisk,
    /// A gateway keeps no record of how far the log is committed.
    GatewayForgetsCommits,
    /// What no gateway lets out is committed with no witness.
    CommitUnwitnessed,
    /// A dropped gateway's record commits what a voter lacks that was there at the drop.
    DroppedGatewayRecordsAlone,
    /// A frozen gateway's packet moves the horizon only as far as the start of the freeze.
    FrozenInputCountsAsEarly,
    /// Nothing waits for the answer to a probe, and that counts though newer input has overtaken it.
    BelieveOvertakenAnswer,
    /// The repeats that a replay's steps draw count as a backlog, and each backlog gets all the time for steps anew.
    StepsBreedSteps,
    ClockGoesBack,
    /// A system call that comes through a patched site forgets one of the program's registers.
    PatchLosesRegister,
}

/// For the kernel's side of a sandbox, which has no environment, and is told of its bug by the supervisor.
pub const IS_POSSIBLE: bool = cfg!(feature = "sabotage");

#[cfg(not(feature = "sabotage"))]
pub const fn is(_bug: Bug) -> bool {
    false
}

#[cfg(feature = "sabotage")]
pub use chosen::{VARIABLE, choose, is};

/// Like [`is`], for a bug that would show too soon if it struck at every chance.
#[inline]
pub fn strikes_now_and_then(bug: Bug) -> bool {
    use std::sync::atomic::{AtomicU64, Ordering};

    static CHANCES: AtomicU64 = AtomicU64::new(1);
    is(bug) && CHANCES.fetch_add(1, Ordering::Relaxed).is_multiple_of(17)
}

#[cfg(feature = "sabotage")]
mod chosen {
    use std::cell::Cell;

    use clap::ValueEnum;

    use super::Bug;

    // Shows that the checks find each deliberate bug; its cost was not measured. Off because those bugs lose
    // answers. Turn it on only to test a check. See journal/decisions/campaign.md.
    pub const VARIABLE: &str = "UNDERSTUDY_SABOTAGE";

    thread_local! {
        static CHOSEN: Cell<Option<Bug>> = std::env::var(VARIABLE).ok().map(named).into();
    }

    /// A misspelt name must not pass for a bug that nothing caught.
    fn named(name: String) -> Bug {
        let (all, name) = (Bug::value_variants(), name.replace('-', ""));
        let found = all.iter().find(|bug| format!("{bug:?}").eq_ignore_ascii_case(&name));
        *found.unwrap_or_else(|| panic!("{VARIABLE} must be one of {all:?}"))
    }

    pub fn is(bug: Bug) -> bool {
        CHOSEN.get() == Some(bug)
    }

    /// Overrides the variable, for this thread.
    pub fn choose(bug: Bug) {
        CHOSEN.set(Some(bug));
    }
}
