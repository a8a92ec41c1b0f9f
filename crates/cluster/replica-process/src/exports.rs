//! A whole service on its way out to a file, and on its way in from one.

use std::fs::{self, File};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hosting::folder;
use image::Image;
use image::store::{self, Store};
use model::Assignment;
use replica::Mark;

use super::{Part, Process, records};

const NICENESS: i32 = 19;

impl Process {
    /// The index of an epoch that will have all that clients have been told so far.
    pub(super) fn next_commit(&mut self) -> Result<u64> {
        let Part::Primary(program, _) = &mut self.part else {
            anyhow::bail!("{} is not the primary", self.name)
        };
        program.want_epoch();
        Ok(program.image().index() + 1)
    }

    /// Only begins it, on a copy-on-write view. If it fails later, the reader finds it cut off.
    pub(super) fn export(&self, from_index: u64, into: File) -> Result<()> {
        let image = self.part.image();
        ensure!(
            self.replica.mark().is_some() && image.settled_index() >= from_index,
            "{} is behind",
            self.name
        );
        // A primary's spec is that of its open epoch.
        let is_settled = !matches!(&self.part, Part::Primary(program, _) if program.is_changing());
        let spec = records::spec(image).filter(|_| is_settled).context("it is starting, or being updated")?;
        let (export, blobs) = (image.export(0), self.blobs.clone());
        let state_version = self.assignment.placement.state_version;
        thread::Builder::new().name("export".into()).spawn(move || {
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
            if let Err(error) = image::bundle::write(into, spec, state_version, export, &blobs) {
                tracing::info!("an export ended early: {error:#}");
            }
        })?;
        Ok(())
    }
}

/// If the daemon has left a snapshot beside a new store, that becomes its first checkpoint.
pub(super) fn import(
    folder: &Path,
    store: &mut Store,
    image: &mut Image,
    mark: &mut store::Mark,
) -> Result<()> {
    let snapshot = folder.with_file_name(folder::IMPORT);
    if !snapshot.exists() {
        return Ok(());
    }
    if mark.index == 0 {
        let assignment: Assignment = folder::load(&folder.with_file_name("assignment"))?;
        image::snapshot::load_into(image, &snapshot)?;
        let founders = Mark::of_import(image.index(), assignment.placement.members.iter().map(|it| it.node));
        *mark = store::Mark { index: founders.index, term: founders.term.0, note: founders.note.clone() };
        store.install(super::disk::stored(founders), 0, image);
        let ticket = store.sync();
        while store.durable()? < ticket {
            thread::sleep(Duration::from_millis(10));
        }
    }
    Ok(fs::remove_file(snapshot)?)
}
