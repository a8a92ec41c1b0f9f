//! Requests and answers, in `dispatch`'s format and in Redis's.

use std::io::Write;

use dispatch::protocol::{self, Answer, Operation, fill, stamped_value};
use serde::{Deserialize, Serialize};

use super::Protocol;

/// Every payload follows from the numbers here, so none has to be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "operation", rename_all = "snake_case")]
pub enum Request {
    Get { key: u64 },
    Set { key: u64, stamp: u64 },
    Echo { stamp: u64, length: usize },
    Save { stamp: u64 },
}

pub(super) fn echoed_bytes(stamp: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fill(stamp, &mut bytes);
    bytes
}

pub(super) fn journal_line(stamp: u64) -> String {
    format!("saved {stamp}\n")
}

pub(super) fn redis_key(key: u64) -> Vec<u8> {
    format!("key:{key}").into_bytes()
}

pub(super) fn write_redis_command(words: &[&[u8]], out: &mut Vec<u8>) {
    write!(out, "*{}\r\n", words.len()).expect("a vector takes all");
    for word in words {
        write!(out, "${}\r\n", word.len()).expect("a vector takes all");
        out.extend_from_slice(word);
        out.extend_from_slice(b"\r\n");
    }
}

impl Request {
    /// Appends the request to `out`. Returns the digest that `dispatch` will put into its chain.
    pub(super) fn write(self, protocol: Protocol, out: &mut Vec<u8>) -> u64 {
        if protocol == Protocol::Dispatch {
            let mut write =
                |operation, key, payload: &[u8]| protocol::Request::write(operation, key, payload, out);
            return match self {
                Request::Get { key } => write(Operation::Get, key, &[]),
                Request::Set { key, stamp } => write(Operation::Set, key, &stamped_value(key, stamp)),
                Request::Echo { stamp, length } => write(Operation::Echo, 0, &echoed_bytes(stamp, length)),
                Request::Save { stamp } => write(Operation::Save, 0, journal_line(stamp).as_bytes()),
            };
        }
        let mut write = |words: &[&[u8]]| write_redis_command(words, out);
        match self {
            Request::Get { key } => write(&[b"GET", &redis_key(key)]),
            Request::Set { key, stamp } => {
                write(&[b"SET", &redis_key(key), &stamped_value(key, stamp), b"GET"])
            }
            Request::Echo { stamp, length } => write(&[b"ECHO", &echoed_bytes(stamp, length)]),
            Request::Save { .. } => unreachable!("only dispatch is asked to save"),
        }
        0
    }
}

pub(super) struct Reply<'a> {
    /// How many bytes of the stream it took.
    pub length: usize,
    /// Redis's reply is the error if it is not a string: its first line, such as `$-1` or `-ERR …`.
    pub payload: Result<&'a [u8], &'a [u8]>,
    pub link: Option<Answer>,
}

impl<'a> Reply<'a> {
    /// The reply at the start of `bytes`, if all of it is there.
    pub fn parse(protocol: Protocol, bytes: &'a [u8]) -> Option<Self> {
        if protocol == Protocol::Dispatch {
            let (answer, payload) = Answer::parse(bytes)?;
            return Some(Self {
                length: size_of::<Answer>() + payload.len(),
                payload: Ok(payload),
                link: Some(answer),
            });
        }
        let line_end = bytes.windows(2).position(|pair| pair == b"\r\n")?;
        let (line, rest) = (&bytes[..line_end], &bytes[line_end + 2..]);
        let announced =
            line.strip_prefix(b"$").and_then(|digits| str::from_utf8(digits).ok()?.parse::<u32>().ok());
        let (payload, after_line) = match announced.map(|length| length as usize) {
            Some(length) => (rest.get(..length + 2)?.strip_suffix(b"\r\n").ok_or(line), length + 2),
            None => (line.strip_prefix(b"+").ok_or(line), 0),
        };
        Some(Self { length: line_end + 2 + after_line, payload, link: None })
    }

    /// Takes in the answer to `WAIT 1` that follows this reply in `bytes`: how many replicas have the write.
    pub fn with_wait(self, bytes: &'a [u8]) -> Option<Self> {
        let wait = Self::parse(Protocol::Redis, &bytes[self.length..])?;
        let payload = match wait.payload {
            Err([b':', b'1'..=b'9', ..]) => self.payload,
            Ok(other) | Err(other) => Err(other),
        };
        Some(Self { length: self.length + wait.length, payload, link: None })
    }
}
