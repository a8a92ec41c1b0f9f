//! Going on from one node's copy of a service that has lost its majority.

use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use hosting::channel::{Answer, Question};
use hosting::damage::Salvage;
use hosting::folder;
use hosting::frames::{FrameReader, FrameWriter};
use model::{Assignment, Recovery, Report, Stopped, Trust};
use wire::ServiceId;

use super::Node;
use super::hosted::Hosted;
use crate::Surviving;

/// Whether files that were set aside go further than a suspended replica's copy. Finding out takes reading them all.
#[derive(Clone)]
pub(super) struct Appraisal {
    /// The record's generation, and that copy.
    of: (u64, Option<Surviving>),
    better: Arc<OnceLock<Option<Surviving>>>,
}

impl Node {
    /// The best that this node has, in its replica or set aside, or `None` if it has nothing usable.
    pub fn surviving(&self, service: ServiceId) -> Result<Option<Surviving>> {
        let in_use = self.copy_in_use(service)?;
        Ok(self.better_than(in_use, service).map(|salvage| salvage.surviving()).or(in_use))
    }

    /// A replica counts as stopped only once it is known what else this node could salvage.
    pub(super) fn report_with_salvage(&self, hosted: &Hosted) -> Report {
        let mut status = hosted.status();
        let report = status.report.clone();
        let Some(Stopped { copy }) = report.stopped else { return report };
        let of = (report.generation, copy);
        if let Some(known) = status.salvage.as_ref().filter(|it| it.of == of) {
            return Report {
                stopped: known.better.get().map(|better| Stopped { copy: better.or(copy) }),
                ..report
            };
        }
        let better = status.salvage.insert(Appraisal { of, better: Arc::default() }).better.clone();
        drop(status);
        let (node, unchanged) = (self.clone(), report.clone());
        let appraise = move || {
            better.get_or_init(|| node.better_than(copy, unchanged.service).map(|it| it.surviving()));
            (node.0.on_report.lock())(&unchanged);
        };
        if thread::Builder::new().name("salvage".into()).spawn(appraise).is_err() {
            hosted.status().salvage = None;
        }
        Report { stopped: None, ..report }
    }

    /// Hosts the first replica of a successor, from the copy that the recovery names. That copy stays as it is.
    pub fn succeed(&self, assignment: Assignment, recovery: &Recovery) -> Result<()> {
        let (blobs, (reader, writer)) = (self.0.blobs.portion(recovery.of)?, std::io::pipe()?);
        let copy = if recovery.copy.was_set_aside {
            let salvage = self.better_than(None, recovery.of).context("nothing can be salvaged any more")?;
            let (copy, image) = (salvage.surviving(), salvage.into_image(blobs.store())?);
            let mut into = FrameWriter(writer);
            thread::Builder::new().name("salvage".into()).spawn(move || {
                image::snapshot::write_to(&mut into, image.export(0)).map(|()| into.finish())
            })?;
            Some(copy)
        } else {
            let answer = self.0.hosted(recovery.of)?.ask(Question::Snapshot, Some(writer.as_fd()))?;
            drop(writer);
            copy_in(answer)?
        };
        ensure!(
            copy == Some(recovery.copy),
            "the copy of {} has changed since it was chosen",
            assignment.name
        );
        let snapshot = self.spool(FrameReader::new(reader))?;
        // A service without a folder would lose its base files.
        folder::create_private(&self.0.folder.replica(assignment.service))?;
        self.grant(assignment.service, &blobs.blobs()?)?;
        let _changing = self.0.changing.lock();
        self.start_from(snapshot, assignment)
    }

    /// Whether a successor of the service is here, and not live yet. A restored etcd may still resume the old one.
    pub fn is_recovering_from(&self, service: ServiceId) -> bool {
        let predecessor =
            |hosted: &Arc<Hosted>| Some(hosted.status().placement.standing.recovery.as_ref()?.of);
        self.0.all_hosted().iter().any(|hosted| predecessor(hosted) == Some(service))
    }

    /// Lets a majority of the service's replicas go on, with its connections, on an operator's word that none
    /// of their disks is an old copy. Each of their nodes must be told.
    pub fn trust_disks(&self, service: ServiceId, trust: Trust) -> Result<()> {
        self.0.hosted(service)?.ask(Question::TrustDisks(trust), None).map(drop)
    }

    /// By the replica's word. The daemon reads no file of its for this.
    pub fn copy_in_use(&self, service: ServiceId) -> Result<Option<Surviving>> {
        copy_in(self.0.hosted(service)?.ask(Question::Surviving, None)?)
    }

    fn better_than(&self, in_use: Option<Surviving>, service: ServiceId) -> Option<Salvage> {
        let (daemon, hosted) = (&self.0, self.0.hosted(service).ok()?);
        let mut peers = Vec::from_iter(hosted.status().placement.nodes().copied());
        peers.retain(|peer| peer.node != daemon.name);
        let fetch = |blob| {
            let gives = |peer: &_| daemon.blobs.fetch(daemon, &hosted, *peer, &[blob]).is_ok();
            // Whoever gave the last is asked first, since one that is down takes seconds to fail.
            peers.iter().position(gives).inspect(|giver| peers.swap(0, *giver)).is_some()
        };
        let blobs = daemon.blobs.portion(service).ok()?.store();
        let salvage = Salvage::beside(&daemon.folder.store(service), &blobs, fetch)?;
        let Surviving { term, index, .. } = salvage.surviving();
        in_use.is_none_or(|it| (it.term, it.index) < (term, index)).then_some(salvage)
    }
}

fn copy_in(answer: Answer) -> Result<Option<Surviving>> {
    match answer {
        Answer::Surviving(copy) => Ok(copy),
        _ => bail!("the replica answered another question"),
    }
}
