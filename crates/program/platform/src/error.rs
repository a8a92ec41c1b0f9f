//! Why a sandbox can't go on. Whatever it did since the last cut must be thrown away.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("this machine runs Linux {0}, and the sandbox needs 6.1 or later: upgrade its kernel")]
    OldKernel(String),
    #[error("this machine's processor or kernel lacks {0}, which the sandbox needs")]
    Lacks(&'static str),
    #[error(
        "the program uses modify_ldt, which this replica may not call. Restart such nodes, one at a time and with no \
         drain, as `understudy node --allow-modify-ldt`, on a Linux with CONFIG_MODIFY_LDT_SYSCALL"
    )]
    NoLocalTables,
    #[error("the host refused to {action}: {cause}{}", advice(cause))]
    Host { action: &'static str, cause: io::Error },
    #[error("one of the sandbox's host processes was killed from outside")]
    Killed,
    #[error("one of the sandbox's host processes has stopped answering")]
    Unresponsive,
    #[error("the sandbox's host processes stand still")]
    Frozen,
    #[error("the program has damaged its sandbox: {0}")]
    Corrupt(&'static str),
}

fn advice(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::PermissionDenied => ". Run this as root; `understudy doctor` checks the rest",
        _ => "",
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// Says what was being done when the host refused.
pub(crate) trait Doing<T> {
    fn doing(self, action: &'static str) -> Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for std::result::Result<T, E> {
    fn doing(self, action: &'static str) -> Result<T> {
        self.map_err(|cause| Error::Host { action, cause: cause.into() })
    }
}
