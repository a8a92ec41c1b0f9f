//! What commands print. Nothing that becomes of it stops one: a command that has begun to change things goes on though
//! its reader has left, as `head` does, or the disk of its output is full.
//!
//! Only a command that just looks, and might go on for ever, asks whether it still has a reader.

use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};

/// The first failure of the standard output that was not its reader's leaving.
static LOSS: OnceLock<String> = OnceLock::new();

/// Prints a line to the standard output.
macro_rules! say {
    () => {
        $crate::output::print("\n")
    };
    ($($arguments:tt)+) => {
        $crate::output::print(format!("{}\n", format_args!($($arguments)+)))
    };
}

/// Prints a line to the standard error.
macro_rules! tell {
    ($($arguments:tt)+) => {
        $crate::output::print_aside(format!("{}\n", format_args!($($arguments)+)))
    };
}

/// Ends a command that just looks, with success: whoever was reading has seen enough.
#[derive(Debug, thiserror::Error)]
#[error("nobody reads the output any more")]
pub struct ReaderLeft;

pub fn print(text: impl AsRef<[u8]>) {
    if let Err(error) = show(text)
        && !error.is::<ReaderLeft>()
    {
        _ = LOSS.set(format!("{error:#}"));
    }
}

pub fn print_aside(text: impl AsRef<[u8]>) {
    _ = io::stderr().write_all(text.as_ref());
}

/// For a command that just looks.
pub fn show(text: impl AsRef<[u8]>) -> Result<()> {
    let mut out = io::stdout().lock();
    match out.write_all(text.as_ref()).and_then(|()| out.flush()) {
        Ok(()) => Ok(()),
        Err(error) if error.kind() == ErrorKind::BrokenPipe => bail!(ReaderLeft),
        Err(error) => bail!("can't write the output: {error}"),
    }
}

/// Fails if something that was printed has not arrived, as in a file on a full disk.
pub fn require_whole() -> Result<()> {
    LOSS.get().map_or(Ok(()), |loss| bail!("{loss}. The command has done all the rest"))
}
