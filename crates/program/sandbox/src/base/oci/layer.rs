//! One layer of an image: a tar of additions and whiteouts.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Read, Write};

use flate2::bufread::GzDecoder;
use image::BlobStore;
use model::{CopiedContent, CopiedFile};
use tar::EntryType;

use super::ImageError;
use super::members::{self, Fields};
use super::sparse::Sparse;
use crate::base::attributes;
use crate::base::manifest::{Manifest, join};

/// Prefixes the name of something to remove.
const WHITEOUT: &str = ".wh.";
/// Stands in a directory whose earlier contents are removed.
const OPAQUE: &str = ".wh..wh..opq";

/// Holes are read as zeros, so a few bytes of a layer could otherwise take for ever.
const MOST_SPARSE_BYTES: u64 = 64 << 20;

/// Nor may compression: an image's layers unpack to at most this many times their size, and this much more.
const MOST_GROWTH: u64 = 20;
pub(super) const SPARE_BYTES: u64 = 2 << 30;

/// As on Linux. Links can make a few bytes of a layer into another copy of a path.
const LONGEST_PATH: usize = 4096;
/// What any member may cost beyond its contents: a block of the disk, or memory for two paths.
const MEMBER_BYTES: u64 = 2 * LONGEST_PATH as u64;

pub(super) enum Addition {
    File(CopiedFile),
    Fifo(CopiedFile),
    HardLink { path: String, target: String },
}

/// Those that have been applied.
#[derive(Default)]
pub(super) struct Layers {
    pub manifest: Manifest,
    /// A number for each path that a hard link has named, which the names of one file share.
    linked: BTreeMap<String, usize>,
    links_made: usize,
    /// The manifest has an empty file for each, so that later layers treat them as they do any other.
    fifos: BTreeSet<String>,
}

impl Layers {
    pub fn add(&mut self, addition: Addition) -> Result<(), ImageError> {
        let Self { manifest, linked, links_made, fifos } = self;
        let is_fifo = matches!(addition, Addition::Fifo(_));
        let (file, number) = match addition {
            Addition::File(file) | Addition::Fifo(file) => (file, None),
            Addition::HardLink { path, target } => {
                let target = locate(manifest, &target)?;
                let Some(original) = manifest.get(&target) else { return Err(ImageError::BadPath(target)) };
                *links_made += 1;
                (CopiedFile { path, ..original.clone() }, Some(*linked.entry(target).or_insert(*links_made)))
            }
        };
        let path = locate(manifest, &file.path)?;
        fifos.remove(&path);
        fifos.extend(is_fifo.then(|| path.clone()));
        linked.remove(&path);
        linked.extend(number.map(|number| (path.clone(), number)));
        manifest.insert(CopiedFile { path, ..file });
        Ok(())
    }

    pub fn take_fifos(&mut self) -> Vec<model::Fifo> {
        let take = |path: String| {
            let &CopiedFile { mode, uid, gid, .. } = self.manifest.get(&path)?;
            self.manifest.remove(&path);
            Some(model::Fifo { path, mode, owner: model::User { uid, gid } })
        };
        std::mem::take(&mut self.fifos).into_iter().filter_map(take).collect()
    }

    pub fn hard_links(&self) -> Vec<Vec<String>> {
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        for (path, file) in self.linked.iter().filter(|(path, _)| self.manifest.get(path).is_some()) {
            by_file.entry(file).or_default().push(path.clone());
        }
        by_file.into_values().filter(|names| names.len() > 1).collect()
    }
}

/// With the same limit as for an image's layers.
pub(super) fn unpack_into(packed: impl Read, into: &mut dyn Write) -> io::Result<()> {
    let room = Cell::new(SPARE_BYTES);
    let (mut plain, mut first) = (spending(decompress(earning(packed, &room))?, &room), Vec::new());
    plain.by_ref().take(size_of::<tar::Header>() as u64).read_to_end(&mut first)?;
    // GNU tar leaves most fields of a label empty, and the library refuses such a header.
    if first.len() < size_of::<tar::Header>() || !is_label(tar::Header::from_byte_slice(&first)) {
        into.write_all(&first)?;
    }
    io::copy(&mut plain, into).map(drop)
}

/// Whether it only names the volume, as after `tar --label`.
pub(super) fn is_label(header: &tar::Header) -> bool {
    header.entry_type() == EntryType::new(b'V')
}

fn earning(packed: impl Read, room: &Cell<u64>) -> impl Read {
    Metered(packed, |count| room.get().checked_add(count * MOST_GROWTH).map(|it| room.set(it)))
}

fn spending(unpacked: impl Read, room: &Cell<u64>) -> impl Read {
    Metered(unpacked, |count| room.get().checked_sub(count).map(|it| room.set(it)))
}

