//! Bringing a shared heap from the image in bulk, on other cores, while the program runs.
//!
//! Meanwhile a page of that object may be live, and even written, though it is recorded as absent. Faults allow for
//! that. Whatever else needs the object's bytes must [stop it](Memory::stop_bringing) first, which puts the record right.
//! The next fault on an absent page has it go on.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, channel};
use std::thread::JoinHandle;

use image::{GranuleView, PAGE, on_cores, spare_cores, spawn_on_spare_cores};
use platform::Filler;
use state::ObjectId;

use super::Memory;
use super::live::{Granule, position};
use super::policy::{Fault, LivePlan};
use crate::Error;

/// So many pages stay in a core's cache.
const AT_ONCE: usize = 64;

pub(super) struct Bringing {
    object: ObjectId,
    is_stopped: Arc<AtomicBool>,
    thread: JoinHandle<()>,
    /// Where the granules start that are complete. No other has been begun.
    outcome: Receiver<io::Result<Vec<u64>>>,
}

impl Drop for Bringing {
    fn drop(&mut self) {
        self.is_stopped.store(true, Relaxed);
    }
}

/// With its start, and as it was recorded then.
type Job = (u64, Granule, GranuleView);

fn bring(jobs: &mut dyn Iterator<Item = Job>, filler: &Filler) -> io::Result<Vec<u64>> {
    let (mut buffer, mut complete) = (vec![[0; PAGE as usize]; AT_ONCE], Vec::new());
    for (start, granule, view) in jobs {
        for run in granule.absent_runs(start) {
            for offset in run.clone().step_by(AT_ONCE * PAGE as usize) {
                let pages = &mut buffer[..AT_ONCE.min(((run.end - offset) / PAGE) as usize)];
                view.read(position(offset), pages);
                filler.fill(granule.place(offset), pages.as_flattened())?;
            }
        }
        complete.push(start);
    }
    Ok(complete)
}

impl Memory {
    pub(super) fn is_bringing(&self, object: ObjectId) -> bool {
        self.bringing.as_ref().is_some_and(|it| it.object == object)
    }

    /// Unless some are on their way: begins with granules of the fault's heap, first those that the program has
    /// touched, which may be all that it needs.
    pub(super) fn bring_in_bulk(&mut self, fault: &Fault, plan: &LivePlan) -> Result<(), Error> {
        if let Some(Bringing { object, thread, .. }) = &self.bringing {
            if !thread.is_finished() {
                return Ok(());
            }
            self.stop_bringing(*object)?;
        }
        let object = fault.object;
        let untouched = self.image.granules(object).filter(|&start| self.live.get(object, start).is_none());
        let mut jobs = Vec::new();
        for start in Vec::from_iter(self.live.incomplete(object).chain(untouched).take(plan.bulk_granules)) {
            if plan.takes_a_stretch {
                self.live.reserve_stretch(object, start, Some(fault.space));
            }
            let granule = self.live.get_or_add(&self.image, object, start)?.clone();
            jobs.extend(self.image.view_granule(object, start).map(|view| (start, granule, view)));
        }
        if jobs.is_empty() {
            return Ok(());
        }
        let (witness, is_stopped, (sender, outcome)) =
            (self.witness()?, Arc::<AtomicBool>::default(), channel());
        let (filler, flag) = (self.platform.filler(witness)?, Arc::clone(&is_stopped));
        let work = move || {
            // Most of the time goes to the host's finding memory. One core is left to the program.
            let threads = jobs.len().min(spare_cores() - 1);
            // The first is done in any case, so that it gets on however often it is stopped.
            let wanted = (0..).zip(jobs).take_while(|(index, _)| *index == 0 || !flag.load(Relaxed));
            let outcomes = on_cores(threads, wanted.map(|(_, job)| job), |jobs| bring(jobs, &filler));
            _ = sender.send(outcomes.into_iter().collect::<io::Result<Vec<_>>>().map(|all| all.concat()));
        };
        // Without a thread, faults bring the pages.
        let thread = spawn_on_spare_cores("bringer", work).ok();
        self.bringing = thread.map(|thread| Bringing { object, is_stopped, thread, outcome });
        Ok(())
    }

    /// Waits for the granules that have been begun, if they are this object's.
    pub(super) fn stop_bringing(&mut self, object: ObjectId) -> Result<(), Error> {
        let Some(bringing) = self.bringing.take_if(|it| it.object == object) else { return Ok(()) };
        bringing.is_stopped.store(true, Relaxed);
        let (outcome, witness) = (bringing.outcome.recv().expect("it doesn't panic"), self.witness()?);
        for start in self.platform.judge_filling(witness, outcome)? {
            let brought = self.live.get_mut(object, start).expect("nothing has evicted it").note_complete();
            self.accounting.add_live_bytes(brought as u64 * PAGE);
        }
        Ok(())
    }
}
