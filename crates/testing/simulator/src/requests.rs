//! What became of each request outside the service, and the order in which the program may carry them out.
//!
//! Our machines never put an aborted request behind one that reached a gateway over [`APART`] later. The network may,
//! by as much as it has delayed the first more than the second.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use state::Moment;

use crate::edge::GATEWAYS;

pub const APART: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(pub u32);

struct Request {
    sent: Moment,
    /// When its first copy reached a gateway, and the least that the network then took from there to a node.
    first_copy: Option<(Moment, Duration)>,
    /// For each gateway, when the last copy reached it.
    last_copies: [Option<Moment>; GATEWAYS],
    aborted: Option<Moment>,
    /// Where its first copy came from, and whether a reset from there has taken a shorter path and arrived first.
    source: Option<SocketAddrV4>,
    is_passed_by_reset: bool,
    /// Whether that copy was given to a backup to pass on.
    is_relayed: bool,
}

/// Messages from gateways that the network has delayed by more than a usual hop.
struct Delay {
    gateway: Option<usize>,
    length: Duration,
    until: Moment,
}

#[derive(Default)]
pub struct Requests {
    all: Vec<Request>,
    delays: Vec<Delay>,
    /// Those that a FIN from there completes.
    ends: BTreeMap<SocketAddrV4, RequestId>,
    /// When the bytes of such requests have reached a gateway. The service can't tell that they are no requests yet.
    pub beginnings: Vec<(usize, Moment)>,
}

impl Requests {
    pub fn add(&mut self, now: Moment) -> RequestId {
        let (first_copy, last_copies, aborted, source, is_passed_by_reset, is_relayed) = Default::default();
        self.all.push(Request {
            sent: now,
            first_copy,
            last_copies,
            aborted,
            source,
            is_passed_by_reset,
            is_relayed,
        });
        RequestId(self.all.len() as u32 - 1)
    }

    /// Its bytes went ahead. It counts as sent only now, with the FIN that completes it.
    pub fn note_ended(&mut self, request: RequestId, now: Moment, source: SocketAddrV4) {
        self.all[request.0 as usize].sent = now;
        self.ends.insert(source, request);
    }

    pub fn ended_by(&self, source: SocketAddrV4) -> Option<RequestId> {
        self.ends.get(&source).copied()
    }

    pub fn note_reached(&mut self, RequestId(id): RequestId, now: Moment, gateway: usize, way: Duration) {
        let request = &mut self.all[id as usize];
        request.first_copy.get_or_insert((now, way));
        request.last_copies[gateway] = Some(now);
    }

    pub fn note_source(&mut self, RequestId(id): RequestId, source: SocketAddrV4) {
        self.all[id as usize].source = Some(source);
    }

    /// A reset has reached a gateway, from which the network takes as long as `way`.
    pub fn note_reset(&mut self, now: Moment, source: SocketAddrV4, way: Duration) {
        let recent = self.all.iter_mut().rev().take_while(|it| now < it.sent + APART);
        for request in recent.filter(|it| it.source == Some(source)) {
            request.is_passed_by_reset |=
                request.first_copy.is_some_and(|(came, its)| now + way < came + its);
        }
    }

    pub fn note_relayed(&mut self, RequestId(id): RequestId) {
        self.all[id as usize].is_relayed = true;
    }

    pub fn was_relayed(&self, RequestId(id): RequestId) -> bool {
        self.all[id as usize].is_relayed
    }

    pub fn was_passed_by_reset(&self, RequestId(id): RequestId) -> bool {
        self.all[id as usize].is_passed_by_reset
    }

    /// Each gateway that it has reached, with when its last copy did.
    pub fn copies(&self, RequestId(id): RequestId) -> impl Iterator<Item = (usize, Moment)> {
        self.all[id as usize]
            .last_copies
            .into_iter()
            .enumerate()
            .filter_map(|(gateway, at)| Some((gateway, at?)))
    }

    pub fn note_aborted(&mut self, RequestId(id): RequestId, now: Moment) {
        self.all[id as usize].aborted = Some(now);
    }

    /// The network takes `length` for a message from that gateway, or else for one that a backup may be relaying.
    pub fn note_delay(&mut self, now: Moment, gateway: Option<usize>, length: Duration) {
        // Only the longest since any moment matters.
        self.delays.retain(|it| it.gateway != gateway || it.length > length);
        self.delays.push(Delay { gateway, length, until: now + length });
    }

    fn longest_delay(&self, gateway: Option<usize>, since: Moment) -> Duration {
        let delays = self.delays.iter().filter(|it| it.gateway == gateway && it.until >= since);
        delays.map(|it| it.length).max().unwrap_or_default()
    }

    /// The program carries out `old`, and has carried out `new`.
    pub fn check_order(&self, old: RequestId, new: RequestId) -> Result<(), String> {
        let [Some(first), Some(second)] = [old, new].map(|id| self.all.get(id.0 as usize)) else {
            return Err("the program read what no client had sent".into());
        };
        let Some((reached, way)) =
            second.first_copy.filter(|_| first.aborted.is_some_and(|at| at <= second.sent))
        else {
            return Ok(());
        };
        let due = |(gateway, at): (usize, &Option<Moment>)| {
            let delay = self.longest_delay(Some(gateway), (*at)?) + self.longest_delay(None, (*at)?);
            Some((*at)? + delay.saturating_sub(way))
        };
        match first.last_copies.iter().enumerate().filter_map(due).max().map(|due| reached - due) {
            Some(gap) if gap > APART => Err(format!(
                "aborted request {} was put behind request {}, which came {} ms later",
                old.0,
                new.0,
                gap.as_millis()
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A request reaches the first gateway, and so much later another reaches the second.
    fn is_in_order(gap: u32, aborted_after: u32, delay: u32) -> bool {
        let (mut requests, at) = (Requests::default(), |millis: u32| Moment(0) + MS * millis);
        let (old, new) = (requests.add(at(0)), requests.add(at(gap)));
        requests.note_reached(old, at(0), 0, MS * delay);
        requests.note_delay(at(0), Some(0), MS * delay);
        requests.note_aborted(old, at(aborted_after));
        requests.note_reached(new, at(gap), 1, Duration::ZERO);
        requests.check_order(old, new).is_ok()
    }

    #[test]
    fn only_a_request_that_was_given_up_must_stay_ahead_and_only_the_networks_delay_excuses_it() {
        assert!(is_in_order(100, 50, 0) && !is_in_order(101, 50, 0));
        assert!(is_in_order(180, 50, 80) && !is_in_order(181, 50, 80));
        assert!(is_in_order(500, 501, 0));
    }
}
