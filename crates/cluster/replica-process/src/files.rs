//! Copies files out of committed state, for `understudy cp`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::thread;

use anyhow::{Context, Result, ensure};
use hosting::channel::Answer;
use image::Export;
use sandbox::Setup;

use super::orders::reply;
use super::{Part, Process};

pub(super) struct FilesRequest {
    id: u64,
    path: String,
    into: File,
    /// The image's index when the request came.
    asked_after: u64,
}

impl Process {
    /// A silent program's writes may be in no epoch yet, so a primary first commits one.
    pub(super) fn request_files(&mut self, id: u64, path: String, into: File) {
        self.files_requests.push(FilesRequest { id, path, into, asked_after: self.part.image().index() });
        if let Part::Primary(program, _) = &mut self.part {
            program.want_epoch();
        }
    }

    pub(super) fn serve_files(&mut self) -> Result<()> {
        while let Some(request) = self.files_requests.first() {
            let commits = matches!(self.part, Part::Primary(..)) && self.replica.status().holding.is_none();
            if commits && self.part.image().settled_index() <= request.asked_after {
                break;
            }
            let request = self.files_requests.remove(0);
            let id = request.id;
            if let Err(error) = self.start_archive(request) {
                self.daemon.send(&reply(id, Err(error)))?;
            }
        }
        Ok(())
    }

    fn start_archive(&self, FilesRequest { id, path, into, .. }: FilesRequest) -> Result<()> {
        ensure!(self.replica.mark().is_some(), "this replica is being copied to: ask another");
        let image = self.part.image();
        let (setup, export, daemon) = (self.setup_for(image)?, image.export(0), self.daemon.clone());
        let work =
            move || daemon.send(&reply(id, archive(&setup, export, &path, into).map(|()| Answer::Done)));
        thread::Builder::new().name("files".into()).spawn(work)?;
        Ok(())
    }
}

/// Reads from a private copy of the image, so that the service goes on meanwhile.
fn archive(setup: &Setup, export: Export, path: &str, into: File) -> Result<()> {
    let image = export.into_image()?;
    let mut into = BufWriter::new(into);
    sandbox::archive_files(setup, &image, path, &mut into).context("can't copy")?;
    Ok(into.flush()?)
}
