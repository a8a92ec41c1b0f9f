//! What a node says about itself and its replicas.

use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::Timings;
use crate::{NodeId, ServiceId, Term};

/// One replica's view of its service. It changes with events, never with load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub service: ServiceId,
    /// That of the latest placement that the replica has seen.
    pub generation: u64,
    pub role: ReplicaRole,
    pub term: Term,
    /// The primary of `term`, as far as this replica knows.
    pub primary: Option<NodeId>,
    /// The whole group, the primary included. Only a primary fills this in, and a leader whose record is not live.
    pub members: Vec<MemberReport>,
    /// From committed state.
    pub program: ProgramState,
    /// That of the latest intent that has been carried out, also from committed state.
    #[serde(default)]
    pub revision: u64,
    /// If the program's last stop ended in `SIGKILL`: the revision that began it.
    #[serde(default)]
    pub killed_by: Option<u64>,
    #[serde(default)]
    pub failed_stop: Option<FailedStop>,
    /// Why the program runs on with its old files, though `revision` was to bring others.
    #[serde(default)]
    pub refused_files: Option<String>,
    /// Whether a restart has been asked for, and only waits for files.
    #[serde(default)]
    pub owes_restart: bool,
    /// Why no output can be released, when this replica knows that none can.
    pub holding: Option<String>,
    /// Whether it is to found the group, and lacks the files or the export that a command uploads.
    #[serde(default)]
    pub awaits_upload: bool,
    /// Set while it has a vote, and neither an epoch nor the program's files on its disk. An older release doesn't say.
    #[serde(default)]
    pub first_files: Option<FirstFiles>,
    /// Whether its removal waits, since no gateway answers through which to tell its clients.
    #[serde(default)]
    pub awaits_gateway: bool,
    /// Whether it leads a majority, and would serve if its record were live.
    #[serde(default)]
    pub could_serve: bool,
    /// Set while its record is suspended, once every lease that it has backed has run out.
    #[serde(default)]
    pub stopped: Option<Stopped>,
    #[serde(default)]
    pub standby_hold: Option<crate::StandbyHold>,
    /// Whether its copy has epochs that the service went on without. Only an operator gives those up.
    #[serde(default)]
    pub forked: bool,
    /// On a primary: whether some voter has yet to store the membership, and so may need a replica that has left.
    /// On one whose node stops: the same of its successor's first entry, or whether it is itself about to lead.
    #[serde(default)]
    pub changing: bool,
    /// Whether its node is stopping, and it has saved all that only its memory had.
    #[serde(default)]
    pub has_left: bool,
    /// Why its disk takes no writes. The replica keeps what it has in memory, and can't vote meanwhile.
    #[serde(default)]
    pub disk_error: Option<String>,
    /// Why it could not run the program of which it has a copy. It votes, but is no copy that could take over.
    #[serde(default)]
    pub obstacle: Option<String>,
    /// Whether its process was killed for want of memory, and no later one has loaded a copy. The daemon says this.
    #[serde(default)]
    pub lacks_memory: bool,
    /// Whether its process has failed several times in a row, as on a disk that gives it no store. The daemon says this.
    #[serde(default)]
    pub keeps_ending: bool,
    /// Whether it has loaded its store, and has nothing of a program.
    #[serde(default)]
    pub is_empty: bool,
    /// Why the program is being slowed down.
    pub throttled: Option<String>,
    /// Whether that is because it wants more of its machine's link or cores than there is.
    #[serde(default)]
    pub presses_machine: bool,
    /// The system calls that the program has tried and that the sandbox lacks. Only a primary fills this in.
    pub unsupported_calls: Vec<String>,
    #[serde(default)]
    pub unmet: Unmet,
    /// How far its node has come with copying the machine's system files, while the replica waits for that.
    #[serde(default)]
    pub system_files_percent: Option<u8>,
    /// On a primary whose service has no tree: the last few system files that it took from other machines than its first.
    #[serde(default)]
    pub foreign_files: Vec<String>,
    /// On a primary: a process that is stopped because the sandbox fails whenever it runs.
    #[serde(default)]
    pub stopped_process: Option<i32>,
    /// On a primary: whether the program has been busy ever since it was started, and so may not listen yet.
    pub warming_up: bool,
    /// Only a primary knows it.
    #[serde(default)]
    pub condition: crate::Condition,
    /// Whether an outage may be the cause of what is amiss in that.
    #[serde(default)]
    pub is_excused: bool,
    /// On a primary: whether it came by a handover, and not by a failover.
    pub handed_over: bool,
    /// On a primary that came because its predecessor's machine was slow. The daemon says this.
    #[serde(default)]
    pub flight: Option<Flight>,
    /// On a primary: how often the program's files have come near their limit.
    #[serde(default)]
    pub disk_warnings: u32,
    /// [`Counters::differences`], as of the last second.
    #[serde(default)]
    pub differences: u64,
}

