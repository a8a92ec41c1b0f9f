//! The files of a checkpoint: a whole image, and then *increments*, each with the lines of memory that changed after the
//! file before it. Each file is a header and an export, in which files' pages are only named.
//!
//! A file gets its name only once it is saved, so the chain is as long as its names go. Each whole image begins a new
//! *series*, and increments of any other are left over.

use std::io::ErrorKind;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::reader::Reader;
use super::{Mark, StoreError};
use crate::envelope::{self, Envelope};
use crate::image::{Horizon, Source, Unsaved};
use crate::{Error, Image, snapshot};

pub const WHOLE: &str = "checkpoint";
const INCREMENT: &str = "increment-";
const HEADER: Envelope<0> = Envelope(b'C');
const MISSING: Error = Error::Damaged("it is missing");
/// A restart opens each.
const MOST_INCREMENTS: u32 = 32;
/// A chain may outgrow a whole image by between these percentages, as its series has it. So services that
/// began together don't write their next whole images together.
const EXCESS: std::ops::Range<u64> = 25..75;

#[derive(Default, Serialize, Deserialize)]
pub struct Header {
    pub mark: Mark,
    pub meta: Option<Vec<u8>>,
    /// The log goes on from this batch.
    pub first_batch: u64,
    /// Every batch before this one was durable.
    pub next_batch: u64,
}

/// A file's place in its chain. A checkpoint of state version 1 has none, and is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    series: u64,
    number: u32,
}

impl Link {
    pub fn first_of_new_series() -> Self {
        Self { series: rand::random(), number: 0 }
    }

    pub fn next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }

    pub fn is_whole(self) -> bool {
        self.number == 0
    }

    pub fn name(self) -> String {
        if self.is_whole() {
            WHOLE.to_owned()
        } else {
            format!("{INCREMENT}{:x}-{}", self.series, self.number)
        }
    }

    fn named(name: &str) -> Option<Self> {
        let (series, number) = name.strip_prefix(INCREMENT)?.split_once('-')?;
        let link = Self { series: u64::from_str_radix(series, 16).ok()?, number: number.parse().ok()? };
        Some(link).filter(|link| link.name() == name)
    }

    /// How the file begins. One that `needs_next` says nothing by its header.
    pub fn seal(self, header: &Header, needs_next: bool) -> Vec<u8> {
        let mut bytes = HEADER.begin(0);
        envelope::push(&mut bytes, &(header, self, needs_next));
        HEADER.seal(bytes, [])
    }
}

#[derive(Clone, Copy)]
pub struct Chain {
    pub last: Link,
    /// Of all its files.
    pub bytes: u64,
    pub reaches: Horizon,
}

impl Chain {
    /// Whether the image knows what has changed since the chain's end. An export since 0 would be a whole one.
    pub fn leads_to(&self, unsaved: &Unsaved) -> bool {
        self.reaches == unsaved.follows && self.reaches.index > 0
    }

    /// The size of an increment, if that is better than a whole image. It looks at each page's stamp.
    pub fn increment_for(&self, unsaved: &Unsaved) -> Option<u64> {
        let excess = EXCESS.start + self.last.series % (EXCESS.end - EXCESS.start);
        let size =
            (self.last.number < MOST_INCREMENTS).then(|| unsaved.export.size_in_lines(self.reaches.index));
        size.filter(|size| self.bytes + size <= unsaved.whole_size + unsaved.whole_size / 100 * excess)
    }

    /// Reads all of it, and checks each chunk.
    pub fn check(&self, disk: &Disk) -> Result<(), StoreError> {
        (0..=self.last.number).map(|number| Link { number, ..self.last }).try_for_each(|link| {
            let (_, mut rest) = open_link(disk, link)?;
            let mut is_last = || Ok(snapshot::span_of(&snapshot::read_sized(&mut rest)?)?.is_last);
            while !is_last().map_err(|error| unreadable(disk, &link.name(), error))? {}
            Ok(())
        })
    }

    pub fn increments(self) -> impl Iterator<Item = String> {
        (1..=self.last.number).map(move |number| Link { number, ..self.last }.name())
    }

    pub fn is_of_one_series_with(&self, other: &Self) -> bool {
        self.last.series == other.last.series
    }
}

