//! Reading a granule on another thread, while the image goes on changing.

use std::sync::Arc;

use state::ObjectId;

use super::Image;
use crate::granule::Table;
use crate::lines::Lines;
use crate::{PAGE, Page, ZERO_PAGE};

/// A granule's pages as they were. While it lasts, a change to one of them costs a copy.
pub struct GranuleView(Arc<Table>);

impl GranuleView {
    /// From the page with this place in the granule on.
    pub fn read(&self, first: usize, into: &mut [Page]) {
        for (position, bytes) in (first..).zip(into) {
            match self.0.frame(position) {
                Some(frame) => frame.read_from_afar(Lines::ALL, bytes),
                None => *bytes = ZERO_PAGE,
            }
        }
    }
}

impl Image {
    /// For an object in memory. Nothing if the granule that starts at this offset has never had a page.
    pub fn view_granule(&self, object: ObjectId, start: u64) -> Option<GranuleView> {
        self.contents.granules.get(&(object, start / PAGE)).map(|it| GranuleView(Arc::clone(it.table())))
    }
}
