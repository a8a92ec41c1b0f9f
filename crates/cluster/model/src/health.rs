//! How a program's health is checked, and what its primary finds.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What an operator or an image has asked for. What neither names has a default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct HealthOptions {
    pub check: Option<Check>,
    pub interval: Option<Duration>,
    pub timeout: Option<Duration>,
    pub retries: Option<u32>,
    pub start_period: Option<Duration>,
}

/// When a check is made, and how many must fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Schedule {
    /// From the start of one check to that of the next.
    pub interval: Duration,
    pub timeout: Duration,
    /// So many failures in a row make a program unhealthy.
    pub retries: u32,
    /// Until a check has passed, no failure counts for this long.
    pub start_period: Duration,
}

impl HealthOptions {
    /// For an interval or a timeout.
    pub const SHORTEST: Duration = Duration::from_millis(100);

    pub fn is_unset(&self) -> bool {
        *self == Self::default()
    }

    /// With what these leave open taken from `others`.
    pub fn or(self, others: &Self) -> Self {
        Self {
            check: self.check.or_else(|| others.check.clone()),
            interval: self.interval.or(others.interval),
            timeout: self.timeout.or(others.timeout),
            retries: self.retries.or(others.retries),
            start_period: self.start_period.or(others.start_period),
        }
    }

    pub fn schedule(&self) -> Schedule {
        Schedule {
            interval: self.interval.unwrap_or(Duration::from_secs(2)),
            timeout: self.timeout.unwrap_or(Duration::from_secs(5)),
            retries: self.retries.unwrap_or(3),
            start_period: self.start_period.unwrap_or(Duration::from_secs(10)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Check {
    /// Neither an image's check, nor any guess from the program's sockets.
    Off,
    /// With nothing to expect, the program need only accept the connection.
    Tcp {
        port: u16,
        send: Vec<u8>,
        expect: Vec<u8>,
    },
    Http {
        port: u16,
        path: String,
    },
    Shell(String),
    /// Only an image names one.
    Command(Vec<String>),
}

impl Check {
    /// In bytes.
    pub const LONGEST: usize = 2048;
}

impl FromStr for Check {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const FORMS: &str = "write it as tcp:PORT[,send=TEXT,expect=TEXT], http:PORT/PATH or none";
        let port = |text: &str| {
            text.parse().ok().filter(|port| *port > 0).ok_or(format!("{text:?} is not a port: {FORMS}"))
        };
        match text.split_once(':') {
            _ if text.len() > Self::LONGEST => Err(format!("a check has at most {} bytes", Self::LONGEST)),
            None if text == "none" => Ok(Self::Off),
            Some(("tcp", rest)) => {
                let mut pieces = rest.split(',');
                let port = port(pieces.next().unwrap_or_default())?;
                let [send, expect] =
                    texts(pieces).map_err(|piece| format!("{piece:?} is out of place: {FORMS}"))?;
                Ok(Self::Tcp { port, send: unescape(&send)?, expect: unescape(&expect)? })
            }
            Some(("http", rest)) => {
                let (number, path) = rest.split_once('/').unwrap_or((rest, ""));
                match path.bytes().all(|byte| byte.is_ascii_graphic()) {
                    true => Ok(Self::Http { port: port(number)?, path: format!("/{path}") }),
                    false => Err("write the path as in a URL, with %20 for a space".to_owned()),
                }
            }
            _ => Err(FORMS.to_owned()),
        }
    }
}

/// What follows `send=` and `expect=`, or the piece that is wrong. A text may have commas, but not `,word=`,
/// which is more likely a slip.
fn texts<'a>(pieces: impl Iterator<Item = &'a str>) -> Result<[String; 2], &'a str> {
    let (mut texts, mut last) = ([None, None], None);
    for piece in pieces {
        match piece.split_once('=').filter(|(key, _)| key.trim().bytes().all(|it| it.is_ascii_alphabetic())) {
            Some((key, text)) => {
                let place = ["send", "expect"].iter().position(|it| *it == key.trim());
                let place = *last.insert(place.filter(|place| texts[*place].is_none()).ok_or(piece)?);
                texts[place] = Some(text.to_owned());
            }
            None => texts[last.ok_or(piece)?].get_or_insert_default().extend([",", piece]),
        }
    }
    Ok(texts.map(Option::unwrap_or_default))
}

fn unescape(text: &str) -> Result<Vec<u8>, String> {
    let refusal = || r"after a backslash, write n, r, t, 0, \ or x and two hexadecimal digits".to_owned();
    let digit = |byte: Option<u8>| char::from(byte?).to_digit(16).map(|digit| digit as u8);
    let (mut rest, mut bytes) = (text.bytes(), Vec::new());
    while let Some(byte) = rest.next() {
        bytes.push(match (byte == b'\\').then(|| rest.next()) {
            None => byte,
            Some(Some(b'n')) => b'\n',
            Some(Some(b'r')) => b'\r',
            Some(Some(b't')) => b'\t',
            Some(Some(b'0')) => 0,
            Some(Some(same @ (b'\\' | b'\'' | b'"'))) => same,
            Some(Some(b'x')) => {
                let (high, low) = digit(rest.next()).zip(digit(rest.next())).ok_or_else(refusal)?;
                high << 4 | low
            }
            Some(_) => return Err(refusal()),
        });
    }
    Ok(bytes)
}

/// As `--health` or `--health-cmd` takes it.
impl fmt::Display for Check {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Off => out.write_str("none"),
            Self::Tcp { port, send, expect } => {
                write!(out, "tcp:{port}")?;
                let mut given =
                    [("send", send), ("expect", expect)].into_iter().filter(|it| !it.1.is_empty());
                given.try_for_each(|(key, text)| {
                    write!(out, ",{key}={}", text.escape_ascii().to_string().replace(',', r"\x2c"))
                })
            }
            Self::Http { port, path } => write!(out, "http:{port}{path}"),
            Self::Shell(line) => out.write_str(line),
            Self::Command(words) => out.write_str(&words.join(" ")),
        }
    }
}

