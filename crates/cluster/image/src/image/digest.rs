//! One checksum of a whole image, by which the archive knows that its steps add up to what the replica had.

use std::ptr;

use rustc_hash::FxHashMap;

use super::scrub::ALL_RECORDS;
use super::{Image, Region};
use crate::lines::Lines;
use crate::{ALL_PAGES, ZERO_PAGE, checksum};

impl Image {
    /// Any thread may take that of a view. As in the scrub, a page of zeros adds nothing, and files are not read.
    pub fn digest(&self) -> u64 {
        let mut digest = self.checksum(&Region::Records { keys: ALL_RECORDS });
        let mut add =
            |words: [u64; 3]| digest = checksum::seeded(words.map(u64::to_le_bytes).as_flattened(), digest);
        // Clones share most of their frames.
        let (mut sums, mut bytes) = (FxHashMap::default(), ZERO_PAGE);
        for &object in self.contents.objects.keys() {
            add([object.0, u64::MAX, 0]);
            for (page, frame) in self.contents.frames(object, ALL_PAGES) {
                let sum = *sums.entry(ptr::from_ref(frame).addr()).or_insert_with(|| {
                    frame.read_from_afar(Lines::ALL, &mut bytes);
                    (bytes != ZERO_PAGE).then(|| checksum::of(&bytes))
                });
                sum.into_iter().for_each(|sum| add([object.0, page, sum]));
            }
        }
        for file in self.files.live.ids(..) {
            let base = postcard::to_stdvec(&self.files.live.base(file)).expect("plain data serializes");
            add([file.0, checksum::of(&base), self.checksum(&Region::File { file, pages: ALL_PAGES })]);
        }
        digest
    }
}
