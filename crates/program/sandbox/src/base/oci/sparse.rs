//! The sparse files of a tar in the POSIX format, which the library takes for plain ones with odd names and contents.

use std::collections::VecDeque;
use std::io::{self, Read};

use super::ImageError;
use super::members::{BLOCK, Fields};

const MOST_PIECES: u64 = 1 << 22;

/// What a member's extended header says.
#[derive(Default)]
pub(super) struct Sparse {
    pub name: Option<Vec<u8>>,
    pub size: u64,
    /// Each piece's offset and length, in turn. Since format 1.0 they come before the contents instead.
    numbers: Vec<u64>,
    has_map_in_contents: bool,
}

impl Sparse {
    pub fn of(fields: &Fields) -> Result<Option<Self>, ImageError> {
        let mut found = None::<Self>;
        for (key, value) in fields.iter() {
            let Some(key) = key.strip_prefix(b"GNU.sparse.") else { continue };
            let sparse = found.get_or_insert_default();
            match key {
                b"name" => sparse.name = Some(value.to_vec()),
                b"size" | b"realsize" => sparse.size = number(value)?,
                b"major" => sparse.has_map_in_contents = number(value)? > 0,
                b"map" | b"offset" | b"numbytes" => {
                    for digits in value.split(|byte| *byte == b',') {
                        sparse.numbers.push(number(digits)?);
                    }
                }
                _ => {}
            }
        }
        Ok(found)
    }

    /// The whole file, from the member's contents.
    pub fn fill<R: Read>(mut self, mut stored: R) -> Result<Filled<R>, ImageError> {
        if self.has_map_in_contents {
            self.numbers = read_map(&mut stored)?;
        }
        let (mut stretches, mut end) = (VecDeque::new(), 0);
        for &[offset, length] in self.numbers.as_chunks().0.iter().chain([&[self.size, 0]]) {
            stretches.extend([(true, offset.checked_sub(end).ok_or(ImageError::CutOff)?), (false, length)]);
            end = offset.checked_add(length).ok_or(ImageError::CutOff)?;
        }
        Ok(Filled { stored, stretches })
    }
}

fn number(digits: &[u8]) -> Result<u64, ImageError> {
    str::from_utf8(digits).ok().and_then(|text| text.parse().ok()).ok_or(ImageError::CutOff)
}

/// Whole blocks, with a number on each line. The first is the count of pieces.
fn read_map(stored: &mut impl Read) -> Result<Vec<u64>, ImageError> {
    let (mut numbers, mut line, mut block) = (Vec::new(), Vec::new(), [0; BLOCK]);
    loop {
        stored.read_exact(&mut block).map_err(|_| ImageError::CutOff)?;
        for byte in block {
            match byte {
                b'\n' => numbers.push(number(&std::mem::take(&mut line))?),
                _ => line.push(byte),
            }
            match numbers.first() {
                Some(&count) if count > MOST_PIECES => return Err(ImageError::CutOff),
                Some(&count) if numbers.len() as u64 > 2 * count => return Ok(numbers.split_off(1)),
                _ if line.len() > BLOCK => return Err(ImageError::CutOff),
                _ => {}
            }
        }
    }
}

pub(super) struct Filled<R> {
    stored: R,
    /// Whether each is a hole, and what is left of it.
    stretches: VecDeque<(bool, u64)>,
}

impl<R: Read> Read for Filled<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.stretches.pop_front_if(|(_, left)| *left == 0).is_some() {}
        let Some((is_hole, left)) = self.stretches.front_mut() else { return Ok(0) };
        let count = (*left).min(into.len() as u64) as usize;
        match is_hole {
            true => into[..count].fill(0),
            false => self.stored.read_exact(&mut into[..count])?,
        }
        *left -= count as u64;
        Ok(count)
    }
}
