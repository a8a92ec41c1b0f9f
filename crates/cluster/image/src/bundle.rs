//! A whole service in one file, as `understudy export` writes it.
//!
//! ```text
//! MAGIC, the header's length and JSON, each blob's bytes, a snapshot, and a BLAKE3 hash of all that
//! ```

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Take, Write};

use anyhow::{Context, Result, ensure};
use model::{ProgramSpec, ServiceSpec};
use serde::{Deserialize, Serialize};
use state::{ContentHash, StateVersion};

use crate::snapshot::{self, Seams, read_exactly, read_sized, write_sized};
use crate::{BlobStore, Export, listing};

const MAGIC: &[u8] = b"understudy export 1\n";
const HASH: u64 = blake3::OUT_LEN as u64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Header {
    pub spec: ServiceSpec,
    /// The state is in this version, or an older one.
    pub state_version: StateVersion,
    /// Each with its length.
    pub blobs: Vec<(ContentHash, u64)>,
    /// The one of them that is the manifest of the system files which the program sees.
    #[serde(default)]
    pub tree: Option<ContentHash>,
}

pub fn write(
    into: impl Write,
    spec: ServiceSpec,
    first_tree: Option<ContentHash>,
    state_version: StateVersion,
    export: Export,
    store: &BlobStore,
) -> Result<()> {
    let with_length = |blob| Ok((blob, store.open_blob(blob)?.size()));
    let header = Header {
        tree: spec.program.tree.or(first_tree),
        spec,
        state_version,
        blobs: export.blobs().into_iter().map(with_length).collect::<io::Result<_>>()?,
    };
    require_named_blobs(&header, store).context("the export could not be imported")?;
    write_as(into, header, export, |blob| Ok(store.open_blob(blob)?))
}

/// `open` gives the contents of each blob that the header names.
pub fn write_as<R: Read>(
    into: impl Write,
    header: Header,
    export: Export,
    open: impl Fn(ContentHash) -> Result<R>,
) -> Result<()> {
    let mut into = Hashing(BufWriter::with_capacity(1 << 18, into), blake3::Hasher::new());
    into.write_all(MAGIC)?;
    write_sized(&mut into, &serde_json::to_vec(&header)?)?;
    for (blob, _) in header.blobs {
        io::copy(&mut open(blob)?, &mut into)?;
    }
    snapshot::write_to(&mut into, export)?;
    let Hashing(mut into, hasher) = into;
    into.write_all(hasher.finalize().as_bytes())?;
    Ok(into.flush()?)
}

/// Reads all of a file, and fails unless it is just what was written. Returns its length without the hash.
pub fn check(mut file: &File) -> Result<u64> {
    let mut magic = Vec::new();
    file.rewind().and_then(|()| file.take(MAGIC.len() as u64).read_to_end(&mut magic))?;
    ensure!(MAGIC.starts_with(&magic), "it is not an export, or is from a later release");
    let (length, mut hash) = (file.metadata()?.len().saturating_sub(HASH), Vec::new());
    file.rewind()?;
    let expected = blake3::Hasher::new().update_reader(file.take(length))?.finalize();
    file.read_to_end(&mut hash)?;
    ensure!(expected == hash[..], "it is damaged or cut off");
    Ok(length)
}

/// Checks a file, and puts its blobs in `store`. What is left of it is the snapshot.
pub fn open(mut file: File, store: &BlobStore) -> Result<(Header, Take<File>)> {
    let length = check(&file)?;
    file.rewind()?;
    let mut rest = file.take(length);
    Ok((read_head(&mut rest, store)?, rest))
}

/// Reads up to the snapshot, and puts the blobs in `store`.
pub fn read_head(mut from: &mut dyn Read, store: &BlobStore) -> Result<Header> {
    let (header, _) = read_header(&mut from)?;
    for &(blob, length) in &header.blobs {
        let bytes = (&mut *from).take(length);
        if store.contains(blob) {
            // Another export's file must not be had by naming it.
            ensure!(
                blake3::Hasher::new().update_reader(bytes)?.finalize() == blob.0,
                "a base file is damaged"
            );
        } else {
            store.ingest(bytes, Some(blob))?;
        }
    }
    // A replica wrote the spec, and nodes grant what a spec names: perhaps another service's secret.
    require_named_blobs(&header, store).map(|()| header)
}

