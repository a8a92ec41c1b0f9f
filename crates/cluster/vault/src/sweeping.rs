//! Deleting the chunks that no backup has any more.

use std::collections::HashSet;
use std::fs::TryLockError;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use serde::de::IgnoredAny;

use crate::folder::{INCOMING, UNFINISHED, names_in, sync};
use crate::turns::Turn;
use crate::{Backup, Vault};

impl Vault {
    /// Says whether it has. While anyone else has the folder open, a chunk may belong to a backup that is not listed
    /// yet, or no longer.
    pub fn sweep(self) -> Result<bool> {
        let folder = &self.0;
        let lock =
            folder.lock.as_ref().map_err(|cause| anyhow!("can't lock {}: {cause}", folder.path.display()))?;
        if Arc::strong_count(folder) > 1 {
            return Ok(false);
        }
        lock.unlock()?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(false),
            outcome => outcome?,
        }
        let Some(turn) = Turn::to_sweep(folder)? else { return Ok(false) };
        let mut used = HashSet::new();
        for name in self.services()? {
            // A power cut must not bring back a backup whose chunks are gone.
            sync(&self.folder_of(name))?;
            for time in self.times(name)? {
                let mut mark = || {
                    let Backup::<IgnoredAny> { head, state, seams, .. } = self.backup(name, time)?;
                    [head, state, seams].iter().try_for_each(|stream| stream.mark(folder, &mut used))
                };
                let file = self.file_of(name, time);
                mark().with_context(|| {
                    format!("mend or delete {}, whose chunks are unknown", file.display())
                })?;
            }
        }
        let incoming = folder.path.join(INCOMING);
        let mut unused =
            names_in(&incoming, |file| file.starts_with(UNFINISHED).then(|| incoming.join(file)))?;
        for shelf in 0..=u8::MAX {
            let chunks = names_in(&folder.shelf(shelf), image::parse_hash)?.into_iter();
            unused.extend(chunks.filter(|it| !used.contains(&(*it, 0))).map(|it| folder.path_of(it)));
        }
        for file in unused {
            if !turn.delete(&file)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
