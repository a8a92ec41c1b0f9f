//! How a service is doing, judged from what its replicas report.

use std::collections::BTreeMap;
use std::fmt;
use std::net::Ipv4Addr;

use model::bounds::{Bounded, Cuts};
use model::{MemberReport, ProgramState, ReplicaRole};
use records::Digest;
use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceName, Term};

use crate::members::FEWEST_COPIES;

const MOST_ABSENT: usize = 8;

/// Which record a node keeps a replica by.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub name: ServiceName,
    pub address: Ipv4Addr,
    pub generation: u64,
    pub revision: u64,
    /// Of the record, unless release 0.1 signed that.
    #[serde(default)]
    pub digest: Option<Digest>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_pending: bool,
}

/// What a node says of one replica. Nothing in it changes under steady load, since a change is a write to etcd.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    #[serde(serialize_with = "without_nulls")]
    pub replica: model::Report,
    /// The image's size in bytes, roughly.
    pub memory: u64,
    /// The same of its files.
    #[serde(default)]
    pub disk: u64,
    /// What a primary holds beside its image and could not drop, roughly, if that is much.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub duplicates: u64,
    /// While its record is not live: what its node has read and written for it, or for its successor.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub moved_mib: u64,
    /// What it has lately used as a primary, roughly, in thousandths of a core.
    #[serde(default)]
    pub millicores: Option<u64>,
    #[serde(default)]
    pub held: Option<Held>,
    /// The service's other replicas of which no heartbeat has spoken for a while.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent: Vec<NodeId>,
    /// Those that it can't reach, and that may have a base file with which its node could salvage more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub asked_in_vain: Vec<NodeId>,
}

/// A full node's reports must fit into one value of etcd's. A field that is left out is read as `None`.
fn without_nulls<S: serde::Serializer>(report: &model::Report, to: S) -> Result<S::Ok, S::Error> {
    let has_met_all = report.unmet == model::Unmet::default();
    let mut report = serde_json::to_value(report).map_err(serde::ser::Error::custom)?;
    if let Some(fields) = report.as_object_mut() {
        fields.retain(|name, it| !(it.is_null() || name == "unmet" && has_met_all));
    }
    report.serialize(to)
}

fn is_zero(figure: &u64) -> bool {
    *figure == 0
}

impl Bounded for Report {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self { replica, memory, disk, duplicates, moved_mib, millicores, held, absent, asked_in_vain } =
            self;
        cuts.list(asked_in_vain, MOST_ABSENT);
        cuts.list(absent, MOST_ABSENT);
        if let Some(Held { generation, revision, name: _, address: _, digest: _, is_pending: _ }) = held {
            [generation, revision].into_iter().for_each(|figure| cuts.figure(figure));
        }
        replica.bound(cuts);
        [memory, disk, duplicates, moved_mib]
            .into_iter()
            .chain(millicores)
            .for_each(|figure| cuts.figure(figure));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Starting,
    /// All of its copies are current.
    Protected,
    /// Most are.
    Degraded,
    /// No majority, so no output.
    Holding,
    Exited,
}

impl fmt::Display for State {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(out)
    }
}

/// The reports of one service's replicas, from nodes that are known to be alive.
#[derive(Clone, Debug)]
pub struct Health<'a> {
    reports: Vec<(NodeId, &'a Report)>,
    /// The primary's place among those. Nearly every question begins with it.
    primary: Option<usize>,
    /// How many copies the service is to have.
    seats: usize,
}

impl<'a> Health<'a> {
    pub fn new(seats: usize, reports: impl IntoIterator<Item = (NodeId, &'a Report)>) -> Self {
        let health = Self { reports: reports.into_iter().collect(), primary: None, seats };
        let term = health.term();
        let primary =
            health.replicas().position(|(_, it)| it.role == ReplicaRole::Primary && it.term == term);
        Self { primary, ..health }
    }

    /// The newest term in which a replica knows of a primary; or if none does, the newest of all.
    pub fn term(&self) -> Term {
        let led = self.replicas().filter(|(_, it)| it.primary.is_some() || it.role == ReplicaRole::Primary);
        let of_all = || self.replicas().map(|(_, replica)| replica.term).max();
        led.map(|(_, replica)| replica.term).max().or_else(of_all).unwrap_or_default()
    }

    /// A replica that still believes it leads an earlier term is not the primary.
    pub fn primary(&self) -> Option<NodeId> {
        self.primarys_report().map(|(node, _)| node)
    }

    /// Each backup that is in touch with the newest term's primary, and that primary.
    pub fn followers(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        let term = self.term();
        let backups =
            self.replicas().filter(move |(_, it)| it.role == ReplicaRole::Backup && it.term == term);
        backups.filter_map(|(node, replica)| Some((node, replica.primary?)))
    }

    /// What the leader says of the replica on `node`, if that is in its group.
    pub fn member(&self, node: NodeId) -> Option<&'a MemberReport> {
        self.primarys_report()
            .map(|(_, it)| it)
            .or_else(|| self.forming_leader())?
            .members
            .iter()
            .find(|member| member.node == node)
    }

