//! The program's memory: the kernel's objects, as the image holds them and as host processes map them.
//!
//! A host process gets its mappings when it faults. Its own memory is a private mapping of the image, where the host
//! makes a *private copy* of each page that is written. What it may share with others is *live* pages, and so is what
//! it writes much. It never writes the image: at a cut, the pages that it has written are compared with that.
//!
//! Six parts own the state, each with its invariants: `mappings`, `live`, `dirty`, `accounting`, `page_tables` and `policy`.
//! The other modules are the mechanism, which calls the host and keeps those parts in step:
//!
//! | When | Modules |
//! |---|---|
//! | a fault | `faults`, and then `private_faults`, `live_faults` or `blob_pages`; `wide` |
//! | the kernel asks | `objects`, `unmapping` |
//! | a cut | `collecting`, with `protecting` and `comparing`; `scrub`; `moving`; `footprints` |
//! | copies have gone cold | `sweeping` |
//! | a process changes hands | `caching`; `warm` |

mod accounting;
mod blob_pages;
mod caching;
mod collecting;
mod comparing;
mod dirty;
mod faults;
mod footprints;
mod live;
mod live_faults;
mod mappings;
mod moving;
mod objects;
mod page_tables;
mod policy;
mod private_faults;
mod protecting;
mod scrub;
mod stretches;
mod sweeping;
mod unmapping;
mod warm;
mod wide;

use std::ops::Range;
use std::os::fd::AsFd;

use abi::USER_TOP;
use image::{GRANULE, Image, PAGE};
use kernel::{Mapping, SpaceId};
use platform::{LentFile, Platform, ProcessId, Witness};
use runtime::protocol::Writes;
use state::Moment;

use self::accounting::Accounting;
use self::blob_pages::BlobPages;
use self::comparing::Occasion;
use self::dirty::DirtyTracker;
pub(crate) use self::footprints::Footprint;
use self::footprints::Survey;
use self::live::{Live, granule_start};
use self::mappings::{Cache, Kind, Mappings};
use self::page_tables::PageTables;
pub use self::policy::Copies;
#[cfg(feature = "test-hooks")]
pub use self::policy::hooks::draw_memory_plans;
use self::policy::{FaultPolicy, Stats};
pub use self::warm::EmptySandbox;
use crate::Error;

const EVERYWHERE: Range<u64> = 0..USER_TOP.0;

pub(crate) struct Memory {
    // Before the image, so that the processes are killed first.
    pub platform: Platform,
    pub image: Image,
    mappings: Mappings,
    live: Live,
    blob_pages: BlobPages,
    dirty: DirtyTracker,
    accounting: Accounting,
    page_tables: PageTables,
    policy: FaultPolicy,
    survey: Survey,
    /// About how much all cuts have compared.
    collected_bytes: u64,
    next_to_scrub: scrub::Cursor,
    lent_image: Option<LentFile>,
    /// Of the live pages.
    witness: Option<Witness>,
}

/// For the policy, which has no clock.
fn now() -> Moment {
    Moment(platform::host_clock())
}

fn pages_of(range: Range<u64>) -> impl Iterator<Item = u64> + Clone {
    range.step_by(PAGE as usize)
}

impl Memory {
    pub fn new(empty: EmptySandbox, image: Image, page_limit: u64) -> Self {
        let EmptySandbox { platform, live, blob_pages, lent_image, warm, .. } = empty;
        let mut mappings = Mappings::default();
        for process in warm.into_values() {
            mappings.set_cache(process.id, Cache { mappings: process.mapped, is_unused: true });
        }
        Self {
            platform,
            image,
            mappings,
            live,
            blob_pages,
            dirty: DirtyTracker::new(),
            accounting: Accounting::new(page_limit),
            page_tables: PageTables::default(),
            policy: FaultPolicy::new(),
            survey: Survey::default(),
            collected_bytes: 0,
            next_to_scrub: scrub::START,
            witness: None,
            lent_image: lent_image.map(|(file, _)| file),
        }
    }

