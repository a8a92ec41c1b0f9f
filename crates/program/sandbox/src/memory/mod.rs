//! The program's memory: the kernel's objects, as the image holds them and as host processes map them.
//!
//! A host process reaches them through `windows`, which are opened when it faults (`paging`). Its own memory is a
//! `private` mapping of the image, and what it may share with others is `live` pages, as is what it writes much
//! (`adopting`). It never writes the image: at a cut, the pages that it has written are compared with that (`tracking`).

mod adopting;
mod blob_pages;
mod comparing;
mod footprints;
mod hot_pages;
mod leftovers;
mod live;
mod narrowing;
mod objects;
mod opening;
mod page_set;
mod paging;
mod private;
mod protecting;
mod runs;
mod scrub;
mod tracking;
mod warm;
mod warming;
mod windows;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use abi::USER_TOP;
use image::Image;
use kernel::{Mapping, SpaceId};
use platform::{CarrierId, LentFile, Platform, ProcessId};
use runtime::protocol::Writes;
use rustc_hash::{FxHashMap, FxHashSet};
use state::ObjectId;

use self::adopting::{Adoptions, Heat};
use self::blob_pages::BlobPages;
pub(crate) use self::footprints::Footprint;
use self::footprints::Survey;
use self::hot_pages::HotPages;
use self::leftovers::Leftovers;
use self::live::{GranuleName, Live};
use self::page_set::PageSet;
use self::paging::Sweeps;
pub use self::warm::EmptySandbox;
use self::windows::Windows;
use crate::Error;

const EVERYWHERE: Range<u64> = 0..USER_TOP.0;

/// An address space that has a host process.
struct Space {
    process: ProcessId,
    /// Since the last survey.
    has_run: bool,
    /// The pages that may have been written since the last cut, and how many more whose addresses were lost.
    suspects: PageSet,
    lost: u64,
    hot: HotPages,
    heat: Heat,
    /// At most how much its drafts take that the image doesn't count.
    uncharged: u64,
    trail: narrowing::Trail,
}

pub(crate) struct Memory {
    // Before the image, so that the processes are killed first.
    pub platform: Platform,
    pub image: Image,
    /// What the image's pages may take.
    pub page_limit: u64,
    /// How much a thread may be able to write without a fault, which an epoch must have room for.
    pub most_unwatched: u64,
    live: Live,
    windows: Windows,
    /// What lies beneath [narrow windows](narrowing), and between them.
    blanks: Windows,
    spaces: FxHashMap<SpaceId, Space>,
    space_in: FxHashMap<ProcessId, SpaceId>,
    /// Of processes that have no space.
    leftovers: FxHashMap<ProcessId, Leftovers>,
    survey: Survey,

    /// While this is so, what is shipped need not be patched into the image yet.
    is_collecting: bool,
    /// The carriers that have run since the last cut.
    stirred: FxHashSet<CarrierId>,
    to_glance_at: VecDeque<CarrierId>,
    /// Live pages that may differ from the image, though no window may show that.
    dirty: BTreeSet<(ObjectId, u64)>,
    /// How many suspects there are in all, and how many of them the image has been charged for.
    suspects: u64,
    charged_suspects: u64,
    /// The spaces whose pages were charged while the service was past its limit, and for how much.
    over_limit: FxHashMap<SpaceId, u64>,

    adoptions: Adoptions,
    sweeps: Sweeps,
    cold_faults: warming::ColdFaults,
    pace: narrowing::Pace,
    sparse_slots: private::SparseSlots,
    /// Whether live pages have ever been evicted for lack of room.
    has_overflowed: bool,
    /// Of all spaces together.
    uncharged: u64,
    /// At most how much the live pages have grown since they were last measured.
    unmeasured: u64,
    /// Granules are evicted, and scrubbed, in turn.
    next_to_evict: GranuleName,
    next_to_scrub: scrub::Cursor,
    free_overlays: Vec<u64>,
    overlays_made: u64,
    lent_live: Option<LentFile>,
    lent_image: Option<LentFile>,
    blob_pages: BlobPages,
    buffer: Vec<u8>,
}

