//! A program's list of files, kept as one more blob.
//!
//! An image can have any number of files, and a spec goes through etcd and is saved with every placement.

use std::io::Read;

use anyhow::{Context, Result};
use model::{CopiedFile, ProgramSpec};

use crate::BlobStore;

/// Moves `copies`, and after them any `hard_links`, into `blobs`.
pub fn stow(mut program: ProgramSpec, blobs: &BlobStore) -> Result<ProgramSpec> {
    if !program.copies.is_empty() {
        let mut listing = postcard::to_stdvec(&std::mem::take(&mut program.copies))?;
        if !program.hard_links.is_empty() {
            listing = postcard::to_extend(&std::mem::take(&mut program.hard_links), listing)?;
        }
        program.listing = Some(blobs.ingest(&listing[..], None).context("can't store the list of files")?.0);
    }
    Ok(program)
}

/// The program with its `copies` again.
pub fn unstow(program: &ProgramSpec, blobs: &BlobStore) -> Result<ProgramSpec> {
    let Some(listing) = program.listing else { return Ok(program.clone()) };
    let mut bytes = Vec::new();
    let read = blobs.open_blob(listing).and_then(|mut file| file.read_to_end(&mut bytes));
    read.context("can't read the list of files")?;
    let (copies, rest) = postcard::take_from_bytes(&bytes)?;
    let hard_links = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? };
    Ok(ProgramSpec { copies, hard_links, ..program.clone() })
}

/// Whether two programs' files differ in nothing but their times, which each checkout or download makes anew.
pub fn have_same_files(one: &ProgramSpec, other: &ProgramSpec, blobs: &BlobStore) -> Result<bool> {
    let timeless = |program| -> Result<Vec<_>> {
        Ok(unstow(program, blobs)?
            .copies
            .into_iter()
            .map(|file| CopiedFile { modified: 0, ..file })
            .collect())
    };
    Ok(timeless(one)? == timeless(other)?)
}
