//! Serving as programs of the 1990s do: a request at a time, with ten or more system calls for each,
//! through the C library.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::{Arc, Condvar, Mutex};
use std::thread;

use zerocopy::{FromZeros, IntoBytes};

use crate::ledger::{Ledger, invalid};
use crate::protocol::{LONGEST_PAYLOAD, Request};
use crate::serve::{CONNECTION_STACK, Connection, READ_SIZE};

/// The access log starts again from its beginning at this length.
const LONGEST_LOG: u64 = 1 << 20;
const IDLE_SECONDS: u32 = 3600;

/// The ledger, and what is done around each request.
pub struct Clerk {
    ledger: Arc<Ledger>,
    log: File,
}

impl Clerk {
    pub fn new(ledger: Arc<Ledger>, log: &Path) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { ledger, log: File::create(log)? }))
    }

    /// Makes seven calls, with the ledger's one.
    fn answer(&self, request: &Request, payload: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        without_signals(|| self.ledger.answer(request, payload, out))?;
        // SAFETY: Linux lets the pointer be null.
        let ticks = unsafe { libc::times(null_mut()) };
        let mut log = &self.log;
        if log.stream_position()? > LONGEST_LOG {
            log.rewind()?;
        }
        log.write_all(format!("{ticks} [{}] key {}\n", std::process::id(), request.key).as_bytes())
    }
}

fn without_signals<T>(work: impl FnOnce() -> T) -> T {
    let (mut all, mut before) = (MaybeUninit::zeroed(), MaybeUninit::zeroed());
    // SAFETY: both point at sets of signals.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, all.as_ptr(), before.as_mut_ptr());
    }
    let outcome = work();
    // SAFETY: as above.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), null_mut()) };
    outcome
}

fn set_alarm(seconds: u32) {
    // SAFETY: it takes no pointer.
    unsafe { libc::alarm(seconds) };
}

/// Serves a blocking connection until it ends or sends nonsense, with three or four calls a request.
fn converse(
    mut stream: TcpStream,
    mut answer: impl FnMut(Request, Vec<u8>) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    loop {
        let mut waiting = libc::pollfd { fd: stream.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: it points at one entry.
        if unsafe { libc::poll(&raw mut waiting, 1, IDLE_SECONDS as i32 * 1000) } == 0 {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let mut request = Request::new_zeroed();
        stream.read_exact(request.as_mut_bytes())?;
        if request.length.get() as usize > LONGEST_PAYLOAD {
            return Err(invalid("the request is too long"));
        }
        let mut payload = vec![0; request.length.get() as usize];
        stream.read_exact(&mut payload)?;
        stream.write_all(&answer(request, payload)?)?;
    }
}

/// A lock and a condition variable. The standard channel would spin and yield before it slept.
struct Queue<T>(Mutex<VecDeque<T>>, Condvar);

impl<T> Queue<T> {
    fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::default(), Condvar::new()))
    }

    fn put(&self, item: T) {
        self.0.lock().expect("no thread panics").push_back(item);
        self.1.notify_one();
    }

    fn take(&self) -> T {
        let items = self.1.wait_while(self.0.lock().expect("no thread panics"), |items| items.is_empty());
        items.expect("no thread panics").pop_front().expect("it waited for one")
    }
}

/// Each connection's thread hands its requests to a pool of workers, and waits for the answer.
pub fn with_workers(listener: &TcpListener, clerk: &Arc<Clerk>, workers: usize) -> io::Result<()> {
    let jobs = Queue::<(Request, Vec<u8>, Arc<Queue<_>>)>::new();
    for _ in 0..workers {
        let (jobs, clerk) = (jobs.clone(), clerk.clone());
        thread::Builder::new().spawn(move || {
            loop {
                let ((request, payload, answers), mut out) = (jobs.take(), Vec::new());
                answers.put(clerk.answer(&request, &payload, &mut out).map(|()| out));
            }
        })?;
    }
    loop {
        let (stream, jobs, answers) = (listener.accept()?.0, jobs.clone(), Queue::new());
        thread::Builder::new().stack_size(CONNECTION_STACK).spawn(move || {
            converse(stream, |request, payload| {
                jobs.put((request, payload, answers.clone()));
                answers.take()
            })
        })?;
    }
}

pub fn with_forks(listener: &TcpListener, clerk: &Clerk) -> io::Result<()> {
    // SAFETY: no handler is installed. Children are then reaped as they end.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_IGN) };
    loop {
        let (stream, _) = listener.accept()?;
        // SAFETY: the child takes no lock but the allocator's, which the C library hands over whole.
        match unsafe { libc::fork() } {
            -1 => return Err(io::Error::last_os_error()),
            0 => {
                let _however_it_ended = converse(stream, |request, payload| {
                    let mut out = Vec::new();
                    clerk.answer(&request, &payload, &mut out).map(|()| out)
                });
                // SAFETY: it takes no pointer.
                unsafe { libc::_exit(0) }
            }
            _ => {}
        }
    }
}

/// One thread, which asks about every connection each time round.
pub fn with_select(listener: &TcpListener, clerk: &Clerk) -> io::Result<()> {
    let (mut connections, mut buffer) = (Vec::<Connection>::new(), vec![0; READ_SIZE]);
    let watched = |request: &Request, payload: &[u8], out: &mut Vec<u8>| {
        set_alarm(IDLE_SECONDS);
        let _whether_orphaned = std::os::unix::process::parent_id();
        clerk.answer(request, payload, out).inspect(|()| set_alarm(0))
    };
    loop {
        let wanted = connections.iter().map(|it| (it.stream.as_raw_fd(), it.has_output()));
        let is_ready = select(wanted.chain([(listener.as_raw_fd(), false)]).collect())?;
        connections.retain_mut(|it| !is_ready(it.stream.as_raw_fd()) || it.step(&watched, &mut buffer));
        if is_ready(listener.as_raw_fd()) {
            let connection = Connection::accept(listener)?;
            connection.stream.set_nonblocking(true)?;
            connections
                .extend(Some(connection).filter(|it| (it.stream.as_raw_fd() as usize) < libc::FD_SETSIZE));
        }
    }
}

/// Waits until one of the descriptors can be read, or written if it is paired with `true`.
fn select(wanted: Vec<(i32, bool)>) -> io::Result<impl Fn(i32) -> bool> {
    // SAFETY: a set of zeros is empty, and `FD_SET` and `FD_ISSET` check their bounds.
    unsafe {
        let (mut sets, mut end): ([libc::fd_set; 2], _) = (std::mem::zeroed(), 0);
        for (descriptor, to_write) in wanted {
            libc::FD_SET(descriptor, &raw mut sets[usize::from(to_write)]);
            end = end.max(descriptor + 1);
        }
        if libc::select(end, &raw mut sets[0], &raw mut sets[1], null_mut(), null_mut()) < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(move |descriptor| sets.iter().any(|set| libc::FD_ISSET(descriptor, set)))
    }
}
