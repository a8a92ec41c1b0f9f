//! Deliberate bugs, which prove that the checks can fail. Without the feature `sabotage` there are none.

#[cfg(feature = "sabotage")]
thread_local! {
    static CHOSEN: std::cell::RefCell<Option<String>> = std::env::var("UNDERSTUDY_SABOTAGE").ok().into();
}

/// Whether `UNDERSTUDY_SABOTAGE` names this bug.
#[cfg(feature = "sabotage")]
pub fn is(bug: &str) -> bool {
    CHOSEN.with_borrow(|chosen| chosen.as_deref() == Some(bug))
}

#[cfg(not(feature = "sabotage"))]
pub const fn is(_bug: &str) -> bool {
    false
}

/// Overrides the variable for this thread.
#[cfg(feature = "sabotage")]
pub fn choose(bug: &str) {
    CHOSEN.set(Some(bug.to_owned()));
}
