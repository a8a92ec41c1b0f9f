//! A tar of a machine's root.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use image::BlobStore;
use tar::EntryType;

use super::{Machine, Omission};
use crate::base::oci::ImageError;
use crate::base::oci::layer::{Addition, Member, Metered, confine, is_label};

const BLOCK: u64 = 512;
const LONGEST_HEADER: u64 = 1 << 20;

impl Machine {
    /// `root` is the folder in the archive that has the machine.
    pub(super) fn read_archive(
        &mut self,
        mut file: &File,
        root: &Path,
        blobs: &BlobStore,
    ) -> Result<(), ImageError> {
        let root = confine(root.as_os_str().as_bytes())?;
        let inside = |path: &str| {
            Some(path.strip_prefix(root.trim_end_matches('/'))?.to_owned()).filter(|it| it.len() > 1)
        };
        let mut omitted = BTreeSet::new();
        file.rewind()?;
        // The library takes the end of the file for that of the archive.
        let has_run_out = Cell::new(false);
        let watch = |count| {
            has_run_out.set(count == 0);
            Some(())
        };
        let mut archive = tar::Archive::new(Metered(BufReader::with_capacity(1 << 16, file), watch));
        for entry in archive.entries()? {
            let mut member = Member::of(entry?)?;
            let kind = member.entry.header().entry_type();
            let is_file = !kind.is_pax_global_extensions() && !is_label(member.entry.header());
            let Some(path) = inside(&member.path).filter(|_| is_file) else {
                continue;
            };
            let is_device = matches!(kind, EntryType::Char | EntryType::Block);
            if is_device {
                self.omit(Omission::Device, &path);
            }
            if is_device
                || self.omits_as_transient(&path, member.is_folder())
                || !self.takes_holes(&path, member.holes()?)?
            {
                omitted.insert(path);
                continue;
            }
            let mut mode = u32::MAX;
            if member.entry.pax_extensions()?.is_some() {
                let header = extended_header(file, member.entry.raw_header_position())?;
                fields(&header).for_each(|(key, value)| self.omit_field(&path, key, value, &mut mode));
            }
            member.path.clone_from(&path);
            match member.read(blobs)? {
                Some(Addition::HardLink { target, .. }) => match inside(&target) {
                    Some(target) if !omitted.contains(&target) => {
                        self.layers.add(Addition::HardLink { path, target })?
                    }
                    _ => self.omit(Omission::Unreadable, &path),
                },
                Some(mut addition) => {
                    if let Addition::File(file) | Addition::Fifo(file) = &mut addition {
                        file.mode &= mode;
                    }
                    self.layers.add(addition)?
                }
                None => self.omit(Omission::Unreadable, &path),
            }
        }
        match () {
            () if has_run_out.get() => Err(ImageError::CutOff),
            () if is_another_next(archive.into_inner())? => Err(ImageError::Joined),
            () => Ok(()),
        }
    }
}

/// For what follows an archive's end.
fn is_another_next(mut rest: impl Read) -> io::Result<bool> {
    let mut header = tar::Header::new_old();
    loop {
        match rest.read_exact(header.as_mut_bytes()) {
            Ok(()) if *header.as_bytes() == [0; BLOCK as usize] => {}
            Ok(()) => return Ok(header.as_gnu().is_some() || header.as_ustar().is_some()),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
            Err(error) => return Err(error),
        }
    }
}

/// That of the member at this position. The library gives no field with a line break in it, as each ACL has.
fn extended_header(file: &File, member: u64) -> io::Result<Vec<u8>> {
    let mut header = tar::Header::new_old();
    for room in (BLOCK..member.min(LONGEST_HEADER)).step_by(BLOCK as usize) {
        file.read_exact_at(header.as_mut_bytes(), member - room - BLOCK)?;
        if let Some(size) = header.entry_size().ok().filter(|size| *size <= room)
            && header.entry_type().is_pax_local_extensions()
        {
            let mut bytes = vec![0; size as usize];
            return file.read_exact_at(&mut bytes, member - room).map(|()| bytes);
        }
    }
    Ok(Vec::new())
}

/// Each is `LENGTH KEY=VALUE` and a line break.
fn fields(mut header: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let space = memchr::memchr(b' ', header)?;
        let record = header.split_off(..str::from_utf8(&header[..space]).ok()?.parse().ok()?)?;
        let pair = record.get(space + 1..)?.strip_suffix(b"\n")?;
        memchr::memchr(b'=', pair).map(|at| (&pair[..at], &pair[at + 1..]))
    })
}
