//! Bringing a service's files from one base to the next.
//!
//! An update is judged twice by the same [`rule`]: on a copy of the kernel while the program runs, and on the kernel
//! itself just before it is made, since the program may have written meanwhile, or as it stopped. It is [made](mod@rebase) whole.

mod caches;
mod copies;
mod executable;
mod files;
mod hard_links;
mod kept;
mod neighbours;
mod other_tree;
mod rebase;
mod rule;
mod view;
mod written;

use operations::{FileUpdate, MAX_LISTED};

pub(super) use self::caches::{forget_compiled, time_of_copy};
pub(super) use self::copies::{Replaced, check_copy};
pub use self::files::FileSource;
use self::files::Files;
pub(super) use self::hard_links::join_hard_links;
pub use self::other_tree::Claimed;
pub(super) use self::other_tree::renew_outdated;
pub(crate) use self::rebase::rebase;
use self::rule::Rule;
use self::view::View;
use crate::{Kernel, Launch};

/// Two paths and their explanation fit in a line of an outcome.
const LONGEST_PATH_SHOWN: usize = 180;

impl Kernel {
    /// What speaks against an update after which `launch` is to start.
    ///
    /// This brings base files into the kernel, so it is meant for a copy that was loaded for the purpose.
    pub fn rehearse(
        &mut self,
        source: &mut dyn FileSource,
        update: &mut FileUpdate,
        launch: &Launch,
        may_be_i386: bool,
    ) -> Vec<String> {
        let files = &mut self.files_beside(source);
        kept::keep_behind_links(files, &mut update.rules);
        let mut objections = Rule::new(files, update).objections(files);
        let after = &View::after(update);
        let start = executable::find(files, after, launch, may_be_i386);
        objections.extend(start.and_then(|()| executable::require_whole(files, after, update)).err());
        objections
    }

    fn files_beside<'a>(&'a mut self, source: &'a mut dyn FileSource) -> Files<'a> {
        Files { fs: &mut self.fs, source, address: self.net.stack.address() }
    }
}

/// Leaves room for one more.
fn abridged(mut lines: Vec<String>) -> Vec<String> {
    if lines.len() >= MAX_LISTED {
        let more = lines.drain(MAX_LISTED - 2..).len();
        lines.push(format!("and {more} more"));
    }
    lines
}

fn shown(path: &[u8]) -> String {
    let path = String::from_utf8_lossy(path);
    path[..path.floor_char_boundary(LONGEST_PATH_SHOWN)].to_owned()
}

/// The folders that a path lies in, from its own to the root.
fn folders_above(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    (0..path.len().saturating_sub(1)).rev().filter(|&at| path[at] == b'/').map(|at| &path[..at.max(1)])
}
