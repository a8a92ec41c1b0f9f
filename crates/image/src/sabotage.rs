//! Deliberate bugs, which show that the checkers can fail. Ordinary builds contain none.

/// Whether to commit the named bug now: every so often, if `UNDERSTUDY_SABOTAGE` names it.
#[cfg(feature = "sabotage")]
pub fn strikes(bug: &str) -> bool {
    use std::sync::LazyLock;
    use std::sync::atomic::{AtomicU64, Ordering};

    static CHOSEN: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("UNDERSTUDY_SABOTAGE").ok());
    static CHANCES: AtomicU64 = AtomicU64::new(1);
    CHOSEN.as_deref() == Some(bug) && CHANCES.fetch_add(1, Ordering::Relaxed).is_multiple_of(17)
}

#[cfg(not(feature = "sabotage"))]
pub fn strikes(_bug: &str) -> bool {
    false
}
