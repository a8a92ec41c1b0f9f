//! Unix sockets that nothing holds but messages in one another.
//!
//! Such a cycle can only be cut off when one of its members loses a reference, so the search starts
//! there and covers only what that socket holds.

use std::collections::BTreeMap;

use super::Socket;
use super::inbox::Inbox;
use crate::Kernel;
use crate::call::Call;
use crate::file::{Body, FileId};

/// The inboxes that an open file keeps alive.
fn inboxes(kernel: &Kernel, file: FileId) -> impl Iterator<Item = Inbox> {
    let unix =
        if let Body::Socket(Socket::Unix(unix)) = kernel.files.open[file].body { Some(unix) } else { None };
    unix.into_iter().flat_map(|unix| unix.inboxes(kernel))
}

fn held_by(kernel: &Kernel, file: FileId) -> impl Iterator<Item = FileId> {
    inboxes(kernel, file).flat_map(|inbox| inbox.files(kernel))
}

impl Call<'_> {
    /// `suspect` has lost a reference, and has others.
    pub fn collect_garbage(&mut self, suspect: FileId) {
        let kernel = &*self.kernel;
        if held_by(kernel, suspect).next().is_none() {
            return;
        }
        // Everything that the suspect leads to, with how many of its references come from within.
        let mut inner_references = BTreeMap::from([(suspect, 0)]);
        let mut unvisited = vec![suspect];
        while let Some(holder) = unvisited.pop() {
            for file in held_by(kernel, holder) {
                unvisited.extend((!inner_references.contains_key(&file)).then_some(file));
                *inner_references.entry(file).or_default() += 1;
            }
        }
        let is_held_from_outside =
            |(file, inner): &(&FileId, &u32)| kernel.files.open[**file].references > **inner;
        let mut live: Vec<_> =
            inner_references.iter().filter(is_held_from_outside).map(|(file, _)| *file).collect();
        while let Some(file) = live.pop() {
            if inner_references.remove(&file).is_some() {
                live.extend(held_by(kernel, file));
            }
        }
        let garbage: Vec<_> = inner_references.into_keys().flat_map(|file| inboxes(kernel, file)).collect();
        Inbox::clear_all(self, garbage);
    }
}
