//! The first member of a pending service founds its group, once it has what the service starts from. The others
//! then fetch the program's files, so that any of them could launch it.

use anyhow::Result;
use hosting::channel::{Channel, Notice};
use model::{FirstFiles, RecordState};
use replica::{Input, Role};

use super::Service;
use crate::timed_replica::TimedReplica;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Founding {
    #[default]
    Unexamined,
    AwaitsUpload,
    AwaitsSystemFiles,
    /// This process has founded the group, or never will.
    Over,
}

/// How far the daemon has come with putting the program's files on this disk.
#[derive(Default)]
pub(crate) struct FirstFetch {
    is_wanted: bool,
    is_under_way: bool,
    /// Whether the last try that has ended got them there.
    outcome: Option<bool>,
}

impl FirstFetch {
    pub fn end(&mut self, are_on_disk: bool) {
        (self.is_under_way, self.outcome) = (false, Some(are_on_disk));
    }

    pub fn state(&self) -> Option<FirstFiles> {
        match self.outcome {
            None if self.is_wanted => Some(FirstFiles::Coming),
            Some(false) if self.is_wanted => Some(FirstFiles::Failing),
            _ => None,
        }
    }
}

impl Service {
    pub fn found_if_due(&mut self, replica: &mut TimedReplica) {
        if self.founding == Founding::Unexamined && replica.status().generation > 0 {
            let needs_no_files = self.assignment.spec.program.blobs().next().is_none();
            self.try_to_found(needs_no_files, replica);
        }
    }

    /// Only the founder is sent the program's files, and no entry names them before the first epoch.
    pub fn review_first_files(&mut self, has_logged_files: bool, replica: &mut TimedReplica) {
        let cannot_launch = self.precedes_files(has_logged_files) && !self.has_first_files();
        if std::mem::replace(&mut self.cannot_launch, cannot_launch) != cannot_launch {
            replica.tell(Input::CannotLaunch(cannot_launch));
        }
    }

    /// A vote shows that the group is founded, and so that there is a node to fetch from.
    pub fn fetch_first_files(&mut self, has_logged_files: bool, role: Role, daemon: &Channel) -> Result<()> {
        self.first_fetch.is_wanted = self.precedes_files(has_logged_files)
            && role == Role::Backup
            && self.assignment.spec.program.blobs().next().is_some();
        if self.first_fetch.state().is_some() && !std::mem::replace(&mut self.first_fetch.is_under_way, true)
        {
            daemon.send(&Notice::NeedFirstFiles)?;
        }
        Ok(())
    }

    fn precedes_files(&self, has_logged_files: bool) -> bool {
        self.image().index() == 0 && !has_logged_files
    }

    fn has_first_files(&mut self) -> bool {
        let (program, blobs) = (&self.assignment.spec.program, &self.blobs);
        if self.awaited_files.is_none() && program.listing.is_none_or(|it| blobs.contains(it)) {
            self.awaited_files = image::listing::unstow(program, blobs).ok().map(|it| it.blobs().collect());
        }
        let Some(awaited) = &mut self.awaited_files else { return false };
        while awaited.pop_if(|it| blobs.contains(*it)).is_some() {}
        awaited.is_empty()
    }

    pub fn note_upload(&mut self, replica: &mut TimedReplica) {
        if self.founding == Founding::AwaitsUpload {
            self.try_to_found(true, replica);
        }
    }

    pub fn note_system_files(&mut self, replica: &mut TimedReplica) {
        self.has_system_files = true;
        if self.founding == Founding::AwaitsSystemFiles {
            self.try_to_found(true, replica);
        }
    }

    fn try_to_found(&mut self, has_files: bool, replica: &mut TimedReplica) {
        let (placement, last) = (&self.assignment.placement, replica.last());
        let is_founder = placement.standing.state == RecordState::Pending
            && placement.members.first().is_some_and(|first| first.node == self.node);
        let has_group = replica.status().term != last.term || last.index != self.image().index();
        let needs_image = placement.standing.is_import || placement.standing.recovery.is_some();
        let has_all = if needs_image { last.index > 0 } else { has_files };
        self.founding = Founding::Over;
        match is_founder && !has_group {
            true if has_all && !needs_image && !self.has_system_files => {
                self.founding = Founding::AwaitsSystemFiles
            }
            true if has_all => replica.found(),
            true => self.founding = Founding::AwaitsUpload,
            false => {}
        }
    }
}
