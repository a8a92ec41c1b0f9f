//! A sandbox that has no kernel and no image yet, and the host processes that a backup makes in it beforehand.
//!
//! Each is mapped as a [footprint](super::footprints) says. No thread runs there, so it has no page of its own: its
//! mappings show the image's memory as the backup changes it, or zeros, base files, or live pages yet to come. What can become stale is only
//! where they are, and they are therefore taken over as [cached mappings](super::caching).

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use abi::GuestAddr;
use image::Image;
use kernel::SpaceId;
use platform::{
    Access, CarrierId, CpuFeatures, LentFile, Mapping, Platform, PrivateMapping, ProcessId, Protected,
    Tracking,
};
use runtime::protocol::WarmProcess;

use super::blob_pages::BlobPages;
use super::footprints::{Footprint, Wide};
use super::live::Live;
use super::mappings::{CachedMapping, Origin};
use crate::Error;
use crate::base::BaseFiles;

/// Each takes up to a page of the host's page tables.
const MOST_MAPPINGS: usize = 128_000;
const MOST_CODE: u64 = 64 << 20;
/// A promotion waits for the step under way.
const MAPPINGS_IN_A_STEP: usize = 16;

pub struct EmptySandbox {
    pub(crate) platform: Platform,
    pub(super) live: Live,
    pub(super) blob_pages: BlobPages,
    /// With its inode.
    pub(super) lent_image: Option<(LentFile, u64)>,
    pub(super) warm: BTreeMap<SpaceId, Warm>,
}

pub(super) struct Warm {
    pub id: ProcessId,
    /// In the order of their addresses.
    pub mapped: Vec<CachedMapping>,
    patched: Vec<u64>,
    /// How much of the kernel's heap is in its page tables.
    heap: u64,
}

fn inode_of(file: &File) -> Result<u64, image::Error> {
    Ok(file.metadata()?.ino())
}

fn is_among(all: &[CachedMapping], mapping: &CachedMapping) -> bool {
    all.binary_search_by_key(&mapping.range.start, |it| it.range.start)
        .is_ok_and(|place| all[place] == *mapping)
}

impl EmptySandbox {
    pub(crate) fn new(features: CpuFeatures) -> Result<Self, Error> {
        Self::of(Platform::new(features, runtime::entry_points)?, BlobPages::new()?)
    }

    pub(super) fn of(platform: Platform, blob_pages: BlobPages) -> Result<Self, Error> {
        Ok(Self { platform, live: Live::new()?, blob_pages, lent_image: None, warm: BTreeMap::new() })
    }

    /// `pages` is the image's [file](Image::pages_file).
    pub(crate) fn for_image(features: CpuFeatures, pages: &File, processes: usize) -> Result<Self, Error> {
        let mut empty = Self::new(features)?;
        empty.lent_image = Some((empty.platform.lend(pages.as_fd())?, inode_of(pages)?));
        empty.platform.warm_kernel()?;
        empty.platform.expect_processes(processes);
        Ok(empty)
    }

    pub(crate) fn suits(&mut self, features: CpuFeatures, image: &Image) -> bool {
        let inode = || inode_of(&image.pages_file().ok()?).ok();
        self.platform.features == features
            && self.lent_image.is_none_or(|(_, lent)| Some(lent) == inode())
            && self.platform.require_all_alive().is_ok()
    }

    /// For the kernel.
    pub(crate) fn warm_processes(&self) -> Vec<WarmProcess> {
        Vec::from_iter(self.warm.iter().map(|(&space, Warm { id, mapped, patched, .. })| WarmProcess {
            id: *id,
            space,
            carriers: self.platform.carriers_of(*id).collect(),
            mapped: mapped.iter().map(|it| GuestAddr(it.range.start)).collect(),
            // A crowd's patches would all be made in its first turns, which each of the others waits for.
            patched: if self.warm.len() <= platform::layout::MAX_CPUS { patched.clone() } else { Vec::new() },
        }))
    }

    /// The one that is to start the kernel, in the process that will most likely need it first.
    pub(crate) fn first_carrier(&mut self) -> Result<CarrierId, Error> {
        if let Some(largest) = self.warm.values().max_by_key(|it| it.mapped.len()) {
            return Ok(CarrierId::new(largest.id, 0));
        }
        let process = self.platform.create_process()?;
        Ok(self.platform.add_carrier(process)?)
    }

    /// Ends the processes of all but some spaces, which are in order.
    pub(crate) fn keep_only(&mut self, spaces: &[SpaceId]) -> Result<(), Error> {
        let mut others = self.warm.extract_if(.., |space, _| spaces.binary_search(space).is_err());
        others.try_for_each(|(_, warm)| self.platform.destroy_process(warm.id))?;
        let mapped = self.warm.values().flat_map(|it| &it.mapped).filter(|it| it.origin.live.is_some());
        self.live
            .keep_stretches_at(mapped.filter_map(|it| Some(it.origin.shift?.wrapping_add(it.range.start))));
        self.platform.expect_processes(spaces.len());
        Ok(self.platform.require_all_alive()?)
    }

