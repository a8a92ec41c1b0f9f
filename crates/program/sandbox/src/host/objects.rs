//! The kernel's objects, kept in the image while threads run in them.

use std::ops::Range;

use image::{OBJECT_LIMIT, PAGE};
use kernel::{Objects, OutOfMemory};
use state::ObjectId;

use super::Host;
use super::paging::EVERYWHERE;
use crate::Error;

impl Objects for Host {
    fn create_object(&mut self, object: ObjectId) {
        self.attempt(|host| Ok(host.image.create(object)?));
    }

    fn create_file(&mut self, object: ObjectId, base: Option<kernel::fs::Blob>) {
        self.attempt(|host| Ok(host.image.create_file(object, base.map(|blob| (blob.hash, blob.size)))?));
    }

    fn clone_object(&mut self, original: ObjectId, copy: ObjectId) {
        self.attempt(|host| {
            host.halt_users(original, 0..OBJECT_LIMIT)?;
            if let Some(space) = host.owner_of(original) {
                host.collect_drafts_in(space, EVERYWHERE)?;
            }
            host.image.clone_object(original, copy)?;
            host.revoke()
        });
    }

    fn drop_object(&mut self, object: ObjectId) {
        self.attempt(|host| {
            host.image.drop_object(object)?;
            host.revoke()
        });
    }

    fn read_object(&mut self, object: ObjectId, offset: u64, into: &mut [u8]) {
        self.attempt(|host| host.read_as_drafted(object, offset, into));
    }

    fn write_object(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Result<(), OutOfMemory> {
        self.check_room(object, offset..offset + bytes.len() as u64)?;
        self.attempt(|host| host.write_as_drafted(object, offset, bytes));
        Ok(())
    }

    fn zero_object(&mut self, object: ObjectId, bytes: Range<u64>) {
        self.attempt(|host| {
            host.image.zero(object, bytes.clone())?;
            host.revoke()?;
            host.owner_of(object).map_or(Ok(()), |space| host.discard_drafts(space, bytes))
        });
    }

    fn move_pages(&mut self, object: ObjectId, from: Range<u64>, to: u64) {
        self.attempt(|host| {
            host.halt_users(object, from.clone())?;
            host.image.move_range(object, from, to)?;
            host.revoke()
        });
    }

    fn exchange_word(
        &mut self,
        object: ObjectId,
        offset: u64,
        expected: u32,
        new: u32,
    ) -> Result<u32, OutOfMemory> {
        self.attempt(|host| host.halt_users(object, offset..offset + 4));
        let mut word = [0; 4];
        self.read_object(object, offset, &mut word);
        if u32::from_le_bytes(word) == expected {
            self.write_object(object, offset, &new.to_le_bytes())?;
        }
        Ok(u32::from_le_bytes(word))
    }

    fn object_bytes(&self, object: ObjectId) -> u64 {
        self.image.object_bytes(object)
    }

    fn memory_used(&self) -> u64 {
        self.image.touched_bytes()
    }
}

impl Host {
    /// Whether writing these bytes keeps the service within its memory limit.
    pub(super) fn check_room(&self, object: ObjectId, bytes: Range<u64>) -> Result<(), OutOfMemory> {
        let room = self.page_limit.saturating_sub(self.image.touched_bytes());
        let surely_fits = (bytes.end - bytes.start) + 2 * PAGE <= room;
        if surely_fits || self.image.growth_from_writing(object, bytes) <= room {
            Ok(())
        } else {
            Err(OutOfMemory)
        }
    }

    /// Stops every thread that can reach these bytes, until the scheduler next runs.
    fn halt_users(&mut self, object: ObjectId, bytes: Range<u64>) -> Result<(), Error> {
        for (space, _) in self.paging.windows.showing(object, bytes) {
            self.platform.halt(self.spaces[&space].process)?;
        }
        Ok(())
    }
}
