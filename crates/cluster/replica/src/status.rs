//! What a replica says about itself and its group.

use wire::{GatewayId, NodeId, Term};

/// Changes with events, and not with each epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub role: Role,
    pub term: Term,
    /// The primary that this replica is, or trusts.
    pub primary: Option<NodeId>,
    /// That of the latest desired placement seen.
    pub generation: u64,
    /// On a primary, and on a leader that is suspended: itself, the voters, and every replica that it feeds.
    pub members: Vec<MemberStatus>,
    /// Set when this replica knows of no way to release output.
    pub holding: Option<Holding>,
    /// The gateways whose word would end that.
    pub awaited_witnesses: Vec<GatewayId>,
    /// Those that the group does without while a voter is away.
    pub dropped_witnesses: Vec<GatewayId>,
    /// On a primary: whether it came by a handover, and not by a failover.
    pub handed_over: bool,
    /// On a primary: whether some voter has yet to store the membership, and so may count on a replica that has left.
    /// On one that has resigned: the same of its successor's first entry, or whether it is about to lead all the same.
    pub is_changing: bool,
    /// Whether it is suspended, and every lease that it or the process before it has backed has run out.
    pub is_quiet: bool,
    /// After [`Input::Leave`](crate::Input::Leave), with durability `memory`: whether its machine may stop.
    pub has_left: bool,
}

impl Status {
    /// Three are `protected`, two are `degraded`.
    pub fn current_voters(&self) -> usize {
        self.members.iter().filter(|member| member.voter && member.current).count()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has no vote, and no primary has taken it in.
    Waiting,
    /// It has no vote, and is catching up.
    Learner,
    Backup,
    Primary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    pub node: NodeId,
    pub voter: bool,
    /// Whether it answers, and is less than a second behind.
    pub current: bool,
    pub copying: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Holding {
    #[error("no primary has taken this replica in")]
    NoGroup,
    #[error("no majority: nothing is heard from {}: bring one back, or see `understudy recover`", list(.0))]
    Unreachable(Vec<NodeId>),
    #[error("no majority has stored the last epochs")]
    CatchingUp,
    #[error("a primary is being elected")]
    Electing,
    #[error("it has a majority, and waits for the control plane to let it serve")]
    Suspended,
    #[error("{0} tries in a row to run the program have failed")]
    ProgramFails(u32),
    #[error("restarted replicas need {} back to compare logs: or see `understudy recover`", list(.0))]
    AwaitingReturn(Vec<NodeId>),
    #[error(
        "{} had been away, so only the gateways can tell whether the other disks are old: start each, \
         `understudy forget` those that are gone, or see `understudy recover --trust-disks`",
        list(.0)
    )]
    AwaitingWitnesses(Vec<NodeId>),
    #[error(
        "most replicas lost their memory, so the last answers may be forgotten: see `understudy recover`"
    )]
    MemoryLost,
    #[error(
        "the disks of {} were lost or rolled back, so the last answers may be forgotten: see `understudy recover`",
        list(.0)
    )]
    DisksLost(Vec<NodeId>),
    #[error(
        "{0} knows of later answers than these copies have: bring back the node that has them, or see `understudy recover`"
    )]
    AnswersLost(String),
    #[error(
        "a copy is missing, and no gateway answers in its place: bring either back, or `understudy forget` gateways that were replaced"
    )]
    NoWitness,
    #[error(
        "its copy has epochs that the service went on without, and is kept: to give them up, drain the node or empty its disk"
    )]
    Forked,
}

fn list(nodes: &[NodeId]) -> String {
    nodes.iter().map(NodeId::as_str).collect::<Vec<_>>().join(", ")
}
