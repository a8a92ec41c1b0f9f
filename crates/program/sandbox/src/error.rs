//! Why a sandbox can't start or go on.

use std::io;

use image::Image;
use state::ContentHash;

/// After any but `Launch`, the last commit may still run, here or on another machine.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Launch(#[from] kernel::LaunchError),
    #[error("this machine's processor lacks {0}, which the program may be using")]
    MissingFeatures(String),
    #[error(
        "the program is used to another maker's layout of the AVX-512 registers: bring back a machine of that \
         maker, or restart the program"
    )]
    OtherLayout,
    #[error("can't read the base file {0}: {1}")]
    Blob(ContentHash, io::Error),
    #[error("can't read or keep a copy of the system file {0}")]
    SystemFile(io::Error),
    #[error("this machine's memory has a hardware error, under the program's address {0:#x}")]
    MemoryError(u64),
    #[error("the sandbox's kernel has failed, or the program has written over it: {0}")]
    Kernel(String),
    #[error(transparent)]
    Platform(#[from] platform::Error),
    #[error(transparent)]
    Image(#[from] image::Error),
    #[error(transparent)]
    Load(#[from] state::LoadError),
}

impl Error {
    /// For something that a sandbox has said, and that no sound kernel would.
    pub(crate) const fn lie(what: &'static str) -> Self {
        Self::Platform(platform::Error::Corrupt(what))
    }
}

/// A sandbox that could not be made. The image may have changed, so roll it back.
pub struct NotStarted {
    pub error: Error,
    pub image: Box<Image>,
}

impl From<NotStarted> for Error {
    fn from(failure: NotStarted) -> Self {
        failure.error
    }
}