/// A folder's checkpoint, before it is loaded.
pub struct Found {
    /// Of the last file.
    pub header: Header,
    /// The names of increments that are of no more use.
    pub left_over: Vec<String>,
    /// What follows the headers of the whole image, and of the last increment if there is one.
    ends: Option<(Reader, Option<Reader>)>,
    last: Link,
}

/// False only if the folder is known to have none.
pub fn may_have_checkpoint(folder: &Path) -> bool {
    folder.join(WHOLE).try_exists().unwrap_or(true)
}

/// Where a file comes in its chain, if it is of one.
pub fn number_of(name: &str) -> Option<u32> {
    if name == WHOLE { Some(0) } else { Link::named(name).map(|link| link.number) }
}

/// About how many bytes there are to load.
pub fn size(disk: &Disk, names: &[String]) -> u64 {
    let files = names.iter().filter(|name| number_of(name).is_some());
    files.filter_map(|name| disk.path(name).metadata().ok()).map(|it| it.len()).sum()
}

/// `names` are all that the folder has.
pub fn find(disk: &Disk, names: &[String]) -> Result<Found, StoreError> {
    let increments = || names.iter().filter_map(|name| Link::named(name));
    if !names.iter().any(|name| name == WHOLE) {
        let left_over = increments().map(Link::name).collect();
        return Ok(Found { header: Header::default(), left_over, ends: None, last: Link::default() });
    }
    let (header, (first, needs_next), whole) = open(disk, WHOLE)?;
    let (own, others): (Vec<_>, Vec<_>) = increments().partition(|link| link.series == first.series);
    let last = own.into_iter().max_by_key(|link| link.number).unwrap_or(first);
    let (header, increment) = match last.is_whole() {
        true if needs_next => return Err(unreadable(disk, &first.next().name(), MISSING)),
        true => (header, None),
        false => open_link(disk, last).map(|(header, rest)| (header, Some(rest)))?,
    };
    let left_over = others.into_iter().map(Link::name).collect();
    Ok(Found { header, left_over, ends: Some((whole, increment)), last })
}

impl Found {
    /// Loads the chain into an empty image.
    pub fn load(&mut self, disk: &Disk, image: &mut Image) -> Result<Option<Chain>, StoreError> {
        let Some((whole, mut last_increment)) = self.ends.take() else { return Ok(None) };
        let (mut whole, mut bytes) = (Some(whole), 0);
        for link in (0..=self.last.number).map(|number| Link { number, ..self.last }) {
            let is_last = link == self.last;
            let opened = whole.take().or_else(|| last_increment.take_if(|_| is_last));
            let mut rest = opened.map_or_else(|| open_link(disk, link).map(|(_, rest)| rest), Ok)?;
            snapshot::read_chunks(&mut rest, Source::Checkpoint { is_last }, image)
                .map_err(|error| unreadable(disk, &link.name(), error))?;
            bytes += rest.size();
        }
        disk.keep_places(image.settled_files(), true);
        Ok(Some(Chain { last: self.last, bytes, reaches: image.horizon() }))
    }
}

fn open_link(disk: &Disk, wanted: Link) -> Result<(Header, Reader), StoreError> {
    match open(disk, &wanted.name())? {
        (header, (link, _), rest) if link == wanted => Ok((header, rest)),
        _ => Err(unreadable(disk, &wanted.name(), Error::Damaged("it belongs elsewhere"))),
    }
}

fn open(disk: &Disk, name: &str) -> Result<(Header, (Link, bool), Reader), StoreError> {
    let read = || {
        let mut reader = Reader::open(disk, name).map_err(|error| match error.kind() {
            ErrorKind::NotFound => MISSING,
            _ => error.into(),
        })?;
        let sealed = snapshot::read_sized(&mut reader)?;
        let (_, body) = HEADER.unseal(&sealed)?;
        let (header, rest) =
            postcard::take_from_bytes(body).map_err(|_| Error::Damaged("it has no header"))?;
        Ok((header, envelope::items(rest).next().transpose()?.unwrap_or_default(), reader))
    };
    read().map_err(|error| unreadable(disk, name, error))
}

pub fn unreadable(disk: &Disk, name: &str, error: Error) -> StoreError {
    match error {
        Error::Io(error) => StoreError::of_reading(&disk.path(name), error),
        Error::Unread(cause) => StoreError::Unread(cause),
        error => StoreError::Corrupt(format!("{}: {error}", disk.path(name).display())),
    }
}
