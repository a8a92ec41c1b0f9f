//! A naive model of an image, and a primary that is driven at random beside it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use image::{Encoding, Export, GRANULE, Image, OBJECT_LIMIT, PAGE};
use rand::prelude::*;
use state::{ContentHash, Kind, ObjectId, RecordKey, RecordSink, RecordSource};

const KIND: Kind = Kind(7);
type Page = [u8; PAGE as usize];

#[derive(Clone, Default)]
pub struct Model {
    /// Pages by offset. Clones share them, as in the image.
    objects: BTreeMap<ObjectId, BTreeMap<u64, Rc<Page>>>,
    records: BTreeMap<RecordKey, Vec<u8>>,
    blobs: BTreeSet<ContentHash>,
}

impl Model {
    fn page(&self, object: ObjectId, offset: u64) -> Page {
        self.objects[&object].get(&offset).map_or([0; _], |page| **page)
    }

    fn write(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) {
        let pages = self.objects.get_mut(&object).unwrap();
        for (at, byte) in (offset..).zip(bytes) {
            let page = pages.entry(at - at % PAGE).or_insert_with(|| Rc::new([0; _]));
            Rc::make_mut(page)[(at % PAGE) as usize] = *byte;
        }
    }

    fn zero(&mut self, object: ObjectId, range: Range<u64>) {
        self.objects.get_mut(&object).unwrap().retain(|&start, page| {
            let covered = range.start.max(start)..range.end.min(start + PAGE);
            if !covered.is_empty() {
                Rc::make_mut(page)[(covered.start - start) as usize..(covered.end - start) as usize].fill(0);
            }
            covered != (start..start + PAGE)
        });
    }

    #[track_caller]
    pub fn assert_matches(&self, image: &Image) {
        self.assert_holds(image);
        let listed: u64 = image.objects().map(|object| image.object_bytes(object)).sum();
        assert!(image.touched_bytes() <= listed, "pages that are gone are still charged");
    }

    /// The image may have a suspended import besides.
    #[track_caller]
    pub fn assert_holds(&self, image: &Image) {
        assert!(
            image.objects().count() == self.objects.len()
                && self.objects.keys().all(|it| image.contains(*it)),
            "other objects"
        );
        for (&object, pages) in &self.objects {
            assert_eq!(image.object_bytes(object), image.touched_pages(object).count() as u64 * PAGE);
            for offset in image.touched_pages(object).chain(pages.keys().copied()) {
                let mut page = [0; PAGE as usize];
                image.read(object, offset, &mut page).unwrap();
                assert!(page == self.page(object, offset), "{object:?} differs at {offset:#x}");
            }
        }
        assert!(image.records(KIND).eq(self.records.iter().map(|(key, value)| (*key, &value[..]))));
        assert_eq!(image.blobs().collect::<BTreeSet<_>>(), self.blobs);
    }
}

pub fn copy(export: Export, into: &mut Image) {
    let index = export.index();
    assert_eq!(export.map(|chunk| into.import(&chunk).unwrap()).last(), Some(Some(index)));
}

/// An image with a program on top, whose pages are read and shipped as the sandbox does it.
pub struct Primary {
    pub image: Image,
    pub model: Model,
    pub random: StdRng,
}

impl Primary {
    pub fn new(seed: u64) -> Self {
        Self::take_over(Image::new().unwrap(), Model::default(), seed)
    }

    pub fn take_over(image: Image, model: Model, seed: u64) -> Self {
        Self { image, model, random: StdRng::seed_from_u64(seed) }
    }

    /// Changes things at random, and cuts an epoch at some later index.
    pub fn epoch(&mut self) -> (u64, Vec<u8>) {
        for _ in 0..self.random.random_range(0..12) {
            self.act();
        }
        let index = self.image.index() + self.random.random_range(1..4);
        (index, self.image.cut(index))
    }

