//! The steps of `recover --accept-loss`, which replaces a service by a successor with a new id.
//!
//! 1. [`suspend`] the old record, and wait until a [`Fence`] has saved that.
//! 2. Found a pending successor from the best copy.
//! 3. Commit it, suspended, in the old one's place. Up to here the old service can be resumed: its log is untouched.
//! 4. [`finish`]: make it live once the same machines have saved that record. A restored etcd can then neither resume
//!    the old service nor make a second successor.
//!
//! `restore --accept-loss` takes the same steps, with a backup in the place of the best copy.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use model::{Fence, NodeId, RecordState, Recovery, Surviving};

use crate::founding::{Command, Progress};
use crate::{Acknowledgements, Machine, Record};

/// All that is known of a suspended service.
#[derive(Clone, Debug)]
pub struct Case<'a> {
    pub old: &'a Record,
    /// Its pending successor.
    pub successor: Option<(&'a Record, Progress)>,
    pub command: Command,
    /// Whether a leader that knows of this suspension would serve if it ended.
    pub could_serve: bool,
    pub acknowledgements: &'a Acknowledgements,
    /// The copy of each holder that knows of this suspension, and whose leases have run out.
    pub copies: BTreeMap<NodeId, Option<Surviving>>,
    /// The holders that are up. Each is waited for, since it may have the best copy.
    pub in_touch: BTreeSet<NodeId>,
    /// Those whose disks take no writes. A source has to save its copy anew.
    pub failing: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Wait(Awaited),
    /// Write this record of the old service, and discard any successor.
    Resume(Record),
    /// Place a pending successor whose first member is the source. It `replaces` the old record, and all that that does.
    Found(Recovery),
    DiscardSuccessor,
    /// In one transaction: write this record of the successor, and remove the old service.
    Commit(Record),
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Wait(awaited) => write!(out, "wait for {awaited:?}"),
            Self::Resume(old) => write!(out, "resume {}", old.id),
            Self::Found(recovery) => write!(out, "found a successor by {recovery:?}"),
            Self::DiscardSuccessor => write!(out, "discard the successor"),
            Self::Commit(successor) => write!(out, "commit {}", successor.id),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Awaited {
    Command,
    /// These have yet to say what they hold.
    Holders(BTreeSet<NodeId>),
    /// None of those that are in touch holds anything.
    AnyCopy,
    /// These have yet to save the record.
    Machines(BTreeSet<Machine>),
    /// The successor's second copy.
    Successor,
}

pub fn suspend(live: &Record) -> Record {
    without_recovery(live.next(RecordState::Suspended))
}

pub fn next(case: &Case) -> Step {
    if case.could_serve || case.command == Command::Ended {
        return Step::Resume(case.old.next(RecordState::Live));
    }
    case.advance().unwrap_or_else(Step::Wait)
}

/// The old service may well have a majority, or no copy at all, so only the fence is waited for.
pub fn next_for_restore(case: &Case) -> Step {
    match case.command {
        Command::Ended => Step::Resume(case.old.next(RecordState::Live)),
        Command::Unknown => Step::Wait(Awaited::Command),
        Command::Running => case.go_on_from(None, Surviving::default()).unwrap_or_else(Step::Wait),
    }
}

/// The live record of a committed successor, or who has yet to save this one.
pub fn finish(successor: &Record, acknowledgements: &Acknowledgements) -> Result<Record, BTreeSet<Machine>> {
    let recovery = successor.placement.standing.recovery.iter();
    let awaited =
        BTreeSet::from_iter(recovery.flat_map(|it| acknowledgements.awaited_in(it, successor.digest())));
    if awaited.is_empty() { Ok(without_recovery(successor.next(RecordState::Live))) } else { Err(awaited) }
}

/// The next record of a committed successor, if it waits for a node that the operator has declared gone.
pub fn excuse(successor: &Record, gone: NodeId) -> Option<Record> {
    let mut next =
        Some(successor).filter(|it| it.state() == RecordState::Suspended)?.next(RecordState::Suspended);
    let recovery = next.placement.standing.recovery.as_mut()?;
    let was_source = recovery.source.take_if(|source| *source == gone).is_some();
    let was_holder =
        if let Fence::Holders(holders) = &mut recovery.fence { holders.remove(&gone) } else { false };
    (was_source || was_holder).then_some(next)
}

fn without_recovery(mut record: Record) -> Record {
    record.placement.standing.recovery = None;
    record
}

impl Case<'_> {
    fn advance(&self) -> Result<Step, Awaited> {
        let silent =
            BTreeSet::from_iter(self.in_touch.iter().copied().filter(|it| !self.copies.contains_key(it)));
        if self.command != Command::Running {
            return Err(Awaited::Command);
        } else if !silent.is_empty() {
            return Err(Awaited::Holders(silent));
        }
        let (source, copy) = self.best_copy().ok_or(Awaited::AnyCopy)?;
        self.go_on_from(Some(source), copy)
    }

    fn go_on_from(&self, source: Option<NodeId>, copy: Surviving) -> Result<Step, Awaited> {
        let Some((successor, progress)) = self.successor else {
            let by = |fence| Recovery { of: self.old.id, source, fence, copy };
            let holders = by(Fence::Holders(self.old.placement.nodes().map(|it| it.node).collect()));
            return match self.require_stopped(&by(Fence::Gateways)) {
                Ok(()) => Ok(Step::Found(by(Fence::Gateways))),
                Err(awaited) => {
                    self.require_stopped(&holders).map(|()| Step::Found(holders)).or(Err(awaited))
                }
            };
        };
        let standing = &successor.placement.standing;
        let is_still_best = |it: &&Recovery| {
            standing.replaces.get(&self.old.id) == Some(&self.old.generation())
                && it
                    .source
                    .map_or(source.is_none(), |source| self.copies.get(&source) == Some(&Some(it.copy)))
                && (it.source == source || it.source.is_none_or(|its| !self.failing.contains(&its)))
                && (it.copy.term, it.copy.index) == (copy.term, copy.index)
        };
        match (standing.recovery.as_deref().filter(is_still_best), progress) {
            (None, _) | (_, Progress::Stuck) => Ok(Step::DiscardSuccessor),
            (Some(recovery), Progress::HasCopies) => {
                self.require_stopped(recovery).map(|()| Step::Commit(successor.next(RecordState::Suspended)))
            }
            _ => Err(Awaited::Successor),
        }
    }

    fn best_copy(&self) -> Option<(NodeId, Surviving)> {
        let has_saved = |node| self.acknowledgements.has_saved(Machine::Node(node), self.old.digest());
        let usable = self.copies.iter().filter_map(|(node, copy)| Some((*node, (*copy)?)));
        usable.max_by_key(|(node, copy)| {
            (
                copy.term,
                copy.index,
                has_saved(*node),
                !self.failing.contains(node),
                !copy.was_set_aside,
                copy.keeps_failing,
            )
        })
    }

    fn require_stopped(&self, recovery: &Recovery) -> Result<(), Awaited> {
        let mut awaited = self.acknowledgements.awaited_in(recovery, self.old.digest());
        if let Fence::Holders(holders) = &recovery.fence {
            awaited.extend(
                holders.iter().filter(|it| !self.copies.contains_key(it)).map(|it| Machine::Node(*it)),
            );
        }
        if awaited.is_empty() { Ok(()) } else { Err(Awaited::Machines(awaited)) }
    }
}
