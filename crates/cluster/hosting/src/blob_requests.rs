//! How a jailed replica, which can only read its base files, has the daemon change them.
//!
//! Each request has a socket of its own, which comes with [`Notice::BlobRequest`]. So any thread can ask, and wait.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::sync::Arc;
use std::time::Duration;

use image::BlobWriter;
use rustix::event::{PollFd, PollFlags};
use rustix::fs::{Mode, OFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use state::ContentHash;

use crate::channel::{Channel, MAX_BLOBS, Notice};

#[derive(Serialize, Deserialize)]
enum Request {
    /// Comes with a pipe.
    Ingest(Option<ContentHash>),
    /// Comes with the file.
    IngestFile,
    Verify(ContentHash),
    MakeDurable(Vec<ContentHash>),
    TakeTree,
    TakeSystemFile(ContentHash),
    GiveUp(Vec<ContentHash>, Duration),
}

/// An error keeps its number, since a full disk and a missing blob are handled apart.
type Reply<T> = Result<T, (Option<i32>, String)>;

/// The replica's end.
#[derive(Debug)]
pub struct ThroughDaemon(pub Arc<Channel>);

impl ThroughDaemon {
    fn ask(&self, request: Request, file: Option<BorrowedFd>) -> io::Result<Channel> {
        let (socket, theirs) = Channel::pair()?;
        socket.try_send(&request, file)?;
        self.0.send_file(&Notice::BlobRequest, theirs.as_fd())?;
        Ok(socket)
    }
}

fn await_reply<T: DeserializeOwned>(socket: Channel) -> io::Result<T> {
    socket.wait(Duration::MAX);
    let (reply, _): (Reply<T>, _) = socket.try_receive()?.ok_or(io::ErrorKind::UnexpectedEof)?;
    reply
        .map_err(|(number, text)| number.map_or_else(|| io::Error::other(text), io::Error::from_raw_os_error))
}

impl BlobWriter for ThroughDaemon {
    fn ingest(&self, from: &mut dyn Read, expected: Option<ContentHash>) -> io::Result<(ContentHash, u64)> {
        let (reader, mut writer) = io::pipe()?;
        let socket = self.ask(Request::Ingest(expected), Some(reader.as_fd()))?;
        drop(reader);
        let copied = io::copy(from, &mut writer);
        drop(writer);
        await_reply(socket).and_then(|blob| copied.map(|_| blob))
    }

    fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)> {
        await_reply(self.ask(Request::IngestFile, Some(file.as_fd()))?)
    }

    fn verify(&self, blob: ContentHash) -> io::Result<bool> {
        await_reply(self.ask(Request::Verify(blob), None)?)
    }

    fn make_durable(&self, blobs: &[ContentHash]) -> io::Result<()> {
        blobs
            .chunks(MAX_BLOBS)
            .try_for_each(|some| await_reply(self.ask(Request::MakeDurable(some.to_vec()), None)?))
    }

    fn give_up(
        &self,
        blobs: &[ContentHash],
        unless_offered_within: Duration,
    ) -> io::Result<Vec<ContentHash>> {
        let mut staying = Vec::new();
        for some in blobs.chunks(MAX_BLOBS) {
            let request = Request::GiveUp(some.to_vec(), unless_offered_within);
            staying.extend(await_reply::<Vec<ContentHash>>(self.ask(request, None)?)?);
        }
        Ok(staying)
    }

    fn take_tree(&self) -> io::Result<ContentHash> {
        await_reply(self.ask(Request::TakeTree, None)?)
    }

    fn take_system_file(&self, file: ContentHash) -> io::Result<()> {
        await_reply(self.ask(Request::TakeSystemFile(file), None)?)
    }
}

