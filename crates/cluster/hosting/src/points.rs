//! A *point*: one committed state of a service, as a backup sends it to the archive.
//!
//! ```text
//! the cover, the needs unless the archive has them, and an export's chunks: each after its length, and compressed
//! ```

use std::io::{self, Read, Write};

use anyhow::{Context, Result, ensure};
use image::Export;
use image::snapshot::{Span, read_sized, span_of, write_sized};
use model::{ProgramState, ServiceSpec};
use serde::{Deserialize, Serialize};
use state::{ContentHash, StateVersion};
use wire::witness::Position;

const LARGEST_PIECE: usize = 64 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Request {
    /// A replica that is behind this refuses.
    pub at_least: Position,
    pub last: Option<Last>,
    pub wants_digest: bool,
    /// A backup whose copy is younger than the last point refuses, since its step would have the whole state.
    pub is_choosy: bool,
    /// The standby that asks, unless the cluster's own archive does. The node fills it in, from the caller's certificate.
    #[serde(default)]
    pub site: Option<model::SiteName>,
}

/// What the archive has already.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Last {
    pub position: Position,
    pub needs: Option<ContentHash>,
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
    /// With a digest: the system files that the program has made its own, and that the image doesn't need yet.
    pub claimed: Option<Vec<ContentHash>>,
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
        let bytes = serde_json::to_vec(self).expect("plain data serializes");
        (ContentHash(blake3::hash(&bytes).into()), bytes)
    }
}

pub fn write(mut into: impl Write, cover: &Cover, needs: Option<&[u8]>, mut export: Export) -> Result<()> {
    let mut push = |piece: &[u8]| write_sized(&mut into, &lz4_flex::compress_prepend_size(piece));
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
        let cover: Cover = serde_json::from_slice(&read_piece(&mut from)?)?;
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
