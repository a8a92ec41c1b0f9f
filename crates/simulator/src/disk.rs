//! A replica's disk. Writes become durable in order, at a sync or by chance at a power cut.

use std::collections::VecDeque;
use std::time::Duration;

use replica::{Entry, Mark, Saved, SyncId};

use crate::oracle::{EpochId, Oracle};

#[derive(Clone, Default)]
pub struct Contents {
    pub saved: Saved,
    pub image: EpochId,
}

pub enum Write {
    Append(Entry),
    Meta(Vec<u8>),
    Checkpoint(Mark, EpochId),
    Install(Mark, EpochId),
    Sync(SyncId),
}

#[derive(Default)]
pub struct Disk {
    pub contents: Contents,
    /// What a rollback returns to.
    pub backup: Contents,
    pub pending: VecDeque<Write>,
    pub is_syncing: bool,
    /// Added to each sync.
    pub slowness: Duration,
}

impl Disk {
    /// Makes the first `count` pending writes durable, and returns the last sync among them.
    pub fn persist(&mut self, count: usize, machine: usize, oracle: &mut Oracle) -> Option<SyncId> {
        let (contents, mut synced) = (&mut self.contents, None);
        for write in self.pending.drain(..count) {
            let saved = &mut contents.saved;
            match write {
                Write::Append(entry) => {
                    let place = entry.index.wrapping_sub(saved.mark.index + 1) as usize;
                    oracle.require(place <= saved.entries.len(), "a write left a hole in the disk's log");
                    oracle.note_on_disk(
                        entry.epoch().map_or(EpochId::default(), |payload| EpochId::of(&payload)),
                        machine,
                    );
                    saved.entries.truncate(place);
                    saved.entries.push(entry);
                }
                Write::Meta(meta) => saved.meta = Some(meta),
                Write::Checkpoint(mark, image) => {
                    saved.entries.retain(|entry| entry.index > mark.index);
                    (saved.mark, contents.image) = (mark, image);
                }
                Write::Install(mark, image) => {
                    oracle.note_on_disk(image, machine);
                    (saved.mark, saved.entries, contents.image) = (mark, Vec::new(), image);
                }
                Write::Sync(id) => synced = Some(id),
            }
        }
        synced
    }

    /// How many pending writes the syncs asked for so far cover.
    pub fn due(&self) -> usize {
        self.pending.iter().rposition(|write| matches!(write, Write::Sync(_))).map_or(0, |last| last + 1)
    }
}
