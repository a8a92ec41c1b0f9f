//! The core of a process that lives on, made from an image. It is copied out like a file, under a path in `/proc`.

use std::io;
use std::ops::Range;
use std::path::Path;

use image::Image;
use kernel::{Core, CoreSource, Kernel, Pid, Tid};
use runtime::Floats;
use state::{Format, ObjectId, Saved};

const MAIN: &str = "main";

/// What to ask an [`Archive`](crate::Archive) for. Without an id, it is the main process's.
pub fn path_of_core(pid: Option<u32>) -> String {
    format!("/proc/{}/core", pid.map_or(MAIN.into(), |pid| pid.to_string()))
}

/// Gives nothing for any other path.
pub(crate) fn core_at(path: &Path, kernel: &Kernel, image: &Image) -> io::Result<Option<Core>> {
    let Some(which) = path.to_str().and_then(|path| path.strip_prefix("/proc/")?.strip_suffix("/core"))
    else {
        return Ok(None);
    };
    let thread = match which.parse() {
        Ok(pid) => kernel.thread_to_dump(Some(Pid(pid))).ok_or(format!("it has no process {pid}")),
        Err(_) if which != MAIN => return Ok(None),
        Err(_) => kernel.thread_to_dump(None).ok_or("its program has ended: try --crashed".into()),
    };
    let floats = Format::of(image).and_then(|format| format.read(image, Floats::load));
    let mut source = InImage { image, floats: floats.map_err(io::Error::other)? };
    Ok(Some(kernel.core_of(thread.map_err(io::Error::other)?, Default::default(), &mut source)))
}

struct InImage<'a> {
    image: &'a Image,
    floats: Floats,
}

impl CoreSource for InImage<'_> {
    fn floats_of(&mut self, thread: Tid) -> Vec<u8> {
        self.floats.get(thread).0.into()
    }

    fn written_in(&mut self, object: ObjectId) -> Vec<Range<u64>> {
        self.image.written_ranges(object)
    }
}
