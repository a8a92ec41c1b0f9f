//! The service as this node has it: its assignment, its image, and on a primary its program.

mod exports;
mod files;
mod founding;
mod missing_files;
mod operator;
mod questions;
mod suspect;
mod whole_log;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use image::{BlobStore, Image, Region};
use model::{Assignment, Placement, ProgramState};
use replica::Start;
use sandbox::base::{LargeFile, Sources};
use sandbox::{NotStarted, Setup, Warmer};
use state::ContentHash;
use wire::{NodeId, Term};

use self::exports::CommitRequest;
use self::files::FilesRequest;
use self::founding::FirstFetch;
pub(crate) use self::founding::Founding;
use self::missing_files::MissingFiles;
pub(crate) use self::questions::reply;
use self::suspect::Suspect;
use crate::program::Program;
use crate::program::records;

/// Who has the image.
pub(crate) enum Role {
    Backup(Box<Image>),
    Primary(Box<Program>, Term),
    /// Only within a promotion or a demotion.
    Changing,
}

impl Role {
    fn program_mut(&mut self) -> Option<&mut Program> {
        if let Role::Primary(program, _) = self { Some(program) } else { None }
    }

    fn program_on(&mut self, node: NodeId) -> Result<&mut Program> {
        self.program_mut().with_context(|| format!("{node} is not the primary"))
    }
}

pub(crate) struct Service {
    pub node: NodeId,
    pub assignment: Assignment,
    /// Whether the assignment's spec names files that have yet to come.
    lacks_files: bool,
    has_system_files: bool,
    /// What the replica was last told.
    cannot_launch: bool,
    /// Those that the program begins with and that have not been seen here, once their list has.
    awaited_files: Option<Vec<ContentHash>>,
    pub first_fetch: FirstFetch,
    pub founding: Founding,
    pub missing_files: MissingFiles,
    blobs: BlobStore,
    /// They outlast the sandbox, as the log does.
    sources: Sources,
    pub role: Role,
    warmer: Warmer,
    /// Why the sandbox last failed here.
    pub program_error: String,
    suspect: Suspect,
    files_requests: Vec<FilesRequest>,
    commit_requests: VecDeque<CommitRequest>,
}

impl Service {
    pub fn new(node: NodeId, assignment: Assignment, blobs: BlobStore, image: Image) -> Self {
        let (lacks_files, missing_files, program_error, suspect, files_requests, commit_requests) =
            Default::default();
        let role = Role::Backup(Box::new(image));
        Self {
            node,
            assignment,
            lacks_files,
            has_system_files: false,
            cannot_launch: false,
            awaited_files: None,
            first_fetch: FirstFetch::default(),
            founding: Founding::default(),
            missing_files,
            blobs,
            sources: Sources::default(),
            role,
            warmer: Warmer::default(),
            program_error,
            suspect,
            files_requests,
            commit_requests,
        }
    }

    pub fn image(&self) -> &Image {
        match &self.role {
            Role::Backup(image) => image,
            Role::Primary(program, _) => program.image(),
            Role::Changing => unreachable!("nothing looks at the image while it changes hands"),
        }
    }

    /// On a backup. A primary's image is its program's to change.
    pub fn image_mut(&mut self) -> Option<&mut Image> {
        if let Role::Backup(image) = &mut self.role { Some(image) } else { None }
    }

    pub fn program(&self) -> Option<&Program> {
        if let Role::Primary(program, _) = &self.role { Some(program) } else { None }
    }

    pub fn program_mut(&mut self) -> Option<&mut Program> {
        self.role.program_mut()
    }

    /// What the program's wall clock reads, if it runs here.
    pub fn time_of_day(&self) -> Option<Duration> {
        self.program()?.time_of_day()
    }

    pub fn has_ended(&self) -> bool {
        matches!(records::program_state(self.image()), ProgramState::Exited(_))
    }

    pub fn place(&mut self, placement: Placement) {
        if let Some(program) = self.program_mut() {
            program.upgrade_state(placement.state_version);
        }
        self.assignment.placement = placement;
    }

    /// A backup keeps a sandbox ready for its promotion.
    pub fn keep_warm(&mut self, now: Instant) {
        let image = if let Role::Backup(image) = &self.role { Some(&**image) } else { None };
        self.warmer.tend(now, image.filter(|image| !image.is_torn()), &self.blobs);
    }

    /// Gives a backup's image to a program. If that fails, it stays a backup.
    pub fn promote(
        &mut self,
        now: Instant,
        term: Term,
        start: Start,
        setup: Setup,
        prepare_large_file: impl Fn(LargeFile) + 'static,
    ) -> Result<()> {
        // What a copy has left would count against the program's memory.
        self.image_mut().into_iter().for_each(Image::roll_back);
        records::require_readable(self.image())?;
        let Role::Backup(image) = std::mem::replace(&mut self.role, Role::Changing) else {
            unreachable!("only a backup is promoted");
        };
        let service = records::identity(&*image, self.assignment.service);
        let assignment = Assignment { service, ..self.assignment.clone() };
        let mut program = match Program::promote(now, setup, &assignment, (*image, self.warmer.take()), start)
        {
            Ok(program) => program,
            Err(NotStarted { error, mut image }) => {
                image.roll_back();
                self.role = Role::Backup(image);
                return Err(error.into());
            }
        };
        if let Some(sandbox) = program.sandbox() {
            sandbox.prepare_large_files(prepare_large_file);
            sandbox.fail_if_frozen();
            self.suspect.take_culprit(now).into_iter().for_each(|space| sandbox.quarantine(space));
        }
        program.arrive_on(self.node);
        if let Some((intent, spec)) = program.stop_under_way()
            && intent.revision > self.assignment.intent.revision
        {
            (self.assignment.spec, self.assignment.intent) = (spec.clone(), intent);
        }
        program.upgrade_state(self.assignment.placement.state_version);
        self.role = Role::Primary(Box::new(program), term);
        Ok(())
    }

    pub fn note_failure(&mut self, error: &sandbox::Error) {
        let space = self.program_mut().and_then(|program| program.sandbox()?.suspect(error));
        self.suspect.note_failure(Instant::now(), space);
    }

    /// For base files that no other node may have.
    pub fn take_again(&mut self, lost: &BTreeSet<ContentHash>) {
        self.note_sources();
        self.sources.take_again(lost, &self.blobs);
    }

    fn note_sources(&mut self) {
        if let Some(sandbox) = self.role.program_mut().and_then(Program::sandbox) {
            self.sources.take_over(sandbox.sources());
        }
    }

    pub fn demote(&mut self) {
        self.note_sources();
        self.role = match std::mem::replace(&mut self.role, Role::Changing) {
            Role::Primary(program, term) => {
                tracing::info!(%term, "demoted");
                Role::Backup(Box::new(program.demote()))
            }
            backup => backup,
        };
    }

    /// For a backup's scrub. If its request is lost, or this primary is, the next pass finds the region again.
    pub fn repair(&mut self, backup: NodeId, region: Region) {
        if let Some(program) = self.program_mut() {
            tracing::warn!(%backup, ?region, "repairing");
            program.sandbox().into_iter().for_each(|it| it.image_mut().repair(region.clone()));
            program.want_epoch();
        }
    }
}
