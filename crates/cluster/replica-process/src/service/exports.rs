//! A whole service on its way out to a file.

use std::fs::File;
use std::thread;

use anyhow::{Context, Result, ensure};
use image::Export;
use model::ServiceSpec;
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
    pub(super) fn export(&self, from_index: Option<u64>, into: File, replica: &Replica) -> Result<()> {
        let image = self.image();
        ensure!(
            replica.mark().is_some() && Some(image.settled_index()) >= from_index,
            "{} is behind",
            self.node
        );
        if from_index.is_none() && replica.unsettled_epochs().next().is_some() {
            let copy = self.whole_log(replica);
            return self.write_aside(into, || {
                let image = copy.into_image()?;
                Ok((records::spec(&image).context("it is starting")?, image.export(0)))
            });
        }
        // A primary's spec is that of its open epoch.
        let is_settled = self.program().is_none_or(|program| !program.is_changing());
        let spec = records::spec(image).filter(|_| is_settled).context("it is starting, or being updated")?;
        let export = image.export(0);
        self.write_aside(into, || Ok((spec, export)))
    }

    fn write_aside(
        &self,
        into: File,
        contents: impl FnOnce() -> Result<(ServiceSpec, Export)> + Send + 'static,
    ) -> Result<()> {
        let (blobs, state_version) = (self.blobs.clone(), self.assignment.placement.state_version);
        thread::Builder::new().name("export".into()).spawn(move || {
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
            let write = |(spec, export)| image::bundle::write(into, spec, state_version, export, &blobs);
            if let Err(error) = contents().and_then(write) {
                tracing::info!("an export ended early: {error:#}");
            }
        })?;
        Ok(())
    }
}
