//! What an operator can do to a running program, as plain data.
//!
//! A [`Request`] goes into the kernel, and its answer comes out with a later cut as an [`Event`], which is
//! held like any output. An operator who hears nothing sends the same request again, to whichever replica
//! is the primary by then. The kernel's saved state says what it has already done, so nothing happens twice.

#![forbid(unsafe_code)]

pub mod health;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use model::bounds::{Bounded, Cuts};
use serde::{Deserialize, Serialize};
use state::ContentHash;

/// The most bytes of one stream in a request or an answer.
pub const MAX_PIECE: usize = 28 << 10;
/// The most ports in an event, and names in an outcome.
pub const MAX_LISTED: usize = 64;
/// How the objection to a change ends if `--overwrite` must name the very file, and if nothing allows it.
pub const WAS_WRITTEN: &str = "the program has written it, or opened it for writing";
pub const WOULD_BE_DELETED: &str = ", which is the program's and would be deleted";
/// And if only a restart allows it.
pub const IS_BEING_WRITTEN: &str = "it is open for writing, and later writes would be lost";
/// How one begins whose `--release` folder has a written file. Another line then says what to keep.
pub const RELEASE_HOLDS: &str = "its release holds ";
/// What comes before the path with which an objection ends, if that option would settle it.
pub const TAKES_RELEASE: &str = ", which takes --release ";
pub const TAKES_KEEP: &str = ", which takes --keep ";

state::id! {
    /// Chosen at random by the operator. That of an [`Operation::Exec`] also names its session.
    pub struct OperationId(u64);
    /// Tells the answers to repeats of one operation apart.
    pub struct Ticket(u64);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub ticket: Ticket,
    pub id: OperationId,
    pub operation: Operation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Sends a signal to the program.
    Signal(u8),
    /// Sends `SIGKILL` to every process.
    KillAll,
    /// Starts a command beside the program, and opens a session for its streams.
    Exec(Command),
    Session(SessionCall),
    /// Copies files in, as `docker cp` does. `listing` holds a `Vec<Change>`, parents first, whose paths are
    /// relative to the top, and then the paths of each file that has several, which release 0.2 leaves out.
    /// Without a `name`, the top is a folder whose contents go in `destination`.
    CopyIn {
        listing: Listing,
        name: Option<String>,
        destination: String,
    },
    /// Brings the files from one base to the next, or changes none if that would mix them with the program's own.
    /// `listing` holds a [`FileUpdate`]. Until it is answered, the kernel's host must still show the old base.
    Rebase {
        listing: Listing,
    },
    /// Makes a copy of another service into one of its own. Its connections and sessions end, and their peers,
    /// who belong to the original, get no reset.
    Adopt {
        address: Ipv4Addr,
        hostname: String,
    },
    /// Sends this signal to the main process, and when that has ended, to those that are left. Nothing kills them
    /// any more, so [`Operation::KillAll`] must follow, unless the program ends.
    Terminate(u8),
    /// Sends that signal to each process that would handle it and has not had it, though the main one still runs.
    WidenStop,
    /// As [`Operation::Terminate`], but the signal waits until a command has ended, or until [`Operation::WidenStop`].
    /// `otherwise` are the arguments to try if the command can't be started. Only state version 4 can save it.
    TerminateAfter {
        command: Command,
        otherwise: Option<Vec<String>>,
        signal: u8,
    },
    /// As [`Operation::Rebase`], beside a program that may be running, which gets the signal in the same instant. It is
    /// refused if that would only end the program, or be ignored.
    Reload {
        listing: Listing,
        signal: Option<u8>,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Command {
    pub arguments: Vec<String>,
    /// Each is `KEY=VALUE`.
    pub environment: Vec<String>,
    pub workdir: String,
    pub uid: u32,
    pub gid: u32,
    #[serde(default)]
    pub groups: Vec<u32>,
    /// Without a terminal, it gets three pipes.
    pub terminal: Option<Window>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub rows: u16,
    pub columns: u16,
}

/// Each may be repeated without harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SessionCall {
    /// Standard input from `offset` on. It is answered when some of it has been taken.
    Write {
        offset: u64,
        bytes: Vec<u8>,
        is_last: bool,
    },
    /// Frees what the operator has received of standard output and error, and waits for more.
    Read {
        received: [u64; 2],
    },
    Resize(Window),
    /// Signals the command's process group. `count` is how many the operator has sent before.
    Signal {
        count: u64,
        signal: u8,
    },
    /// Hangs up on the command if it still runs.
    Close,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Answer(Ticket, Outcome),
    /// The TCP ports that clients can reach have changed.
    Listening(Vec<u16>),
    /// These may have changed.
    Named(NamedPorts),
    /// The TCP ports of operators' commands and of checks. It comes before each [`Self::Listening`].
    OutsidersListening(Vec<u16>),
    /// What has become of the command of an [`Operation::TerminateAfter`], as in "exited with status 1".
    StopCommandFailed(String),
    /// A file that had a blob's contents has gone, or has been cut short. It asks for no epoch.
    BlobLetGo,
}

/// The ports that clients can reach, and whose numbers the program has chosen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedPorts {
    pub tcp: Vec<u16>,
    pub udp: Vec<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Refused(String),
    /// The command could not be run. `status` is what a shell would give.
    NotRun {
        status: u8,
        reason: String,
    },
    /// How far standard input has come, or `None` if it takes no more.
    Taken(Option<u64>),
    /// What follows the received part of each stream. `exit` is set when that is all.
    Output {
        streams: [Vec<u8>; 2],
        exit: Option<u8>,
    },
    /// Some of the files that a rebase was told to leave.
    Kept(Vec<String>),
    /// What speaks against an update, a line for each.
    Objections(Vec<String>),
}

