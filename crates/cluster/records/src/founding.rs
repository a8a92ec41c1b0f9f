//! What becomes of a pending service.
//!
//! It has no route and runs no program, so nobody has heard from it, and its id can always be thrown away. Its record
//! never changes while it is pending: its tombstone then covers no generation in which it may have served.

/// Whether the command that asked for something still runs. That decides only whether to go on, never what is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    Running,
    /// This control daemon has not listened for long enough.
    Unknown,
    Ended,
}

/// How far a pending service's group has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Progress {
    /// Its first node waits for the command's files.
    AwaitsUpload,
    Forming,
    /// It would do better with new replicas.
    Stuck,
    HasCopies,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    /// Sign the next generation, as live.
    GoLive,
    /// Discard it, and place it again under a new id, with the same name and address.
    StartOver,
    Discard,
}

pub fn next(progress: Progress, command: Command) -> Step {
    match (progress, command) {
        (Progress::HasCopies, _) => Step::GoLive,
        (Progress::Stuck, Command::Running) => Step::StartOver,
        (Progress::Stuck | Progress::AwaitsUpload, Command::Ended) => Step::Discard,
        _ => Step::Wait,
    }
}
