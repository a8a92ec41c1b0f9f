//! What operators ask of a running program, on its way to the replica.

use std::fs::File;
use std::io::Read;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use hosting::channel::{Answer, Order, Question};
use hosting::folder;
use hosting::uplink::InTurns;
use model::{Assignment, CpuTime, Details, RecordState, ReplicaRole, ServiceId, ServiceSpec, Usage};
use operations::{Operation, OperationId, Outcome};
use state::ContentHash;
use tempfile::NamedTempFile;
use wire::witness::Position;

use super::Node;

const SYNCED_AT_ONCE: u64 = 4 << 20;

impl Node {
    /// After an error, the operation may or may not have been carried out.
    pub fn operate(&self, service: ServiceId, id: OperationId, operation: Operation) -> Result<Outcome> {
        match self.0.hosted(service)?.ask(Question::Operate(id, operation), None)? {
            Answer::Outcome(outcome) => Ok(outcome),
            _ => bail!("the replica answered another question"),
        }
    }

    /// What speaks against an update to `spec`, whose files the replica must have.
    pub fn rehearse(&self, service: ServiceId, spec: &ServiceSpec) -> Result<Outcome> {
        match self.0.hosted(service)?.ask(Question::Rehearse, Some(folder::in_memory(spec)?.as_fd()))? {
            Answer::Outcome(outcome) => Ok(outcome),
            _ => bail!("the replica answered another question"),
        }
    }

    pub fn details(&self, service: ServiceId) -> Result<(ServiceSpec, Details)> {
        let hosted = self.0.hosted(service)?;
        match hosted.ask(Question::Details, None)? {
            Answer::Details(details) => Ok((hosted.assignment().spec, details)),
            _ => bail!("the replica answered another question"),
        }
    }

    pub fn commit(&self, service: ServiceId) -> Result<Position> {
        match self.0.hosted(service)?.ask(Question::Commit, None)? {
            Answer::Committed(position) => Ok(position),
            _ => bail!("the replica answered another question"),
        }
    }

    /// A pipe from which the export can be read, if the replica has come as far as `at_least`.
    pub fn export(&self, service: ServiceId, at_least: Option<Position>) -> Result<File> {
        self.ask_for_stream(service, Question::Export { at_least })
    }

    /// The same for a point for the archive.
    pub fn point(&self, service: ServiceId, request: hosting::points::Request) -> Result<File> {
        self.ask_for_stream(service, Question::Point(request))
    }

    /// An archive may read only the services that an operator has given to it.
    pub fn require_archived(&self, service: ServiceId, site: Option<model::SiteName>) -> Result<()> {
        let assignment = self.0.hosted(service)?.assignment();
        let option = site.map_or("--archive".to_owned(), |site| format!("--standby {site}"));
        ensure!(assignment.spec.is_given_to(site), "{} has no {option}", assignment.name);
        Ok(())
    }

    /// Only one of the service's own.
    pub fn blobs_of(&self, service: ServiceId) -> Result<image::BlobStore> {
        Ok(self.0.blobs.portion(service)?.store())
    }

    fn ask_for_stream(&self, service: ServiceId, question: Question) -> Result<File> {
        let (reader, writer) = std::io::pipe()?;
        // It only saves system calls.
        let _ = rustix::pipe::fcntl_setpipe_size(&reader, 1 << 20);
        self.0.hosted(service)?.ask(question, Some(writer.as_fd()))?;
        Ok(OwnedFd::from(reader).into())
    }

    /// For what is sent to an operator, so that no epoch queues behind it in the link.
    pub fn in_turns<R>(&self, contents: R) -> InTurns<R> {
        InTurns::new(contents, self.0.uplink)
    }

    /// Tells the first member of a pending service that the files which its spec names are here.
    pub fn note_upload(&self, service: ServiceId) -> Result<()> {
        let hosted = self.0.hosted(service)?;
        let blobs = self.0.blobs.grant_spec(&hosted)?.store();
        let program = image::listing::unstow(&hosted.assignment().spec.program, &blobs)?;
        ensure!(program.blobs().all(|blob| blobs.contains(blob)), "{} lacks a copied file", self.name());
        hosted.tell(&Order::Uploaded);
        Ok(())
    }

    /// Gives the first member of a pending import its snapshot, whose `blobs` have been uploaded.
    pub fn import(&self, service: ServiceId, blobs: &[ContentHash], snapshot: impl Read) -> Result<()> {
        let snapshot = self.spool(snapshot)?;
        self.grant(service, blobs)?;
        let _changing = self.0.changing.lock();
        let assignment = self.0.hosted(service)?.assignment();
        let standing = &assignment.placement.standing;
        // The call may have been repeated.
        if standing.state != RecordState::Pending {
            return Ok(());
        }
        ensure!(standing.is_import, "{} is no import", assignment.name);
        self.start_from(snapshot, assignment)
    }

    /// Puts a snapshot on the disk.
    pub(super) fn spool(&self, mut snapshot: impl Read) -> Result<NamedTempFile> {
        let mut temporary = self.0.folder.new_spool()?;
        temporary.as_file().set_permissions(PermissionsExt::from_mode(0o644))?;
        // Other replicas' logs would wait for one sync of gigabytes.
        while std::io::copy(&mut snapshot.by_ref().take(SYNCED_AT_ONCE), &mut temporary)? > 0 {
            temporary.as_file().sync_all()?;
        }
        Ok(temporary)
    }

    /// Starts a process that takes the snapshot as its first checkpoint, unless it has one. The caller holds `changing`.
    pub(super) fn start_from(&self, snapshot: NamedTempFile, assignment: Assignment) -> Result<()> {
        let replica = self.0.folder.replica(assignment.service);
        snapshot.persist(replica.join(folder::IMPORT))?;
        File::open(replica)?.sync_all()?;
        folder::save(&self.0.folder.assignment(assignment.service), &assignment)?;
        self.0.unhost(assignment.service);
        self.0.host(assignment)
    }

    /// As [`Node::usage`], with what it takes a while to find out.
    pub fn usage_with_cpu(&self) -> Usage {
        let mut usage = self.usage();
        for (service, counters) in &mut usage.replicas {
            let primary =
                self.0.hosted(*service).ok().filter(|it| it.status().report.role == ReplicaRole::Primary);
            let used = primary.and_then(|it| it.line()).map(|line| line.cpu_time());
            counters.cpu =
                used.map(|used| CpuTime { used, at: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() });
        }
        usage
    }

    /// Gives a replica blobs that have been uploaded, on disk, so that the epoch that needs them waits for nothing.
    pub fn stock(&self, service: ServiceId, blobs: &[ContentHash]) -> Result<()> {
        let hosted = self.0.hosted(service)?;
        self.grant(service, blobs).map(|()| hosted.reload())
    }

    pub(super) fn grant(&self, service: ServiceId, blobs: &[ContentHash]) -> Result<()> {
        let portion = self.0.blobs.portion(service)?;
        for &blob in blobs {
            ensure!(portion.grant(blob), "base file {blob} is missing or damaged");
        }
        Ok(portion.store().make_durable(blobs)?)
    }
}