/// What a program has wanted of its machine in vain. Most programs do well without, so this is only a hint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmet {
    /// The first few that it has looked for under `/proc` and `/sys`.
    pub missed_paths: Vec<String>,
    /// Each `KEY=VALUE` that has been set, and that the kernel doesn't act on, or only up to a limit.
    pub ineffective_settings: Vec<String>,
}

impl Unmet {
    /// Of each list.
    pub const MOST: usize = 32;
}

/// Why a primary has left a machine that was alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flight {
    pub from: NodeId,
    pub lack: Lack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Lack {
    Cores,
    Link,
}

impl std::fmt::Display for Flight {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.lack {
            Lack::Cores => write!(out, "{} was short of cores", self.from),
            Lack::Link => write!(out, "{}'s link was slow or lossy", self.from),
        }
    }
}

/// How the fetch goes of the files without which a replica could not launch its program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstFiles {
    Coming,
    /// A try has failed, and more follow.
    Failing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    /// Its process is starting or has failed, or it waits for a primary to take it in.
    #[default]
    Waiting,
    /// Catching up. It has no vote.
    Learner,
    Backup,
    Primary,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberReport {
    pub node: NodeId,
    pub voter: bool,
    /// Whether it is alive, and could catch up within a second.
    pub current: bool,
    /// How much of the image it has been sent, in steps of a few percent, while it is being copied to.
    pub copied_percent: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum ProgramState {
    #[default]
    Starting,
    Running {
        restarts: u32,
    },
    /// It has ended for good. Its files and logs remain.
    Exited(Exit),
}

/// The `--stop-cmd` of the program's last stop, if that failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedStop {
    /// The one that began the stop.
    pub revision: u64,
    /// As in "ended with status 1".
    pub what: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exit {
    /// As a shell would give it: 128 plus the number of a signal, or 127 if the program could not start.
    pub status: i32,
    /// For people: "exited with status 1", "could not start: ...".
    pub reason: String,
}

impl Exit {
    /// How the reason begins if an update's files were refused.
    pub const NOT_UPDATED: &str = "could not take its new files";

    pub fn is_not_updated(&self) -> bool {
        self.reason.starts_with(Self::NOT_UPDATED)
    }
}

/// A stretch of what the program wrote to its standard output and error. Only the last part is kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Logs {
    pub bytes: Vec<u8>,
    /// The offset to ask for next.
    pub next: u64,
    /// How far the log goes by now.
    #[serde(default)]
    pub end: u64,
    /// When the bytes from each of these offsets on were written, in milliseconds since 1970.
    #[serde(default)]
    pub times: Vec<(u64, u64)>,
}

impl Logs {
    /// About the most that a node gives at a time.
    pub const PAGE: u64 = 256 << 10;
    /// How much of a program's log is kept, at least. After a stall, a program writes at once what it would have written
    /// meanwhile, before any follower can read it. This is ten seconds of 4,000 lines a second.
    pub const KEPT: u64 = 8 << 20;
}

/// What one replica knows of the program, beyond its report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Details {
    /// When it was last started, in seconds since 1970.
    pub started: Option<u64>,
    /// The TCP ports at which clients can reach it.
    pub ports: Vec<u16>,
    /// Whether anyone outside may ever have heard from it.
    #[serde(default)]
    pub has_spoken: bool,
    /// Whether nobody can have since it was last started.
    #[serde(default)]
    pub is_silent: bool,
    /// Whether it waits to be restarted by its policy, or has not run for long since. Only a primary knows.
    #[serde(default)]
    pub has_just_ended: bool,
    /// The manifest of the system files that it began with.
    #[serde(default)]
    pub first_tree: Option<state::ContentHash>,
    /// Whether its log ends in a write that was torn, or is damaged and may have had answers.
    #[serde(default)]
    pub ends_in_broken_write: bool,
}

