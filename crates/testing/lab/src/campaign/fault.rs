//! Faults, as they are written in a record.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use wire::ServiceName;

use super::clients::Harassment;
use super::record::Micros;
use crate::dev::{DiskFault, Lag, Machine};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Fault {
    /// A power cut, until the fault ends.
    Kill {
        machines: Vec<Machine>,
        comeback: Comeback,
    },
    Pause {
        machines: Vec<Machine>,
    },
    /// A share of the packets is lost: on the way there, and with `both_ways` also on the way back.
    Cut {
        from: Vec<Machine>,
        to: Vec<Machine>,
        both_ways: bool,
        percent: u8,
    },
    /// Of what the machine sends to some others.
    Lag {
        machine: Machine,
        to: Vec<Machine>,
        lag: Lag,
    },
    Disk {
        machine: Machine,
        fault: DiskFault,
    },
    /// The wall clock jumps, and jumps back when the fault ends.
    Clock {
        machine: Machine,
        error_ms: i64,
    },
    KillSupervisor {
        machine: Machine,
        service: ServiceName,
    },
    StopSupervisor {
        machine: Machine,
        service: ServiceName,
    },
    /// One of the program's host processes.
    KillProgram {
        machine: Machine,
        service: ServiceName,
    },
    /// It ends when the node holds nothing.
    Drain {
        machine: Machine,
    },
    Harass {
        service: ServiceName,
        with: Harassment,
    },
    /// Its own clients send this many requests a second.
    Overload {
        service: ServiceName,
        rate: u32,
    },
    /// An operator's command that should disturb no client: what follows `understudy`.
    Command {
        words: String,
    },
}

/// The disk with which a machine starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Comeback {
    OwnDisk,
    OldDisk,
    EmptyDisk,
    /// Bits have flipped in some of its files.
    DamagedDisk,
    /// It stays off after the fault's recorded end, for good.
    Never,
}

/// A fault, from just before it began until just after it was undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Strike {
    #[serde(flatten)]
    pub fault: Fault,
    pub micros: Range<Micros>,
}

impl Comeback {
    /// Whether what the machine had saved may be gone.
    pub fn loses_data(self) -> bool {
        self != Self::OwnDisk
    }
}

impl Strike {
    pub fn is_in_force(&self, at: Micros) -> bool {
        let is_for_good = matches!(self.fault, Fault::Kill { comeback: Comeback::Never, .. });
        self.micros.contains(&at) || (is_for_good && at >= self.micros.start)
    }
}

impl Fault {
    /// For counting. Faults of one kind share it.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Kill { comeback: Comeback::OwnDisk, .. } => "kill",
            Self::Kill { comeback: Comeback::OldDisk, .. } => "old disk",
            Self::Kill { comeback: Comeback::EmptyDisk, .. } => "empty disk",
            Self::Kill { comeback: Comeback::DamagedDisk, .. } => "damaged disk",
            Self::Kill { comeback: Comeback::Never, .. } => "kill for good",
            Self::Pause { .. } => "pause",
            Self::Cut { percent: ..100, .. } => "loss",
            Self::Cut { both_ways: true, .. } => "partition",
            Self::Cut { both_ways: false, .. } => "one-way partition",
            Self::Lag { lag: Lag { duplicate_percent: 0, .. }, .. } => "delay",
            Self::Lag { .. } => "duplication",
            Self::Disk { fault: DiskFault::Slow(_), .. } => "slow disk",
            Self::Disk { fault: DiskFault::Full, .. } => "full disk",
            Self::Disk { fault: DiskFault::Failing, .. } => "failing disk",
            Self::Clock { .. } => "clock jump",
            Self::KillSupervisor { .. } => "killed supervisor",
            Self::StopSupervisor { .. } => "stopped supervisor",
            Self::KillProgram { .. } => "killed program",
            Self::Drain { .. } => "drain",
            Self::Harass { with: Harassment::Garbage, .. } => "hostile packets",
            Self::Harass { with: Harassment::Syns, .. } => "SYN flood",
            Self::Harass { with: Harassment::Connections, .. } => "connection flood",
            Self::Overload { .. } => "overload",
            Self::Command { .. } => "command",
        }
    }

    /// The machines that it strikes. Of a cut, those on its smaller side.
    pub fn machines(&self) -> &[Machine] {
        match self {
            Self::Kill { machines, .. } | Self::Pause { machines } => machines,
            Self::Cut { from, to, .. } => std::cmp::min_by_key(from, to, |side| side.len()),
            Self::Lag { machine, .. }
            | Self::Disk { machine, .. }
            | Self::Clock { machine, .. }
            | Self::KillSupervisor { machine, .. }
            | Self::StopSupervisor { machine, .. }
            | Self::KillProgram { machine, .. }
            | Self::Drain { machine } => std::slice::from_ref(machine),
            Self::Harass { .. } | Self::Overload { .. } | Self::Command { .. } => &[],
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let list = |machines: &[Machine]| match machines {
            [_, _, _, _, _, _, _, ..] => "the rest".to_owned(),
            _ => machines.iter().map(Machine::to_string).collect::<Vec<_>>().join(","),
        };
        let (kind, machines) = (self.kind(), list(self.machines()));
        match self {
            Self::Cut { from, to, both_ways, percent } => {
                let arrow = if *both_ways { "↔" } else { "→" };
                write!(out, "{kind} {} {arrow} {} ({percent}%)", list(from), list(to))
            }
            Self::Lag { to, lag, .. } => {
                write!(out, "{kind} {machines} → {} ({}+{} ms)", list(to), lag.delay_ms, lag.jitter_ms)
            }
            Self::Disk { fault: DiskFault::Slow(millis), .. } => {
                write!(out, "{kind} {machines} ({millis} ms)")
            }
            Self::Clock { error_ms, .. } => write!(out, "{kind} {machines} ({error_ms:+} ms)"),
            Self::KillSupervisor { service, .. }
            | Self::StopSupervisor { service, .. }
            | Self::KillProgram { service, .. } => write!(out, "{kind} of {service} on {machines}"),
            Self::Harass { service, .. } | Self::Overload { service, .. } => {
                write!(out, "{kind} of {service}")
            }
            Self::Command { words } => write!(out, "`{words}`"),
            _ => write!(out, "{kind} {machines}"),
        }
    }
}
