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
mod proposals;
mod rebase;
mod rule;
mod view;
mod written;

use model::{SecretFile, ServiceSpec, path_text};
use operations::{FileUpdate, IS_BEING_WRITTEN, MAX_LISTED, MAX_PIECE};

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
use super::Kind;
use super::open::is_being_written;
use crate::{Kernel, Launch};

/// Two paths and their explanation fit in a line of an outcome.
const LONGEST_PATH_SHOWN: usize = 180;

impl Kernel {
    /// What speaks against an update to `spec`. `launch` is to start after it, or at the next start if it `is_reload`.
    ///
    /// This brings base files into the kernel, so it is meant for a copy that was loaded for the purpose.
    pub fn rehearse(
        &mut self,
        source: &mut dyn FileSource,
        update: &mut FileUpdate,
        (spec, launch): (&ServiceSpec, &Launch),
        is_reload: bool,
    ) -> Vec<String> {
        let files = &mut self.files_beside(source);
        kept::keep_behind_links(files, &mut update.rules);
        let mut objections = Rule::new(files, update).objections(files);
        let (after, may_be_i386) = (&View::after(update), spec.program.may_be_i386());
        let start = executable::find(files, after, launch, may_be_i386).or_else(|cause| {
            // A reload starts nothing, so it is refused only for what it would break itself.
            let was_broken = executable::find(files, &View::default(), launch, may_be_i386).is_err();
            if is_reload && was_broken { Ok(()) } else { Err(cause) }
        });
        let mut others =
            Vec::from_iter(start.and_then(|()| executable::require_whole(files, after, update)).err());
        others.extend(spec.program.secrets.iter().find_map(|it| secret_astray(files, after, it)));
        if is_reload && !self.is_stopping() {
            objections.extend(self.files_being_written(update));
            others.extend(self.signals_of_reload(source, spec.reload).err());
        }
        abridged(others.into_iter().chain(objections).collect())
    }

    /// A line for each that an update would change. Whoever has it open would write on to a file that is gone.
    fn files_being_written(&self, update: &FileUpdate) -> Vec<String> {
        let changed = update.changes.iter().filter(|it| !update.rules.keeps(&it.path));
        let is_open = |path: &Vec<u8>| {
            self.fs.tree.known(path).is_some_and(|id| {
                matches!(self.fs.tree.inodes[id].kind, Kind::Regular(_)) && is_being_written(self, id)
            })
        };
        let open = changed.map(|it| path_text::to_bytes(&it.path)).filter(is_open);
        open.map(|path| format!("{}: {IS_BEING_WRITTEN}", shown(&path))).collect()
    }

    fn files_beside<'a>(&'a mut self, source: &'a mut dyn FileSource) -> Files<'a> {
        Files { fs: &mut self.fs, source, address: self.net.stack.address() }
    }
}

/// Tells of a new secret that the program would not find where it was named, since a link has been moved from inside.
fn secret_astray(files: &mut Files, after: &View, secret: &SecretFile) -> Option<String> {
    let (named, path) = (path_text::to_bytes(secret.named_path.as_ref()?), path_text::to_bytes(&secret.path));
    after.brought(&path)?;
    let end = kept::end_of(files, after, &named);
    (end != path).then(|| {
        format!(
            "the secret {} would go to {}, but inside the service its path leads to {}: give it that one with --secret",
            secret.name,
            shown(&path),
            shown(&end)
        )
    })
}

/// As many as an outcome may have.
fn abridged(mut lines: Vec<String>) -> Vec<String> {
    const ROOM_FOR_THE_COUNT: usize = 32;
    let sums = lines.iter().take(MAX_LISTED - 1).scan(ROOM_FOR_THE_COUNT, |sum, line| {
        *sum += line.len();
        Some(*sum)
    });
    let fitting = sums.take_while(|sum| *sum <= MAX_PIECE).count();
    let more = lines.drain(fitting..).len();
    lines.extend((more > 0).then(|| format!("and {more} more")));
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

/// Whether a path is `top`, or beneath it.
fn lies_in(path: &[u8], top: &[u8]) -> bool {
    path == top || folders_above(path).any(|it| it == top)
}
