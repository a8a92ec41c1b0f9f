//! Runs a program: the kernel, the platform and an image, joined.
#![allow(unused_variables, clippy::todo)]

pub mod base;

use std::net::Ipv4Addr;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use image::{BlobStore, Image};
pub use kernel::{ExitStatus, Stream};
pub use platform::CpuFeatures;
pub use tcp::Mark;
use wire::ProgramSpec;

/// What a sandbox needs besides its image.
#[derive(Clone, Debug)]
pub struct Setup {
    pub program: ProgramSpec,
    /// Holds every blob that the spec and the image name.
    pub blobs: BlobStore,
    pub hostname: String,
    pub address: Ipv4Addr,
    /// The largest IP packet that the program may send.
    pub mtu: u16,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The service's own fault: it would fail on any machine.
    #[error(transparent)]
    Launch(#[from] kernel::LaunchError),
    #[error(transparent)]
    Platform(#[from] platform::Error),
    #[error(transparent)]
    Image(#[from] image::Error),
    #[error(transparent)]
    Load(#[from] state::LoadError),
}

/// A sandbox that could not be made. The image may have changed, so roll it back.
pub struct NotStarted {
    pub error: Error,
    pub image: Box<Image>,
}

/// Why [`Sandbox::run`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attention {
    /// The caller's descriptor is readable.
    Interrupt,
    Deadline,
    /// Output has begun to wait. Once in an epoch.
    Output,
    /// Output waits, and the last running thread has just blocked: the best moment for a cut.
    Idle,
    /// The epoch has grown past [`Sandbox::set_dirty_mark`]. Once in an epoch.
    Dirty,
}

/// An epoch, and the output that must be held until it commits.
pub struct Cut {
    pub epoch: Vec<u8>,
    pub packets: Vec<Vec<u8>>,
    /// For [`Sandbox::released`], even if there are no packets.
    pub mark: Mark,
    pub console: Vec<(Stream, Vec<u8>)>,
    /// Set in the first cut after the program has ended, and again after a restore.
    pub exit: Option<ExitStatus>,
    /// The program was told during this epoch that data is on disk.
    pub follows_fsync: bool,
}

/// It stays on the thread that made it. After an error, all that is left to do is [`Sandbox::into_image`].
pub struct Sandbox;

impl Sandbox {
    /// Whether a program has been started in the image.
    pub fn can_restore(image: &Image) -> bool {
        todo!()
    }
    pub fn start(setup: Setup, image: Image) -> Result<Self, NotStarted> {
        todo!()
    }
    /// Goes on from the image's last epoch, and sends again whatever peers may have missed.
    pub fn restore(setup: Setup, image: Image) -> Result<Self, NotStarted> {
        todo!()
    }
    /// Ends the program's processes.
    pub fn into_image(self) -> Image {
        todo!()
    }
    pub fn image(&self) -> &Image {
        todo!()
    }
    /// For records, `settle` and `set_encoding`. Objects are the sandbox's.
    pub fn image_mut(&mut self) -> &mut Image {
        todo!()
    }

    /// Serves the program and its timers, sleeping when there is nothing to do. This is the event loop's
    /// only sleep: pass the `mio::Poll`'s descriptor, and poll that with no timeout on `Interrupt`.
    pub fn run(&mut self, deadline: Option<Instant>, interrupt: BorrowedFd) -> Result<Attention, Error> {
        todo!()
    }
    pub fn deliver(&mut self, packet: &[u8]) {
        todo!()
    }
    /// Whether packets, console output or the exit status wait for a cut.
    pub fn has_output(&self) -> bool {
        todo!()
    }
    /// Whether no thread runs or is ready to. After `deliver`, that is known only once `run` has returned.
    pub fn is_idle(&self) -> bool {
        todo!()
    }
    /// At most how large the next epoch is, so far, with its console output.
    pub fn dirty_bytes(&self) -> u64 {
        todo!()
    }
    pub fn set_dirty_mark(&mut self, bytes: u64) {
        todo!()
    }
    /// Stops the threads and ends the epoch. They go on at the next `run`.
    pub fn cut(&mut self, index: u64) -> Result<Cut, Error> {
        todo!()
    }
    /// Changes the records at the last moment of a cut: `finish` sees the epoch's output, and may store it.
    pub fn cut_with(&mut self, index: u64, finish: impl FnOnce(&mut Image, &Cut)) -> Result<Cut, Error> {
        todo!()
    }
    /// The packets of this cut, and of every earlier one, have left.
    pub fn released(&mut self, mark: Mark) {
        todo!()
    }
    /// Keeps threads from running, for back-pressure. Packets and timers are still served.
    pub fn set_paused(&mut self, paused: bool) {
        todo!()
    }
    /// How long threads have run since this sandbox was made.
    pub fn run_time(&self) -> Duration {
        todo!()
    }
    pub fn exit_status(&self) -> Option<ExitStatus> {
        todo!()
    }
    /// The names of the calls that the program has tried and that we lack.
    pub fn unsupported_calls(&self) -> Vec<String> {
        todo!()
    }
    /// Starts the program again after it has exited, with the files that it left.
    pub fn restart(&mut self) -> Result<(), Error> {
        todo!()
    }
    /// Resets every connection with the outside. Listeners stay.
    pub fn reset_connections(&mut self) {
        todo!()
    }
}

/// The features that a machine needs in order to restore the image, if a program was started in it.
pub fn required_features(image: &Image) -> Option<CpuFeatures> {
    todo!()
}

/// Copies out one of the program's files, without running it.
pub fn read_file(
    setup: &Setup,
    image: &Image,
    path: &str,
    into: &mut dyn std::io::Write,
) -> std::io::Result<()> {
    todo!()
}
