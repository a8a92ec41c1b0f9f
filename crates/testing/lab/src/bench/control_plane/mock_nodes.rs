//! Nodes that say to etcd what real ones do, and host nothing. Their copies and elections take no time.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use control::fleet::{Members, Reports, Service};
use control::health::{Held, Report};
use control::home::ClusterConfig;
use control::membership::take_part;
use control::store::{Session, Watch, keys};
use control::time::{BETWEEN_REPORTS, stretched};
use node::{MemberReport, ProgramState, ReplicaRole};
use tokio::sync::watch;
use wire::{Credentials, NodeId, ServiceId, Term};

#[derive(Default)]
pub struct MockNodes {
    pub stopped: watch::Sender<BTreeSet<NodeId>>,
    /// Those that the others miss.
    pub absent: watch::Sender<BTreeSet<NodeId>>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
pub struct Seen {
    pub groups: BTreeMap<ServiceId, Group>,
    /// How often a node has connected to etcd.
    pub sessions: usize,
    pub reports: usize,
    /// Those that have then got as far as their first report.
    pub joined: BTreeSet<NodeId>,
}

#[derive(Clone, Copy)]
pub struct Group {
    pub members: Members,
    generation: u64,
    primary: NodeId,
    term: Term,
    handed_over: bool,
}

impl MockNodes {
    pub fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("nothing panics while holding it")
    }

    pub async fn play(
        &self,
        name: NodeId,
        cluster: &ClusterConfig,
        credentials: &Credentials,
    ) -> Result<Infallible> {
        let mut stopped = self.stopped.subscribe();
        loop {
            stopped.wait_for(|all| !all.contains(&name)).await?;
            tokio::select! {
                dismissal = take_part(cluster, credentials, || true, |session| self.attend(name, session)) => return Err(dismissal),
                _ = stopped.wait_for(|all| all.contains(&name)) => {}
            }
        }
    }

    async fn attend(&self, name: NodeId, session: Session) -> Result<Infallible> {
        self.seen().sessions += 1;
        let ignore = async |mut watch: Watch| loop {
            watch.next().await?;
        };
        let (gateways, roster) =
            (session.watch(keys::GATEWAYS.0).await?, session.watch(keys::ROSTER.0).await?);
        tokio::select! {
            outcome = ignore(gateways) => outcome,
            outcome = ignore(roster) => outcome,
            outcome = self.publish(name, &session) => outcome,
        }
    }

    async fn publish(&self, name: NodeId, session: &Session) -> Result<Infallible> {
        let (prefix, mut absent) = (keys::assignments(name), self.absent.subscribe());
        let (mut assignments, mut roll_calls) =
            (session.watch(&prefix).await?, session.watch(keys::ECHO).await?);
        let (mut assigned, mut published) = (BTreeMap::<ServiceId, Service>::new(), None);
        roll_calls.next().await?;
        let mut changes = assignments.next().await?;
        loop {
            changes.drain(..).try_for_each(|change| change.apply(&prefix, &mut assigned))?;
            let reports = Reports::from_iter(assigned.values().map(|it| (it.id, self.report(name, it))));
            if published.as_ref() != Some(&reports) {
                session
                    .transact(Vec::new(), vec![session.put_while_alive(&keys::REPORTS.key(name), &reports)])
                    .await?;
                published = Some(reports);
                self.seen().joined.insert(name);
                self.seen().reports += 1;
                let services = self.seen().groups.len();
                tokio::time::sleep(stretched(BETWEEN_REPORTS, services)).await;
            }
            tokio::select! {
                next = assignments.next() => changes = next?,
                call = roll_calls.next() => published = call.map(|_| None)?,
                changed = absent.changed() => changed?,
            }
        }
    }

    fn report(&self, from: NodeId, service: &Service) -> Report {
        let (absent, placement) = (self.absent.borrow(), &service.placement);
        let (generation, members) = (placement.generation, placement.members);
        let mut seen = self.seen();
        let founded = Group { members, generation, primary: members[0], term: Term(1), handed_over: false };
        let group = seen.groups.entry(service.id).or_insert(founded);
        if generation >= group.generation {
            let mut heirs = placement.hand_to.into_iter().chain([group.primary]).chain(members);
            let primary =
                heirs.find(|it| members.contains(it) && !absent.contains(it)).unwrap_or(group.primary);
            if primary != group.primary {
                (group.term.0, group.handed_over) = (group.term.0 + 1, placement.hand_to == Some(primary));
            }
            *group = Group { members, generation, primary, ..*group };
        }
        let Group { primary, term, handed_over, .. } = *group;
        drop(seen);
        let member =
            |node| MemberReport { node, voter: true, current: !absent.contains(&node), copied_percent: None };
        let replica = node::Report {
            service: service.id,
            generation,
            role: if from == primary && !service.is_pending() {
                ReplicaRole::Primary
            } else {
                ReplicaRole::Backup
            },
            term,
            primary: Some(primary),
            members: members.into_iter().filter(|_| from == primary).map(member).collect(),
            program: ProgramState::Running { restarts: 0 },
            handed_over,
            could_serve: from == primary,
            ..Default::default()
        };
        let ((name, address), digest) = (service.known_as(), Some(service.record().digest()));
        Report {
            replica,
            memory: 200 << 20,
            held: Some(Held { name, address, generation, revision: 0, digest, is_pending: false }),
            absent: service.holders().filter(|it| absent.contains(it)).collect(),
            asked_in_vain: Vec::new(),
            ..Report::default()
        }
    }
}
