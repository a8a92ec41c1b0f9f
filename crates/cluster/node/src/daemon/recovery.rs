//! Going on from one node's copy of a service that has lost its majority.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use hosting::channel::{Answer, Question};
use hosting::damage::folders_aside;
use hosting::folder;
use hosting::frames::{FrameReader, FrameWriter};
use model::{Assignment, InForce, Recovery, Report, Stopped, Trust};
use wire::{NodeId, ServiceId};

use super::Node;
use super::hosted::Hosted;
use crate::Surviving;

impl Node {
    /// The best that this node has, in its replica or set aside, or `None` if it is known to have nothing usable.
    pub fn surviving(&self, service: ServiceId) -> Result<Option<Surviving>> {
        // A replica that answers has set aside whatever it found damaged at its start.
        let in_use = self.copy_in_use(service)?;
        let aside = self.0.worth_for_operator(&self.0.hosted(service)?)?;
        if in_use.is_some() { Ok(better_of(in_use, aside.copy)) } else { aside.copy_if_known() }
    }

    /// A replica counts as stopped only once it is known what else this node could salvage.
    pub(super) fn report_with_salvage(&self, hosted: &Arc<Hosted>) -> (Report, Vec<NodeId>) {
        let report = hosted.status().report.clone();
        let Some(Stopped { copy }) = report.stopped else { return (report, Vec::new()) };
        let aside = self.0.worth_for_report(hosted, report.generation);
        let stopped = aside.as_ref().map(|it| Stopped { copy: better_of(copy, it.copy) });
        (Report { stopped, ..report }, aside.into_iter().flat_map(|it| it.unheard).collect())
    }

    /// Removes the replica of a service that has gone on from the copy `chosen`. Its files stay, elsewhere, unless they
    /// are known to have nothing newer. Nobody knows what lay beyond the damage in those that were set aside.
    pub fn remove_after_recovery(&self, service: ServiceId, chosen: Surviving) -> Result<()> {
        let folder = &self.0.folder;
        let reported = self.0.hosted(service).ok().and_then(|hosted| hosted.status().report.stopped);
        let own = reported.map_or_else(|| self.copy_in_use(service), |it| Ok(it.copy));
        let is_no_newer = own.is_ok_and(|own| !own.is_some_and(|it| it.is_newer_than(chosen)));
        self.end_replica(service, || {
            image::finish_mending(&folder.replica(service))?;
            let store = folder.store(service);
            if !folders_aside(&store)?.is_empty() || !is_no_newer && store.try_exists()? {
                let place = folder.keep(service, self.0.blobs.portion(service)?.folder())?;
                tracing::warn!("keeping {}, which may be newer than what was recovered", place.display());
            }
            folder.discard(service)
        })
    }

    /// Hosts the first replica of a successor, from the copy that the recovery names. That copy stays as it is.
    pub fn succeed(&self, assignment: Assignment, recovery: &Recovery) -> Result<()> {
        let (blobs, (reader, writer)) = (self.0.blobs.portion(recovery.of)?, std::io::pipe()?);
        let copy = if recovery.copy.was_set_aside {
            let salvage =
                self.0.salvage(&*self.0.hosted(recovery.of)?)?.context("nothing can be salvaged any more")?;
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

    /// What the copy of a successor runs, while that is not live yet.
    pub fn in_force(&self, successor: ServiceId) -> Result<Option<InForce>> {
        let hosted = self.0.hosted(successor)?;
        ensure!(hosted.status().placement.standing.recovery.is_some(), "it is not being recovered");
        match hosted.ask(Question::InForce, None)? {
            Answer::InForce(json) => Ok(serde_json::from_str(&json)?),
            _ => bail!("the replica answered another question"),
        }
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
}

fn better_of(in_use: Option<Surviving>, aside: Option<Surviving>) -> Option<Surviving> {
    aside.filter(|aside| in_use.is_none_or(|it| aside.is_newer_than(it))).or(in_use)
}

fn copy_in(answer: Answer) -> Result<Option<Surviving>> {
    match answer {
        Answer::Surviving(copy) => Ok(copy),
        _ => bail!("the replica answered another question"),
    }
}