impl Memory {
    pub fn new(empty: EmptySandbox, image: Image, page_limit: u64) -> Self {
        let EmptySandbox { platform, live, blob_pages, lent_image, warm, .. } = empty;
        Self {
            platform,
            image,
            page_limit,
            most_unwatched: u64::MAX,
            live,
            windows: Windows::default(),
            blanks: Windows::default(),
            spaces: FxHashMap::default(),
            space_in: FxHashMap::default(),
            leftovers: warm
                .into_values()
                .map(|it| (it.id, Leftovers { all: it.mapped, are_new: true }))
                .collect(),
            survey: Survey::default(),
            is_collecting: false,
            stirred: FxHashSet::default(),
            to_glance_at: VecDeque::new(),
            dirty: BTreeSet::new(),
            suspects: 0,
            charged_suspects: 0,
            over_limit: FxHashMap::default(),
            adoptions: Adoptions::default(),
            sweeps: Sweeps::default(),
            cold_faults: Default::default(),
            pace: Default::default(),
            sparse_slots: private::SparseSlots::Unmapped,
            has_overflowed: false,
            uncharged: 0,
            unmeasured: 0,
            next_to_evict: (ObjectId(0), 0),
            next_to_scrub: scrub::START,
            free_overlays: Vec::new(),
            overlays_made: 0,
            lent_live: None,
            lent_image: lent_image.map(|(file, _)| file),
            blob_pages,
            buffer: Vec::new(),
        }
    }

    /// Destroys the program's processes and kernel, and leaves the platform as it was made.
    /// The checked copies of base files stay, since they never change.
    pub fn clear(mut self) -> Result<(EmptySandbox, Image), Error> {
        self.platform.clear()?;
        self.take_back_files()?;
        Ok((EmptySandbox::of(self.platform, self.blob_pages)?, self.image))
    }

    /// Ends the program's processes. Freeing its pages takes 100 ms for each GB, and the caller may owe a successor its vote.
    pub fn into_image(self) -> Image {
        let Self { platform, image, live, blob_pages, .. } = self;
        platform.kill_all();
        // Without a thread they are freed here.
        let _ = std::thread::Builder::new()
            .name("reaper".into())
            .spawn(move || drop((platform, live, blob_pages)));
        image
    }

    /// Gives a space a process that has none. What is left over there may be of use for some `mappings`.
    pub fn bind(&mut self, process: ProcessId, space: SpaceId, mappings: &[Mapping]) -> Result<(), Error> {
        if self.space_in.insert(process, space).is_some() || self.spaces.contains_key(&space) {
            return Err(Error::lie("it bound a space or a process twice"));
        }
        self.spaces.insert(
            space,
            Space {
                process,
                has_run: false,
                suspects: PageSet::default(),
                lost: 0,
                hot: HotPages::default(),
                heat: Heat::default(),
                uncharged: 0,
                trail: Default::default(),
            },
        );
        self.take_leftovers(process, space, mappings)
    }

    /// Takes a space's process from it. One that `is_spent` will be destroyed, and need not be emptied.
    pub fn unbind(&mut self, space: SpaceId, is_spent: bool, writes: Writes) -> Result<(), Error> {
        if writes == Writes::Kept {
            self.collect_from(space)?;
        }
        if is_spent {
            self.forget_windows(space, EVERYWHERE)?
        } else {
            self.leave_windows(space)?
        }
        if let Some(Space { process, suspects, lost, uncharged, .. }) = self.spaces.remove(&space) {
            self.uncharged -= uncharged;
            self.space_in.remove(&process);
            self.suspects -= suspects.len() + lost;
        }
        Ok(())
    }

    pub fn remove_process(&mut self, process: ProcessId) -> Result<(), Error> {
        if self.space_in.contains_key(&process) {
            return Err(Error::lie("it ended a process that is in use"));
        }
        self.leftovers.remove(&process);
        Ok(self.platform.destroy_process(process)?)
    }

    /// The space whose process has exited or crashed by itself.
    pub fn wrecked_space(&self) -> Option<SpaceId> {
        self.space_in.get(&self.platform.wrecked?).copied()
    }

    fn process_of(&self, space: SpaceId) -> Result<ProcessId, Error> {
        Ok(self.spaces.get(&space).ok_or(Error::lie("it named a space that has no process"))?.process)
    }

    fn take_back_files(&mut self) -> Result<(), Error> {
        for file in
            [self.blob_pages.lent.take(), self.lent_live.take(), self.lent_image.take()].into_iter().flatten()
        {
            self.platform.take_back(file)?;
        }
        Ok(())
    }
}
