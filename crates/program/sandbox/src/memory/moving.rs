//! Moving a granule of a space's own memory to live pages, so that a cut compares it where it lies. The way back is
//! eviction.

use image::{Bitmap, GRANULE, PAGE};
use kernel::SpaceId;

use super::comparing::read_pages;
use super::live::position;
use super::mappings::HostMapping;
use super::scrub::BATCH;
use super::{Memory, now, pages_of};
use crate::Error;

impl Memory {
    /// Moves a granule, if the policy wants that. Call it just after `collect`, while no thread runs.
    pub fn move_if_due(&mut self) -> Result<(), Error> {
        let Some(began) = self.policy.next_move_at().and_then(|at| Some(now()).filter(|now| at <= *now))
        else {
            return Ok(());
        };
        self.image.patch_shipped();
        if let Some((space, start)) = self.ask_policy(|policy, stats| policy.plan_move(stats)) {
            debug_assert!(self.stats().may_become_live(space, start));
            self.move_to_live_pages(space, start)?;
            self.policy.note_move(began..now());
        }
        Ok(())
    }

    fn move_to_live_pages(&mut self, space: SpaceId, start: u64) -> Result<(), Error> {
        let (object, whole, process) =
            (space.object(), start..start + GRANULE, self.mappings.process_of(space)?);
        let used = self.pages_in_use(space, start)?;
        let pages = Vec::from_iter(pages_of(whole.clone()).filter(|&page| used.get(position(page))));
        self.live.add_own(object, start)?;
        // From the process, so that the scrub can still find a write that tracking has missed.
        let mut bytes = Vec::new();
        for run in pages.chunk_by(|page, next| page + PAGE == *next).flat_map(|run| run.chunks(BATCH)) {
            let range = run[0]..run[0] + run.len() as u64 * PAGE;
            bytes.resize(run.len() * PAGE as usize, 0);
            self.image.read(object, range.start, &mut bytes)?;
            for mapping in self.mappings.within(space, &range, HostMapping::is_private_and_writable) {
                let part =
                    (mapping.range.start - range.start) as usize..(mapping.range.end - range.start) as usize;
                self.platform.read_memory(process, &[mapping.range], &mut bytes[part])?;
            }
            let granule = self.live.get_mut(object, start).expect("it was just added");
            let place = granule.place(range.start);
            granule.note_filled(range);
            self.live.memory().write_unmapped(place, &bytes)?;
        }
        self.accounting.add_live_bytes(pages.len() as u64 * PAGE);
        let mappings = self.mappings.within(space, &whole, HostMapping::is_private);
        mappings.into_iter().try_for_each(|mapping| self.unmap(space, mapping.range))
    }

    /// A granule's pages that the image holds, and any other that is not zeros in the process. Tracking has missed
    /// such a page's first write. Without it the program would go on with zeros, and the scrub see no difference.
    fn pages_in_use(&mut self, space: SpaceId, start: u64) -> Result<Bitmap, Error> {
        let (mut used, process) =
            (self.image.pages_held(space.object(), start), self.mappings.process_of(space)?);
        let present = self.platform.present_pages(process, start..start + GRANULE)?;
        let mappings =
            self.mappings.within(space, &(start..start + GRANULE), HostMapping::is_private_and_writable);
        let pages = mappings.into_iter().flat_map(|mapping| pages_of(mapping.range));
        let others = Vec::from_iter(pages.filter(|&it| present[position(it)] && !used.get(position(it))));
        for batch in others.chunks(BATCH) {
            let mut copies = vec![[0; PAGE as usize]; batch.len()];
            self.platform.with_reader(process, |reader| read_pages(reader, batch, &mut copies))?;
            batch
                .iter()
                .zip(&copies)
                .for_each(|(&page, it)| used.set(position(page), *it != [0; PAGE as usize]));
        }
        Ok(used)
    }
}
