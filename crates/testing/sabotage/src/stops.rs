//! Named points at which a test can have a process stop, to strike while it is exactly there.
//!
//! The variable `UNDERSTUDY_STOP_AT` names a [`Point`]. The first time that the process comes there, it sends itself
//! `SIGSTOP`. The test waits for that, and ends it with `SIGCONT`. Without the feature `sabotage`, [`pass`] is empty.

#[derive(Clone, Copy, Debug)]
pub enum Point {
    /// A command that reads a service at one instant has its first commit, and has yet to ask for a copy.
    InstantChosen,
    /// A takeover has saved its marks, and has yet to start anything.
    TakeoverMarked,
    /// Its services are live, and it has yet to tell the archive.
    TakeoverLive,
    /// `takeover --undo` has found no such service here, and has yet to take the marks back.
    UndoBegun,
}

// Lets a test hit a moment without sleeping. Off because the process stands still until it is woken. Turn it on only
// in a test. See journal/decisions/tests-that-hit-a-moment.md.
#[cfg(feature = "sabotage")]
pub const VARIABLE: &str = "UNDERSTUDY_STOP_AT";

#[cfg(not(feature = "sabotage"))]
pub const fn pass(_point: Point) {}

#[cfg(feature = "sabotage")]
pub fn pass(point: Point) {
    use rustix::process::{Signal, getpid, kill_process};

    static STOP: std::sync::Once = std::sync::Once::new();
    if std::env::var(VARIABLE).is_ok_and(|name| name == format!("{point:?}")) {
        STOP.call_once(|| kill_process(getpid(), Signal::STOP).expect("a process may signal itself"));
    }
}