    pub fn act(&mut self) {
        // As in a kernel, an id is never used twice in one history.
        let fresh = ObjectId((self.image.index() << 20) + self.random.random_range(0..1 << 20));
        let few = self.model.objects.len() < 5 && !self.model.objects.contains_key(&fresh);
        let Some(&object) = self.model.objects.keys().choose(&mut self.random) else {
            return self.create(fresh);
        };
        let offset = self.offset();
        match self.random.random_range(0..100) {
            0..2 if few => self.create(fresh),
            2..6 | 14..19 if self.image.is_file(object) => {}
            52..70 if self.image.is_file(object) => {
                let (offset, mut page) =
                    (offset - offset % PAGE, self.model.page(object, offset - offset % PAGE));
                page[self.random.random_range(0..PAGE as usize)] ^= 1;
                assert!(self.image.ship(object, offset, &page).unwrap());
                self.model.write(object, offset, &page);
            }
            2..6 if few => {
                self.image.clone_object(object, fresh).unwrap();
                self.model.objects.insert(fresh, self.model.objects[&object].clone());
            }
            6..8 => {
                self.image.drop_object(object).unwrap();
                self.model.objects.remove(&object);
            }
            8..14 => {
                let range = offset..offset.saturating_add(self.length());
                self.image.zero(object, range.clone()).unwrap();
                self.model.zero(object, range);
            }
            14..19 => self.move_range(object, offset - offset % PAGE),
            kind @ (0..2 | 19..35 | 70..) if (19..35).contains(&kind) || self.image.is_file(object) => {
                let bytes = self.bytes(10_000.min(OBJECT_LIMIT - offset));
                self.image.write(object, offset, &bytes).unwrap();
                self.model.write(object, offset, &bytes);
            }
            35..50 => self.change_record(),
            50 => {
                let blob = ContentHash([self.random.random(); 32]);
                self.image.need_blob(blob);
                self.model.blobs.insert(blob);
            }
            51 => self
                .image
                .set_encoding(*[Encoding::Deltas, Encoding::PackedDeltas].choose(&mut self.random).unwrap()),
            52..70 => self.load(object, offset - offset % PAGE),
            _ => self.store(object, offset),
        }
    }

    /// Adds an object in memory, a clone of it and a file, each with this many random bytes.
    pub fn fill(&mut self, bytes: u64) {
        let [memory, clone, file] = [0, 1, 2].map(|number| ObjectId((self.image.index() << 20) + number));
        self.image.create(memory).unwrap();
        self.image.create_file(file, None).unwrap();
        for object in [memory, file] {
            self.model.objects.insert(object, BTreeMap::new());
            (0..bytes).step_by(PAGE as usize).for_each(|offset| self.randomize(object, offset));
        }
        self.image.clone_object(memory, clone).unwrap();
        self.model.objects.insert(clone, self.model.objects[&memory].clone());
    }

    /// Rewrites a few of each object's pages, wherever they are.
    pub fn scribble(&mut self) {
        for (object, pages) in self.model.objects.clone() {
            let chosen = Vec::from_iter((0..3).filter_map(|_| pages.keys().choose(&mut self.random)));
            chosen.into_iter().for_each(|offset| self.randomize(object, *offset));
        }
    }

    /// Changes a few bytes in a few of each object's pages, as a server does.
    pub fn poke(&mut self) {
        for (object, pages) in self.model.objects.clone() {
            for page in Vec::from_iter((0..3).filter_map(|_| pages.keys().take(20).choose(&mut self.random)))
            {
                let (at, bytes) = (self.random.random_range(0..PAGE - 8), self.random.random::<[u8; 8]>());
                self.model.write(object, page + at, &bytes);
                self.image.ship(object, *page, &self.model.page(object, *page)).unwrap();
            }
        }
    }

    /// Turns bits over in more lines than a page remembers, but in so few that they often turn back.
    pub fn flip(&mut self) {
        for (object, pages) in self.model.objects.clone() {
            for page in Vec::from_iter((0..3).filter_map(|_| pages.keys().take(3).choose(&mut self.random))) {
                let at = self.random.random_range(0..8) * 500;
                let byte = self.model.page(object, *page)[at] ^ 1;
                self.model.write(object, page + at as u64, &[byte]);
                self.image.ship(object, *page, &self.model.page(object, *page)).unwrap();
            }
        }
    }