    pub fn is_vouched_for(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.voter && member.current) && !self.has_disk_error(node)
    }

    pub fn waits_for_seat(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.current && !member.voter) && !self.has_disk_error(node)
    }

    /// The replicas that most of the service's nodes miss, some of them more than once.
    pub fn absentees(&self) -> impl Iterator<Item = NodeId> {
        let named = self.reports.iter().flat_map(|(_, report)| &report.absent).copied();
        named.filter(|node| self.miss(*node) > self.seats / 2)
    }

    fn miss(&self, node: NodeId) -> usize {
        self.reports.iter().filter(|(_, report)| report.absent.contains(&node)).count()
    }

    /// Whether all hear a replica that was absent, and it has its copy. Only a fresh report has the latest generation.
    pub fn has_returned(&self, node: NodeId, generation: u64) -> bool {
        self.miss(node) == 0
            && self
                .of(node)
                .is_some_and(|it| it.generation == generation && it.program != ProgramState::Starting)
    }

    /// Whether a replica never got its copy, and is out of the group. Both it and the primary must know of the
    /// placement: one that is still loading reports nothing either.
    pub fn has_left_with_nothing(&self, node: NodeId, generation: u64) -> bool {
        let is_empty =
            |it: &model::Report| it.generation == generation && it.program == ProgramState::Starting;
        self.primarys_report().is_some_and(|(_, primary)| primary.generation == generation)
            && self.is_serving()
            && self.member(node).is_none()
            && self.replicas().any(|(from, it)| from == node && is_empty(it))
    }

    /// Such a replica may keep up from memory, but could not help to elect a primary.
    pub fn has_disk_error(&self, node: NodeId) -> bool {
        self.failing_disks().any(|it| it == node)
    }

    pub fn failing_disks(&self) -> impl Iterator<Item = NodeId> {
        self.replicas().filter(|(_, replica)| replica.disk_error.is_some()).map(|(node, _)| node)
    }

    /// Whether it is no use waiting for a copy there.
    pub fn is_out_of_order(&self, node: NodeId) -> bool {
        self.of(node).is_some_and(|it| it.disk_error.is_some() || it.keeps_ending)
    }

    /// The current copies: those that the primary vouches for, that answer for themselves too, and that could take over.
    pub fn copies(&self) -> Vec<NodeId> {
        let is_sound = |it: &model::Report| it.disk_error.is_none() && it.obstacle.is_none();
        self.current_voters().filter(|node| self.of(*node).is_some_and(is_sound)).collect()
    }

    fn current_voters(&self) -> impl Iterator<Item = NodeId> {
        let voting =
            self.replicas().filter(|(_, it)| matches!(it.role, ReplicaRole::Primary | ReplicaRole::Backup));
        let is_current = |node: &NodeId| self.member(*node).is_some_and(|it| it.voter && it.current);
        voting.map(|(node, _)| node).filter(is_current)
    }

    /// How many the primary counts. While a seat changes hands, both of its holders vote.
    pub fn voters(&self) -> usize {
        self.primarys_report().map_or(0, |(_, primary)| primary.members.iter().filter(|it| it.voter).count())
    }

    /// Whether the group could take in a new member.
    /// This takes the primary's word, since a node that has lost only etcd still votes.
    pub fn can_change(&self) -> bool {
        self.primarys_report().is_some_and(|(_, primary)| {
            let voters = || primary.members.iter().filter(|member| member.voter);
            voters().filter(|voter| voter.current).count() > voters().count() / 2
        })
    }

    pub fn of(&self, node: NodeId) -> Option<&'a model::Report> {
        self.replicas().find(|(from, _)| *from == node).map(|(_, replica)| replica)
    }

    /// The report of the replica that would be the primary, if the record were live.
    pub fn waiting_leader(&self) -> Option<&'a model::Report> {
        self.replicas().map(|(_, replica)| replica).filter(|it| it.could_serve).max_by_key(|it| it.term)
    }

    /// The same, though it may have yet to commit its first entry.
    pub fn forming_leader(&self) -> Option<&'a model::Report> {
        let leads =
            |it: &&model::Report| it.could_serve || it.role != ReplicaRole::Primary && !it.members.is_empty();
        self.replicas().map(|(_, replica)| replica).filter(leads).max_by_key(|it| it.term)
    }

    /// A disk that fails is given the same bytes again and again.
    pub fn moved_mib(&self) -> u64 {
        let sound = self.reports.iter().filter(|(node, _)| !self.is_out_of_order(*node));
        sound.map(|(_, report)| report.moved_mib).fold(0, u64::saturating_add)
    }

    pub fn is_forked(&self, node: NodeId) -> bool {
        self.replicas().any(|(from, replica)| from == node && replica.forked)
    }

    /// Whether each of `members` has the group's membership on its disk, and knows this placement. Until then
    /// one of them may need a replica that is leaving, to rally or to learn of the newcomer.
    pub fn have_all_moved(&self, members: &[NodeId], generation: u64) -> bool {
        // A deposed primary takes its backups for current for a second more, and knows nothing of later seats.
        let is_level = |it: &model::Report| it.generation >= generation && it.term == self.term();
        let knows = |node: &NodeId| self.replicas().any(|(from, it)| from == *node && is_level(it));
        self.primarys_report().is_some_and(|(_, primary)| !primary.changing) && members.iter().all(knows)
    }

    /// Whether output is being released.
    pub fn is_serving(&self) -> bool {
        // A group that is growing doesn't need its newcomers yet.
        let size = self.voters().max(FEWEST_COPIES).min(self.seats);
        self.primarys_report().is_some_and(|(_, primary)| primary.holding.is_none())
            && self.current_voters().count() > size / 2
    }

    pub fn has_all_copies(&self) -> bool {
        self.copies().len() >= self.seats
    }

    /// As the replica that is furthest on has it.
    pub fn program(&self) -> &'a ProgramState {
        self.furthest_on().map_or(&ProgramState::Starting, |replica| &replica.program)
    }

    /// That of the latest intent that [`Health::program`] comes after.
    pub fn revision(&self) -> u64 {
        self.furthest_on().map_or(0, |replica| replica.revision)
    }

    /// See [`model::Report::refused_files`].
    pub fn refused_files(&self) -> Option<&str> {
        self.furthest_on()?.refused_files.as_deref()
    }

    /// See [`model::Report::owes_restart`].
    pub fn owes_restart(&self) -> bool {
        self.reports.iter().any(|(_, report)| report.replica.owes_restart)
    }

    pub fn failed_stop(&self) -> Option<&model::FailedStop> {
        self.furthest_on()?.failed_stop.as_ref()
    }

    /// See [`model::Report::killed_by`].
    pub fn killed_by(&self) -> Option<u64> {
        self.furthest_on()?.killed_by
    }

    /// The latest revision that the service's nodes have been given, if enough of them answer to tell. A replica
    /// with no copy doesn't count: a restored etcd may just have brought it back. One that is too large to load does.
    pub fn latest_revision(&self) -> Option<u64> {
        let has_copy = |it: &model::Report| it.program != ProgramState::Starting || it.lacks_memory;
        let copies = self.replicas().filter(|(_, it)| has_copy(it)).count();
        let given = self.reports.iter().filter_map(|(_, report)| Some(report.held?.revision));
        (copies > self.seats / 2).then(|| given.fold(self.revision(), u64::max))
    }

    /// The latest placement that any of these nodes has been given.
    pub fn latest_generation(&self) -> u64 {
        self.reports.iter().filter_map(|(_, report)| Some(report.held?.generation)).max().unwrap_or(0)
    }

    fn furthest_on(&self) -> Option<&'a model::Report> {
        let knowing = self.replicas().map(|(_, it)| it).filter(|it| it.program != ProgramState::Starting);
        knowing.max_by_key(|it| (it.term, it.role == ReplicaRole::Primary))
    }

    pub fn throttled(&self) -> Option<&'a str> {
        self.primarys_report()?.1.throttled.as_deref()
    }

    pub fn unsupported_calls(&self) -> &'a [String] {
        self.primarys_report().map_or(&[], |(_, report)| &report.unsupported_calls)
    }

    pub fn unmet(&self) -> model::Unmet {
        self.primarys_report().map(|(_, report)| report.unmet.clone()).unwrap_or_default()
    }

    /// That of the slowest of the nodes that are copying their machines' system files for it.
    pub fn system_files_percent(&self) -> Option<u8> {
        self.reports.iter().filter_map(|(_, report)| report.replica.system_files_percent).min()
    }

    pub fn foreign_files(&self) -> &'a [String] {
        self.primarys_report().map_or(&[], |(_, report)| &report.foreign_files)
    }

    pub fn stopped_process(&self) -> Option<i32> {
        self.primarys_report()?.1.stopped_process
    }

    /// Only a primary that serves can tell.
    pub fn condition(&self) -> &'a model::Condition {
        let primary = self.primarys_report().filter(|_| self.is_serving());
        primary.map_or(&model::Condition::Unknown, |(_, report)| &report.condition)
    }

    /// Whether an outage may be the cause of what is amiss in its [condition](Self::condition).
    pub fn is_excused(&self) -> bool {
        self.primarys_report().is_some_and(|(_, primary)| primary.is_excused)
    }

    /// See [`model::Report::awaits_gateway`].
    pub fn awaits_gateway(&self) -> bool {
        self.primarys_report().is_some_and(|(_, primary)| primary.awaits_gateway)
    }

    pub fn is_warming_up(&self) -> bool {
        self.primarys_report().is_some_and(|(_, primary)| primary.warming_up)
    }

    pub fn was_handed_over(&self) -> bool {
        self.primarys_report().is_some_and(|(_, primary)| primary.handed_over)
    }

    /// Why the primary's predecessor has left, if that was for its machine's slowness.
    pub fn flight(&self) -> Option<model::Flight> {
        self.primarys_report()?.1.flight
    }

    /// What the scrub has found on each node, since the replica's process there started.
    pub fn differences(&self) -> BTreeMap<NodeId, u64> {
        self.replicas().map(|(node, it)| (node, it.differences)).filter(|(_, count)| *count > 0).collect()
    }

    pub fn disk(&self) -> u64 {
        self.reports.iter().map(|(_, report)| report.disk).max().unwrap_or(0)
    }

    pub fn disk_warnings(&self) -> u32 {
        self.primarys_report().map_or(0, |(_, primary)| primary.disk_warnings)
    }

    pub fn memory(&self) -> u64 {
        self.reports.iter().map(|(_, report)| report.memory).max().unwrap_or(0)
    }

    pub fn duplicates(&self) -> u64 {
        self.reports.iter().map(|(_, report)| report.duplicates).max().unwrap_or(0)
    }

    /// What its primary uses. Until a new one has measured that, the word of the one before counts.
    pub fn millicores(&self) -> u64 {
        let measured = self
            .reports
            .iter()
            .filter_map(|(node, it)| Some((self.primary() == Some(*node), it.millicores?)));
        measured.max().map_or(0, |(_, millicores)| millicores.min(u32::MAX.into()))
    }

    /// `started` says whether the service has ever served.
    pub fn state(&self, started: bool) -> State {
        match self.program() {
            ProgramState::Exited(_) => State::Exited,
            ProgramState::Starting if !started => State::Starting,
            _ if self.is_serving() && self.has_all_copies() => State::Protected,
            _ if self.is_serving() => State::Degraded,
            _ if started => State::Holding,
            _ => State::Starting,
        }
    }

    /// Whether most of `members` are waiting for a group, and no replica that answers has ever seen the program run.
    /// A member that is silent may have a copy, but could not go on alone.
    pub fn are_most_empty(&self, members: &[NodeId]) -> bool {
        let is_empty = |it: &model::Report| it.holding.is_some() && !it.lacks_memory;
        let waits = |node: &&NodeId| self.replicas().any(|(from, it)| from == **node && is_empty(it));
        members.iter().filter(waits).count() > members.len() / 2 && *self.program() == ProgramState::Starting
    }

    /// What keeps each of `members` from being a current copy, or the primary from releasing output.
    pub fn troubles(&self, members: &[NodeId]) -> Vec<String> {
        let copies = self.copies();
        let explain = |node: NodeId| {
            let Some((_, replica)) = self.replicas().find(|(from, _)| *from == node) else {
                return Some(format!("no word from {node}"));
            };
            if let Some(error) = replica.disk_error.as_ref().or(replica.obstacle.as_ref()) {
                return Some(format!("on {node}, {error}"));
            } else if replica.first_files.is_some() {
                return Some(format!("{node} is fetching the program's files"));
            } else if replica.lacks_memory {
                let advice = "free some there, or raise its limit with `understudy update --memory`";
                return Some(format!("the replica on {node} ran out of memory: {advice}"));
            }
            let copied = self.member(node).and_then(|member| member.copied_percent);
            // A replica that is cut off, or that others refuse, knows nothing of the majority that goes on without it.
            let is_belied = |reason: &&String| {
                self.is_serving()
                    && ["no majority", "a primary is being elected"].iter().any(|it| reason.starts_with(it))
            };
            match (copied, replica.holding.as_ref().filter(|it| !is_belied(it)), self.primary()) {
                (Some(percent), ..) => Some(format!("copying to {node} ({percent}%)")),
                (_, Some(reason), _) => Some(reason.clone()),
                _ if copies.contains(&node) => None,
                _ if self.waits_for_seat(node) => Some(format!("{node} has its copy, and waits for a seat")),
                (.., Some(primary)) => Some(format!("{node} is behind, or out of reach of {primary}")),
                (.., None) => Some(format!("{node} is waiting for a primary")),
            }
        };
        let mut troubles: Vec<_> =
            members.iter().copied().chain(self.primary()).filter_map(explain).collect();
        troubles.sort();
        troubles.dedup();
        troubles
    }

    fn replicas(&self) -> impl Iterator<Item = (NodeId, &'a model::Report)> {
        self.reports.iter().map(|(node, report)| (*node, &report.replica))
    }

    fn primarys_report(&self) -> Option<(NodeId, &'a model::Report)> {
        self.primary.map(|place| (self.reports[place].0, &self.reports[place].1.replica))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn node(number: usize) -> NodeId {
        format!("n{number}").parse().unwrap()
    }

    /// What `from` reports in a running group of `members`, of which those in `current` keep up.
    pub fn report(
        from: NodeId,
        term: u64,
        primary: NodeId,
        members: &[NodeId],
        current: &[NodeId],
    ) -> Report {
        let member = |&node| MemberReport {
            node,
            voter: true,
            current: current.contains(&node),
            copied_percent: None,
        };
        let replica = model::Report {
            role: if from == primary { ReplicaRole::Primary } else { ReplicaRole::Backup },
            term: Term(term),
            primary: Some(primary),
            members: members.iter().filter(|_| from == primary).map(member).collect(),
            program: ProgramState::Running { restarts: 0 },
            ..model::Report::default()
        };
        Report { replica, ..Report::default() }
    }

    /// Judges the reports of n1, n2 and so on, each given as a term, its primary, and who is current.
    fn judge(views: &[(u64, usize, &[usize])]) -> (State, Option<NodeId>) {
        let members = [1, 2, 3].map(node);
        let reports = members.iter().zip(views).map(|(from, (term, primary, current))| {
            let current: Vec<_> = current.iter().copied().map(node).collect();
            report(*from, *term, node(*primary), &members, &current)
        });
        let reports: Vec<_> = reports.collect();
        let health = Health::new(3, members.into_iter().zip(&reports));
        (health.state(true), health.primary())
    }

    #[test]
    fn a_silent_node_is_no_copy_whatever_the_primary_believes() {
        let views = [(1, 1, &[1, 2, 3][..]); 3];
        assert_eq!(judge(&views).0, State::Protected);
        assert_eq!(judge(&views[..2]).0, State::Degraded);
        assert_eq!(judge(&views[..1]).0, State::Holding);
        assert_eq!(judge(&[]).0, State::Holding);
    }

    #[test]
    fn two_empty_replicas_need_recovery_though_the_third_is_silent() {
        let members = [1, 2, 3].map(node);
        let replica = model::Report { holding: Some("no group".into()), ..model::Report::default() };
        let empty = Report { replica, ..Report::default() };
        let with = |count| Health::new(3, members.into_iter().take(count).map(|node| (node, &empty)));
        assert_eq!([1, 2, 3].map(|count| with(count).are_most_empty(&members)), [false, true, true]);
    }

    #[test]
    fn a_zombie_is_not_the_primary() {
        let (zombie, successor) = ((1, 1, &[1, 2, 3][..]), (2, 3, &[2, 3][..]));
        assert_eq!(judge(&[zombie, successor, successor]), (State::Degraded, Some(node(3))));
        assert_eq!(judge(&[zombie, successor]), (State::Holding, None));
    }
}
