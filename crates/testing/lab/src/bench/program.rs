//! The checked servers that are measured, and how each is started.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::load::{Protocol, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Program {
    Redis,
    Dispatch,
    /// dispatch, with a thread for each connection
    Threads,
    /// The threaded server: a thread for each connection, a pool of workers, and over ten system calls a request
    Threaded,
    /// As many calls, with a process for each connection
    Forks,
    /// As many calls, with one thread and `select`
    Select,
    /// A store in Java, with its default garbage collector and a thread for each connection
    Java,
    /// The same, with a selector that hands connections to a pool of threads
    JavaPool,
    /// The same, on one thread
    JavaSelector,
    Go,
    /// The same, built for i386
    Go32,
    Node,
    /// A store in C, with a thread for each connection and nine system calls a request
    CThreads,
    /// The same, built for i386
    CThreads32,
    /// The store in C, with a process for each connection
    CForks,
    /// The same, built for i386
    CForks32,
}

/// How a program is started, inside the sandbox and outside.
#[derive(Clone)]
pub struct CommandLine {
    pub words: Vec<String>,
    /// A file or folder that the words name, and that is not among the system's.
    pub file: Option<PathBuf>,
}

impl CommandLine {
    pub fn new(words: &[&str], file: Option<&Path>) -> Self {
        Self { words: words.iter().map(|word| word.to_string()).collect(), file: file.map(Into::into) }
    }

    pub fn and(mut self, words: impl IntoIterator<Item = String>) -> Self {
        self.words.extend(words);
        self
    }
}

impl Program {
    pub fn is_java(self) -> bool {
        matches!(self, Self::Java | Self::JavaPool | Self::JavaSelector)
    }

    pub fn target(self, address: Ipv4Addr) -> Target {
        let is_dispatch =
            matches!(self, Self::Dispatch | Self::Threads | Self::Threaded | Self::Forks | Self::Select);
        (if is_dispatch { Protocol::Dispatch } else { Protocol::Redis }).at(address)
    }

    /// Builds it in `scratch`, if need be. Those that speak Redis's protocol get their heap from the load.
    pub fn command_line(self, heap: u64, scratch: &Path) -> Result<CommandLine> {
        let with_room_for_garbage = (heap + heap.max(256 << 20)) >> 20;
        let folder = scratch.join(self.to_string());
        let inside = |name: &str| folder.join(name).to_string_lossy().into_owned();
        let build = |name: &str, text: &str, script: &str| {
            if !folder.exists() {
                fs::create_dir(&folder)?;
                fs::write(folder.join(name), text)?;
                succeed(Command::new("sh").args(["-c", script]).current_dir(&folder))?;
            }
            anyhow::Ok(Some(folder.as_path()))
        };
        let java = |model| {
            let built = build("Store.java", include_str!("Store.java"), "javac Store.java")?;
            let most = format!("-Xmx{with_room_for_garbage}m");
            Ok(CommandLine::new(&["java", &most, "-cp", &inside(""), "Store", model], built))
        };
        let dispatch = |mode| {
            let path = crate::executable("dispatch")?;
            Ok(CommandLine::new(
                &[&path.to_string_lossy(), "--heap", &heap.to_string(), "--mode", mode],
                Some(&path),
            ))
        };
        let in_c = |model, bits: u8| {
            let text = include_str!("../../../../../tests/programs/store.c");
            let built = build("store.c", text, &format!("cc -m{bits} -O2 -pthread -o store store.c"))?;
            Ok(CommandLine::new(
                &[&inside("store"), model, &with_room_for_garbage.min(2400).to_string()],
                built,
            ))
        };
        let go = |machine| {
            let text = include_str!("../../../../../tests/programs/store.go");
            let script = format!("GOARCH={machine} GOCACHE=$PWD/cache go build store.go && rm -r cache");
            Ok(CommandLine::new(&[&inside("store"), "-collect-every=0"], build("store.go", text, &script)?))
        };
        match self {
            Self::Redis => {
                Ok(CommandLine::new(&["redis-server", "--protected-mode", "no", "--save", ""], None))
            }
            Self::Dispatch => dispatch("pool"),
            Self::Threads => dispatch("threads"),
            Self::Threaded => dispatch("workers"),
            Self::Forks => dispatch("forks"),
            Self::Select => dispatch("select"),
            Self::Java => java("threads"),
            Self::JavaPool => java("pool"),
            Self::JavaSelector => java("selector"),
            Self::Go => go("amd64"),
            Self::Go32 => go("386"),
            Self::CThreads => in_c("threads", 64),
            Self::CThreads32 => in_c("threads", 32),
            Self::CForks => in_c("forks", 64),
            Self::CForks32 => in_c("forks", 32),
            Self::Node => {
                let built = build("store.js", include_str!("../campaign/programs/collected.js"), "")?;
                let most = format!("--max-old-space-size={with_room_for_garbage}");
                Ok(CommandLine::new(&["node", &most, &inside("store.js")], built))
            }
        }
    }
}

impl std::fmt::Display for Program {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(out)
    }
}

/// Returns what it printed.
pub fn succeed(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("can't run {command:?}"))?;
    let [printed, complaint] =
        [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
    ensure!(output.status.success(), "{command:?} failed: {}", [printed, complaint].concat().trim_end());
    Ok(printed)
}
