//! Open pages: those written since they were last shipped, each with a *twin* that holds what it was then.
//!
//! However often a page is written, a cut ships only how it differs from its twin.

use std::collections::BTreeMap;

use state::ObjectId;

use crate::Page;

pub type PageName = (ObjectId, u64);
/// None stands for zeros.
pub type Twin = Option<Box<Page>>;
pub type OpenPages = BTreeMap<PageName, Twin>;
