//! Finding out whether an update could be made, from an image, and with no effect on the program.

use std::io;

use abi::Errno;
use image::Image;
use kernel::Backing;
use kernel::fs::{Base, FileSource};
use model::ServiceSpec;
use operations::FileUpdate;

use crate::archive::load_files;
use crate::base::{self, BaseFiles};
use crate::{Sandbox, Setup};

/// What speaks against going from one setup to the other, which is that of `spec`, a line for each.
pub fn rehearse(
    old: &Setup,
    (new, spec): (&Setup, &ServiceSpec),
    is_reload: bool,
    image: &Image,
) -> io::Result<Vec<String>> {
    // A program that has never started has nothing to lose.
    if !Sandbox::can_restore(image) {
        return Ok(Vec::new());
    }
    let (mut kernel, base) = load_files(&old.program, &old.blobs, image)?;
    let mut update = FileUpdate {
        rules: spec.file_rules(),
        ..base::changes(&old.program, &new.program, base.first_files(), &new.blobs)?
    };
    let mut source = Source { image, base, failure: None };
    source.base.offer(&update);
    let objections = kernel.rehearse(&mut source, &mut update, (spec, &new.launch()), is_reload);
    source.failure.or(source.base.take_failure()).map_or(Ok(objections), Err)
}

pub(crate) struct Source<'a> {
    pub image: &'a Image,
    pub base: BaseFiles,
    /// It is this machine's, and says nothing of the update.
    pub failure: Option<io::Error>,
}

impl FileSource for Source<'_> {
    fn base(&mut self) -> &mut dyn Base {
        &mut self.base
    }

    fn read(&mut self, backing: Backing, offset: u64, into: &mut [u8]) -> Result<(), Errno> {
        let read = match backing {
            Backing::Object(object) => self.image.read(object, offset, into).map_err(io::Error::other),
            Backing::Blob(blob) => self.base.read(blob, offset, into),
        };
        read.map_err(|cause| {
            self.failure = Some(cause);
            Errno::EIO
        })
    }
}
