//! The ways in which a socket call fails, numbered as on Linux.

use serde::{Deserialize, Serialize};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("try again")]
    WouldBlock = 11,
    #[error("permission denied")]
    AccessDenied = 13,
    #[error("invalid argument")]
    Invalid = 22,
    #[error("broken pipe")]
    BrokenPipe = 32,
    #[error("destination address required")]
    DestinationRequired = 89,
    #[error("message too long")]
    MessageTooLong = 90,
    #[error("operation not supported")]
    NotSupported = 95,
    #[error("address family not supported")]
    FamilyNotSupported = 97,
    #[error("address in use")]
    AddressInUse = 98,
    #[error("address not available")]
    AddressNotAvailable = 99,
    #[error("network unreachable")]
    NetworkUnreachable = 101,
    #[error("connection aborted")]
    ConnectionAborted = 103,
    #[error("connection reset")]
    ConnectionReset = 104,
    #[error("already connected")]
    IsConnected = 106,
    #[error("not connected")]
    NotConnected = 107,
    #[error("connection timed out")]
    TimedOut = 110,
    #[error("connection refused")]
    ConnectionRefused = 111,
    #[error("host unreachable")]
    HostUnreachable = 113,
    #[error("connection already under way")]
    Already = 114,
    #[error("connection under way")]
    InProgress = 115,
    #[error("machine is not on the network")]
    NoNetwork = 64,
    #[error("protocol error")]
    Protocol = 71,
    #[error("protocol not available")]
    NoProtocol = 92,
    #[error("host is down")]
    HostDown = 112,
}

impl Error {
    /// Linux's number for this error.
    pub fn errno(self) -> u16 {
        self as u16
    }

    /// The nearest that state version 3 can read in a socket's record.
    pub(crate) fn in_version_3(self) -> Error {
        match self {
            Error::NoNetwork | Error::Protocol | Error::NoProtocol | Error::HostDown => {
                Error::HostUnreachable
            }
            known => known,
        }
    }
}
