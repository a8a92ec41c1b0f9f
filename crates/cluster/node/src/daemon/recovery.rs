//! Going on from one node's copy of a service that has lost its majority.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hosting::channel::{Answer, Question};
use hosting::damage::Salvage;
use wire::ServiceId;

use super::Node;
use crate::Surviving;

/// For a replica to load a salvaged image, and to hear from the others.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const ASK_EVERY: Duration = Duration::from_millis(100);

impl Node {
    /// The best that this node has, in its replica or set aside, or `None` if it has nothing usable.
    pub fn surviving(&self, service: ServiceId) -> Result<Option<Surviving>> {
        let in_use = self.copy_in_use(service)?;
        Ok(self.better_than(in_use, service).map(|salvage| salvage.surviving()).or(in_use))
    }

    /// Goes on from that copy, accepting the loss of anything later. Old connections are reset.
    pub fn recover(&self, service: ServiceId) -> Result<()> {
        self.admit_recovery(service)?;
        let go_on = || self.0.hosted(service)?.ask(Question::Recover, None).map(drop);
        let Some(salvage) = self.better_than(self.copy_in_use(service)?, service) else { return go_on() };
        let salvaged = Surviving { was_set_aside: false, ..salvage.surviving() };
        self.restart_from(salvage, service)?;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            let outcome = self.copy_in_use(service).and_then(|copy| {
                ensure!(copy >= Some(salvaged), "the salvaged copy did not load: see this node's log");
                go_on()
            });
            if outcome.is_ok() || Instant::now() >= deadline {
                return outcome;
            }
            thread::sleep(ASK_EVERY);
        }
    }

    /// That order lapses within seconds, unless this keeps it good for `span` more.
    pub fn prolong_recovery(&self, service: ServiceId, span: Duration) -> Result<()> {
        self.0.hosted(service)?.ask(Question::ProlongRecovery(span), None).map(drop)
    }

    /// Lets a majority of the service's replicas go on, with its connections, on an operator's word that none
    /// of their disks is an old copy. Each of their nodes must be told.
    pub fn trust_disks(&self, service: ServiceId) -> Result<()> {
        self.0.hosted(service)?.ask(Question::TrustDisks, None).map(drop)
    }

    /// By the replica's word. The daemon reads no file of its for this.
    pub fn copy_in_use(&self, service: ServiceId) -> Result<Option<Surviving>> {
        match self.0.hosted(service)?.ask(Question::Surviving, None)? {
            Answer::Surviving(copy) => Ok(copy),
            _ => bail!("the replica answered another question"),
        }
    }

    fn better_than(&self, in_use: Option<Surviving>, service: ServiceId) -> Option<Salvage> {
        let (daemon, hosted) = (&self.0, self.0.hosted(service).ok()?);
        let mut peers = Vec::from_iter(hosted.status().placement.nodes().copied());
        peers.retain(|peer| peer.node != daemon.name);
        let fetch = |blob| {
            let gives = |peer: &_| daemon.blobs.fetch(&daemon.credentials, &hosted, *peer, &[blob]).is_ok();
            // Whoever gave the last is asked first, since one that is down takes seconds to fail.
            peers.iter().position(gives).inspect(|giver| peers.swap(0, *giver)).is_some()
        };
        let blobs = daemon.blobs.portion(service).ok()?.store();
        let salvage = Salvage::beside(&daemon.folder.store(service), &blobs, fetch)?;
        let Surviving { term, index, .. } = salvage.surviving();
        in_use.is_none_or(|it| (it.term, it.index) < (term, index)).then_some(salvage)
    }

    fn restart_from(&self, salvage: Salvage, service: ServiceId) -> Result<()> {
        let _changing = self.0.changing.lock();
        let assignment = self.0.hosted(service)?.assignment();
        self.0.unhost(service);
        let salvaged = salvage.put_in(&self.0.folder.store(service));
        self.0.host(assignment, false).and(salvaged)
    }
}
