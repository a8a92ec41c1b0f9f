//! The service as this node has it: its assignment, its image, and on a primary the [`Primary`] that runs its program.

mod exports;
mod files;
mod founding;
mod missing_files;
mod operator;
mod points;
mod questions;
mod suspect;
mod whole_log;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use image::{BlobStore, Image, Region};
use ingress::Holds;
use model::{Assignment, Placement, ProgramState};
use primary::{NotPromoted, Promotion, records};
use replica::{Replica, Start};
use sandbox::base::Sources;
use sandbox::{Sandbox, Setup, Warmer};
use state::{ContentHash, StateVersion};
use wire::{GatewayId, NodeId, Term};

use self::exports::CommitRequest;
use self::files::FilesRequest;
pub(crate) use self::files::turn_to_look;
use self::founding::FirstFetch;
pub(crate) use self::founding::Founding;
use self::missing_files::MissingFiles;
pub(crate) use self::questions::reply;
use self::suspect::Suspect;
use crate::clock::Clock;
use crate::freeing::Census;
use crate::program::{Primary, Program};

/// Who has the image.
pub(crate) enum Role {
    /// The thread that [loads](crate::loading) it.
    Loading,
    Backup(Box<Image>),
    Primary(Box<Primary>),
    /// Only within a promotion or a demotion.
    Changing,
}

impl Role {
    fn primary_mut(&mut self) -> Option<&mut Primary> {
        if let Role::Primary(primary) = self { Some(primary) } else { None }
    }

    fn primary_on(&mut self, node: NodeId) -> Result<&mut Primary> {
        self.primary_mut().with_context(|| format!("{node} is not the primary"))
    }

    fn sandbox_mut(&mut self) -> Option<&mut Sandbox> {
        self.primary_mut()?.sandbox_mut().running_mut()
    }
}

pub(crate) struct Service {
    pub node: NodeId,
    pub assignment: Assignment,
    /// Only by the daemon's word, which may be later than the disk's.
    pub is_live: bool,
    pub clearance: model::Clearance,
    /// The last revision with a standby that the image knew of at its last promotion.
    pub bound_in_image: Option<u64>,
    /// Whether the assignment's spec names files that have yet to come.
    lacks_files: bool,
    has_system_files: bool,
    /// What the replica was last told.
    cannot_launch: bool,
    /// Those that the program begins with and that have not been seen here, once their list has.
    awaited_files: Option<Vec<ContentHash>>,
    pub first_fetch: FirstFetch,
    pub founding: Founding,
    /// The last entry that the log had at the start, if a write after that was broken.
    pub broken_after: Option<wire::witness::Position>,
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
    pub census: Census,
}

impl Service {
    pub fn new(node: NodeId, assignment: Assignment, blobs: BlobStore) -> Self {
        let (lacks_files, missing_files, program_error, suspect, files_requests, commit_requests) =
            Default::default();
        Self {
            node,
            assignment,
            is_live: false,
            clearance: Default::default(),
            bound_in_image: None,
            lacks_files,
            has_system_files: false,
            cannot_launch: false,
            awaited_files: None,
            first_fetch: FirstFetch::default(),
            founding: Founding::default(),
            broken_after: None,
            missing_files,
            blobs,
            sources: Sources::default(),
            role: Role::Loading,
            warmer: Warmer::default(),
            program_error,
            suspect,
            files_requests,
            commit_requests,
            census: Census::default(),
        }
    }

    pub fn take_image(&mut self, image: Image) {
        debug_assert!(matches!(self.role, Role::Loading));
        self.role = Role::Backup(Box::new(image));
    }

    pub fn image(&self) -> &Image {
        self.loaded_image().expect("a replica that is loading only votes and acknowledges")
    }

    pub fn loaded_image(&self) -> Option<&Image> {
        match &self.role {
            Role::Loading => None,
            Role::Backup(image) => Some(image),
            Role::Primary(primary) => Some(primary.sandbox().image()),
            Role::Changing => unreachable!("nothing looks at the image while it changes hands"),
        }
    }

    /// On a backup. A primary's image is its program's to change.
    pub fn image_mut(&mut self) -> Option<&mut Image> {
        if let Role::Backup(image) = &mut self.role { Some(image) } else { None }
    }

    pub fn primary(&self) -> Option<&Primary> {
        if let Role::Primary(primary) = &self.role { Some(primary) } else { None }
    }

    pub fn primary_mut(&mut self) -> Option<&mut Primary> {
        self.role.primary_mut()
    }

    /// On a primary whose program has been started.
    pub fn sandbox(&self) -> Option<&Sandbox> {
        self.primary()?.sandbox().running()
    }