/// The daemon's end: serves one request of the process that `asker` is a pidfd of.
pub fn serve(socket: OwnedFd, asker: BorrowedFd, blobs: &dyn BlobWriter) -> io::Result<()> {
    fn reply<T: Serialize>(socket: &Channel, outcome: io::Result<T>) -> io::Result<()> {
        let number = |error: &io::Error| match error.kind() {
            io::ErrorKind::NotFound => Some(rustix::io::Errno::NOENT.raw_os_error()),
            _ => error.raw_os_error(),
        };
        socket.try_send(&outcome.map_err(|error| (number(&error), error.to_string())), None)
    }
    let socket = Channel::from(socket);
    let (request, file) = socket.try_receive()?.ok_or(io::ErrorKind::UnexpectedEof)?;
    let file = file.map(File::from).ok_or(io::Error::from(io::ErrorKind::InvalidInput));
    match request {
        Request::Ingest(expected) => {
            let pipe = file.and_then(|file| WhileAlive::reading(file, asker));
            reply(&socket, pipe.and_then(|mut it| blobs.ingest(&mut it, expected)))
        }
        Request::IngestFile => reply(&socket, file.and_then(|file| blobs.ingest_file(&file))),
        Request::Verify(blob) => reply(&socket, blobs.verify(blob)),
        Request::MakeDurable(some) => reply(&socket, blobs.make_durable(&some)),
        Request::GiveUp(some, within) => reply(&socket, blobs.give_up(&some, within)),
        Request::TakeTree => reply(&socket, blobs.take_tree()),
        Request::TakeSystemFile(file) => reply(&socket, blobs.take_system_file(file)),
    }
}

/// A pipe that is given up when a process ends. Its other end may outlive that process, unread in a socket.
struct WhileAlive<'a> {
    pipe: File,
    process: BorrowedFd<'a>,
}

impl<'a> WhileAlive<'a> {
    fn reading(pipe: File, process: BorrowedFd<'a>) -> io::Result<Self> {
        // A descriptor may only name a pipe, or write to it. The daemon could read any.
        let may_read = rustix::fs::fcntl_getfl(&pipe)? & (OFlags::PATH | OFlags::RWMODE) == OFlags::RDONLY;
        if !may_read || !pipe.metadata()?.file_type().is_fifo() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        // Anew, since the process could make a shared one block again.
        let path = format!("/proc/self/fd/{}", pipe.as_raw_fd());
        let pipe = rustix::fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?.into();
        Ok(Self { pipe, process })
    }
}

impl Read for WhileAlive<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.pipe.read(into) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return read,
            }
            let mut both =
                [PollFd::new(&self.pipe, PollFlags::IN), PollFd::new(&self.process, PollFlags::IN)];
            rustix::event::poll(&mut both, None)?;
            if !both[1].revents().is_empty() {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::mpsc;

    use rustix::process::{Pid, PidfdFlags};

    use super::*;

    #[test]
    fn a_file_that_never_ends_is_given_up_with_its_sender() {
        let scratch = tempfile::tempdir().unwrap();
        let portion = image::Pool::open(scratch.path()).unwrap().portion("mole").unwrap();
        let mut sender = Command::new("true").spawn().unwrap();
        let pidfd = rustix::process::pidfd_open(Pid::from_child(&sender), PidfdFlags::empty()).unwrap();
        let ((ours, theirs), (reader, _silent)) = (Channel::pair().unwrap(), io::pipe().unwrap());
        ours.send_file(&Request::Ingest(None), reader.as_fd()).unwrap();
        let (served, has_served) = mpsc::channel();
        std::thread::spawn(move || served.send(serve(theirs, pidfd.as_fd(), &portion).is_ok()));
        sender.wait().unwrap();
        assert_eq!(has_served.recv_timeout(Duration::from_secs(30)), Ok(true));
        assert!(await_reply::<(ContentHash, u64)>(ours).is_err());
    }

    #[test]
    fn a_pipe_is_read_only_for_one_who_could_read_it() {
        let scratch = tempfile::tempdir().unwrap();
        let portion = image::Pool::open(scratch.path()).unwrap().portion("mole").unwrap();
        let own = rustix::process::pidfd_open(rustix::process::getpid(), PidfdFlags::empty()).unwrap();
        let (reader, mut writer) = io::pipe().unwrap();
        io::Write::write_all(&mut writer, b"a secret").unwrap();
        drop(writer);
        let is_read = |pipe: BorrowedFd| {
            let (ours, theirs) = Channel::pair().unwrap();
            ours.send_file(&Request::Ingest(None), pipe).unwrap();
            serve(theirs, own.as_fd(), &portion).unwrap();
            await_reply::<(ContentHash, u64)>(ours).is_ok()
        };
        let path = format!("/proc/self/fd/{}", reader.as_raw_fd());
        let only_named = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
        assert!(!is_read(only_named.as_fd()));
        assert!(is_read(reader.as_fd()));
    }
}
