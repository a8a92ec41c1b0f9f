//! A replica's disk. Writes become durable in order, at a sync or by chance at a power cut.

use std::collections::VecDeque;
use std::time::Duration;

use replica::{Entry, Mark, Position, Saved, SyncId};

use crate::oracle::{EpochId, Oracle};

#[derive(Clone, Default)]
pub struct Contents {
    pub saved: Saved,
    pub image: EpochId,
}

impl Contents {
    /// What is read of it, if its node has given it up and kept it.
    pub fn committed(&self) -> Option<(Mark, EpochId)> {
        let (_, mark) = self.saved.mark.committed_part(&self.saved.entries);
        self.image_at(mark.index).filter(|_| mark.index > 0).map(|image| (mark, image))
    }

    /// What the checkpoint and the entries up to `index` come to, if the disk has them.
    fn image_at(&self, index: u64) -> Option<EpochId> {
        let entries = self.saved.entries.get(..index.checked_sub(self.saved.mark.index)? as usize)?;
        Some(entries.iter().rev().find_map(Entry::epoch).map_or(self.image, |payload| EpochId::of(&payload)))
    }
}

pub enum Write {
    Append(Entry),
    Meta(Vec<u8>),
    Checkpoint(Mark, EpochId),
    Install { mark: Mark, image: EpochId, basis: u64 },
    Sync(SyncId),
}

#[derive(Default)]
pub struct Disk {
    pub contents: Contents,
    /// What a rollback returns to.
    pub backup: Contents,
    /// Of a copy that its node has given up. The next whole copy starts from that.
    pub kept: Option<(Mark, EpochId)>,
    pub pending: VecDeque<Write>,
    pub is_syncing: bool,
    /// The place of its last sync in a run of them.
    pub place_in_chain: u32,
    /// Added to each sync.
    pub slowness: Duration,
    /// No sync begins.
    pub is_full: bool,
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
                Write::Install { mark, image, basis } => {
                    let fits = contents.image_at(basis).is_some_and(|past| oracle.descends(image, past));
                    oracle.require(basis == 0 || fits, "an increment was saved on the wrong basis");
                    oracle.note_on_disk(image, machine);
                    *contents = Contents {
                        saved: Saved { meta: contents.saved.meta.take(), mark, ..Saved::default() },
                        image,
                    };
                }
                Write::Sync(id) => synced = Some(id),
            }
        }
        synced
    }

    /// Where its log ends, once all that is pending is written.
    pub fn last_epoch(&self) -> EpochId {
        let Contents { saved, image } = &self.contents;
        let as_epoch = |entry: &Entry| (entry.index, entry.epoch().map(|payload| EpochId::of(&payload)));
        let mut log = vec![(saved.mark.index, Some(*image))];
        log.extend(saved.entries.iter().map(as_epoch));
        for write in &self.pending {
            match write {
                Write::Append(entry) => {
                    log.retain(|(index, _)| *index < entry.index);
                    log.push(as_epoch(entry));
                }
                Write::Install { mark, image, .. } => log = vec![(mark.index, Some(*image))],
                _ => {}
            }
        }
        log.into_iter().rev().find_map(|(_, epoch)| epoch).unwrap_or_default()
    }

    /// That of an entry, once all that is pending is written.
    pub fn position(&self, index: u64) -> Position {
        let written = self.pending.iter().rev().find_map(|write| match write {
            Write::Append(entry) if entry.index == index => Some(entry.term),
            Write::Install { mark, .. } => Some(mark.term),
            _ => None,
        });
        let Saved { mark, entries, .. } = &self.contents.saved;
        let stored = entries.iter().find(|entry| entry.index == index).map_or(mark.term, |entry| entry.term);
        Position { term: written.unwrap_or(stored), index }
    }

    /// How many pending writes the syncs asked for so far cover.
    pub fn due(&self) -> usize {
        self.pending.iter().rposition(|write| matches!(write, Write::Sync(_))).map_or(0, |last| last + 1)
    }
}
