//! Starting a service's program.

use std::net::Ipv4Addr;

use abi::Errno;

use crate::{Host, Kernel};

#[derive(Clone, Debug)]
pub struct Launch {
    /// The program, which is looked for along `PATH` if it has no slash, and its arguments.
    pub command: Vec<Vec<u8>>,
    /// Each `KEY=VALUE`.
    pub environment: Vec<Vec<u8>>,
    pub workdir: Vec<u8>,
    pub hostname: String,
    pub address: Ipv4Addr,
    /// The largest IP packet that may be sent.
    pub mtu: u16,
    pub uid: u32,
    pub gid: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum LaunchError {
    #[error("can't work in {0}: {1}")]
    Workdir(String, Errno),
    #[error("can't run {0}: {1}")]
    Program(String, Errno),
}

impl Kernel {
    pub fn start(_host: &mut dyn Host, _launch: &Launch) -> Result<Kernel, LaunchError> {
        todo!()
    }

    /// Starts the program again after it has exited, with the files that it left.
    pub fn restart(&mut self, _host: &mut dyn Host, _launch: &Launch) -> Result<(), LaunchError> {
        todo!()
    }
}
