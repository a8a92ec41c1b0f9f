//! Comparing drafts with the image. The program is stopped meanwhile, so many of them are shared among threads.

use std::io;
use std::sync::Mutex;

use image::{Changes, Image, PAGE};
use kernel::SpaceId;
use platform::Reader;
use sabotage::Bug;

use super::Memory;
use super::tracking::PageName;
use crate::Error;

/// As many pages as are read at once, and are still in the processor's cache when they are compared.
pub(super) const BATCH: usize = 16;
/// Comparing this many takes several times as long as starting a thread.
const SHARE: usize = 256;
const MOST_THREADS: usize = 4;

impl Memory {
    /// Says for each of a space's own pages whether it has changed. That is left for `ship_compared`.
    pub(super) fn compare_drafts(&mut self, space: SpaceId, pages: &[PageName]) -> Result<Vec<bool>, Error> {
        let (process, image) = (self.process_of(space)?, &self.image);
        let mut verdicts = vec![false; pages.len()];
        let shares = Mutex::new(pages.chunks(SHARE / 2).zip(verdicts.chunks_mut(SHARE / 2)));
        let compare = |reader: &Reader| {
            let (mut changes, mut copies) =
                (Changes::default(), vec![0; pages.len().min(BATCH) * PAGE as usize]);
            while let Some((pages, verdicts)) = shares.lock().ok().and_then(|mut it| it.next()) {
                for (batch, verdicts) in pages.chunks(BATCH).zip(verdicts.chunks_mut(BATCH)) {
                    image.prefetch(batch);
                    let copies = read_pages(reader, batch, &mut copies)?;
                    for ((&(object, offset), bytes), verdict) in batch.iter().zip(copies).zip(verdicts) {
                        *verdict =
                            !is_missed(image) && image.compare_page(object, offset, bytes, &mut changes);
                    }
                }
            }
            Ok(changes)
        };
        let found =
            self.platform.with_reader(process, |reader| on_cores(pages.len() / SHARE, || compare(reader)))?;
        self.compared.extend(found.into_iter().map(|changes| (space, changes)));
        Ok(verdicts)
    }

    /// Call it before anything else touches the image. The program may be running.
    pub fn ship_compared(&mut self) -> Result<(), Error> {
        for (space, changes) in std::mem::take(&mut self.compared) {
            let charged = self.image.touched_bytes();
            self.image.ship_changes(&changes)?;
            self.blame(space, charged);
        }
        Ok(())
    }
}

/// A deliberate bug. Any sooner, it would end most programs as they start.
pub(super) fn is_missed(image: &Image) -> bool {
    image.index() > 200 && sabotage::strikes_now_and_then(Bug::MissWrite)
}

pub(super) fn read_pages<'a>(
    reader: &Reader,
    pages: &[PageName],
    buffer: &'a mut [u8],
) -> io::Result<&'a [[u8; PAGE as usize]]> {
    let runs = pages.chunk_by(|page, next| page.1 + PAGE == next.1);
    let runs = Vec::from_iter(runs.map(|run| run[0].1..run[run.len() - 1].1 + PAGE));
    let copies = &mut buffer[..pages.len() * PAGE as usize];
    reader.read(&runs, copies).map(|()| copies.as_chunks().0)
}

/// Runs `work` on this thread, and on others up to `wanted` in all, as far as there are cores for them.
pub(super) fn on_cores<T: Send, E: Send>(
    wanted: usize,
    work: impl Fn() -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    if wanted <= 1 {
        return Ok(vec![work()?]);
    }
    let cores = rustix::thread::sched_getaffinity(None).map_or(1, |cores| cores.count() as usize);
    std::thread::scope(|scope| {
        let spawn = |_| std::thread::Builder::new().name("pages".into()).spawn_scoped(scope, &work).ok();
        let others = Vec::from_iter((1..wanted.min(cores).min(MOST_THREADS)).filter_map(spawn));
        let own = work();
        others.into_iter().map(|thread| thread.join().expect("it doesn't panic")).chain([own]).collect()
    })
}
