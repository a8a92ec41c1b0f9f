//! The standby's word on which of another site's services it has taken over.
//!
//! That site's nodes hold a service after a restart until they are told that it is not taken. So a mark is on the disk
//! before anyone hears of it, and no node is told otherwise after that. The marks lie beside the credentials for that
//! site: an archive that has lost them can tell it nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use axum::http::Method;
use control::https::Connection;
use control::kept_file::JsonFile;
use control::time::{POLL, Time};
use control::titles::{Answer, Duties, Question, ROUTE, Releases, Report};
use files::Mirrored;
use model::{Clearance, NodeId, ServiceId, ServiceName};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use wire::{Credentials, Identity};

use crate::shared::lock;

const CALL_EVERY: Duration = Duration::from_millis(500);
/// While a takeover waits for the node, or the node doesn't answer. That adds to its clients' wait after a power cut.
const CALL_AGAIN: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that has answered no call for so long is off, by the operator's word.
const SILENCE: Duration = Duration::from_secs(3);
const TIME_TO_FENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Titles(Arc<Mutex<State>>);

/// The point that a takeover goes on from.
#[derive(Clone, Copy, Debug)]
pub struct TakenPoint {
    pub service: ServiceId,
    pub revision: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    /// The other site listens only to the first that it has heard of.
    id: u64,
    /// Each with the generation of its mark.
    taken: BTreeMap<ServiceName, u64>,
    /// It grows with each change of those, and is no less than the time, so that a later standby goes on from it.
    generation: u64,
    released: Releases,
    agents: BTreeMap<NodeId, SocketAddr>,
    /// Of the services that name this standby, and of those that are taken.
    #[serde(default)]
    addresses: BTreeSet<(ServiceName, Ipv4Addr)>,
}

impl Saved {
    fn has_released(&self, point: TakenPoint) -> bool {
        self.released.get(&point.service) >= Some(&point.revision)
    }

    fn advance(&mut self) -> u64 {
        self.generation = Time::now().0.max(self.generation + 1);
        self.generation
    }
}

struct State {
    file: Mirrored,
    saved: Saved,
    /// Those that the last duties asked for.
    agreed: Releases,
    opened: Instant,
    /// Each node's last question. A replica counts as fenced only if it was told nothing else in the answer.
    heard: BTreeMap<NodeId, (Instant, Question)>,
}

impl State {
    fn change(&mut self, change: impl FnOnce(&mut Saved)) -> Result<()> {
        let mut next = self.saved.clone();
        change(&mut next);
        if next != self.saved {
            self.file.save(&next).with_context(|| format!("can't save {}", self.file.path().display()))?;
            self.saved = next;
        }
        Ok(())
    }

    /// How many nodes have fenced a service, or else those that are in touch and could still serve it.
    fn fence(&self, name: ServiceName) -> Result<usize, BTreeSet<NodeId>> {
        let (mut fenced, mut awaited) = (BTreeMap::<ServiceId, usize>::new(), Vec::new());
        for (node, (heard, question)) in &self.heard {
            for asker in question.replicas.iter().filter(|it| it.name == name) {
                match asker.is_fenced {
                    true => *fenced.entry(asker.service).or_default() += 1,
                    false if heard.elapsed() < SILENCE => awaited.push((*node, asker)),
                    false => {}
                }
            }
        }
        // No replica serves alone, so a process that is stuck holds up nothing, once its node knows.
        awaited.retain(|(_, it)| {
            !it.clearance.is_taken() || fenced.get(&it.service).is_none_or(|count| count + 1 < it.holders)
        });
        match awaited.is_empty() && self.opened.elapsed() >= SILENCE {
            true => Ok(fenced.into_values().max().unwrap_or(0)),
            false => Err(awaited.into_iter().map(|(node, _)| node).collect()),
        }
    }

    fn answer(&mut self, node: NodeId, mut question: Question) -> Answer {
        let generation = self.saved.generation;
        let mut answer = Answer { nonce: question.nonce, generation, is_taken: BTreeMap::new() };
        for asker in &mut question.replicas {
            let is_taken = self.saved.taken.contains_key(&asker.name);
            // A peer's grant from between two takeovers would lift the first.
            let knows = match asker.clearance {
                Clearance::Unknown => false,
                Clearance::Granted(_) => !is_taken,
                Clearance::Taken(since) => is_taken && since >= self.saved.taken[&asker.name],
            };
            if !knows {
                answer.is_taken.insert(asker.service, is_taken);
                (asker.clearance, asker.is_fenced) = (Clearance::Unknown, false);
            }
            asker.is_fenced &= is_taken;
        }
        self.heard.insert(node, (Instant::now(), question));
        answer
    }

    fn is_fencing(&self, node: NodeId) -> bool {
        let mut askers = self.heard.get(&node).into_iter().flat_map(|(_, question)| &question.replicas);
        askers.any(|it| it.clearance.is_taken() && !it.is_fenced)
    }
}