impl Details {
    /// Of the program's present run. It is zero if that is not known.
    pub fn age(&self) -> Duration {
        let started = self.started.and_then(|it| UNIX_EPOCH.checked_add(Duration::from_secs(it)));
        started.and_then(|it| it.elapsed().ok()).unwrap_or_default()
    }
}

/// How far a copy has come with its operator's changes. A stop that it has begun counts as made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InForce {
    pub revision: u64,
    pub run: u64,
    pub has_ended: bool,
    pub spec: crate::ServiceSpec,
}

/// What one copy of a service holds, for choosing the best: the greatest `(term, index)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Surviving {
    pub term: Term,
    pub index: u64,
    /// Whether it is what can be read of files that were found damaged.
    pub was_set_aside: bool,
    /// Whether each try to run the program from it fails. Input that is yet to be read may be the cause.
    #[serde(default)]
    pub keeps_failing: bool,
}

impl Surviving {
    pub fn is_newer_than(self, other: Self) -> bool {
        (self.term, self.index) > (other.term, other.index)
    }
}

/// Where, in its data folder, a node keeps a replaced service's files if they may be newer than its successor's.
pub fn kept_folder(service: ServiceId) -> String {
    format!("kept/{service}")
}

/// What a suspended replica can give to a recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stopped {
    pub copy: Option<Surviving>,
}

/// A replica's use of its machine. Counters start again with its process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// How long the process had been counting.
    pub age: Duration,
    pub memory_bytes: u64,
    #[serde(default)]
    pub memory_limit: u64,
    /// On a primary: the pages that it holds beside its image, and the part of them that it could not drop.
    #[serde(default)]
    pub duplicate_bytes: u64,
    #[serde(default)]
    pub needed_duplicate_bytes: u64,
    /// On a primary: the TCP connections that the program has not closed.
    #[serde(default)]
    pub connections: u64,
    /// What the program has written to files, and how much it may.
    #[serde(default)]
    pub file_bytes: u64,
    #[serde(default)]
    pub file_limit: u64,
    /// Of a primary and its program. Only the daemon knows it.
    #[serde(default)]
    pub cpu: Option<CpuTime>,
    pub epochs: u64,
    /// Those of them that only saved what the program had done in silence.
    #[serde(default)]
    pub follow_ups: u64,
    pub epoch_bytes: u64,
    /// How long the program was stopped for each epoch.
    pub pause: Timings,
    /// From the cut of an epoch with output to its release.
    pub hold: Timings,
    /// Only of a primary that has had requests.
    #[serde(default)]
    pub waits: Option<Box<crate::Waits>>,
    /// Epochs that are cut and not committed.
    pub uncommitted_bytes: u64,
    /// How far the slowest backup is behind, in log entries.
    pub lag: u64,
    /// Times that it replaced a primary that had failed, and one that stepped down.
    pub failovers: u64,
    pub handovers: u64,
    /// Copies of the image that it has begun to receive.
    pub copies: u64,
    /// What it has received in them.
    pub copied_bytes: u64,
    /// What the scrub has found: on a primary, pages and records that changed unnoticed, and on a backup,
    /// regions that differed from the primary's.
    #[serde(default)]
    pub differences: u64,
    pub packets_in: u64,
    pub packets_out: u64,
    /// Connections and datagrams that were turned away.
    pub rejected: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The machine's physical memory.
    pub memory_bytes: u64,
    pub cores: u32,
    /// Connections and datagrams that the daemon turned away.
    pub rejected: u64,
    /// At most about a second old.
    pub replicas: Vec<(ServiceId, Counters)>,
    /// Whether its release fills in [`Counters::waits`].
    #[serde(default)]
    pub times_requests: bool,
}

/// A reading, with the time since 1970 at which it was taken.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CpuTime {
    pub used: Duration,
    pub at: Duration,
}

impl CpuTime {
    /// In cores.
    pub fn since(self, earlier: Self) -> Option<f64> {
        let span = self.at.checked_sub(earlier.at).filter(|span| !span.is_zero())?;
        Some(self.used.saturating_sub(earlier.used).div_duration_f64(span))
    }
}
