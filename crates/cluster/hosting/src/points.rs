//! A *point*: one committed state of a service, as a backup sends it to the archive.
//!
//! ```text
//! the cover, the needs unless the archive has them, and an export's chunks: each after its length, and compressed
//! ```

use std::io::{self, Read, Write};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use image::snapshot::{Pieces, Span, read_sized, span_of, write_sized};
use image::{Blob, Export};
use model::{ProgramState, ServiceSpec};
use serde::{Deserialize, Serialize};
use state::{ContentHash, StateVersion};
use wire::witness::Position;

const LARGEST_PIECE: usize = 64 << 20;
/// A backup reads the whole state for one.
pub const TIME_FOR_A_DIGEST: Duration = Duration::from_secs(60);
const BETWEEN_SIGNS: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Request {
    /// A replica that is behind this refuses.
    pub at_least: Position,
    pub last: Option<Last>,
    pub wants_digest: bool,
    /// A backup whose copy is younger than the last point refuses, since its step would have the whole state.
    pub is_choosy: bool,
    /// Whether empty pieces may come before the cover. Release 0.4 waits for a digest in silence.
    #[serde(default)]
    pub takes_signs_of_life: bool,
    /// The standby that asks, unless the cluster's own archive does. The node fills it in, from the caller's certificate.
    #[serde(default)]
    pub site: Option<model::SiteName>,
}

/// What the archive has already.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Last {
    pub position: Position,
    pub needs: Option<ContentHash>,
    /// The hash of its list of [claimed](Cover::claimed) files.
    #[serde(default)]
    pub claimed: Option<ContentHash>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cover {
    pub position: Position,
    /// Otherwise it has only what changed after the [last](Request::last) point.
    pub is_whole: bool,
    /// The hash of its [`Needs`].
    pub needs: ContentHash,
    /// Of the whole state. That takes a pass over it, so few points have one.
    pub digest: Option<u64>,
    /// The system files that the program has made its own, and that the image doesn't need yet, unless the archive has
    /// that list. Release 0.4 sends it only with a digest.
    pub claimed: Option<Vec<ContentHash>>,
    /// One of those that this replica could not read.
    #[serde(default)]
    pub lacks: Option<String>,
    /// Of the operator's changes, the last that has been carried out.
    pub revision: u64,
    pub program: ProgramState,
    /// A program that is crashing, or waits to be restarted, still counts as running there.
    pub is_ending: bool,
}

/// What it takes besides an image to go on from a point. It seldom changes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Needs {
    pub spec: ServiceSpec,
    pub state_version: StateVersion,
    pub tree: Option<ContentHash>,
    /// The export leaves these out, or each step would name them all.
    pub blobs: Vec<ContentHash>,
}

impl Needs {
    pub fn encode(&self) -> (ContentHash, Vec<u8>) {
        encode_list(self)
    }
}

/// As the archive keeps it, with the hash that names it there.
pub fn encode_list(list: &impl Serialize) -> (ContentHash, Vec<u8>) {
    let bytes = serde_json::to_vec(list).expect("plain data serializes");
    (ContentHash(blake3::hash(&bytes).into()), bytes)
}

/// Base files in one stream, each after its length. One is opened only when its turn has come.
pub fn join_blobs(mut blobs: impl Iterator<Item = io::Result<Blob>> + Send) -> impl Read + Send {
    const PIECE: u64 = 256 << 10;
    let mut current = None::<Blob>;
    Pieces::new(move || {
        let mut piece = Vec::new();
        while let room @ 1.. = PIECE.saturating_sub(piece.len() as u64) {
            if current.as_mut().map_or(Ok(0), |it| it.take(room).read_to_end(&mut piece))? == 0 {
                let Some(next) = blobs.next().transpose()? else { break };
                piece.extend(current.insert(next).size().to_le_bytes());
            }
        }
        Ok(Some(piece).filter(|it| !it.is_empty()))
    })
}

/// The next of those.
pub fn next_blob(mut stream: impl Read) -> io::Result<impl Read> {
    let mut length = [0; 8];
    stream.read_exact(&mut length).map(|()| stream.take(u64::from_le_bytes(length)))
}

/// Sends empty pieces while `work` takes its time on another thread, but not for ever: that may be stuck.
pub fn with_signs_of_life<T: Send>(into: &mut impl Write, work: impl FnOnce() -> T + Send) -> Result<T> {
    let (done, outcome) = mpsc::channel();
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, move || drop(done.send(work())))?;
        for _ in 0..TIME_FOR_A_DIGEST.as_millis() / BETWEEN_SIGNS.as_millis() {
            match outcome.recv_timeout(BETWEEN_SIGNS) {
                Ok(outcome) => return Ok(outcome),
                Err(_) => write_piece(into, &[])?,
            }
        }
        bail!("its digest takes too long")
    })
}

