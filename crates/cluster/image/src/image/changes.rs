//! Shipping pages in two steps. Comparing only reads the image, so several threads can do it at once, and what
//! they find can go into the epoch once the program is running again.

use std::ops::Range;

use state::ObjectId;

use super::Image;
use crate::arena::Frame;
use crate::diff::{self, Runs};
use crate::open::PageName;
use crate::{Error, OBJECT_LIMIT, PAGE, Page, ZERO_PAGE};

/// How some pages differ from the image.
#[derive(Default)]
pub struct Changes {
    pages: Vec<(PageName, Range<usize>)>,
    runs: Vec<u8>,
}

impl Changes {
    /// At most how much they add to [`Image::touched_bytes`].
    pub fn bytes_in_pages(&self) -> u64 {
        self.pages.len() as u64 * PAGE
    }
}

impl Image {
    /// Notes how a page of an object in memory differs from `bytes`, and says whether it does.
    pub fn compare_page(&self, object: ObjectId, offset: u64, bytes: &Page, changes: &mut Changes) -> bool {
        let (page, start) = (offset / PAGE, changes.runs.len());
        let before = self.contents.frame(object, page).map_or(&ZERO_PAGE, Frame::bytes);
        diff::changes(before, bytes, |range| diff::push_run(&mut changes.runs, bytes, range));
        let differs = changes.runs.len() > start;
        changes.pages.extend(differs.then_some(((object, page), start..changes.runs.len())));
        differs
    }

    /// None of the pages may have changed since they were compared.
    pub fn ship_changes(&mut self, changes: &Changes) -> Result<(), Error> {
        for &((object, page), ref runs) in &changes.pages {
            self.require(object)?;
            let runs = Runs(&changes.runs[runs.clone()]);
            if page >= OBJECT_LIMIT / PAGE {
                return Err(Error::BadRange);
            } else if self.open.contains_key(&(object, page)) {
                runs.iter().try_for_each(|(at, bytes)| self.write(object, page * PAGE + at as u64, bytes))?;
            } else {
                self.outbox.keep_runs(
                    (object, page),
                    self.contents.frame(object, page).map(Frame::bytes),
                    runs,
                );
                self.contents.patch(object, page, runs);
                self.outbox.ship_runs((object, page), runs, &self.contents);
            }
        }
        Ok(())
    }
}