    /// Brings a space's process one short step nearer to its footprint. Says whether it is there, or as near as may be.
    pub(crate) fn approach(
        &mut self,
        space: SpaceId,
        wanted: &Footprint,
        base: &mut BaseFiles,
    ) -> Result<bool, Error> {
        let all = self.with_wide_live(wanted);
        let Some(warm) = self.warm.get_mut(&space) else {
            let has_room = self.warm.len() < self.platform.most_processes();
            return if has_room { self.add_process(space).map(|()| false) } else { Ok(true) };
        };
        let id = warm.id;
        warm.patched.clone_from(&wanted.patched);
        if std::mem::replace(&mut warm.heap, self.platform.warm_heap()) < warm.heap {
            return Ok(self.platform.warm_process(id).map(|()| false)?);
        }
        if self.platform.carriers_of(id).count() < wanted.carriers {
            return Ok(self.platform.add_carrier(id).map(|_| false)?);
        }
        let stale = warm.mapped.extract_if(.., |it| !is_among(&all, it)).take(MAPPINGS_IN_A_STEP);
        let stale = Vec::from_iter(stale);
        if !stale.is_empty() {
            return Ok(stale
                .into_iter()
                .try_for_each(|it| self.platform.unmap(id, it.range))
                .map(|()| false)?);
        }

        let is_logged = self.platform.tracking() == Tracking::Logged;
        let is_missing =
            |it: &&CachedMapping| (is_logged || it.origin.blob.is_some()) && !is_among(&warm.mapped, it);
        let missing = Vec::from_iter(all.iter().filter(is_missing).cloned());
        let is_one_mapping = |mapping: &CachedMapping, next: &CachedMapping| {
            (mapping.range.end, mapping.origin, mapping.is_writable, mapping.is_wide)
                == (next.range.start, next.origin, next.is_writable, next.is_wide)
        };
        let room = MOST_CODE.saturating_sub(self.blob_pages.filled_bytes());
        let joined = |run: &[CachedMapping]| CachedMapping {
            range: run[0].range.start..run[run.len() - 1].range.end,
            ..run[0]
        };
        let fits =
            |CachedMapping { range, origin, .. }| origin.blob.is_none() || range.end - range.start <= room;
        let mut runs = missing.chunk_by(is_one_mapping).flat_map(|run| run.chunks(MAPPINGS_IN_A_STEP));
        let Some(run) = runs.find(|run| fits(joined(run))) else { return Ok(true) };
        if self.warm.values().map(|it| it.mapped.len()).sum::<usize>() >= MOST_MAPPINGS {
            return Ok(true);
        }
        self.map(id, joined(run), base)?;
        let mapped = &mut self.warm.get_mut(&space).expect("it was just found").mapped;
        let place = mapped.partition_point(|it| it.range.start < run[0].range.start);
        mapped.splice(place..place, run.iter().cloned());
        Ok(false)
    }

    /// All of a footprint's mappings. Those of live pages get their stretches, and trap every page since none is there.
    fn with_wide_live<'a>(&mut self, footprint: &'a Footprint) -> Cow<'a, [CachedMapping]> {
        let mut all = Cow::from(&footprint.mappings);
        for wide @ &Wide { is_writable, .. } in &footprint.wide {
            let Some((object, offset)) = wide.live_page else { continue };
            self.live.reserve_stretch(object, offset, None);
            let Some(place) = self.live.stretches().place(object, offset) else { continue };
            let (origin, range) =
                (Origin::in_live(place, &wide.range, wide.access(), true), wide.range.clone());
            let at = all.partition_point(|it| it.range.start < range.start);
            all.to_mut().insert(at, CachedMapping { range, origin, is_writable, is_wide: true });
        }
        all
    }

    fn add_process(&mut self, space: SpaceId) -> Result<(), Error> {
        let id = self.platform.create_process()?;
        self.platform.add_carrier(id)?;
        self.warm.insert(space, Warm { id, mapped: Vec::new(), patched: Vec::new(), heap: 0 });
        Ok(())
    }

    fn map(&mut self, id: ProcessId, mapping: CachedMapping, base: &mut BaseFiles) -> Result<(), Error> {
        let CachedMapping { range, origin, is_writable, is_wide } = mapping;
        let protected = if is_wide { Protected::OnceTouched } else { Protected::All };
        let access = Access { write: is_writable, execute: origin.is_executable };
        let offset = origin.shift.map(|shift| shift.wrapping_add(range.start));
        if let Some((live, offset)) = origin.live.zip(offset) {
            let file = self.live.lend(&mut self.platform)?;
            let mapping = Mapping { range, file, offset, access, traps_holes: live.traps_holes, protected };
            return Ok(self.platform.map(id, &mapping, false)?);
        }
        let Some(blob) = origin.blob else {
            let source = offset.map(|offset| (self.lent_image.expect("it was made for an image").0, offset));
            let mapping =
                PrivateMapping { range, source, copies: Vec::new(), access, is_read_ahead: false, protected };
            return Ok(self.platform.map_private(id, &mapping, false)?);
        };
        let start = offset.unwrap_or(u64::MAX);
        let (place, mut filled) = self.blob_pages.fill(blob, start, base)?;
        while filled.end < start + (range.end - range.start) {
            filled = self.blob_pages.fill(blob, filled.end, base)?.1;
        }
        let (file, offset) = (self.blob_pages.lend(&mut self.platform)?, place + start);
        self.platform.map(
            id,
            &Mapping { range: range.clone(), file, offset, access, traps_holes: false, protected },
            false,
        )?;
        Ok(self.platform.read_ahead(id, [range])?)
    }
}
