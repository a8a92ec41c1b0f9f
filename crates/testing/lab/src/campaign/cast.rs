//! The programs that a campaign runs as services. Any that speaks one of the load's protocols will do.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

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
}

impl Program {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn protocol(self) -> Protocol {
        if self == Self::Dispatch { Protocol::Dispatch } else { Protocol::Redis }
    }

    /// The end of its `understudy run` command. Files that it needs are put in `scratch`.
    pub fn arguments(self, understudy: &Path, scratch: &Path, heap: u64) -> Result<Vec<String>> {
        let script =
            |name: &str, text: &str| fs::write(scratch.join(name), text).map(|()| scratch.join(name));
        let (file, command) = match self {
            Self::Dispatch => {
                let dispatch = understudy.with_file_name("dispatch");
                ensure!(dispatch.exists(), "there is no {}: run `make build`", dispatch.display());
                (Some(dispatch), format!("/program --port 7000 --heap {heap} --journal /tmp/journal"))
            }
            Self::Redis => (None, "redis-server --protected-mode no --dir /tmp --save 5 1".into()),
            Self::Collected => {
                (Some(script("collected.js", include_str!("programs/collected.js"))?), "node /program".into())
            }
            Self::Forking => {
                (Some(script("forking.py", include_str!("programs/forking.py"))?), "python3 /program".into())
            }
        };
        let copy = file.map(|file| format!("--copy={}:/program", file.display()));
        Ok(copy.into_iter().chain(["--"].into_iter().chain(command.split(' ')).map(String::from)).collect())
    }
}