    /// Destroys the program's processes and kernel, and leaves the platform as it was made.
    /// The checked copies of base files stay, since they never change.
    pub fn clear(mut self) -> Result<(EmptySandbox, Image), Error> {
        self.platform.clear()?;
        self.blob_pages.take_back(&mut self.platform)?;
        for file in [self.live.lent(), self.lent_image].into_iter().flatten() {
            self.platform.take_back(file)?;
        }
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

    #[cfg(feature = "test-hooks")]
    pub fn live_granules(&self) -> usize {
        self.live.len()
    }

    /// What the image's pages may take.
    pub fn set_page_limit(&mut self, bytes: u64) {
        self.accounting.set_page_limit(bytes);
    }

    /// How much a thread may be able to write without a fault, which an epoch must have room for.
    pub fn set_most_unwatched(&mut self, bytes: u64) {
        self.dirty.set_most_unwatched(bytes);
    }

    /// Gives a space a process that has none. What is cached there may be of use for some of its `areas`.
    pub fn bind(&mut self, process: ProcessId, space: SpaceId, areas: &[Mapping]) -> Result<(), Error> {
        let cache = self.mappings.bind(process, space)?;
        self.dirty.add_space(space);
        self.reuse_cache(space, cache, areas)
    }

    /// Takes a space's process from it. One that `is_spent` will be destroyed, and need not be emptied.
    pub fn unbind(&mut self, space: SpaceId, is_spent: bool, writes: Writes) -> Result<(), Error> {
        if writes == Writes::Kept {
            self.collect_from(space, Occasion::BetweenCuts)?;
        }
        self.leave_process(space, is_spent)?;
        self.mappings.unbind(space);
        self.dirty.remove_space(space);
        self.accounting.clear_uncharged(space);
        self.policy.forget(space);
        self.survey.forget(space);
        Ok(())
    }

    pub fn remove_process(&mut self, process: ProcessId) -> Result<(), Error> {
        if self.mappings.space_in(process).is_some() {
            return Err(Error::lie("it ended a process that is in use"));
        }
        self.mappings.take_cache(process);
        self.page_tables.forget(process);
        Ok(self.platform.destroy_process(process)?)
    }

    /// The space whose process has exited or crashed by itself.
    pub fn wrecked_space(&self) -> Option<SpaceId> {
        self.mappings.space_in(self.platform.wrecked?)
    }

    fn stats(&self) -> Stats<'_> {
        let Self { image, live, mappings, accounting, .. } = self;
        Stats { image, live, mappings, accounting, tracking: self.platform.tracking() }
    }

    fn ask_policy<T>(&mut self, ask: impl FnOnce(&mut FaultPolicy, &Stats) -> T) -> T {
        let Self { image, live, mappings, accounting, policy, platform, .. } = self;
        ask(policy, &Stats { image, live, mappings, accounting, tracking: platform.tracking() })
    }

    fn lent_live(&mut self) -> Result<LentFile, Error> {
        self.live.lend(&mut self.platform)
    }

    fn lent_image(&mut self) -> Result<LentFile, Error> {
        if let Some(file) = self.lent_image {
            return Ok(file);
        }
        let file = self.image.pages_file().map_err(image::Error::from)?;
        Ok(*self.lent_image.insert(self.platform.lend(file.as_fd())?))
    }

    /// It looks at every mapping, so only tests can afford it at each cut. A kernel that lies can break what is
    /// checked here between the parts, which then harms only its own service.
    fn check_invariants(&self) {
        self.mappings.check_invariants();
        self.live.check_invariants();
        self.dirty.check_invariants(&self.mappings);
        self.accounting.check_invariants(&self.mappings);
        for (space, mapping) in self.mappings.all() {
            let range = &mapping.range;
            match mapping.kind {
                Kind::Private(object, _) => {
                    assert_eq!(object, space.object());
                    assert!(
                        self.live.overlapping(object, range).is_empty(),
                        "{range:x?} is private and live"
                    );
                }
                Kind::Live { object, offset, traps_holes } => {
                    let pages = offset..offset + (range.end - range.start);
                    let shift = mapping.origin.and_then(|it| it.shift).expect("it has a place");
                    for part in (granule_start(offset)..pages.end).step_by(GRANULE as usize) {
                        let (granule, at) =
                            (self.live.get(object, part).expect("what is mapped is live"), part.max(offset));
                        assert_eq!(granule.place(at), shift.wrapping_add(range.start + (at - offset)));
                        assert!(object != space.object() || granule.is_own_memory() && offset == range.start);
                        assert!(self.live.is_witnessed(object, at) || !mapping.is_wide);
                    }
                    let lacks_pages = self.live.lacks_any(object, &pages);
                    assert!(traps_holes || !lacks_pages, "{range:x?} would show zeros for absent pages");
                }
                Kind::Blob | Kind::Overlay(_) => {}
            }
        }
    }
}
