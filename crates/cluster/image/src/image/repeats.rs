//! Joins pages that an export has sent more than once, so that a copy fits wherever its source does.
//!
//! Before state version 3, a page that clones share at different addresses is sent for each address. Once clones have
//! brought much, each object is therefore compared with its earlier relatives as soon as it is whole. A family then
//! has no more frames with the same bytes than one of its objects needs.

use std::collections::BTreeSet;
use std::ptr;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use state::ObjectId;

use crate::arena::Frame;
use crate::contents::{Contents, locate};
use crate::{PAGE, checksum};

/// A replica has room for several times as many. Comparing takes about as long again as loading.
const TOLERATED_PAGES: u64 = (256 << 20) / PAGE;

#[derive(Default)]
pub struct Repeats {
    /// How many pages may be repeats, and have not been compared.
    suspects: u64,
    families: BTreeSet<ObjectId>,
    /// Of the object under way.
    may_repeat: bool,
    had_pages: bool,
    has_shares: bool,
    /// Of the objects so far, once they are being compared.
    known: Option<Known>,
}

#[derive(Default)]
struct Known {
    addresses: FxHashSet<usize>,
    /// By family and checksum.
    frames: FxHashMap<(ObjectId, u64), SmallVec<[Arc<Frame>; 1]>>,
}

impl Repeats {
    /// For an image to which earlier imports have brought so many suspects.
    pub fn after(suspects: u64) -> Self {
        Self { suspects, ..Self::default() }
    }

    pub fn suspects(&self) -> u64 {
        self.suspects
    }

    pub fn begin_object(&mut self, family: ObjectId, had_pages: bool) {
        (self.may_repeat, self.had_pages, self.has_shares) =
            (!self.families.insert(family), had_pages, false);
    }

    pub fn rule_out(&mut self) {
        self.may_repeat = false;
    }

    pub fn note_pages(&mut self, count: u64) {
        self.suspects += if self.may_repeat { count } else { 0 };
    }

    pub fn note_share(&mut self) {
        self.has_shares = true;
    }

    /// All of its pages must have been written.
    pub fn end_object(&mut self, contents: &mut Contents, object: ObjectId) {
        if self.has_shares && (self.had_pages || self.known.is_some()) {
            part_doubles(contents, object);
        }
        let first = match self.known {
            Some(_) => object,
            None if self.suspects > TOLERATED_PAGES => ObjectId(0),
            None => return,
        };
        self.suspects = 0;
        for object in Vec::from_iter(contents.objects.range(first..=object).map(|(id, _)| *id)) {
            self.known.get_or_insert_default().join(contents, object);
        }
    }
}

fn address(frame: &Frame) -> usize {
    ptr::from_ref(frame).addr()
}

/// No two pages of an object may have one frame. A source that has joined other pages than this image may ask for that.
fn part_doubles(contents: &mut Contents, object: ObjectId) {
    let mut held = FxHashSet::default();
    let doubles = frames(contents, object).filter(|(_, frame)| !held.insert(address(frame)));
    for page in Vec::from_iter(doubles.map(|(page, _)| page)) {
        contents.own(object, page);
    }
}

fn frames(contents: &Contents, object: ObjectId) -> impl Iterator<Item = (u64, &Arc<Frame>)> {
    let granules = contents.granules.range((object, 0)..=(object, u64::MAX));
    granules
        .flat_map(|(&(_, first), it)| it.table().frames().map(move |(at, frame)| (first + at as u64, frame)))
}

impl Known {
    /// Gives the object's pages its relatives' frames, where those have the same bytes. The rest become known.
    fn join(&mut self, contents: &mut Contents, object: ObjectId) {
        let family = contents.objects[&object];
        let held = FxHashSet::from_iter(frames(contents, object).map(|(_, frame)| address(frame)));
        // How many frames with each checksum have been looked at. Each can serve one page.
        let mut used = FxHashMap::<u64, usize>::default();
        let (mut joined, mut new) = (Vec::new(), Vec::new());
        for (page, own) in frames(contents, object).filter(|(_, it)| !self.addresses.contains(&address(it))) {
            let sum = checksum::of(own.bytes());
            let equal = self.frames.get(&(family, sum)).and_then(|all| {
                let used = used.entry(sum).or_default();
                let mut unused = all[*used..].iter().inspect(|_| *used += 1);
                unused.find(|it| !held.contains(&address(it)) && it.bytes() == own.bytes())
            });
            match equal {
                Some(frame) => joined.push((page, Arc::clone(frame))),
                None => new.push((sum, Arc::clone(own))),
            }
        }
        for (sum, frame) in new {
            self.addresses.insert(address(&frame));
            self.frames.entry((family, sum)).or_default().push(frame);
        }
        for run in joined.chunk_by(|(page, _), (next, _)| page + 1 == *next && locate(*next).1 > 0) {
            let (stamp, (granule, first, _)) = (contents.stamp, contents.granule(object, run[0].0));
            // This gives the memory back at once.
            granule.clear(first..first + run.len());
            (first..)
                .zip(run)
                .for_each(|(at, (_, frame))| _ = granule.set(at, Some(Arc::clone(frame)), stamp));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GRANULE, Image};

    #[test]
    fn an_increment_gives_no_object_one_frame_twice_though_its_receiver_has_joined_pages() {
        let ([mut source, mut receiver], [parent, child]) =
            ([(); 2].map(|()| Image::new().unwrap()), [1, 2].map(ObjectId));
        let update = |source: &mut Image, receiver: &mut Image| {
            let since = source.index();
            source.cut(since + 1);
            source.settle(since + 1);
            source.export(since).for_each(|chunk| _ = receiver.import(&chunk).unwrap());
        };
        source.create(parent).unwrap();
        source.write(parent, 0, b"same").unwrap();
        source.clone_object(parent, child).unwrap();
        source.write(child, GRANULE, b"same").unwrap();
        source.move_range(child, 0..PAGE, 2 * GRANULE).unwrap();
        update(&mut source, &mut receiver);
        let mut known = Known::default();
        [parent, child].into_iter().for_each(|object| known.join(&mut receiver.contents, object));

        source.move_range(child, 2 * GRANULE..2 * GRANULE + PAGE, 0).unwrap();
        update(&mut source, &mut receiver);
        let held = FxHashSet::from_iter(frames(&receiver.contents, child).map(|(_, frame)| address(frame)));
        assert_eq!(held.len(), 2);
    }
}
