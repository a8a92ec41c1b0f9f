//! A stream through a pipe, whose reader can tell its end from its writer's.
//!
//! Each frame is a length and that many bytes. An empty one is the last.

use std::io::{self, Read, Write};

const LARGEST: usize = 1 << 20;

pub struct FrameWriter<W>(pub W);

impl<W: Write> FrameWriter<W> {
    pub fn finish(mut self) -> io::Result<()> {
        self.0.write_all(&0u32.to_le_bytes())
    }
}

impl<W: Write> Write for FrameWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let frame = &bytes[..bytes.len().min(LARGEST)];
        if !frame.is_empty() {
            self.0.write_all(&(frame.len() as u32).to_le_bytes())?;
            self.0.write_all(frame)?;
        }
        Ok(frame.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

pub struct FrameReader<R> {
    from: R,
    /// What is left of the frame under way. None after the last.
    left: Option<usize>,
}

impl<R> FrameReader<R> {
    pub fn new(from: R) -> Self {
        Self { from, left: Some(0) }
    }
}

impl<R: Read> Read for FrameReader<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.left == Some(0) {
            let mut length = [0; 4];
            self.from.read_exact(&mut length)?;
            self.left = Some(u32::from_le_bytes(length) as usize).filter(|length| *length > 0);
        }
        let Some(left) = &mut self.left else { return Ok(0) };
        let count = into.len().min(*left);
        self.from.read_exact(&mut into[..count])?;
        *left -= count;
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_that_is_cut_off_anywhere_ends_with_an_error() {
        let mut bytes = Vec::new();
        let mut writer = FrameWriter(&mut bytes);
        ["one", "", "two"].iter().for_each(|text| writer.write_all(text.as_bytes()).unwrap());
        writer.finish().unwrap();
        assert_eq!(io::read_to_string(FrameReader::new(&bytes[..])).unwrap(), "onetwo");
        assert!((0..bytes.len()).all(|len| io::read_to_string(FrameReader::new(&bytes[..len])).is_err()));
    }
}
