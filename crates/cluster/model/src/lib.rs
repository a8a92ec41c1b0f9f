//! Plain types that every part shares: names, specs, placements and reports. They do nothing, so any crate
//! may use them.

#![forbid(unsafe_code)]

mod assignment;
pub mod bounds;
mod clearance;
mod destination;
mod health;
mod identity;
mod labels;
mod names;
mod overrides;
pub mod path_text;
mod replicas;
mod report;
mod signature;
mod spec;
mod standing;
pub mod sysctl;
mod timings;
mod trust;
mod waits;

pub use assignment::{Assignment, GatewayAddress, Intent, NodeAddress, Placement};
pub use clearance::{Clearance, StandbyHold};
pub use destination::Destination;
pub use health::{Check, Condition, HealthOptions, Schedule};
pub use identity::{MacAddress, MachineIdentity};
pub use labels::Labels;
pub use names::{BadName, GatewayId, Label, NodeId, RealmName, ServiceId, ServiceName, SiteName, Term};
pub use overrides::{FileRule, FileRules, NamedPaths, Overrides};
pub use replicas::Replicas;
pub use report::{
    Counters, CpuTime, Details, Exit, FailedStop, FirstFiles, Flight, InForce, Lack, Logs, MemberReport,
    ProgramState, ReplicaRole, Report, Stopped, Surviving, Unmet, Usage, kept_folder,
};
pub use signature::Signature;
pub use spec::{
    Account, CopiedContent, CopiedFile, Durability, Fifo, ImageDefaults, OnUnhealthy, Origins, ProgramSpec,
    RestartPolicy, SecretFile, SecretVersion, ServiceSpec, Stdin, User,
};
pub use standing::{Fence, RecordState, Recovery, Standing};
pub use sysctl::{Setting, Sysctl};
pub use timings::Timings;
pub use trust::Trust;
pub use waits::{Awaited, Breakdown, ByCause, ByStage, Cause, Recent, Stage, Waiting, Waits};
