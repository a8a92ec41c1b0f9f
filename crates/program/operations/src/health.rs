//! What a primary asks the kernel about the program's health.
//!
//! No client learns of a finding, so it is not held, and an idle program that is examined needs no epoch.

use serde::{Deserialize, Serialize};

use crate::Command;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Examination {
    /// Gives [`Finding::Clients`]. Requests that came well before the last answer to anyone are passed over: the
    /// program went on without them.
    Clients { has_answered: bool },
    /// Begins the check with this number, in the place of any other.
    Begin(u64, Probe),
    /// Gives [`Finding::Checked`] if that check is over, as it is if its time is up.
    Poll { check: u64, is_time_up: bool },
    /// Ends any check, and clears away what earlier ones have left.
    Tidy,
    /// Probes the program's peers, and gives [`Finding::Peers`] for the probes before.
    Peers,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Probe {
    /// A connection from the service to its own address.
    Connect { port: u16, send: Vec<u8>, wanted: Wanted },
    /// `otherwise` are the arguments to try if the command can't be started.
    Run { command: Command, otherwise: Option<Vec<String>> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wanted {
    Acceptance,
    /// Anywhere in the answer.
    Text(Vec<u8>),
    /// From 200 to 399.
    HttpStatus,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    Clients(Neglect),
    Checked(u64, Result<(), Failure>),
    Peers(Absence),
}

/// Whether peers outside are out of touch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Absence {
    pub of_any_peer: bool,
    /// A thread waits for it, and it may yet come back.
    pub of_an_awaited_peer: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub reason: String,
    /// What the program or the command said. That is the service's data, so only its log gets it.
    pub quote: String,
}

impl From<String> for Failure {
    fn from(reason: String) -> Self {
        Self { reason, quote: String::new() }
    }
}

/// The clients that wait for the program with no reason to be seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Neglect {
    pub clients: u32,
    /// Whether it has attended to any that waited at the last look.
    pub has_moved: bool,
    /// Whether some of its threads wait for each other's mutexes.
    pub is_deadlocked: bool,
}
