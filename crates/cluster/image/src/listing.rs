//! A program's list of files, kept as one more blob.
//!
//! An image can have any number of files, and a spec goes through etcd and is saved with every placement.

use std::collections::BTreeSet;
use std::io::Read;

use anyhow::{Context, Result};
use model::{CopiedFile, ProgramSpec};
use state::ContentHash;

use crate::BlobStore;

/// Moves `copies`, and after them their `hard_links`, into `blobs`.
pub fn stow(mut program: ProgramSpec, blobs: &BlobStore) -> Result<ProgramSpec> {
    if !program.copies.is_empty() {
        let mut listing = postcard::to_stdvec(&std::mem::take(&mut program.copies))?;
        if program.whole_base || !program.hard_links.is_empty() {
            listing = postcard::to_extend(&std::mem::take(&mut program.hard_links), listing)?;
        }
        program.listing = Some(blobs.ingest(&listing[..], None).context("can't store the list of files")?.0);
    }
    Ok(program)
}

/// The program with its `copies` again.
pub fn unstow(program: &ProgramSpec, blobs: &BlobStore) -> Result<ProgramSpec> {
    let Some(listing) = program.listing else { return Ok(program.clone()) };
    let (copies, hard_links) = read(listing, blobs)?;
    Ok(ProgramSpec { copies, hard_links: hard_links.unwrap_or_default(), ..program.clone() })
}

type HardLinks = Vec<Vec<String>>;

/// Release 0.1 listed no hard links.
fn read(listing: ContentHash, blobs: &BlobStore) -> Result<(Vec<CopiedFile>, Option<HardLinks>)> {
    let mut bytes = Vec::new();
    let read = blobs.open_blob(listing).and_then(|mut file| file.read_to_end(&mut bytes));
    read.context("can't read the list of files")?;
    let (copies, rest) = postcard::take_from_bytes(&bytes)?;
    Ok((copies, (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?))
}

/// Whether two programs' files differ in nothing but their times, which each checkout or download makes anew.
pub fn have_same_files(one: &ProgramSpec, other: &ProgramSpec, blobs: &BlobStore) -> Result<bool> {
    let timeless = |program: &ProgramSpec| -> Result<(Vec<_>, _)> {
        let (copies, links) =
            program.listing.map_or(Ok((program.copies.clone(), None)), |it| read(it, blobs))?;
        let copies = copies.into_iter().map(|file| CopiedFile { modified: 0, ..file });
        Ok((copies.collect(), links.map(BTreeSet::from_iter)))
    };
    let ((files, links), (other_files, other_links)) = (timeless(one)?, timeless(other)?);
    Ok(files == other_files && links.zip(other_links).is_none_or(|(one, other)| one == other))
}
