//! Exports as files: a full snapshot, or an increment to an earlier one.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::Path;
use std::sync::mpsc;
use std::thread;

use serde::{Deserialize, Serialize};

use crate::envelope;
use crate::export::{CHUNK, LAST, is_last};
use crate::image::Source;
use crate::{Error, Export, Image};

const MAGIC: &[u8] = b"understudy snapshot\n";
/// Enough to keep several threads busy, and the reader as long with the next.
const CHUNKS_AT_ONCE: usize = 64;
/// A smaller file is read in less time than a new thread may wait for a busy core.
const WORTH_A_THREAD: u64 = 16 << 20;

pub fn write(path: &Path, export: Export) -> Result<(), Error> {
    let written = File::create(path).map_err(Error::from).and_then(|mut file| write_to(&mut file, export));
    written.map_err(|cause| in_file(path, cause))
}

pub fn write_to(into: &mut impl Write, mut export: Export) -> Result<(), Error> {
    into.write_all(MAGIC)?;
    export.try_for_each(|chunk| write_sized(into, &chunk))?;
    export.finish()
}

/// Where a full snapshot's chunks end. Their envelopes differ in each snapshot, even if their contents don't.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Seams {
    lengths: Vec<usize>,
    index: u64,
}

/// Writes only the contents of a full snapshot's chunks. The caller checks what was read.
pub(crate) fn take_apart(from: &mut impl Read, contents: &mut dyn Write) -> Result<Seams, Error> {
    if read_exactly(from, MAGIC.len())? != MAGIC {
        return Err(Error::Damaged("it is not a snapshot"));
    }
    let mut lengths = Vec::new();
    loop {
        let chunk = read_sized(from)?;
        let ([_, index, ..], body) = CHUNK.unseal(&chunk)?;
        contents.write_all(body)?;
        lengths.push(body.len());
        if is_last(&chunk) {
            return Ok(Seams { lengths, index });
        }
    }
}

/// The very snapshot that was [taken apart](take_apart).
pub fn rejoin(mut contents: Box<dyn Read + Send>, Seams { lengths, index }: Seams) -> impl Read + Send {
    let (mut lengths, mut previous) = (lengths.into_iter(), 0);
    MAGIC.chain(Pieces::new(move || {
        let Some(length) = lengths.next() else { return Ok(None) };
        let (mut chunk, mut sized) = (CHUNK.begin(0), Vec::new());
        chunk.extend(read_exactly(&mut contents, length).map_err(io::Error::other)?);
        let chunk = CHUNK.seal(chunk, [0, index, previous, if lengths.len() == 0 { LAST } else { 0 }]);
        previous = envelope::checksum(&chunk);
        write_sized(&mut sized, &chunk).map(|()| Some(sized))
    }))
}

/// Reads what a function gives, until that is nothing.
pub struct Pieces<F> {
    next: F,
    piece: io::Cursor<Vec<u8>>,
}

impl<F: FnMut() -> io::Result<Option<Vec<u8>>>> Pieces<F> {
    pub fn new(next: F) -> Self {
        Self { next, piece: io::Cursor::default() }
    }
}

impl<F: FnMut() -> io::Result<Option<Vec<u8>>>> Read for Pieces<F> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.piece.fill_buf()?.is_empty() {
            let Some(piece) = (self.next)()? else { return Ok(0) };
            self.piece = io::Cursor::new(piece);
        }
        self.piece.read(into)
    }
}

/// Loads a full snapshot, and then each increment.
pub fn load(chain: &[impl AsRef<Path>]) -> Result<Image, Error> {
    let mut image = Image::new()?;
    chain.iter().try_for_each(|path| load_into(&mut image, path.as_ref()))?;
    Ok(image)
}

/// Brings an image up to a snapshot. After an error it is as it was.
pub fn load_into(image: &mut Image, path: &Path) -> Result<(), Error> {
    let mut load = || {
        let mut file = BufReader::new(File::open(path)?);
        let is_small = file.get_ref().metadata()?.len() < WORTH_A_THREAD;
        if read_exactly(&mut file, MAGIC.len())? != MAGIC {
            return Err(Error::Damaged("it is not a snapshot"));
        }
        match is_small {
            true => import_all(std::iter::repeat_with(|| read_sized(&mut file)), Source::Export, image),
            false => read_chunks(&mut file, Source::Export, image),
        }
    };
    load().map_err(|cause| in_file(path, cause))
}

/// Brings an image up to an export, without the cost of being able to go back: after an error it is of no more use.
pub fn advance(image: &mut Image, chunks: impl Iterator<Item = Vec<u8>>) -> Result<(), Error> {
    let cut_off = Err(Error::Damaged("it ends too soon"));
    import_all(chunks.map(Ok).chain([cut_off]), Source::Checkpoint { is_last: true }, image)
}

/// What a chunk says of its export.
pub struct Span {
    pub since: u64,
    pub index: u64,
    pub is_last: bool,
}

/// Fails unless the chunk is as it was made.
pub fn span_of(chunk: &[u8]) -> Result<Span, Error> {
    let ([since, index, ..], _) = CHUNK.unseal(chunk)?;
    Ok(Span { since, index, is_last: is_last(chunk) })
}

fn in_file(path: &Path, cause: Error) -> Error {
    Error::Snapshot { path: path.to_owned(), cause: Box::new(cause) }
}

/// Writes a length, and then that many bytes.
pub fn write_sized(to: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    to.write_all(&(bytes.len() as u32).to_le_bytes())?;
    to.write_all(bytes)
}

/// Another thread reads, so that the disk and the image don't wait for each other.
pub(crate) fn read_chunks(
    from: &mut (impl Read + Send),
    source: Source,
    image: &mut Image,
) -> Result<(), Error> {
    thread::scope(|scope| {
        let (sender, chunks) = mpsc::sync_channel(CHUNKS_AT_ONCE);
        thread::Builder::new().name("read-ahead".into()).spawn_scoped(scope, move || {
            let mut chunk = read_sized(from);
            while let (true, Ok(())) = (chunk.as_ref().is_ok_and(|it| !is_last(it)), sender.send(chunk)) {
                chunk = read_sized(from);
            }
        })?;
        import_all(chunks.into_iter(), source, image)
    })
}

fn import_all(
    chunks: impl Iterator<Item = Result<Vec<u8>, Error>>,
    source: Source,
    image: &mut Image,
) -> Result<(), Error> {
    let mut batch = Vec::new();
    for chunk in chunks {
        let chunk = chunk.inspect_err(|_| image.abandon_import())?;
        let is_due = is_last(&chunk) || batch.len() + 1 == CHUNKS_AT_ONCE;
        batch.push(chunk);
        if !is_due {
            continue;
        }
        if image.import_from(source, &std::mem::take(&mut batch))?.is_some() {
            return Ok(());
        }
        image.await_disk()?;
    }
    unreachable!("the last chunk ends the import, one way or the other")
}

/// Reads a length, and then that many bytes.
pub fn read_sized(from: &mut impl Read) -> Result<Vec<u8>, Error> {
    let len = read_exactly(from, 4)?.try_into().map(u32::from_le_bytes).expect("four bytes were read");
    read_exactly(from, len as usize)
}

/// Doesn't trust `len` with an allocation.
pub(crate) fn read_exactly(from: &mut impl Read, len: usize) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::with_capacity(len.min(1 << 20));
    from.take(len as u64).read_to_end(&mut bytes)?;
    (bytes.len() == len).then_some(bytes).ok_or(Error::Damaged("it ends too soon"))
}