    fn randomize(&mut self, object: ObjectId, offset: u64) {
        let mut page = [0; PAGE as usize];
        self.random.fill_bytes(&mut page);
        self.image.write(object, offset, &page).unwrap();
        self.model.objects.get_mut(&object).unwrap().insert(offset, Rc::new(page));
    }

    fn create(&mut self, object: ObjectId) {
        match self.random.random() {
            true => self.image.create(object).unwrap(),
            false => self.image.create_file(object, None).unwrap(),
        }
        self.model.objects.insert(object, BTreeMap::new());
    }

    /// Few pages, so that they are hit often, and at the edges of granules.
    fn offset(&mut self) -> u64 {
        let base = [0, GRANULE - 3 * PAGE, 2 * GRANULE - 3 * PAGE, OBJECT_LIMIT - 6 * PAGE];
        let offset = base.choose(&mut self.random).unwrap() + self.random.random_range(0..6 * PAGE);
        if self.random.random() { offset } else { offset - offset % PAGE }
    }

    fn length(&mut self) -> u64 {
        let lengths = [1, 100, PAGE, 3 * PAGE, 3 * PAGE + 9, GRANULE, 2 * GRANULE + PAGE, u64::MAX];
        *lengths.choose(&mut self.random).unwrap()
    }

    /// Often zeros or a repeat, so that writes also change things back, or change nothing.
    fn bytes(&mut self, most: u64) -> Vec<u8> {
        let most = most.min(*[9, 300, most].choose(&mut self.random).unwrap());
        let mut bytes = vec![self.random.random_range(0..3); self.random.random_range(0..=most) as usize];
        if self.random.random() {
            self.random.fill_bytes(&mut bytes);
        }
        bytes
    }

    fn move_range(&mut self, object: ObjectId, from: u64) {
        let to = if self.random.random() { self.offset() / PAGE * PAGE } else { from % GRANULE + GRANULE };
        let len = self.length().min(OBJECT_LIMIT - from.max(to)) / PAGE * PAGE;
        self.image.move_range(object, from..from + len, to).unwrap();
        let pages = self.model.objects.get_mut(&object).unwrap();
        let moved: Vec<_> = pages.extract_if(from..from + len, |_, _| true).collect();
        pages.retain(|offset, _| !(to..to + len).contains(offset));
        pages.extend(moved.into_iter().map(|(offset, page)| (offset - from + to, page)));
    }

    fn change_record(&mut self) {
        let key = RecordKey {
            kind: KIND,
            id: self.random.random_range(0..4),
            part: self.random.random_range(0..2),
        };
        let mut value = self.model.records.remove(&key).unwrap_or_default();
        match self.random.random_range(0..20) {
            0..4 => return self.image.delete(key),
            4 => value = self.bytes(100_000),
            5..9 => value.truncate(self.random.random_range(0..=value.len())),
            9..14 => value.extend(self.bytes(300)),
            _ => value.choose_mut(&mut self.random).into_iter().for_each(|byte| *byte ^= 1),
        }
        self.image.put(key, &value);
        self.model.records.insert(key, value);
    }

    /// The program reads a page.
    fn load(&mut self, object: ObjectId, offset: u64) {
        let (mut page, touched) = ([0xff; PAGE as usize], self.image.touched_bytes());
        self.image.read(object, offset, &mut page).unwrap();
        assert!(page == self.model.page(object, offset), "the program read wrong bytes");
        assert_eq!(self.image.touched_bytes(), touched, "reading was charged");
    }

    /// The program writes within a page, which is then shipped.
    fn store(&mut self, object: ObjectId, offset: u64) {
        let (start, bytes) = (offset - offset % PAGE, self.bytes(PAGE - offset % PAGE));
        let before = self.model.page(object, start);
        self.model.write(object, offset, &bytes);
        let page = self.model.page(object, start);
        assert!(self.image.ship(object, start, &page).unwrap() || page == before, "a change went unnoticed");
    }
}
