//! The programs that a campaign runs as services. Any that speaks one of the load's protocols will do.

use std::net::{SocketAddrV4, TcpListener};
use std::path::Path;
use std::{fs, io, thread};

use anyhow::{Result, ensure};

use crate::dev::Machine;
use crate::load::Protocol;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Program {
    /// Threads, a hash chain, and a journal that it syncs
    Dispatch,
    /// Redis, which forks every few seconds to save
    Redis,
    /// A store on Node.js, with a garbage collector
    Collected,
    /// A store in Python, with a process for each connection and shared memory
    Forking,
    /// dispatch in an older style: a thread for each connection, workers, an access log and many calls
    Threaded,
    /// A store in Python, with many small files, a large one, and a connection of its own to the outside
    Filing,
}

impl Program {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn protocol(self) -> Protocol {
        if matches!(self, Self::Dispatch | Self::Threaded) { Protocol::Dispatch } else { Protocol::Redis }
    }

    /// The end of its `understudy run` command. Files that it needs are put in the empty folder `scratch`.
    /// Must be called in the clients' network.
    pub fn arguments(self, understudy: &Path, scratch: &Path, heap: u64) -> Result<Vec<String>> {
        let script = |name: &str, text: &str| {
            fs::write(scratch.join("resp.py"), include_str!("programs/resp.py"))?;
            fs::write(scratch.join(name), text).map(|()| Some(scratch.to_owned()))
        };
        let (file, command) = match self {
            Self::Dispatch | Self::Threaded => {
                let dispatch = understudy.with_file_name("dispatch");
                ensure!(dispatch.exists(), "there is no {}: run `make build`", dispatch.display());
                let mode = if self == Self::Threaded { "workers" } else { "pool" };
                (
                    Some(dispatch),
                    format!("/program --port 7000 --heap {heap} --journal /tmp/journal --mode {mode}"),
                )
            }
            Self::Redis => (None, "redis-server --protected-mode no --dir /tmp --save 5 1".into()),
            Self::Collected => {
                (script("store.js", include_str!("programs/collected.js"))?, "node /program/store.js".into())
            }
            Self::Forking => {
                (script("store.py", include_str!("programs/forking.py"))?, "python3 /program/store.py".into())
            }
            Self::Filing => {
                let outside = start_echoing()?;
                let command = format!("python3 /program/store.py {} {}", outside.ip(), outside.port());
                (script("store.py", include_str!("programs/filing.py"))?, command)
            }
        };
        let copy = file.map(|file| format!("--copy={}:/program", file.display()));
        Ok(copy.into_iter().chain(["--"].into_iter().chain(command.split(' ')).map(String::from)).collect())
    }
}

/// Sends back what comes on one connection, until that ends. A probe finds out when its cluster is gone.
fn start_echoing() -> Result<SocketAddrV4> {
    let listener = TcpListener::bind((Machine::Clients.address(), 0))?;
    let address = SocketAddrV4::new(Machine::Clients.address(), listener.local_addr()?.port());
    thread::spawn(move || {
        let (stream, _) = listener.accept()?;
        socket2::SockRef::from(&stream).set_keepalive(true)?;
        io::copy(&mut &stream, &mut &stream)
    });
    Ok(address)
}
