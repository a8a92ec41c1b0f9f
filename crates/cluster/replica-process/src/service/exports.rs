//! A whole service on its way out to a file.

use std::fs::File;
use std::io::Write;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use hosting::channel::{Answer, Channel};
use hosting::impatient::Impatient;
use image::Export;
use model::ServiceSpec;
use primary::records;
use replica::{Position, Replica};

use super::Service;
use super::questions::reply;
use super::whole_log::Turn;

const NICENESS: i32 = 19;

pub(super) struct CommitRequest {
    id: u64,
    /// The term and the image's index when the request came.
    asked_after: Position,
    is_cut: bool,
}

/// A copy that the service went on without may have a higher index, and has an earlier term.
pub(super) fn has_settled(replica: &Replica, at_least: Option<Position>) -> bool {
    replica.mark().is_some_and(|mark| Some(Position { term: mark.term, index: mark.index }) >= at_least)
}

impl Service {
    /// An epoch that is cut on request has a witness.
    pub(super) fn request_commit(&mut self, id: u64, replica: &Replica) -> Result<()> {
        self.role.primary_on(self.node)?.want_commit();
        let asked_after = Position { term: replica.status().term, index: self.image().index() };
        self.commit_requests.push_back(CommitRequest { id, asked_after, is_cut: false });
        Ok(())
    }

    /// Says whether the epoch that was just cut is the first after such a request.
    pub fn note_cut_for_commits(&mut self) -> bool {
        self.commit_requests.back_mut().is_some_and(|latest| !std::mem::replace(&mut latest.is_cut, true))
    }

    pub fn answer_commits(&mut self, replica: &Replica, daemon: &Channel) -> Result<()> {
        while let Some(&CommitRequest { id, asked_after, .. }) = self.commit_requests.front() {
            let (status, index) = (replica.status(), self.image().settled_index());
            let answer = if self.primary().is_none() || status.term != asked_after.term {
                Err(anyhow!("{} is no longer the primary", self.node))
            } else if index > asked_after.index {
                Ok(Answer::Committed(Position { term: status.term, index }))
            } else if let Some(why) = status.holding {
                Err(anyhow!("{why}"))
            } else {
                break;
            };
            self.commit_requests.pop_front();
            daemon.send(&reply(id, answer))?;
        }
        Ok(())
    }

    /// Only begins it, on a copy-on-write view. If it fails later, the reader finds it cut off.
    pub(super) fn export(&self, at_least: Option<Position>, into: File, replica: &Replica) -> Result<()> {
        let image = self.image();
        ensure!(has_settled(replica, at_least), "{} is behind", self.node);
        if at_least.is_none() && replica.unsettled_epochs().next().is_some() {
            let copy = self.whole_log(replica);
            return self.write_aside(into, || {
                let (turn, image) = copy.into_view()?;
                Ok((turn, records::spec(&image).context("it is starting")?, image.export(0)))
            });
        }
        // A primary's spec is that of its open epoch.
        let is_settled = match self.primary() {
            Some(primary) => !primary.is_changing(),
            // With no majority a stop never ends, and its files are still worth having.
            None => at_least.is_none() || !records::is_stopping(image),
        };
        let spec = records::spec(image).filter(|_| is_settled).context("it is starting, or being updated")?;
        let export = image.export(0);
        self.write_aside(into, || Ok((None, spec, export)))
    }

    fn write_aside(
        &self,
        into: File,
        contents: impl FnOnce() -> Result<(Option<Turn>, ServiceSpec, Export)> + Send + 'static,
    ) -> Result<()> {
        let (blobs, state_version) = (self.blobs.clone(), self.assignment.placement.state_version);
        let first_tree = sandbox::Sandbox::first_tree_of(self.image());
        thread::Builder::new().name("export".into()).spawn(move || {
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
            let write = |(turn, spec, mut export): (Option<Turn>, ServiceSpec, Export)| {
                let claimed = sandbox::claimed_system_files(&spec.program, &blobs, &export.view())?;
                claimed
                    .lost
                    .iter()
                    .try_for_each(|path| Err(anyhow!("can't read the system file that is now {path}")))?;
                claimed.blobs.into_iter().for_each(|blob| export.need_blob(blob));
                let into: Box<dyn Write> =
                    if turn.is_some() { Box::new(Impatient::new(into)?) } else { Box::new(into) };
                image::bundle::write(into, spec, first_tree, state_version, export, &blobs)
            };
            if let Err(error) = contents().and_then(write) {
                tracing::info!("an export ended early: {error:#}");
            }
        })?;
        Ok(())
    }
}