impl Titles {
    /// Makes the file for a site that is being added, before its credentials are saved. One that is there stays.
    pub fn create(folder: &Path) -> Result<()> {
        let file = Self::file_in(folder);
        if file.load::<Saved>()?.is_none() {
            file.save(&Saved { id: rand::random(), ..Saved::default() })?;
        }
        Ok(())
    }

    /// A file that is missing is not taken for an empty one.
    pub fn open(folder: &Path) -> Result<Self> {
        let file = Self::file_in(folder);
        let saved = file.load().and_then(|it| it.ok_or(std::io::ErrorKind::NotFound.into())).with_context(|| {
            format!(
                "can't read {}, which says what has been taken over: remove that site, and add it under a new name",
                file.path().display()
            )
        })?;
        let (agreed, heard) = Default::default();
        Ok(Self(Arc::new(Mutex::new(State { file, saved, agreed, opened: Instant::now(), heard }))))
    }

    fn file_in(folder: &Path) -> Mirrored {
        Mirrored::at(folder.join("titles"))
    }

    pub fn is_taken(&self, name: ServiceName) -> bool {
        lock(&self.0).saved.taken.contains_key(&name)
    }

    pub fn is_released(&self, point: TakenPoint) -> bool {
        lock(&self.0).saved.has_released(point)
    }

    /// It can be repeated. That dates the mark anew, so that no undo which has begun before can take it back.
    pub fn take(&self, (name, address): (ServiceName, Ipv4Addr), point: TakenPoint) -> Result<()> {
        let mut state = lock(&self.0);
        ensure!(
            !state.saved.has_released(point),
            "{name} has given this standby up since its last point, and would go on there without asking"
        );
        state.change(|saved| {
            let generation = saved.advance();
            saved.taken.insert(name, generation);
            saved.addresses.insert((name, address));
        })
    }

    pub fn addresses(&self) -> BTreeSet<(ServiceName, Ipv4Addr)> {
        lock(&self.0).saved.addresses.clone()
    }

    pub fn generation(&self) -> u64 {
        lock(&self.0).saved.generation
    }

    /// The other site's copy may then serve again. `seen` is from before the name was found to be free here.
    pub fn give_back(&self, name: ServiceName, seen: u64) -> Result<()> {
        let mut state = lock(&self.0);
        ensure!(
            state.saved.taken.get(&name).is_none_or(|marked| *marked <= seen),
            "{name} has just been taken over again by another command, and stays taken"
        );
        state.change(|saved| _ = saved.taken.remove(&name).map(|_| saved.advance()))
    }

    /// Waits until no node that is in touch can serve a service that is taken. Returns how many have confirmed that.
    pub async fn fenced(&self, name: ServiceName) -> Result<usize> {
        let began = Instant::now();
        loop {
            ensure!(self.is_taken(name), "{name} has just been given back by another command");
            let fence = lock(&self.0).fence(name);
            match fence {
                Ok(count) => return Ok(count),
                Err(nodes) if began.elapsed() > TIME_TO_FENCE => bail!(
                    "the other site is not off, and {name} may still be served there by {}: turn those off, and give this \
                     command again",
                    Vec::from_iter(nodes.iter().map(NodeId::as_str)).join(" and ")
                ),
                Err(_) => sleep(POLL).await,
            }
        }
    }

    pub fn report(&self) -> Report {
        let state = lock(&self.0);
        Report {
            id: state.saved.id,
            taken: state.saved.taken.keys().copied().collect(),
            released: state.agreed.clone(),
            claims: BTreeSet::new(),
        }
    }

    /// Whichever of a release and a takeover is saved first wins.
    pub fn hear(
        &self,
        Duties { agents, releases }: &Duties,
        bound: impl IntoIterator<Item = (ServiceName, Ipv4Addr)>,
    ) -> Result<()> {
        let mut state = lock(&self.0);
        let untaken = releases.iter().filter(|(name, _)| !state.saved.taken.contains_key(name));
        let agreed = Releases::from_iter(untaken.flat_map(|(_, releases)| releases.clone()));
        let is_heard = |node: &NodeId| state.heard.get(node).is_some_and(|(at, _)| at.elapsed() < SILENCE);
        let heard = BTreeSet::from_iter(state.saved.agents.keys().copied().filter(is_heard));
        state.change(|saved| {
            // An etcd that was wiped lists nodes only as they return.
            saved.agents.retain(|node, _| heard.contains(node));
            saved.agents.extend(agents);
            saved.addresses.retain(|(name, _)| saved.taken.contains_key(name));
            saved.addresses.extend(bound);
            for (&service, &revision) in &agreed {
                let up_to = saved.released.entry(service).or_default();
                *up_to = revision.max(*up_to);
            }
        })?;
        state.agreed = agreed;
        Ok(())
    }

    /// Keeps calling each of the other site's nodes.
    pub async fn tell_nodes(self, credentials: Credentials) -> Infallible {
        let (mut tasks, mut called) = (JoinSet::new(), BTreeSet::new());
        loop {
            while let Some(ended) = tasks.try_join_next() {
                called.remove(&ended.expect("no call panics"));
            }
            let nodes = Vec::from_iter(lock(&self.0).saved.agents.keys().copied());
            for node in nodes.into_iter().filter(|node| called.insert(*node)) {
                tasks.spawn(self.clone().tell(credentials.clone(), node));
            }
            sleep(CALL_AGAIN).await;
        }
    }