/// `room` is what the image may yet unpack to, without reading more.
pub(super) fn apply(
    layers: &mut Layers,
    layer: impl Read,
    room: &Cell<u64>,
    blobs: &BlobStore,
) -> Result<(), ImageError> {
    apply_again(layers, earning(layer, room), room, blobs)
}

/// For a layer that the image has named before. It is stored once, so only the first time earns room.
pub(super) fn apply_again(
    layers: &mut Layers,
    packed: impl Read,
    room: &Cell<u64>,
    blobs: &BlobStore,
) -> Result<(), ImageError> {
    let (manifest, unpacked) = (&mut layers.manifest, spending(decompress(packed)?, room));
    // Whiteouts hide only what is in lower layers, so additions wait until all are done.
    let (mut additions, mut sparse_bytes) = (Vec::new(), 0u64);
    let (mut added, mut whiteouts) = (BTreeSet::new(), Vec::new());
    members::for_each(unpacked, |entry, fields| {
        let member = Member::of(entry, fields)?;
        let (path, holes) = (member.path.clone(), member.holes()?);
        sparse_bytes = sparse_bytes.saturating_add(holes);
        if sparse_bytes > MOST_SPARSE_BYTES {
            return Err(ImageError::Sparse(path));
        }
        let cost = MEMBER_BYTES + holes;
        room.set(room.get().checked_sub(cost).ok_or_else(too_large)?);
        match split(manifest, &path)?.1 {
            "" => {}
            name if name.starts_with(WHITEOUT) => whiteouts.push(path),
            _ => {
                added.insert(path);
                additions.extend(member.read(blobs)?);
            }
        }
        Ok(())
    })?;
    for path in whiteouts {
        // What is behind a link that this layer replaces is not in the whiteout's folder.
        let is_link = |file: &CopiedFile| matches!(file.content, CopiedContent::Symlink { .. });
        let mut replaced =
            path.match_indices('/').map(|(end, _)| &path[..end]).filter(|it| added.contains(*it));
        if replaced
            .any(|folder| locate(manifest, folder).is_ok_and(|it| manifest.get(&it).is_some_and(is_link)))
        {
            continue;
        }
        match split(manifest, &path)? {
            (directory, OPAQUE) => manifest.empty(&directory),
            (directory, name) => manifest.remove(&join(&directory, &name[WHITEOUT.len()..])),
        }
    }
    additions.into_iter().try_for_each(|addition| layers.add(addition))
}

fn too_large() -> io::Error {
    io::Error::other(format!(
        "the image unpacks to over {MOST_GROWTH} times its size and {} GiB: store it uncompressed",
        SPARE_BYTES >> 30
    ))
}

/// Tells how much is read, and fails if that is too much.
pub(super) struct Metered<R, F>(pub R, pub F);

impl<R: Read, F: Fn(u64) -> Option<()>> Read for Metered<R, F> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(into)?;
        self.1(count as u64).map(|()| count).ok_or_else(too_large)
    }
}

/// Reads one member after another. The library's own reader takes the zeros that fill a last block for a damaged one.
struct Gzip<R>(Option<GzDecoder<R>>);

impl<R: BufRead> Read for Gzip<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let count = member.read(into)?;
            if count > 0 || into.is_empty() {
                return Ok(count);
            }
            let has_more = skip_zeros(member.get_mut())?;
            self.0 = self.0.take().filter(|_| has_more).map(|ended| GzDecoder::new(ended.into_inner()));
        }
        Ok(0)
    }
}

/// Returns whether anything else follows.
fn skip_zeros(rest: &mut impl BufRead) -> io::Result<bool> {
    loop {
        let bytes = rest.fill_buf()?;
        match bytes.iter().take_while(|&&byte| byte == 0).count() {
            0 => return Ok(!bytes.is_empty()),
            zeros => rest.consume(zeros),
        }
    }
}

fn decompress<'a>(layer: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let mut layer = BufReader::new(layer);
    Ok(match layer.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(Gzip(Some(GzDecoder::new(layer)))),
        // The second is a frame to skip, which `pzstd` begins with.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(zstd::Decoder::with_buffer(layer)?)
        }
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Box::new(lzma_rust2::XzReader::new(layer, true)),
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', ..] => {
            return Err(io::Error::other(
                "it is packed by bzip2, which is not read: name it as <(bzcat FILE)",
            ));
        }
        _ => Box::new(layer),
    })
}

/// One of an archive's, with the name and the size that it has when unpacked.
pub(super) struct Member<'a, R: Read> {
    pub entry: tar::Entry<'a, R>,
    pub path: String,
    pub fields: Fields,
    sparse: Option<Sparse>,
}

