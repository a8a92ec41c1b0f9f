//! One non-blocking, pipelined connection, and how long it has been kept waiting.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};

use super::codec::{Reply, Request, write_redis_command};
use super::{Protocol, Target};

pub(super) struct Asked {
    pub request: Request,
    /// When it should have been sent.
    pub intended: Instant,
    pub digest: u64,
    /// Our end's.
    pub port: u16,
}

/// Why a read stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reading {
    Drained,
    LimitReached,
    /// The server has closed its side, as it was asked to.
    Ended,
}

pub(super) struct Connection {
    protocol: Protocol,
    /// Whether each write is followed by Redis's `WAIT 1`.
    redis_wait: bool,
    stream: TcpStream,
    port: u16,
    output: VecDeque<u8>,
    input: Vec<u8>,
    pub unanswered: VecDeque<Asked>,
    /// Our side is shut, or will be once the output is written.
    closing: bool,
    shut: bool,
    /// Since when something has been due from the server, with nothing coming.
    pub waiting_since: Option<Instant>,
}

impl Connection {
    pub fn open(
        target: Target,
        redis_wait: bool,
        receive_buffer: Option<usize>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let family = if target.address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let socket =
            net::socket_with(family, SocketType::STREAM, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC, None)?;
        sockopt::set_tcp_nodelay(&socket, true)?;
        if let Some(size) = receive_buffer {
            sockopt::set_socket_recv_buffer_size(&socket, size)?;
        }
        match net::connect(&socket, &target.address) {
            Ok(()) | Err(Errno::INPROGRESS) => {}
            Err(error) => return Err(error.into()),
        }
        let mut stream = TcpStream::from_std(socket.into());
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            protocol: target.protocol,
            redis_wait: redis_wait && target.protocol == Protocol::Redis,
            port: stream.local_addr()?.port(),
            stream,
            output: VecDeque::new(),
            input: Vec::new(),
            unanswered: VecDeque::new(),
            closing: false,
            shut: false,
            waiting_since: None,
        })
    }

    pub fn is_waiting(&self) -> bool {
        self.closing || !self.unanswered.is_empty()
    }

    /// Queues a request for the next `flush`.
    pub fn ask(&mut self, request: Request, intended: Instant) {
        let mut bytes = Vec::new();
        let digest = request.write(self.protocol, &mut bytes);
        if self.is_followed_by_wait(request) {
            write_redis_command(&[b"WAIT", b"1", b"0"], &mut bytes);
        }
        self.output.extend(&bytes);
        self.unanswered.push_back(Asked { request, intended, digest, port: self.port });
        self.waiting_since.get_or_insert(intended);
    }

    fn is_followed_by_wait(&self, request: Request) -> bool {
        self.redis_wait && matches!(request, Request::Set { .. })
    }

    /// The reply to the oldest unanswered request, if all of it is at the start of `bytes`.
    fn next_reply<'a>(&self, bytes: &'a [u8]) -> Option<Reply<'a>> {
        let reply = Reply::parse(self.protocol, bytes)?;
        if self.is_followed_by_wait(self.unanswered.front()?.request) {
            return reply.with_wait(bytes);
        }
        Some(reply)
    }

    /// Shuts our side after what is queued, and expects the server to follow.
    pub fn close(&mut self, now: Instant) {
        self.closing = true;
        self.waiting_since.get_or_insert(now);
    }

    /// Resets it, and returns what had no answer.
    pub fn abort(self) -> VecDeque<Asked> {
        // If it has failed already, there is nothing to reset.
        _ = sockopt::set_socket_linger(&self.stream, Some(Duration::ZERO));
        self.unanswered
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.stream.write(self.output.as_slices().0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                written => drop(self.output.drain(..written?)),
            }
        }
        if self.closing && !std::mem::replace(&mut self.shut, true) {
            self.stream.shutdown(Shutdown::Write)?;
        }
        Ok(())
    }

    /// Reads about `limit` bytes at most, and hands over each reply with its request and its time of
    /// arrival. Also returns whether anything came.
    pub fn read(
        &mut self,
        limit: usize,
        buffer: &mut [u8],
        mut answered: impl FnMut(Asked, &Reply, Instant),
    ) -> io::Result<(Reading, bool)> {
        let mut total = 0;
        while total < limit {
            let count = match self.stream.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok((Reading::Drained, total > 0));
                }
                Ok(0) if self.shut && self.unanswered.is_empty() => return Ok((Reading::Ended, true)),
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the server closed it")),
                count => count?,
            };
            let now = Instant::now();
            total += count;
            self.input.extend_from_slice(&buffer[..count]);
            let mut rest = &self.input[..];
            while let Some(reply) = self.next_reply(rest) {
                let Some(asked) = self.unanswered.pop_front() else { break };
                answered(asked, &reply, now);
                rest = &rest[reply.length..];
            }
            if !rest.is_empty() && self.unanswered.is_empty() {
                return Err(io::Error::new(ErrorKind::InvalidData, "bytes came that nobody asked for"));
            }
            self.input.drain(..self.input.len() - rest.len());
        }
        Ok((Reading::LimitReached, true))
    }
}