    /// Ends when the node has left its cluster.
    async fn tell(self, credentials: Credentials, node: NodeId) -> NodeId {
        let address = || lock(&self.0).saved.agents.get(&node).copied();
        while let Some(address) = address() {
            let Err(error) = self.converse(&credentials, node, address).await;
            tracing::debug!(%node, "can't tell of takeovers: {error:#}");
            sleep(CALL_AGAIN).await;
        }
        node
    }

    async fn converse(
        &self,
        credentials: &Credentials,
        node: NodeId,
        address: SocketAddr,
    ) -> Result<Infallible> {
        let open = Connection::open(credentials, address, Identity::from(node).dns_name());
        let (mut agent, mut answer) = (timeout(CALL_TIMEOUT, open).await??, Answer::default());
        loop {
            let question = timeout(CALL_TIMEOUT, agent.call(Method::POST, ROUTE, &answer)).await??;
            let had_news = !answer.is_taken.is_empty();
            answer = lock(&self.0).answer(node, question);
            let is_fencing = lock(&self.0).is_fencing(node);
            match (answer.is_taken.is_empty(), had_news) {
                (false, false) => {}
                (true, _) if !is_fencing => sleep(CALL_EVERY).await,
                _ => sleep(CALL_AGAIN).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use control::titles::Asker;

    use super::*;

    const POINT: TakenPoint = TakenPoint { service: ServiceId(1), revision: 3 };

    fn name() -> ServiceName {
        "kv".parse().unwrap()
    }

    fn title() -> (ServiceName, Ipv4Addr) {
        (name(), Ipv4Addr::new(10, 200, 0, 1))
    }

    fn titles(folder: &Path) -> Titles {
        Titles::create(folder).unwrap();
        let titles = Titles::open(folder).unwrap();
        lock(&titles.0).opened -= SILENCE;
        titles
    }

    fn ask(titles: &Titles, node: &str, service: u64, clearance: Clearance, is_fenced: bool) -> Option<bool> {
        let asker = Asker { service: ServiceId(service), name: name(), clearance, is_fenced, holders: 3 };
        let answer =
            lock(&titles.0).answer(node.parse().unwrap(), Question { nonce: 1, replicas: vec![asker] });
        answer.is_taken.into_values().next()
    }

    #[test]
    fn a_mark_outlasts_a_restart_holds_for_a_successor_and_is_never_taken_to_be_missing() {
        let folder = tempfile::tempdir().unwrap();
        assert!(Titles::open(folder.path()).is_err());
        assert_eq!(ask(&titles(folder.path()), "n1", 1, Clearance::Unknown, false), Some(false));
        titles(folder.path()).take(title(), POINT).unwrap();
        assert_eq!(ask(&titles(folder.path()), "n1", 2, Clearance::Unknown, false), Some(true));
        titles(folder.path()).give_back(name(), u64::MAX).unwrap();
        assert_eq!(ask(&titles(folder.path()), "n1", 2, Clearance::Taken(u64::MAX), true), Some(false));
    }

    #[test]
    fn a_release_and_a_takeover_never_both_succeed() {
        let duties = Duties { releases: [(name(), [(POINT.service, 4)].into())].into(), ..Duties::default() };
        let folder = tempfile::tempdir().unwrap();
        let released = titles(folder.path());
        released.hear(&duties, []).unwrap();
        assert_eq!(released.report().released.len(), 1);
        let taken = titles(folder.path());
        assert!(taken.take(title(), POINT).is_err() && !taken.is_taken(name()));
        taken.take(title(), TakenPoint { revision: 5, ..POINT }).unwrap();
        taken.hear(&duties, []).unwrap();
        assert!(taken.report().released.is_empty());
    }

    #[test]
    fn a_takeover_waits_for_the_nodes_in_touch_until_all_but_one_are_fenced() {
        let folder = tempfile::tempdir().unwrap();
        let titles = titles(folder.path());
        let fence = || lock(&titles.0).fence(name()).map_err(|nodes| nodes.len());
        assert_eq!(fence(), Ok(0));
        // These are about to be let go, whatever they say now.
        for node in ["n1", "n2", "n3"] {
            ask(&titles, node, 1, Clearance::Taken(u64::MAX), true);
        }
        titles.take(title(), POINT).unwrap();
        assert_eq!(fence(), Err(3));
        assert_eq!(
            ask(&titles, "n1", 1, Clearance::Taken(1), true),
            Some(true),
            "that was an earlier takeover"
        );
        assert_eq!(fence(), Err(3));
        ask(&titles, "n1", 1, Clearance::Taken(u64::MAX), true);
        assert_eq!(fence(), Err(2));
        ask(&titles, "n2", 1, Clearance::Taken(u64::MAX), true);
        assert_eq!(fence(), Err(1));
        ask(&titles, "n3", 1, Clearance::Taken(u64::MAX), false);
        assert_eq!(fence(), Ok(2));
    }
}