/// Checks an export on its way into parts that change only as much as the service does: what [`read_head`] reads, and
/// what [`snapshot::rejoin`] does.
pub fn take_apart(from: &mut dyn Read, mut head: &mut dyn Write, state: &mut dyn Write) -> Result<Seams> {
    let mut from = Hashing(BufReader::with_capacity(1 << 18, from), blake3::Hasher::new());
    let (header, as_written) = read_header(&mut from)?;
    head.write_all(MAGIC).and_then(|()| write_sized(&mut head, &as_written))?;
    for (_, length) in header.blobs {
        io::copy(&mut from.by_ref().take(length), head)?;
    }
    let (seams, mut hash) = (snapshot::take_apart(&mut from, state)?, Vec::new());
    from.0.take(HASH + 1).read_to_end(&mut hash)?;
    ensure!(from.1.finalize() == hash[..], "the export is damaged or cut off");
    Ok(seams)
}

fn read_header(from: &mut impl Read) -> Result<(Header, Vec<u8>)> {
    ensure!(read_exactly(from, MAGIC.len())? == MAGIC, "it is not an export, or is from a later release");
    let bytes = read_sized(from)?;
    Ok((serde_json::from_slice(&bytes).context("it is from another release")?, bytes))
}

fn require_named_blobs(header: &Header, store: &BlobStore) -> Result<()> {
    let held = BTreeSet::from_iter(header.blobs.iter().map(|(blob, _)| *blob));
    let holds_all = |program: &ProgramSpec| program.blobs().all(|blob| held.contains(&blob));
    let program = &header.spec.program;
    ensure!(
        header.tree.iter().chain(&program.tree).all(|tree| held.contains(tree))
            && holds_all(program)
            && holds_all(&listing::unstow(program, store)?),
        "it names a file that it does not hold"
    );
    Ok(())
}

struct Hashing<W>(W, blake3::Hasher);

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into).inspect(|count| _ = self.1.update(&into[..*count]))
    }
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.0.write(bytes)?;
        self.1.update(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[cfg(test)]
mod tests {
    use model::{CopiedContent, CopiedFile};

    use super::*;
    use crate::Image;

    #[test]
    fn an_export_that_names_a_file_which_it_does_not_hold_is_refused() {
        let scratch = tempfile::tempdir().unwrap();
        let store = BlobStore::open(scratch.path()).unwrap();
        let (hash, size) = store.ingest(&b"a secret"[..], None).unwrap();
        let (path, content) = ("/secret".into(), CopiedContent::File { hash, size });
        let file =
            CopiedFile { path, mode: 0o644, uid: 0, gid: 0, modified: 0, content, is_from_image: false };
        let plain = ProgramSpec { copies: vec![file], ..ProgramSpec::default() };
        let stowed = listing::stow(plain.clone(), &store).unwrap();
        let is_taken = |program: &ProgramSpec, held: &[ContentHash]| {
            let (mut image, file) = (Image::new().unwrap(), tempfile::tempfile().unwrap());
            held.iter().for_each(|blob| image.need_blob(*blob));
            image.cut(1);
            image.settle(1);
            let spec = ServiceSpec { program: program.clone(), ..ServiceSpec::default() };
            let is_written =
                write(io::sink(), spec.clone(), None, StateVersion(1), image.export(0), &store).is_ok();
            let blobs = held.iter().map(|blob| (*blob, store.open_blob(*blob).unwrap().size())).collect();
            write_as(
                &file,
                Header { spec, state_version: StateVersion(1), blobs, tree: None },
                image.export(0),
                |blob| Ok(store.open_blob(blob)?),
            )
            .unwrap();
            assert_eq!(open(file, &store).is_ok(), is_written);
            is_written
        };
        let list = stowed.listing.unwrap();
        assert!(is_taken(&plain, &[hash]) && is_taken(&stowed, &[list, hash]));
        assert!(!is_taken(&plain, &[]) && !is_taken(&stowed, &[list]) && !is_taken(&stowed, &[hash]));
    }
}
