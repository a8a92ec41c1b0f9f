//! How a jailed replica, which can only read its base files, has the daemon change them.
//!
//! Each request has a socket of its own, which comes with [`Notice::BlobRequest`]. So any thread can ask, and wait.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use image::BlobWriter;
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
}

/// The daemon's end: serves one request.
pub fn serve(socket: OwnedFd, blobs: &dyn BlobWriter) -> io::Result<()> {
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
        Request::Ingest(expected) => reply(&socket, file.and_then(|mut it| blobs.ingest(&mut it, expected))),
        Request::IngestFile => reply(&socket, file.and_then(|file| blobs.ingest_file(&file))),
        Request::Verify(blob) => reply(&socket, blobs.verify(blob)),
        Request::MakeDurable(some) => reply(&socket, blobs.make_durable(&some)),
    }
}
