//! A go-between that passes on requests one at a time, and mistreats a single one.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use dispatch::protocol::{Answer, Operation, Request};
use lab::load::{Protocol, Target};
use zerocopy::FromBytes;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Answers a write to Redis rightly, without making it.
    LoseWrite,
    RepeatWrite,
    RepeatRead,
    AskOther(SocketAddr),
    Reset,
    Hang,
    /// From then on, its connection gets answers more slowly than it asks.
    Dawdle,
}

struct Peer(BufReader<TcpStream>, Protocol);

impl Peer {
    fn new(stream: TcpStream, protocol: Protocol) -> Self {
        stream.set_nodelay(true).unwrap();
        Self(BufReader::new(stream), protocol)
    }

    fn take(&mut self, count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; count];
        self.0.read_exact(&mut bytes).map(|()| bytes)
    }

    /// One value of Redis's protocol, as the parts of it that follow each other.
    fn redis_value(&mut self) -> io::Result<Vec<Vec<u8>>> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        let (kind, count) = line.trim_end().split_at_checked(1).ok_or(io::ErrorKind::UnexpectedEof)?;
        let mut parts = vec![line.clone().into_bytes()];
        match (kind, count.parse::<usize>()) {
            ("$", Ok(length)) => parts[0].extend(self.take(length + 2)?),
            ("*", Ok(count)) => {
                (0..count).try_for_each(|_| self.redis_value().map(|value| parts.extend(value)))?
            }
            _ => {}
        }
        Ok(parts)
    }

    /// Also returns whether it is a write.
    fn request(&mut self) -> io::Result<(Vec<Vec<u8>>, bool)> {
        if self.1 == Protocol::Redis {
            return self.redis_value().map(|parts| (parts.clone(), parts.len() == 5));
        }
        let bytes = self.take(size_of::<Request>())?;
        let header = Request::read_from_bytes(&bytes).unwrap();
        Ok((
            vec![bytes, self.take(header.length.get() as usize)?],
            header.operation() == Some(Operation::Set),
        ))
    }

    fn ask(&mut self, request: &[Vec<u8>]) -> io::Result<Vec<u8>> {
        self.0.get_ref().write_all(&request.concat())?;
        if self.1 == Protocol::Redis {
            return Ok(self.redis_value()?.concat());
        }
        let header = self.take(size_of::<Answer>())?;
        let length = Answer::read_from_bytes(&header).unwrap().length.get();
        Ok([header, self.take(length as usize)?].concat())
    }
}

/// Commits the fault once `armed` is set, and clears it then.
pub fn meddle(server: Target, fault: Fault, armed: &'static AtomicBool) -> Target {
    let (listener, address) = crate::listen();
    thread::spawn(move || {
        for client in listener.incoming() {
            thread::spawn(move || relay(Peer::new(client?, server.protocol), server, fault, armed));
        }
    });
    Target { address, ..server }
}

fn relay(mut client: Peer, server: Target, fault: Fault, armed: &AtomicBool) -> io::Result<()> {
    let (began, mut pause) = (Instant::now(), Duration::ZERO);
    let connect = |address| loop {
        match TcpStream::connect(address) {
            Ok(stream) => return Peer::new(stream, server.protocol),
            Err(error) if began.elapsed() > crate::PATIENCE => panic!("{address}: {error}"),
            Err(_) => thread::sleep(Duration::from_millis(10)),
        }
    };
    let mut server = connect(server.address);
    loop {
        let (request, is_write) = client.request()?;
        let suits = is_write == matches!(fault, Fault::LoseWrite | Fault::RepeatWrite);
        let answer = match (suits && armed.swap(false, Ordering::Relaxed)).then_some(fault) {
            None => server.ask(&request)?,
            Some(Fault::LoseWrite) => server.ask(&[b"*2\r\n$3\r\nGET\r\n".into(), request[2].clone()])?,
            Some(Fault::RepeatWrite | Fault::RepeatRead) => server.ask(&request).and(server.ask(&request))?,
            Some(Fault::AskOther(address)) => connect(address).ask(&request)?,
            Some(Fault::Reset) => {
                return Ok(rustix::net::sockopt::set_socket_linger(
                    client.0.get_ref(),
                    Some(Duration::ZERO),
                )?);
            }
            Some(Fault::Dawdle) => {
                pause = Duration::from_millis(50);
                server.ask(&request)?
            }
            Some(Fault::Hang) => return io::copy(&mut client.0, &mut io::sink()).map(drop),
        };
        thread::sleep(pause);
        client.0.get_ref().write_all(&answer)?;
    }
}
