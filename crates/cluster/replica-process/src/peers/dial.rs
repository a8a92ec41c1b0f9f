//! The receiver's end of a copy's own connection, on its own thread.
//!
//! TCP is the cheapest way for gigabytes, but it opens its window slowly on a long path, and hardly at all on one that
//! reorders packets. The replicas' link does well on both. So this gives the connection up when it sees either.

use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use anyhow::Result;
use budget::settings::copies::{LEAST_RATE, TRIAL};
use budget::settings::link::FAR;
use bytes::Bytes;
use hosting::reordering::Arrivals;
use wire::tls::Connection;

use super::copies::{COPY_TIMEOUT, CopyRequest};
use super::links::Header;
use super::throttle::Throttle;

/// The first protocol in which a source can decline.
const DECLINES_SINCE: u32 = 7;
/// A path is taken to reorder if one packet in this many comes out of order. Loss does that too, and the link bears it better as well.
const DISORDERED: u32 = 4;

pub(super) enum Piece {
    Frame(Bytes),
    /// No more comes this way.
    Diverted(Diversion),
}

pub(super) enum Diversion {
    ToLink,
    /// The source has promised its budget for this long.
    Declined(Duration),
    /// What came was the node's earlier copy. The source is to be asked for the rest.
    EndOfEarlier,
}

/// Asks for the copy, and passes on its pieces until that is refused. The last is an error or a diversion.
pub(super) fn receive(
    (mut connection, dialled): (Connection, Instant),
    (request, patience): (CopyRequest, Option<Duration>),
    mut throttle: Throttle,
    mut pass_on: impl FnMut(Result<Piece>) -> bool,
) {
    let mut stream = || -> Result<Option<Diversion>> {
        connection.flush_blocking(COPY_TIMEOUT)?;
        if request.since > 0 && dialled.elapsed() >= FAR {
            return Ok(Some(Diversion::ToLink));
        }
        if let Some(wait) = ask(&mut connection, request.clone(), patience)? {
            return Ok(Some(Diversion::Declined(wait)));
        }
        let mut trial = Trial::default();
        loop {
            let asked = Instant::now();
            let frame = connection.receive_blocking(COPY_TIMEOUT)?;
            let size = frame.len();
            let crawls = trial.note(asked.elapsed(), size, || Arrivals::of(connection.as_fd()));
            if !pass_on(Ok(Piece::Frame(frame))) {
                return Ok(None);
            }
            if crawls {
                return Ok(Some(Diversion::ToLink));
            }
            throttle.spend(size);
        }
    };
    if let Some(last) = stream().transpose() {
        pass_on(last.map(Piece::Diverted));
    }
}

/// Returns for how long the source is busy, if it declines.
fn ask(
    connection: &mut Connection,
    request: CopyRequest,
    patience: Option<Duration>,
) -> Result<Option<Duration>> {
    let protocol = connection.greet_blocking(COPY_TIMEOUT)?;
    let Some(patience) = patience.filter(|_| protocol.version >= DECLINES_SINCE) else {
        connection.send(Header::Copy(request).encode());
        return Ok(None);
    };
    connection.send(Header::CopyUnlessBusy(request, patience).encode());
    Ok(postcard::from_bytes(&connection.receive_blocking(COPY_TIMEOUT)?)?)
}

/// What has come since the connection was last judged. Only the time spent waiting for it counts, and not the budget's.
#[derive(Default)]
struct Trial {
    waited: Duration,
    bytes: usize,
    before: Arrivals,
}

impl Trial {
    /// Whether the connection is slow, and its packets out of order. A source that only has others to serve is just slow.
    fn note(&mut self, waited: Duration, bytes: usize, arrivals: impl FnOnce() -> Arrivals) -> bool {
        (self.waited, self.bytes) = (self.waited + waited, self.bytes + bytes);
        if self.waited < TRIAL {
            return false;
        }
        let Self { waited, bytes, before } =
            std::mem::replace(self, Self { before: arrivals(), ..Self::default() });
        let Arrivals { all, out_of_order } = self.before.since(before);
        (bytes as f64) < LEAST_RATE * waited.as_secs_f64() && out_of_order > all / DISORDERED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a connection is ever given up that brings so many MB a second, with so many of 100 packets out of order.
    fn is_given_up(megabytes: u32, disordered: u32) -> bool {
        let (mut trial, wait) = (Trial::default(), Duration::from_millis(250) / megabytes);
        (1..2000).any(|chunks| {
            trial.note(wait, 250_000, || Arrivals { all: 100 * chunks, out_of_order: disordered * chunks })
        })
    }

    #[test]
    fn a_connection_is_given_up_only_if_it_is_both_slow_and_out_of_order() {
        assert!(is_given_up(3, 80) && is_given_up(40, 50));
        assert!(!is_given_up(3, 0) && !is_given_up(3, 10) && !is_given_up(200, 80));
    }
}
