//! A whole service on its way out to a file.

use std::fs::File;
use std::thread;

use anyhow::{Context, Result, ensure};
use replica::Replica;

use super::Service;
use crate::program::records;

const NICENESS: i32 = 19;

impl Service {
    /// The index of an epoch that will have all that clients have been told so far.
    pub(super) fn next_commit(&mut self) -> Result<u64> {
        let program = self.role.program_on(self.node)?;
        program.want_epoch();
        Ok(program.image().index() + 1)
    }

    /// Only begins it, on a copy-on-write view. If it fails later, the reader finds it cut off.
    pub(super) fn export(&self, from_index: u64, into: File, replica: &Replica) -> Result<()> {
        let image = self.image();
        ensure!(replica.mark().is_some() && image.settled_index() >= from_index, "{} is behind", self.node);
        // A primary's spec is that of its open epoch.
        let is_settled = self.program().is_none_or(|program| !program.is_changing());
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