fn write_piece(into: &mut impl Write, piece: &[u8]) -> io::Result<()> {
    write_sized(into, &lz4_flex::compress_prepend_size(piece))
}

pub fn write(mut into: impl Write, cover: &Cover, needs: Option<&[u8]>, mut export: Export) -> Result<()> {
    let mut push = |piece: &[u8]| write_piece(&mut into, piece);
    push(&serde_json::to_vec(cover)?)?;
    push(needs.unwrap_or_default())?;
    export.try_for_each(|chunk| push(&chunk))?;
    Ok(export.finish()?)
}

/// A point on its way in. Its sender may have been taken over.
pub struct Incoming<R> {
    pub cover: Cover,
    /// Encoded, if they have come.
    pub needs: Option<Vec<u8>>,
    since: u64,
    rest: Option<R>,
}

impl<R: Read> Incoming<R> {
    /// `last` is what was asked with.
    pub fn begin(mut from: R, last: Option<Last>) -> Result<Self> {
        let mut pieces = std::iter::repeat_with(|| read_piece(&mut from));
        let cover = pieces.find(|it| !it.as_ref().is_ok_and(Vec::is_empty)).expect("they never end")?;
        let cover: Cover = serde_json::from_slice(&cover)?;
        let needs = Some(read_piece(&mut from)?).filter(|bytes| !bytes.is_empty());
        let hash = needs.as_ref().map(|bytes| ContentHash(blake3::hash(bytes).into()));
        ensure!(hash.or(last.and_then(|it| it.needs)) == Some(cover.needs), "the point lacks its needs");
        let since =
            if cover.is_whole { 0 } else { last.context("the point follows nothing")?.position.index };
        Ok(Self { cover, needs, since, rest: Some(from) })
    }

    pub fn next_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        let Some(rest) = &mut self.rest else { return Ok(None) };
        let chunk = read_piece(rest)?;
        let Span { since, index, is_last } = span_of(&chunk)?;
        ensure!((since, index) == (self.since, self.cover.position.index), "a chunk is another point's");
        self.rest.take_if(|_| is_last);
        Ok(Some(chunk))
    }
}

fn read_piece(from: &mut impl Read) -> Result<Vec<u8>> {
    let packed = read_sized(&mut from.take(2 * LARGEST_PIECE as u64)).context("the point broke off")?;
    let (length, packed) = lz4_flex::block::uncompressed_size(&packed).map_err(io::Error::other)?;
    ensure!(length <= LARGEST_PIECE, "a piece of {length} bytes is too large");
    Ok(lz4_flex::decompress(packed, length)?)
}

#[cfg(test)]
mod tests {
    use image::{BlobStore, Image};

    use super::*;

    #[test]
    fn a_backup_is_heard_while_it_makes_a_digest() {
        let (mut from, mut into) = io::pipe().unwrap();
        let (mut sent, image) = (Vec::new(), Image::new().unwrap());
        let hear_twice = || [(); 2].map(|()| read_piece(&mut from).unwrap());
        with_signs_of_life(&mut into, hear_twice)
            .unwrap()
            .iter()
            .for_each(|it| write_piece(&mut sent, it).unwrap());
        let (needs, encoded) = encode_list(&());
        let (position, program) = (Position { term: wire::Term(1), index: 0 }, ProgramState::Starting);
        let (digest, claimed, lacks) = (Some(7), None, None);
        let cover = Cover {
            position,
            is_whole: true,
            needs,
            digest,
            claimed,
            lacks,
            revision: 0,
            program,
            is_ending: false,
        };
        write(&mut sent, &cover, Some(&encoded), image.export(0)).unwrap();
        assert_eq!(Incoming::begin(&sent[..], None).unwrap().cover.digest, digest);
    }

    #[test]
    fn base_files_of_any_size_come_apart_as_they_were_joined() {
        let folder = tempfile::tempdir().unwrap();
        let (store, all) = (
            BlobStore::open(folder.path()).unwrap(),
            [0, 1, (256 << 10) - 25, 600_000, 3].map(|it| vec![7; it]),
        );
        let mut stream = join_blobs(all.iter().map(|it| store.open_blob(store.ingest(&it[..], None)?.0)));
        for contents in &all {
            let mut read = Vec::new();
            next_blob(&mut stream).unwrap().read_to_end(&mut read).unwrap();
            assert!(read == *contents);
        }
        assert!(next_blob(&mut stream).is_err());
    }
}