impl<'a, R: Read> Member<'a, R> {
    pub fn of(entry: tar::Entry<'a, R>, fields: Fields) -> Result<Self, ImageError> {
        let is_plain = matches!(entry.header().entry_type(), EntryType::Regular);
        let sparse = if is_plain { Sparse::of(&fields)? } else { None };
        let name = sparse.as_ref().and_then(|it| it.name.as_deref()).or(fields.get("path"));
        let path = confine(name.unwrap_or(&entry.path_bytes()))?;
        Ok(Self { entry, path, fields, sparse })
    }

    /// How many more bytes it has than the archive stores.
    pub fn holes(&self) -> io::Result<u64> {
        Ok(match (&self.sparse, self.entry.header()) {
            (Some(sparse), _) => sparse.size.saturating_sub(self.entry.size()),
            (None, header) if header.entry_type().is_gnu_sparse() => {
                self.entry.size().saturating_sub(header.entry_size()?)
            }
            (None, _) => 0,
        })
    }

    /// `tar --listed-incremental` has a kind of its own for them, and old archives only a last slash.
    pub fn is_folder(&self) -> bool {
        let kind = self.entry.header().entry_type();
        kind.is_dir()
            || kind == EntryType::new(b'D')
            || kind.is_file() && self.fields.get("path").unwrap_or(&self.entry.path_bytes()).ends_with(b"/")
    }

    /// Devices are left out: the sandbox has its own.
    pub fn read(self, blobs: &BlobStore) -> Result<Option<Addition>, ImageError> {
        let (is_folder, Self { mut entry, path, fields, sparse }) = (self.is_folder(), self);
        let link = fields
            .get("linkpath")
            .map(Into::into)
            .or(entry.link_name_bytes())
            .unwrap_or_default()
            .into_owned();
        let content = match entry.header().entry_type() {
            _ if is_folder => CopiedContent::Directory,
            EntryType::Symlink => CopiedContent::Symlink { target: text(&link)? },
            EntryType::Link => return Ok(Some(Addition::HardLink { path, target: confine(&link)? })),
            EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse | EntryType::Fifo => {
                let (hash, size) = match sparse {
                    Some(sparse) => blobs.ingest(sparse.fill(&mut entry)?, None)?,
                    None => blobs.ingest(&mut entry, None)?,
                };
                CopiedContent::File { hash, size }
            }
            _ => return Ok(None),
        };
        let header = entry.header();
        let addition = if header.entry_type() == EntryType::Fifo { Addition::Fifo } else { Addition::File };
        let mut mode = header.mode()? & 0o7777;
        fields.iter().for_each(|(key, value)| _ = attributes::drop_field(key, value, &mut mode));
        Ok(Some(addition(CopiedFile {
            is_from_image: true,
            path,
            mode,
            uid: fields.number("uid").or(header.uid().ok()).unwrap_or(0) as u32,
            gid: fields.number("gid").or(header.gid().ok()).unwrap_or(0) as u32,
            modified: fields
                .modified()
                .unwrap_or(crate::base::nanoseconds(header.mtime().unwrap_or(0) as i64, 0)),
            content,
        })))
    }
}

/// A member's name as an absolute path. One that climbs is refused.
pub(super) fn confine(name: &[u8]) -> Result<String, ImageError> {
    let name = text(name)?;
    let mut parts = name.split('/').filter(|part| !matches!(*part, "" | "."));
    parts.try_fold("/".to_owned(), |path, part| match part {
        ".." => Err(ImageError::BadPath(name.to_owned())),
        _ => Ok(join(&path, part)),
    })
}

/// A path's directory, with the image's own links resolved inside the image, and its last name.
fn split<'a>(manifest: &Manifest, path: &'a str) -> Result<(String, &'a str), ImageError> {
    let (directory, name) = path.rsplit_once('/').unwrap_or(("", path));
    let directory = manifest.resolve(directory, |_| None).filter(|it| it.len() + name.len() < LONGEST_PATH);
    Ok((directory.ok_or_else(|| ImageError::BadPath(path.to_owned()))?, name))
}

fn locate(manifest: &Manifest, path: &str) -> Result<String, ImageError> {
    split(manifest, path).map(|(directory, name)| join(&directory, name))
}

fn text(name: &[u8]) -> Result<String, ImageError> {
    let text = model::path_text::from_bytes(&name[..name.len().min(LONGEST_PATH)]);
    if name.len() < LONGEST_PATH { Ok(text) } else { Err(ImageError::BadPath(text)) }
}

#[cfg(test)]
mod tests {
    use tar::EntryType::{Directory, Link, Regular, Symlink};

    use super::*;

