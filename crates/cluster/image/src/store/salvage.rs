//! The latest state that is sound in a damaged folder. Nothing is written to it.
//!
//! That is the longest part of its checkpoint's chain that loads, and then its log as far as the damage. Every page of
//! its files must be what was written.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::batch::Salt;
use super::disk::{Disk, writes_of};
use super::recovery::{Extent, FORMAT_COPY, FORMAT_NAME, Found, read, read_format, salt_in};
use super::{EpochIn, Options, Recovered, StoreError, chain, pages, unread};
use crate::Error;

const LONGEST_PASSING_ERROR: Duration = Duration::from_secs(10);

/// [`StoreError::Corrupt`] says that no state is sound. Any other error says nothing of what the folder holds.
pub fn salvage(folder: &Path, epoch_in: EpochIn) -> Result<Recovered, StoreError> {
    if folder.metadata().is_ok_and(|it| !it.is_dir()) {
        return Err(StoreError::Corrupt(format!("{} is no folder", folder.display())));
    }
    let mut best = None;
    let verdict = unread::judge(folder, &Options::default(), LONGEST_PASSING_ERROR, || {
        let mut search = Search { folder, epoch_in, damage: None };
        // Memory may not hold two images.
        best = None;
        best = search.latest()?;
        search.damage.map_or(Ok(()), Err)
    });
    match (verdict, best) {
        (Ok(()) | Err(StoreError::Corrupt(_)), Some(best)) => Ok(best),
        (verdict, _) => Err(verdict.expect_err("only damage leaves nothing")),
    }
}

/// All that a folder holds, if nothing in it is damaged.
pub fn read_if_sound(folder: &Path, epoch_in: EpochIn) -> Result<Recovered, StoreError> {
    let mut search = Search { folder, epoch_in, damage: None };
    match (search.latest()?, search.damage) {
        (Some(all), None) => Ok(all),
        (_, damage) => Err(damage.unwrap_or(StoreError::Corrupt("it holds nothing".into()))),
    }
}

struct Search<'a> {
    folder: &'a Path,
    epoch_in: EpochIn,
    /// A read that has failed, or else the first damage.
    damage: Option<StoreError>,
}

impl Search<'_> {
    fn latest(&mut self) -> Result<Option<Recovered>, StoreError> {
        let disk = Disk::to_read(self.folder, Default::default())?;
        let mut names = disk.names()?;
        let salt = self.salt(&disk, &names)?;
        names.sort_by_key(|name| chain::number_of(name));
        let all = names.len();
        loop {
            let state = self.state_in(&names, salt, names.len() == all);
            let epoch_in = self.epoch_in;
            let has_epoch = |it: &Recovered| it.entries.iter().any(|entry| epoch_in(entry.clone()).is_some());
            let is_any = |it: &Recovered| names.len() == all || it.mark.index > 0 || has_epoch(it);
            let state = self.unless_damaged(state)?.filter(is_any);
            if state.is_some() || names.pop_if(|name| chain::number_of(name).is_some()).is_none() {
                return Ok(state);
            }
        }
    }

    fn unless_damaged<T>(&mut self, outcome: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
        match outcome {
            Err(failed @ StoreError::Unread(_)) => self.damage = Some(failed),
            Err(damage @ StoreError::Corrupt(_)) => _ = self.damage.get_or_insert(damage),
            outcome => return outcome.map(Some),
        }
        Ok(None)
    }

    /// If it is lost, one that finds no batch.
    fn salt(&mut self, disk: &Disk, names: &[String]) -> Result<Salt, StoreError> {
        for name in [FORMAT_NAME, FORMAT_COPY].into_iter().filter(|name| names.iter().any(|it| it == name)) {
            let Some(bytes) = self.unless_damaged(read_format(disk, name))? else { continue };
            let with_flipped = |bit: usize| {
                let mut mended = bytes.clone();
                mended[bit / 8] ^= 1 << (bit % 8);
                salt_in(disk, &mended).ok()
            };
            let salt = self.unless_damaged(salt_in(disk, &bytes))?;
            if let Some(salt) = salt.or_else(|| (0..8 * bytes.len()).find_map(with_flipped)) {
                return Ok(salt);
            }
        }
        Ok(Salt(rand::random()))
    }

    fn load(&mut self, files: (&[String], Salt), extent: Extent) -> Result<(Arc<Disk>, Found), StoreError> {
        let pages = self.unless_damaged(pages::load(self.folder, writes_of(&None)))?.unwrap_or_default();
        let (disk, mut has_checkpoint) = (Disk::to_read(self.folder, pages)?, false);
        let found = read(&disk, files, (self.epoch_in, extent), |_| {
            has_checkpoint = true;
            Ok(())
        });
        if found.is_err() && has_checkpoint && extent == Extent::UnbrokenLog {
            self.unless_damaged(found)?;
            return self.load(files, Extent::BeforeIncrements);
        }
        Ok((disk, found?))
    }

    fn state_in(&mut self, names: &[String], salt: Salt, are_all: bool) -> Result<Recovered, StoreError> {
        // An increment in the log may rest on the lost file.
        let extent = if are_all { Extent::UnbrokenLog } else { Extent::BeforeIncrements };
        let (disk, Found { mut recovered, damage, .. }) = self.load((names, salt), extent)?;
        self.unless_damaged(damage.map_or(Ok(()), Err))?;
        self.keep_what_follows(&mut recovered, are_all);
        let check = |it: &Recovered| it.image.settled_files().check_first(usize::MAX);
        let of_pages = |error| chain::unreadable(&disk, "", error);
        if self.unless_damaged(check(&recovered).map_err(of_pages))?.is_none() {
            // The log may have replaced the damaged pages.
            self.apply_log(&mut recovered).and_then(|()| check(&recovered)).map_err(of_pages)?;
        }
        Ok(recovered)
    }

    /// A lost file of the chain may have been a copy from a peer, and the log after it then goes on from that. It can
    /// be of another history than the log before it only in a later term.
    fn keep_what_follows(&self, Recovered { image, mark, entries, .. }: &mut Recovered, has_chain: bool) {
        let (mut reached, mut term) = (image.index(), Some(mark.term).filter(|_| mark.index > 0));
        let count = entries.iter().zip(mark.index + 1..).take_while(|(entry, next)| {
            let follows = |epoch: bytes::Bytes| {
                let from = crate::epoch::envelope_of(&epoch).peek(&epoch).map(|[from, _]| from);
                from == Some(std::mem::replace(&mut reached, entry.index))
            };
            entry.index == *next
                && (has_chain || *term.get_or_insert(entry.term) == entry.term)
                && (self.epoch_in)((*entry).clone()).is_none_or(follows)
        });
        entries.truncate(count.count());
    }

    fn apply_log(&self, Recovered { image, mark, entries, .. }: &mut Recovered) -> Result<(), Error> {
        for entry in entries.drain(..) {
            (mark.index, mark.term) = (entry.index, entry.term);
            (self.epoch_in)(entry).map_or(Ok(()), |epoch| image.apply(mark.index, &epoch))?;
        }
        Ok(())
    }
}
