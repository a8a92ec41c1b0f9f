//! A tar of a machine's root.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use image::BlobStore;
use tar::EntryType;

use super::{Machine, Omission};
use crate::base::attributes;
use crate::base::oci::ImageError;
use crate::base::oci::layer::{Addition, Member, Metered, confine, is_label};
use crate::base::oci::members::{self, BLOCK};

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
        let archive = Metered(BufReader::with_capacity(1 << 16, file), watch);
        let rest = members::for_each(archive, |entry, fields| {
            let mut member = Member::of(entry, fields)?;
            let kind = member.entry.header().entry_type();
            let is_file = !kind.is_pax_global_extensions() && !is_label(member.entry.header());
            let Some(path) = inside(&member.path).filter(|_| is_file) else {
                return Ok(());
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
                return Ok(());
            }
            for (key, value) in member.fields.iter() {
                attributes::drop_field(key, value, &mut 0).into_iter().for_each(|it| self.omit(it, &path));
            }
            member.path.clone_from(&path);
            match member.read(blobs)? {
                Some(Addition::HardLink { target, .. }) => match inside(&target) {
                    Some(target) if !omitted.contains(&target) => {
                        self.layers.add(Addition::HardLink { path, target })?
                    }
                    _ => self.omit(Omission::Unreadable, &path),
                },
                Some(addition) => self.layers.add(addition)?,
                None => self.omit(Omission::Unreadable, &path),
            }
            Ok(())
        })?;
        match () {
            () if has_run_out.get() => Err(ImageError::CutOff),
            () if is_another_next(rest)? => Err(ImageError::Joined),
            () => Ok(()),
        }
    }
}

/// For what follows an archive's end.
fn is_another_next(mut rest: impl Read) -> io::Result<bool> {
    let mut header = tar::Header::new_old();
    loop {
        match rest.read_exact(header.as_mut_bytes()) {
            Ok(()) if *header.as_bytes() == [0; BLOCK] => {}
            Ok(()) => return Ok(header.as_gnu().is_some() || header.as_ustar().is_some()),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
            Err(error) => return Err(error),
        }
    }
}
