//! Keeps a warm sandbox beside a backup's image, so that a promotion has little left to do.
//!
//! The backup's own thread is on the way of every commit, and only reads the footprints. Another makes the processes
//! and their mappings. That one never ends, since the host would end the processes with it.

use std::fs::File;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use image::{BlobStore, Image};
use kernel::SpaceId;
use parking_lot::{Mutex, MutexGuard};
use platform::CpuFeatures;
use platform::layout::MAX_PROCESSES;
use state::Format;

use crate::base::BaseFiles;
use crate::memory::{EmptySandbox, Footprint};
use crate::records::Records;
use crate::{Error, Purpose};

/// A turn stops at the space that takes it past this many.
const MAPPINGS_IN_A_TURN: usize = 256;
const BETWEEN_PASSES: Duration = Duration::from_millis(500);
/// A pass over many spaces is that much rarer.
const FOR_EACH_SPACE: Duration = Duration::from_millis(2);
/// A service with fewer epochs in each pass has few clients who would notice a cold start, and soon has no warm sandbox.
const FEW_EPOCHS: u64 = 3;
const KEPT_WHILE_QUIET: Duration = Duration::from_secs(60);
/// A failure may well recur, as on a machine that can't run the program.
const AFTER_A_FAILURE: Duration = Duration::from_secs(10);
/// Starting cold takes about as long.
const LONGEST_STEP: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Warmer {
    work: Arc<Mutex<Work>>,
    thread: Option<Thread>,
    /// Whether that may have a sandbox, or be making one.
    is_in_use: bool,
    /// The spaces that this pass has yet to visit.
    remaining: Vec<SpaceId>,
    /// When the next pass is due, and the image's index at the last.
    next_pass: Option<(Instant, u64)>,
    wanted_until: Option<Instant>,
}

#[derive(Default)]
struct Work {
    sandbox: Option<EmptySandbox>,
    task: Option<Task>,
    failed_at: Option<Instant>,
}

enum Task {
    /// For so many processes.
    Make(CpuFeatures, File, usize),
    KeepOnly(Vec<SpaceId>),
    Approach(Vec<(SpaceId, Footprint)>),
    End,
}

impl Warmer {
    /// Call it often, with the image if that is whole and no program runs from it. It takes one step, and never waits.
    pub fn tend(&mut self, now: Instant, image: Option<&Image>, blobs: &BlobStore) {
        let is_due = match image {
            Some(_) => !self.remaining.is_empty() || self.next_pass.is_none_or(|(at, _)| now >= at),
            None => self.is_in_use,
        };
        let Some(work) = is_due.then(|| Arc::clone(&self.work)) else { return };
        let Some(mut idle) = work.try_lock().filter(|it| it.task.is_none()) else { return };
        let spaces = image.map(|image| self.begin_pass(now, image)).unwrap_or(Some(Vec::new()));
        idle.task = match (image, spaces) {
            (Some(image), None) => Some(Task::Approach(self.next_footprints(image))),
            (Some(image), Some(spaces))
                if !spaces.is_empty() && idle.failed_at.is_none_or(|at| now >= at + AFTER_A_FAILURE) =>
            {
                (self.is_in_use, self.remaining) = (true, spaces.iter().rev().copied().collect());
                if idle.sandbox.is_some() {
                    Some(Task::KeepOnly(spaces))
                } else {
                    task_to_make(image, spaces.len()).ok()
                }
            }
            _ => {
                self.remaining.clear();
                std::mem::take(&mut self.is_in_use).then_some(Task::End)
            }
        };
        if idle.task.is_some() {
            if self.thread.is_none() {
                let (work, blobs) = (Arc::clone(&work), blobs.clone());
                let spawned = thread::Builder::new().name("warm".into()).spawn(move || serve(&work, blobs));
                self.thread = spawned.inspect_err(|_| idle.task = None).ok().map(|it| it.thread().clone());
            }
            drop(idle);
            self.thread.iter().for_each(Thread::unpark);
        }
    }

    fn next_footprints(&mut self, image: &Image) -> Vec<(SpaceId, Footprint)> {
        let (mut batch, mut mappings) = (Vec::new(), 0);
        while mappings < MAPPINGS_IN_A_TURN
            && let Some(space) = self.remaining.pop()
        {
            let footprint = Footprint::load(image, space);
            mappings += 1 + footprint.as_ref().map_or(0, Footprint::mapping_count);
            batch.extend(footprint.map(|it| (space, it)));
        }
        batch
    }

    /// Unless a pass is under way: the spaces that should have warm processes.
    fn begin_pass(&mut self, now: Instant, image: &Image) -> Option<Vec<SpaceId>> {
        self.remaining.is_empty().then_some(())?;
        if self.next_pass.is_some_and(|(_, index)| image.index() >= index + FEW_EPOCHS) {
            self.wanted_until = Some(now + KEPT_WHILE_QUIET);
        }
        let most = if self.wanted_until.is_some_and(|until| now < until) { MAX_PROCESSES } else { 0 };
        let spaces = Vec::from_iter(Footprint::spaces(image).take(most));
        self.next_pass = Some((now + BETWEEN_PASSES + FOR_EACH_SPACE * spaces.len() as u32, image.index()));
        Some(spaces)
    }

    /// For [`Sandbox::restore_in`](crate::Sandbox::restore_in).
    pub fn take(&mut self) -> Option<EmptySandbox> {
        (self.remaining, self.next_pass, self.wanted_until) = Default::default();
        let mut work = self.work.try_lock_for(LONGEST_STEP)?;
        (work.task, self.is_in_use) = (None, false);
        work.sandbox.take()
    }
}

fn task_to_make(image: &Image, processes: usize) -> Result<Task, Error> {
    let records = Format::of(image)?.read(image, |saved| Records::for_restore(saved, Purpose::GoOn))?;
    Ok(Task::Make(records.processor.features, image.pages_file().map_err(image::Error::from)?, processes))
}

fn serve(work: &Mutex<Work>, blobs: BlobStore) -> ! {
    loop {
        // It is not kept, since it keeps files open.
        let (mut base, mut work) = (BaseFiles::new(&Default::default(), blobs.clone()), work.lock());
        while work.task.is_some() {
            match work.step(&mut base) {
                Ok(false) => MutexGuard::bump(&mut work),
                Ok(true) => work.task = None,
                Err(error) => {
                    tracing::info!("doing without a warm sandbox for a while: {error}");
                    *work = Work { failed_at: Some(Instant::now()), ..Work::default() };
                }
            }
        }
        drop((base, work));
        thread::park();
    }
}

impl Work {
    /// Says whether the task is done.
    fn step(&mut self, base: &mut BaseFiles) -> Result<bool, Error> {
        match (&mut self.task, &mut self.sandbox) {
            (Some(Task::Make(features, pages, processes)), none) => {
                *none = Some(EmptySandbox::for_image(*features, pages, *processes)?)
            }
            (Some(Task::KeepOnly(spaces)), Some(sandbox)) => sandbox.keep_only(spaces)?,
            (Some(Task::Approach(all)), Some(sandbox)) => {
                if let Some((space, wanted)) = all.last()
                    && sandbox.approach(*space, wanted, base)?
                {
                    all.pop();
                }
                return Ok(all.is_empty());
            }
            (_, sandbox) => *sandbox = None,
        }
        Ok(true)
    }
}