    /// Gives each header its checksum, which no fuzzer would find.
    fn mend_checksums(layer: &mut [u8]) {
        for block in layer.chunks_exact_mut(512).filter(|block| block[257..262] == *b"ustar") {
            let mut header = tar::Header::from_byte_slice(block).clone();
            header.set_cksum();
            block.copy_from_slice(header.as_bytes());
        }
    }

    #[test]
    fn a_sparse_file_is_not_blown_up_without_limit() {
        let folder = tempfile::tempdir().unwrap();
        let room = Cell::new(SPARE_BYTES);
        let apply_hole = |size| {
            let mut header = tar::Header::new_gnu();
            header.set_path("hole").unwrap();
            header.set_entry_type(EntryType::GNUSparse);
            header.set_mode(0o644);
            header.set_size(0);
            let gnu = header.as_gnu_mut().unwrap();
            gnu.set_real_size(size);
            gnu.sparse[0].set_offset(size);
            gnu.sparse[0].set_length(0);
            header.set_cksum();
            let blobs = BlobStore::open(folder.path()).unwrap();
            apply(&mut Layers::default(), &header.as_bytes()[..], &room, &blobs)
        };
        apply_hole(1 << 20).unwrap();
        assert!(matches!(apply_hole(MOST_SPARSE_BYTES + 1), Err(ImageError::Sparse(_))));
        // Nor by being spread over many layers.
        room.set(5 << 19);
        assert_eq!([(); 3].map(|()| apply_hole(1 << 20).is_ok()), [true, true, false]);
    }

    #[test]
    fn a_layer_that_is_named_again_earns_no_more_room() {
        let folder = tempfile::tempdir().unwrap();
        let (blobs, mut plain) = (BlobStore::open(folder.path()).unwrap(), Vec::new());
        let packed = crate::base::tests::layer(&[(Regular, "same", &"a".repeat(1 << 16))]);
        decompress(&packed[..]).unwrap().read_to_end(&mut plain).unwrap();
        let room = Cell::new(1 << 20);
        apply_again(&mut Layers::default(), &plain[..], &room, &blobs).unwrap();
        // Nor does it come free: a link that has changed meanwhile puts its members somewhere else.
        assert!(room.get() <= (1 << 20) - (1 << 16) - MEMBER_BYTES);
    }

    #[test]
    fn links_do_not_multiply_a_layers_names_without_limit() {
        let folder = tempfile::tempdir().unwrap();
        let blobs = BlobStore::open(folder.path()).unwrap();
        let apply = |layer: &[u8]| apply(&mut Layers::default(), layer, &Cell::new(1 << 20), &blobs);
        let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
        header.set_entry_type(Symlink);
        header.set_mode(0o777);
        header.set_size(0);
        archive.append_link(&mut header, "far", "x".repeat(100_000)).unwrap();
        assert!(matches!(apply(&archive.into_inner().unwrap()), Err(ImageError::BadPath(_))));
        assert!(apply(&crate::base::tests::layer(&[(Directory, "a", ""); 1000])).is_err());
    }

    #[test]
    fn a_compressed_layer_is_not_blown_up_without_limit() {
        let folder = tempfile::tempdir().unwrap();
        let (blobs, mut plain) = (BlobStore::open(folder.path()).unwrap(), Vec::new());
        let packed = crate::base::tests::layer(&[(Regular, "same", &"a".repeat(8 << 20))]);
        decompress(&packed[..]).unwrap().read_to_end(&mut plain).unwrap();
        let apply = |layer: &[u8]| apply(&mut Layers::default(), layer, &Cell::new(1 << 20), &blobs);
        apply(&plain).unwrap();
        assert!(apply(&packed).unwrap_err().to_string().contains("store it uncompressed"));
    }

    #[test]
    fn fuzz_image_layers() {
        let example = crate::base::tests::layer(&[
            (Directory, "a", ""),
            (Regular, "a/b", "text"),
            (Symlink, "c", "a/../a"),
            (Link, "c/d", "a/b"),
            (Regular, "c/.wh.b", ""),
            (Regular, "a/.wh..wh..opq", ""),
        ]);
        let mut plain = Vec::new();
        decompress(&example[..]).unwrap().read_to_end(&mut plain).unwrap();
        fuzzing::fuzz("image_layers", &[example, plain], |input| {
            let folder = tempfile::tempdir().unwrap();
            let blobs = BlobStore::open(folder.path()).unwrap();
            let (mut layers, mut layer) = (Layers::default(), input.to_vec());
            mend_checksums(&mut layer);
            // The second time, it lies over its own files and links.
            let _ = (0..2).try_for_each(|_| apply(&mut layers, &layer[..], &SPARE_BYTES.into(), &blobs));
            for file in layers.manifest.into_files() {
                assert!(
                    file.path.starts_with('/') && !file.path.split('/').any(|it| it == ".."),
                    "{}",
                    file.path
                );
            }
        });
    }
}
