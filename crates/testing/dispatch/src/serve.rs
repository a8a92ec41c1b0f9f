//! Connections, served by a pool of threads with epoll or by one blocking thread each.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::thread;

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use zerocopy::FromBytes;

use crate::ledger::{Ledger, invalid};
use crate::protocol::{LONGEST_PAYLOAD, Request};

pub const READ_SIZE: usize = 64 << 10;
pub const CONNECTION_STACK: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mode {
    /// A few threads, each polling its share of the connections
    Pool,
    /// A thread for each connection
    Threads,
    /// The old way, with a thread for each connection that hands its requests to a pool
    Workers,
    /// The old way, with a process for each connection, shared memory and a semaphore
    Forks,
    /// The old way, with one thread and `select`
    Select,
}

/// Appends the answer to a request and its payload.
type Answerer<'a> = &'a dyn Fn(&Request, &[u8], &mut Vec<u8>) -> io::Result<()>;

pub struct Connection {
    pub stream: TcpStream,
    input: Vec<u8>,
    output: Vec<u8>,
    written: usize,
}

impl Connection {
    pub fn accept(listener: &TcpListener) -> io::Result<Self> {
        let (stream, _) = listener.accept()?;
        stream.set_nodelay(true)?;
        Ok(Self { stream, input: Vec::new(), output: Vec::new(), written: 0 })
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// Reads once and answers, unless earlier answers still wait. Returns whether the connection goes on.
    pub fn step(&mut self, answer: Answerer, buffer: &mut [u8]) -> bool {
        match self.try_step(answer, buffer) {
            Ok(open) => open,
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => true,
            Err(error) => {
                eprintln!("dispatch: closing a connection: {error}");
                false
            }
        }
    }

    fn try_step(&mut self, answer: Answerer, buffer: &mut [u8]) -> io::Result<bool> {
        if !self.has_output() {
            let count = self.stream.read(buffer)?;
            if count == 0 {
                return Ok(false);
            }
            self.input.extend_from_slice(&buffer[..count]);
            self.answer_all(answer)?;
        }
        while self.written < self.output.len() {
            self.written += self.stream.write(&self.output[self.written..])?;
        }
        self.output.clear();
        self.written = 0;
        Ok(true)
    }

    fn answer_all(&mut self, answer: Answerer) -> io::Result<()> {
        let mut unanswered = &self.input[..];
        while let Ok((request, rest)) = Request::ref_from_prefix(unanswered) {
            let length = request.length.get() as usize;
            if length > LONGEST_PAYLOAD {
                return Err(invalid("the request is too long"));
            }
            let Some((payload, rest)) = rest.split_at_checked(length) else { break };
            answer(request, payload, &mut self.output)?;
            unanswered = rest;
        }
        self.input.drain(..self.input.len() - unanswered.len());
        Ok(())
    }
}

pub fn with_threads(listener: &TcpListener, ledger: &Arc<Ledger>) -> io::Result<()> {
    loop {
        let (mut connection, ledger) = (Connection::accept(listener)?, ledger.clone());
        thread::Builder::new().stack_size(CONNECTION_STACK).spawn(move || {
            let mut buffer = vec![0; READ_SIZE];
            while connection.step(&|request, payload, out| ledger.answer(request, payload, out), &mut buffer)
            {
            }
        })?;
    }
}

struct Worker {
    epoll: OwnedFd,
    connections: Mutex<HashMap<u64, Connection>>,
}

impl Worker {
    fn run(&self, ledger: &Ledger) -> io::Result<()> {
        let (mut events, mut buffer) = (Vec::with_capacity(256), vec![0; READ_SIZE]);
        loop {
            rustix::io::retry_on_intr(|| epoll::wait(&self.epoll, spare_capacity(&mut events), None))?;
            let mut connections = self.connections.lock().expect("no thread panics");
            for event in events.drain(..) {
                let id = event.data.u64();
                let Some(connection) = connections.get_mut(&id) else { continue };
                let had_output = connection.has_output();
                if !connection
                    .step(&|request, payload, out| ledger.answer(request, payload, out), &mut buffer)
                {
                    connections.remove(&id);
                } else if connection.has_output() != had_output {
                    let interest = if had_output { EventFlags::IN } else { EventFlags::OUT };
                    epoll::modify(&self.epoll, &connection.stream, event.data, interest)?;
                }
            }
        }
    }
}

pub fn with_pool(listener: &TcpListener, ledger: &Arc<Ledger>, workers: usize) -> io::Result<()> {
    let start_worker = |_| {
        let worker = Arc::new(Worker {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            connections: Mutex::default(),
        });
        let (running, ledger) = (worker.clone(), ledger.clone());
        thread::Builder::new().spawn(move || running.run(&ledger).expect("polling works"))?;
        Ok(worker)
    };
    let workers = (0..workers).map(start_worker).collect::<io::Result<Vec<_>>>()?;
    for (id, worker) in (0..).zip(workers.iter().cycle()) {
        let connection = Connection::accept(listener)?;
        connection.stream.set_nonblocking(true)?;
        let mut connections = worker.connections.lock().expect("no thread panics");
        epoll::add(&worker.epoll, &connection.stream, EventData::new_u64(id), EventFlags::IN)?;
        connections.insert(id, connection);
    }
    Ok(())
}
