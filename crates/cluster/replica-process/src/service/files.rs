//! Looks at a copy of the program's files, in a thread: for `understudy cp`, and to rehearse an update.

use std::fs::File;
use std::io::{self, BufWriter};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Context, Result, ensure};
use hosting::channel::{Answer, Channel, Extent};
use hosting::frames::FrameWriter;
use image::Image;
use model::ServiceSpec;
use operations::Outcome;
use primary::records;
use replica::Replica;
use sandbox::{Archive, Setup};

use super::Service;
use super::questions::reply;
use super::whole_log::WholeLog;

const FRAME: usize = 256 << 10;

/// Each look loads all of the kernel's state, and the replica has memory for only one more of that.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

pub(crate) fn turn_to_look() -> MutexGuard<'static, ()> {
    ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(super) enum Purpose {
    Archive { path: String, into: File },
    Rehearsal(Box<ServiceSpec>),
}

pub(super) struct FilesRequest {
    id: u64,
    purpose: Purpose,
    extent: Extent,
    /// The image's index when the request came.
    asked_after: u64,
}

impl Service {
    /// A silent program's writes may be in no epoch yet, so a primary first commits one.
    pub(super) fn request_files(&mut self, id: u64, purpose: Purpose, extent: Extent) {
        self.files_requests.push(FilesRequest { id, purpose, extent, asked_after: self.image().index() });
        self.want_epoch();
    }

    pub fn has_files_requests(&self) -> bool {
        !self.files_requests.is_empty()
    }

    pub fn serve_files(&mut self, replica: &Replica, daemon: &Arc<Channel>) -> Result<()> {
        while let Some(request) = self.files_requests.first() {
            let commits = self.primary().is_some() && replica.status().holding.is_none();
            if commits && self.image().settled_index() <= request.asked_after {
                break;
            }
            let request = self.files_requests.remove(0);
            let id = request.id;
            if let Err(error) = self.start_look(request, replica, daemon) {
                daemon.send(&reply(id, Err(error)))?;
            }
        }
        Ok(())
    }

    fn start_look(
        &mut self,
        FilesRequest { id, purpose, extent, asked_after }: FilesRequest,
        replica: &Replica,
        daemon: &Arc<Channel>,
    ) -> Result<()> {
        ensure!(replica.mark().is_some(), "this replica is being copied to: ask another");
        let is_current = self.primary().is_some() && self.image().settled_index() > asked_after;
        ensure!(
            is_current || extent != Extent::Committed,
            "{} has just lost its majority: try again",
            self.node
        );
        let mut copy = self.whole_log(replica);
        if extent != Extent::Logged || is_current && matches!(purpose, Purpose::Rehearsal(_)) {
            copy.keep_to_settled();
        }
        let (setup, daemon) = (self.running_setup()?, daemon.clone());
        let work: Box<dyn FnOnce() + Send> = match purpose {
            Purpose::Archive { path, into } => Box::new(move || match find(setup, copy, &path) {
                Err(error) => drop(daemon.send(&reply(id, Err(error)))),
                Ok((archive, image)) => {
                    if let Err(error) =
                        daemon.send(&reply(id, Ok(Answer::Done))).and_then(|()| send(archive, &image, into))
                    {
                        tracing::info!("a copy of files ended early: {error}");
                    }
                }
            }),
            Purpose::Rehearsal(spec) => {
                let new =
                    self.complete_setup(&spec).with_context(|| format!("{} lacks a file", self.node))?;
                if let Some(primary) = self.primary_mut() {
                    crate::freeing::note_rehearsal(primary, &new.program);
                }
                Box::new(move || {
                    let rehearse = |old: &Setup, image: Image| {
                        let is_reload = records::spec(&image).is_some_and(|it| it.same_program(&spec));
                        Ok(sandbox::rehearse(old, (&new, &spec), is_reload, &image)?)
                    };
                    let answer = look(setup, copy, rehearse).map(Outcome::Objections).map(Answer::Outcome);
                    drop(daemon.send(&reply(id, answer)));
                })
            }
        };
        thread::Builder::new().name("files".into()).spawn(work)?;
        Ok(())
    }
}

fn look<T>(mut setup: Setup, copy: WholeLog, work: impl FnOnce(&Setup, Image) -> Result<T>) -> Result<T> {
    let (_private, image) = copy.into_view()?;
    let _turn = turn_to_look();
    // An update may lie between it and the replica's own.
    if let Some(spec) = records::spec(&image) {
        setup.program = image::listing::unstow(&spec.program, &setup.blobs)?;
    }
    work(&setup, image)
}

/// Returns no more of the image than the files need, since the reader may take any time over them.
fn find(setup: Setup, copy: WholeLog, path: &str) -> Result<(Archive, Image)> {
    look(setup, copy, |setup, mut image| {
        let archive = Archive::find(setup, &image, path).context("can't copy")?;
        image.keep_only(&archive.objects());
        Ok((archive, image))
    })
}

fn send(archive: Archive, image: &Image, into: File) -> io::Result<()> {
    let mut into = BufWriter::with_capacity(FRAME, FrameWriter(into));
    archive.write(image, &mut into)?;
    into.into_inner()?.finish()
}
