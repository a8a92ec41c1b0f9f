//! Growing and moving a mapping, for `mremap`.

use std::ops::Range;

use abi::{Errno, GuestAddr};

use super::{Area, Placement, page_range};
use crate::call::{Call, require};

/// The image can move a whole granule of this size without copying it.
const GRANULE: u64 = 2 << 20;

impl Call<'_> {
    /// Lengthens a part where it is. `ENOMEM` if something is in the way.
    pub fn grow_in_place(&mut self, part: &Area, len: u64) -> Result<(), Errno> {
        let end = page_range(part.start, len)?.end;
        let added = self.place(Placement::Only(part.end), end - part.end).map_err(|_| Errno::ENOMEM)?;
        self.extend(part, added)?;
        self.kernel.memory.marks.remap(self.space, &(part.start..part.end), &(part.start..end));
        self.populate_locked(&(part.end..end));
        Ok(())
    }

    /// Finds a new place for a part that is growing, with room to grow again.
    pub fn roomy_place(&mut self, part: &Area, len: u64) -> Result<Range<GuestAddr>, Errno> {
        require(len < abi::USER_TOP.0, Errno::ENOMEM)?;
        let anywhere = Placement::Near(GuestAddr(0));
        match self.place(anywhere, 2 * len + GRANULE) {
            Ok(room) if len >= GRANULE => page_range(room.start + (part.start - room.start) % GRANULE, len),
            _ => self.place(anywhere, len),
        }
    }

    /// Moves a part to the start of a free range, and extends it over the rest.
    pub fn relocate(&mut self, part: &Area, to: Range<GuestAddr>) -> Result<(), Errno> {
        let moved = Area { start: to.start, end: to.start + part.len(), ..*part };
        self.extend(&moved, moved.end..to.end)?;
        self.kernel.memory.marks.remap(self.space, &(part.start..part.end), &to);
        if part.len() > 0 {
            self.host.unmap(self.space, part.start..part.end);
            if part.is_private_memory() {
                self.host.move_pages(self.space.object(), part.start.0..part.end.0, to.start.0);
            }
            self.replace_part(part, Some(moved));
        }
        self.populate_locked(&(moved.end..to.end));
        Ok(())
    }

    /// Maps what would follow `part` over the free range that follows it.
    fn extend(&mut self, part: &Area, added: Range<GuestAddr>) -> Result<(), Errno> {
        if !added.is_empty() {
            let tail = Area { end: added.end, ..*part }.part(&added);
            if tail.is_private_memory() {
                self.copy_from_file(&tail)?;
            }
            self.add_area(self.space, tail);
        }
        Ok(())
    }
}