impl Outcome {
    /// Whether it is no larger than a sound kernel makes them.
    pub fn is_bounded(&self) -> bool {
        match self {
            Self::Done | Self::Taken(_) => true,
            Self::Refused(reason) | Self::NotRun { reason, .. } => reason.len() <= MAX_PIECE,
            Self::Output { streams, .. } => streams.iter().all(|bytes| bytes.len() <= MAX_PIECE),
            Self::Kept(paths) | Self::Objections(paths) => {
                paths.len() <= MAX_LISTED && paths.iter().map(String::len).sum::<usize>() <= MAX_PIECE
            }
        }
    }
}

/// For its texts, which reach an operator's terminal.
impl Bounded for Outcome {
    fn bound(&mut self, cuts: &mut Cuts) {
        match self {
            Self::Refused(reason) | Self::NotRun { reason, .. } => reason.bound(cuts),
            Self::Kept(paths) | Self::Objections(paths) => paths.iter_mut().for_each(|path| path.bound(cuts)),
            Self::Done | Self::Taken(_) | Self::Output { .. } => {}
        }
    }
}

/// A blob with a list of files. It, and the blobs that it names, must be among those that the image needs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub hash: ContentHash,
    pub size: u64,
}

/// How one base differs from the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileUpdate {
    /// In order of path.
    pub changes: Vec<Change>,
    pub retimed: Vec<Retimed>,
    /// The files whose times another new file records. They get those, whatever they had.
    pub dated: BTreeSet<String>,
    /// The paths of those changes that come with another tree of system files.
    pub of_system: BTreeSet<String>,
    /// The paths of each file of the new base that has several.
    pub hard_links: Vec<Vec<String>>,
    pub rules: model::FileRules,
}

/// Of the files that Java loads classes from.
pub const JAR_ENDINGS: [&str; 4] = [".jar", ".war", ".ear", ".zip"];

pub fn is_jar(path: &[u8]) -> bool {
    JAR_ENDINGS.iter().any(|ending| path.ends_with(ending.as_bytes()))
}

impl FileUpdate {
    /// The hash and size of a changed system file that becomes a blob only when it is opened. That leaves out `/etc`,
    /// which is small, and has the file to which a service's own name is added.
    pub fn left_in_store(&self, Change { path, file, .. }: &Change) -> Option<(ContentHash, u64)> {
        let Content::File { hash, size } = file.as_ref()?.content else { return None };
        (self.of_system.contains(path) && !path.starts_with("/etc/")).then_some((hash, size))
    }

    pub fn blobs(&self) -> impl Iterator<Item = ContentHash> {
        let brought = self.changes.iter().filter(|change| self.left_in_store(change).is_none());
        brought.flat_map(|change| blobs_of(std::slice::from_ref(change)))
    }
}

/// A file that differs in nothing but its time, in nanoseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retimed {
    pub path: String,
    pub from: i64,
    pub to: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub path: String,
    /// Whether the old base had something there. In a copy: whether the operator knows what is there, and wants it replaced.
    pub existed: bool,
    pub file: Option<File>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    /// Permission bits.
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    /// Nanoseconds since 1970.
    pub modified: i64,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    Directory,
    File {
        hash: ContentHash,
        size: u64,
    },
    Symlink {
        target: String,
    },
    /// Only `cp` brings one. Release 0.4 refuses a list that has it.
    Fifo,
}

/// The blobs that some changes bring.
pub fn blobs_of(changes: &[Change]) -> impl Iterator<Item = ContentHash> + '_ {
    changes.iter().filter_map(|change| match change.file.as_ref()?.content {
        Content::File { hash, .. } => Some(hash),
        Content::Directory | Content::Symlink { .. } | Content::Fifo => None,
    })
}
