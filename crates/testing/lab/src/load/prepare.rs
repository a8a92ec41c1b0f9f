//! Before the load: waits for each service to listen, and gives Redis its keys.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use dispatch::protocol::{self, Answer, Operation, stamped_value};

use super::codec::{Reply, redis_key, write_redis_command};
use super::{Plan, Protocol, Target};
use crate::parallel::some_at_once;

const MAX_THREADS: usize = 64;
const RETRY: Duration = Duration::from_millis(20);

const DEFAULT_HEAP: u64 = 16 << 20;
/// What a key with a 256-byte value adds to the memory of Redis 7.
const REDIS_BYTES_PER_KEY: u64 = 400;
/// Holds the number of keys, once all are loaded.
pub(super) const KEY_COUNT: &[u8] = b"load:keys";
const KEYS_PER_COMMAND: usize = 500;
const COMMANDS_IN_FLIGHT: usize = 64;

/// A blocking connection.
pub(super) struct Client {
    protocol: Protocol,
    stream: TcpStream,
    input: Vec<u8>,
}

pub(super) struct OwnedReply {
    pub payload: Result<Vec<u8>>,
    pub link: Option<Answer>,
}

impl Client {
    pub fn connect(target: Target, patience: Duration) -> Result<Self> {
        let start = Instant::now();
        let stream = loop {
            match TcpStream::connect_timeout(&target.address, patience) {
                Err(error) if error.kind() == ErrorKind::ConnectionRefused && start.elapsed() < patience => {
                    thread::sleep(RETRY)
                }
                connected => break connected.context("can't connect")?,
            }
        };
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        stream.set_write_timeout(Some(patience))?;
        Ok(Self { protocol: target.protocol, stream, input: Vec::new() })
    }

    pub fn ask_dispatch(&mut self, operation: Operation) -> Result<OwnedReply> {
        let mut request = Vec::new();
        protocol::Request::write(operation, 0, &[], &mut request);
        self.stream.write_all(&request)?;
        self.reply()
    }

    pub fn tell_redis(&mut self, words: &[&[u8]]) -> Result<()> {
        let mut command = Vec::new();
        write_redis_command(words, &mut command);
        Ok(self.stream.write_all(&command)?)
    }

    pub fn reply(&mut self) -> Result<OwnedReply> {
        loop {
            if let Some(Reply { length, payload, link }) = Reply::parse(self.protocol, &self.input) {
                let payload =
                    payload.map(Vec::from).map_err(|line| anyhow!("it answered {}", line.escape_ascii()));
                self.input.drain(..length);
                return Ok(OwnedReply { payload, link });
            }
            let mut buffer = [0; 16 << 10];
            let count = self.stream.read(&mut buffer).context("no answer")?;
            ensure!(count > 0, "it closed the connection");
            self.input.extend_from_slice(&buffer[..count]);
        }
    }

    /// Waits while Redis is reading its files.
    pub fn await_redis(&mut self) -> Result<()> {
        loop {
            self.tell_redis(&[b"PING"])?;
            match self.reply()?.payload {
                Err(error) if error.to_string().contains("-LOADING") => thread::sleep(RETRY),
                pong => return pong.map(drop),
            }
        }
    }
}

pub(super) struct Prepared {
    pub keys: u64,
    /// Where `dispatch`'s chain stands.
    pub last_answer: Option<Answer>,
}

pub(super) fn prepare_all(targets: &[Target], plan: &Plan) -> Result<Vec<Prepared>> {
    some_at_once(targets, MAX_THREADS, |target| {
        prepare(*target, plan).with_context(|| format!("can't prepare {target}"))
    })
}

/// Returns once the target answers, with a heap of this size.
pub fn preload(target: Target, heap: u64, patience: Duration) -> Result<()> {
    prepare_all(&[target], &Plan { heap: Some(heap), patience, ..Plan::default() }).map(drop)
}

/// How much a `dispatch` has dirtied in the background. No load may be running on it.
pub fn dirtied_bytes(target: Target, patience: Duration) -> Result<u64> {
    let payload = Client::connect(target, patience)?.ask_dispatch(Operation::Dirtied)?.payload?;
    Ok(u64::from_le_bytes(payload[..].try_into()?))
}

fn prepare(target: Target, plan: &Plan) -> Result<Prepared> {
    let mut client = Client::connect(target, plan.patience)?;
    if target.protocol == Protocol::Redis {
        return Ok(Prepared { keys: prepare_redis(&mut client, plan.heap)?, last_answer: None });
    }
    let OwnedReply { payload, link } = client.ask_dispatch(Operation::Count)?;
    Ok(Prepared {
        keys: u64::from_le_bytes(payload?[..].try_into().context("this is not dispatch")?),
        last_answer: link,
    })
}

pub(super) fn redis_keys_in(heap: u64) -> u64 {
    (heap / REDIS_BYTES_PER_KEY).max(1)
}

fn prepare_redis(client: &mut Client, heap: Option<u64>) -> Result<u64> {
    client.await_redis()?;
    client.tell_redis(&[b"GET", KEY_COUNT])?;
    let loaded =
        client.reply()?.payload.ok().and_then(|count| String::from_utf8(count).ok()?.parse::<u64>().ok());
    let keys = heap.map(redis_keys_in).or(loaded).unwrap_or(redis_keys_in(DEFAULT_HEAP));

    let mut in_flight = 0;
    for first in (loaded.unwrap_or(0)..keys).step_by(KEYS_PER_COMMAND) {
        let pairs = (first..keys)
            .take(KEYS_PER_COMMAND)
            .flat_map(|key| [redis_key(key), stamped_value(key, 0).into()]);
        let words: Vec<Vec<u8>> = [b"MSET".into()].into_iter().chain(pairs).collect();
        client.tell_redis(&words.iter().map(Vec::as_slice).collect::<Vec<_>>())?;
        if in_flight < COMMANDS_IN_FLIGHT {
            in_flight += 1;
        } else {
            client.reply()?.payload?;
        }
    }
    client.tell_redis(&[b"SET", KEY_COUNT, keys.max(loaded.unwrap_or(0)).to_string().as_bytes()])?;
    for _ in 0..=in_flight {
        client.reply()?.payload?;
    }
    if loaded < Some(keys) {
        finish_rehashing(client, keys)?;
    }
    Ok(keys)
}

/// Redis moves one bucket of a table that has grown at each lookup. Left to the load, that would go
/// on for minutes at some sizes of heap, and not at all at others.
fn finish_rehashing(client: &mut Client, keys: u64) -> Result<()> {
    let lookups = [&[&b"EXISTS"[..]][..], &[KEY_COUNT; KEYS_PER_COMMAND]].concat();
    for _ in (0..keys).step_by(KEYS_PER_COMMAND * COMMANDS_IN_FLIGHT) {
        (0..COMMANDS_IN_FLIGHT).try_for_each(|_| client.tell_redis(&lookups))?;
        (0..COMMANDS_IN_FLIGHT).try_for_each(|_| client.reply().map(drop))?;
    }
    Ok(())
}