    pub fn sandbox_mut(&mut self) -> Option<&mut Sandbox> {
        self.role.sandbox_mut()
    }

    /// What the program's wall clock reads, if it runs here.
    pub fn time_of_day(&self) -> Option<Duration> {
        self.sandbox().map(Sandbox::time_of_day)
    }

    pub fn has_ended(&self) -> bool {
        matches!(records::program_state(self.image()), ProgramState::Exited(_))
    }

    pub fn place(&mut self, placement: Placement) {
        self.assignment.placement = placement;
        self.upgrade_state();
    }

    fn upgrade_state(&mut self) {
        let version = self.assignment.placement.state_version;
        if self.sandbox_mut().is_some_and(|sandbox| sandbox.upgrade_state(version)) {
            tracing::info!(%version, "upgraded the saved state");
            self.want_epoch();
        }
    }

    fn want_epoch(&mut self) {
        self.primary_mut().into_iter().for_each(Primary::want_epoch);
    }

    /// A replica of release 0.3 would never delete its copies, so nothing is freed until all are upgraded.
    pub fn advance_census(&mut self, now: Instant) {
        let is_upgraded = self.assignment.placement.state_version >= StateVersion(4);
        if let Some(primary) = self.role.primary_mut().filter(|_| is_upgraded) {
            self.census.advance(now, primary, &self.blobs);
        }
    }

    /// A backup keeps a sandbox ready for its promotion.
    pub fn keep_warm(&mut self, now: Instant) {
        let image = if let Role::Backup(image) = &self.role { Some(&**image) } else { None };
        self.warmer.tend(now, image.filter(|image| !image.is_torn()), &self.blobs);
    }

    /// Gives a backup's image to a primary. If that fails, it stays a backup.
    pub fn promote(
        &mut self,
        (clock, now): (Clock, Instant),
        (term, start): (Term, Start),
        setup: Setup,
        (replica, holds, gateways): (&mut Replica, &Holds, BTreeSet<GatewayId>),
    ) -> Result<()> {
        let Role::Backup(mut image) = std::mem::replace(&mut self.role, Role::Changing) else {
            unreachable!("only a backup is promoted");
        };
        // What a copy has left would count against the program's memory.
        image.roll_back();
        let program = Program::new(image, self.warmer.take(), clock);
        let (began, node, assignment, seed) =
            (clock.moment(now), self.node, &mut self.assignment, rand::random());
        let promotion = Promotion { began, term, start, node, assignment, gateways, holds, replica, seed };
        let mut primary = match Primary::promote(promotion, program, setup, || clock.now()) {
            Ok(primary) => Box::new(primary),
            Err(NotPromoted { error, sandbox }) => {
                self.role = Role::Backup(sandbox.into_image());
                return Err(error);
            }
        };
        primary.sandbox_mut().end_promotion();
        if let Some(sandbox) = primary.sandbox_mut().running_mut() {
            sandbox.fail_if_frozen();
            self.suspect.take_culprit(now).into_iter().for_each(|space| sandbox.quarantine(space));
        }
        (self.role, self.census) = (Role::Primary(primary), Census::after_promotion(now));
        self.upgrade_state();
        Ok(())
    }

    pub fn note_failure(&mut self, error: &sandbox::Error) {
        let space = self.sandbox().and_then(|sandbox| sandbox.suspect(error));
        self.suspect.note_failure(Instant::now(), space);
    }

    /// For base files that no other node may have.
    pub fn take_again(&mut self, lost: &BTreeSet<ContentHash>) {
        self.note_sources();
        self.sources.take_again(lost, &self.blobs);
    }

    fn note_sources(&mut self) {
        if let Some(sandbox) = self.role.sandbox_mut() {
            self.sources.take_over(sandbox.sources());
        }
    }

    pub fn demote(&mut self) {
        self.census = Census::default();
        self.note_sources();
        self.role = match std::mem::replace(&mut self.role, Role::Changing) {
            Role::Primary(primary) => {
                tracing::info!(term = %primary.term(), "demoted");
                Role::Backup(primary.demote().into_image())
            }
            backup => backup,
        };
    }

    /// For a backup's scrub. If its request is lost, or this primary is, the next pass finds the region again.
    pub fn repair(&mut self, backup: NodeId, region: Region) {
        if self.primary().is_some() {
            tracing::warn!(%backup, ?region, "repairing");
            self.sandbox_mut().into_iter().for_each(|it| it.image_mut().repair(region.clone()));
            self.want_epoch();
        }
    }
}