/// What a primary says of its program. Each text is for people, and follows the service's name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    #[default]
    Unknown,
    /// It has yet to show that it works.
    Unproven(String),
    Healthy,
    /// Something is amiss, but not yet for long enough. Only a rollout takes notice.
    Doubtful,
    Unhealthy(String),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_is_read_with_its_escapes_and_written_so_that_it_reads_the_same() {
        let tcp =
            |send: &[u8], expect: &[u8]| Check::Tcp { port: 7, send: send.into(), expect: expect.into() };
        for (text, check) in [
            ("tcp:7", tcp(b"", b"")),
            (r"tcp:7,send=PING\r\n,expect=+PONG", tcp(b"PING\r\n", b"+PONG")),
            ("tcp:7,expect=a, b,send=x=1\n", tcp(b"x=1\n", b"a, b")),
            (r#"tcp:7,send=\x00\xff\\"ö\x2cexpect="#, tcp(b"\0\xff\\\"\xc3\xb6,expect=", b"")),
            ("http:80", Check::Http { port: 80, path: "/".into() }),
            ("http:80/a/b?c=d,e:f", Check::Http { port: 80, path: "/a/b?c=d,e:f".into() }),
            ("none", Check::Off),
        ] {
            assert_eq!(text.parse().as_ref(), Ok(&check));
            assert_eq!(check.to_string().parse(), Ok(check));
        }
    }

    #[test]
    fn a_slip_in_a_check_is_refused_with_its_cause() {
        for (text, cause) in [
            ("7000", "tcp:PORT"),
            ("udp:53", "tcp:PORT"),
            ("tcp:0", "not a port"),
            ("tcp:70000", "not a port"),
            ("http://localhost/ok", "not a port"),
            ("http:80/a b", "%20"),
            ("tcp:7,PING", "out of place"),
            ("tcp:7,send=a,expcet=b", "expcet"),
            ("tcp:7,send=a,send=b", "out of place"),
            (r"tcp:7,send=\q", "backslash"),
            (r"tcp:7,send=\x4", "backslash"),
            (&format!("tcp:7,send={}", "a".repeat(3000)), "at most"),
        ] {
            let refusal = text.parse::<Check>().unwrap_err();
            assert!(refusal.contains(cause), "{text}: {refusal}");
        }
    }
}
