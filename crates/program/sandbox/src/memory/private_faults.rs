//! Faults in a space's own memory. Its process maps the image privately, so reading costs no copy, even after a
//! promotion or a `fork`. Only pages that don't lie where that mapping would show them are copied in beforehand.

use std::ops::Range;

use image::{GRANULE, Layout, PAGE};
use kernel::SpaceId;
use platform::{Access, PrivateMapping, Protected, Tracking};

use super::live::position;
use super::mappings::{Beneath, HostMapping, Kind};
use super::policy::{Fault, Outcome, PrivatePlan};
use super::{Memory, pages_of};
use crate::Error;

impl Memory {
    pub(super) fn serve_privately(&mut self, fault: &Fault, plan: &PrivatePlan) -> Result<Outcome, Error> {
        let (space, page, mut outcome) = (fault.space, fault.page, Outcome::default());
        match self.mappings.at(space, page) {
            Some(mapping) if fault.is_write && !mapping.is_writable => {
                self.unmap(space, mapping.range.clone())?
            }
            Some(_) => {}
            None => {
                if !self.map_private_run(fault, plan)? {
                    outcome.copied_pages = self.map_private_granule(fault, plan)?;
                }
                outcome.mapped = self.mappings.at(space, page).map(|mapping| mapping.range.clone());
            }
        }
        if fault.is_write
            && self.platform.tracking() == Tracking::Trapped
            && let Some(mapping) = self.mappings.at(space, page)
        {
            self.unprotect(fault, &mapping.clone(), &plan.unprotect)?;
            outcome.read_ahead = Some(plan.unprotect.clone());
        }
        Ok(outcome)
    }

    /// Maps the whole granules around a fault that follow each other in the image as they do in the heap, as most do.
    /// Says whether the fault's own is such a one. Only a wide mapping takes a relative's.
    fn map_private_run(&mut self, fault: &Fault, plan: &PrivatePlan) -> Result<bool, Error> {
        let Fault { space, page, access, .. } = *fault;
        let run_in = |block: u64, may_pin| {
            (block > GRANULE)
                .then(|| self.private_run(space, page, &self.room_around(fault, block), may_pin))?
        };
        let wide = (self.platform.tracking() == Tracking::Logged).then(|| run_in(plan.wide, true)).flatten();
        let (on_host, mapping) = if let Some(run) =
            wide.filter(|(range, it)| it.pin.is_some() && range.end - range.start > GRANULE)
        {
            self.prepare_wide_private(space, run, access)?
        } else if let Some((range, layout)) = run_in(plan.run, false) {
            self.prepare_private(space, range, layout, access, false)?
        } else {
            return Ok(false);
        };
        self.platform.map_private(self.mappings.process_of(space)?, &on_host, fault.has_company)?;
        self.mappings.insert(space, mapping);
        Ok(true)
    }

    /// Gives what [`Outcome::copied_pages`] says.
    fn map_private_granule(&mut self, fault: &Fault, plan: &PrivatePlan) -> Result<usize, Error> {
        let (room, shared_copies) = (self.room_around(fault, GRANULE), self.image.assembled_bytes());
        let layout = self.lay_out(fault, room.clone(), plan);
        let copies = layout.to_copy.count();
        if copies >= plan.too_many_copies {
            return self.fill_one_page(fault, room).map(|()| 1);
        }
        let has_shared = self.image.assembled_bytes() > shared_copies;
        let (on_host, mapping) =
            self.prepare_private(fault.space, room, layout, fault.access, plan.populates)?;
        self.platform.map_private(self.mappings.process_of(fault.space)?, &on_host, fault.has_company)?;
        self.mappings.insert(fault.space, mapping);
        Ok(if has_shared { (GRANULE / PAGE) as usize } else { copies })
    }

    fn lay_out(&mut self, fault: &Fault, range: Range<u64>, plan: &PrivatePlan) -> Layout {
        // Only a fault log has us look at what reading holes has taken, however the program goes on. And it
        // may read all of a space's holes between two looks.
        if plan.maps_sparse_slots
            && self.accounting.may_map_sparse_slots()
            && self.platform.tracking() == Tracking::Logged
            && let Some(layout) = self.image.lay_out_sparse(fault.object, range.clone())
            && self
                .image
                .granules(fault.object)
                .nth((self.accounting.page_limit() / GRANULE) as usize)
                .is_none()
        {
            self.accounting.note_sparse_slot();
            return layout;
        }
        self.image.lay_out_to_share(fault.object, range, plan.shared_copies)
    }

    /// Reads and charges the copies for a mapping that is about to be made. Gives it for the host, and for the record.
    pub(super) fn prepare_private(
        &mut self,
        space: SpaceId,
        range: Range<u64>,
        layout: Layout,
        access: Access,
        populates: bool,
    ) -> Result<(PrivateMapping, HostMapping), Error> {
        let pages = pages_of(range.clone()).filter(|&it| layout.to_copy.get(position(it)));
        let pages = Vec::from_iter(pages.take(layout.to_copy.count()));
        let mut copies = Vec::new();
        for run in pages.chunk_by(|page, next| page + PAGE == *next) {
            let mut bytes = vec![0; run.len() * PAGE as usize];
            self.image.read(space.object(), run[0], &mut bytes)?;
            copies.push((run[0], bytes));
        }
        self.accounting.add_uncharged(space, pages.len() as u64 * PAGE);
        let source = layout.offset.map(|offset| self.lent_image().map(|file| (file, offset))).transpose()?;
        let is_read_ahead = populates && layout.pin.is_some() && !layout.is_sparse;
        let protected = Protected::All;
        let on_host =
            PrivateMapping { range: range.clone(), source, copies, access, is_read_ahead, protected };
        Ok((on_host, HostMapping::of_layout(space.object(), range, layout, access)))
    }

    /// Copies the fault's page into a demand-filled mapping, which is made over `room` if there is none.
    fn fill_one_page(&mut self, fault: &Fault, room: Range<u64>) -> Result<(), Error> {
        let Fault { space, page, access, object, .. } = *fault;
        let process = self.mappings.process_of(space)?;
        let over = |range| HostMapping::new(range, Kind::Private(object, Beneath::Nothing), access.write);
        if self.mappings.demand_filled().at(space, page).is_none_or(|it| it.is_writable != access.write) {
            self.platform.map_blank(process, &room, access, fault.has_company)?;
            self.mappings.insert_demand_filled(space, over(room));
        }
        let mut bytes = [0; PAGE as usize];
        self.image.read(object, page, &mut bytes)?;
        self.platform.fill(process, page, &bytes, access.write)?;
        self.accounting.add_uncharged(space, PAGE);
        self.mappings.insert(space, over(page..page + PAGE));
        Ok(())
    }
}
