//! The members of a tar, each with the fields of its extended header.
//!
//! The library splits that header at line breaks, which names and ACLs may have, and ignores its times. So the header is
//! taken from the bytes that the library has read on its way to the member.

use std::cell::RefCell;
use std::io::{self, Read};

use super::ImageError;

pub(super) const BLOCK: usize = 512;
const LONGEST_HEADER: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Fields(Vec<u8>);

impl Fields {
    /// Each is `LENGTH KEY=VALUE` and a line break.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut header = &self.0[..];
        std::iter::from_fn(move || {
            let space = memchr::memchr(b' ', header)?;
            let record = header.split_off(..str::from_utf8(&header[..space]).ok()?.parse().ok()?)?;
            let pair = record.get(space + 1..)?.strip_suffix(b"\n")?;
            memchr::memchr(b'=', pair).map(|at| (&pair[..at], &pair[at + 1..]))
        })
    }

    pub fn get(&self, key: &str) -> Option<&[u8]> {
        self.iter().filter(|it| it.0 == key.as_bytes()).last().map(|it| it.1).filter(|it| !it.is_empty())
    }

    pub fn number(&self, key: &str) -> Option<u64> {
        str::from_utf8(self.get(key)?).ok()?.parse().ok()
    }

    /// In nanoseconds since 1970.
    pub fn modified(&self) -> Option<i64> {
        let text = str::from_utf8(self.get("mtime")?).ok()?;
        let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
        let fraction: i64 = format!("{fraction:0<9.9}").parse().ok()?;
        let sign = if text.starts_with('-') { -1 } else { 1 };
        Some(crate::base::nanoseconds(seconds.parse().ok()?, sign * fraction))
    }

    /// From what ends with a member's own header.
    fn before(passed: &[u8]) -> Option<Self> {
        (0..passed.len().checked_sub(BLOCK)?).step_by(BLOCK).skip(1).find_map(|room| {
            let (header, rest) = passed[passed.len().checked_sub(2 * BLOCK + room)?..].split_at(BLOCK);
            let header = tar::Header::from_byte_slice(header);
            let size = header.entry_size().ok().filter(|size| *size <= room as u64)?;
            header.entry_type().is_pax_local_extensions().then(|| Self(rest[..size as usize].to_vec()))
        })
    }
}

/// Keeps the last of what is read, while it has somewhere to.
pub(super) struct Recorded<'a, R>(R, &'a RefCell<Option<Vec<u8>>>);

impl<R: Read> Read for Recorded<'_, R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(into)?;
        if let Some(passed) = &mut *self.1.borrow_mut() {
            if passed.len() > 2 * LONGEST_HEADER {
                passed.drain(..LONGEST_HEADER);
            }
            passed.extend_from_slice(&into[..count]);
        }
        Ok(count)
    }
}

/// Returns what follows the archive's end.
pub(super) fn for_each<R: Read>(
    archive: R,
    mut take: impl FnMut(tar::Entry<Recorded<R>>, Fields) -> Result<(), ImageError>,
) -> Result<R, ImageError> {
    let passed = RefCell::new(Some(Vec::new()));
    let mut archive = tar::Archive::new(Recorded(archive, &passed));
    for entry in archive.entries()? {
        let (mut entry, bytes) = (entry?, passed.take().unwrap_or_default());
        let kind = entry.header().entry_type();
        let has_fields = !kind.is_pax_global_extensions() && !kind.is_pax_local_extensions();
        let fields = match has_fields && entry.pax_extensions()?.is_some_and(|mut it| it.next().is_some()) {
            true => Fields::before(&bytes).ok_or(ImageError::CutOff)?,
            false => Fields::default(),
        };
        // The library would look for the next member inside this one.
        if !kind.is_gnu_sparse() && fields.number("size").is_some_and(|size| size != entry.size()) {
            let name = String::from_utf8_lossy(fields.get("path").unwrap_or_default());
            return Err(io::Error::other(format!(
                "the size of {name:?} can't be read: use `tar --format=gnu`"
            ))
            .into());
        }
        take(entry, fields)?;
        passed.replace(Some(Vec::new()));
    }
    Ok(archive.into_inner().0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_keeps_its_sign_and_its_fraction() {
        let times = ["12 mtime=-1\n", "14 mtime=-0.5\n", "22 mtime=2.0000000019\n", "11 mtime=x\n"];
        let times = times.map(|it| Fields(it.into()).modified());
        assert_eq!(times, [Some(-1_000_000_000), Some(-500_000_000), Some(2_000_000_001), None]);
    }
}
