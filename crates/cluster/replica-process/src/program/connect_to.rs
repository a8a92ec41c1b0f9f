//! `--connect-to`, which the primary enforces outside the sandbox, by the rule in its image.
//!
//! A service may also answer whoever has sent it a datagram or a ping. Those writers are in the image too, so that no
//! fault makes it forget a subscriber.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddrV4;
use std::time::Instant;

use bytes::Bytes;
use model::ServiceId;
use state::{Kind, RecordKey, RecordSink, RecordSource};
use wire::Destination;
use wire::packet::{Headers, answerable};
use wire::refusal::{self, Reason};

use super::Program;

/// A ring of records, each with a service, a writer's number and its address.
const WRITERS: Kind = Kind(180);
/// A writer is remembered until at least half as many have come since it last wrote.
const MOST_WRITERS: u64 = 1 << 17;

/// Port 0 stands for a whole host, as it does in the headers of ICMP and of a later fragment.
pub(super) struct Writers {
    service: ServiceId,
    numbers: HashMap<SocketAddrV4, u64>,
    /// In the order of their numbers, of which the last is the one before `next`.
    ring: VecDeque<SocketAddrV4>,
    next: u64,
    saved: u64,
}

impl Writers {
    /// An import has none: it must not speak to the original's subscribers.
    pub fn load(records: &dyn RecordSource, service: ServiceId) -> Self {
        let rows = records.records(WRITERS).filter_map(|(_, bytes)| postcard::from_bytes(bytes).ok());
        let mut rows: Vec<(ServiceId, u64, SocketAddrV4)> = rows.collect();
        rows.retain(|(owner, ..)| *owner == service);
        rows.sort_unstable();
        let next = rows.last().map_or(0, |(_, number, _)| number.saturating_add(1));
        let numbers = rows.iter().map(|(_, number, writer)| (*writer, *number)).collect();
        Self { service, numbers, ring: rows.iter().map(|(.., writer)| *writer).collect(), next, saved: next }
    }

    pub fn hear(&mut self, packet: &[u8]) {
        let Some(sender) = answerable(packet) else { return };
        for writer in [SocketAddrV4::new(*sender.ip(), 0), sender] {
            if self.numbers.get(&writer).is_none_or(|number| self.next - number > MOST_WRITERS / 2) {
                if let Some(oldest) = self.ring.front().filter(|_| self.ring.len() as u64 >= MOST_WRITERS) {
                    if self.numbers.get(oldest).is_some_and(|number| self.next - number >= MOST_WRITERS) {
                        self.numbers.remove(oldest);
                    }
                    self.ring.pop_front();
                }
                self.numbers.insert(writer, self.next);
                self.ring.push_back(writer);
                self.next += 1;
            }
        }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink) {
        for (number, writer) in (self.saved..self.next).rev().zip(self.ring.iter().rev()) {
            let row = postcard::to_stdvec(&(self.service, number, writer)).expect("plain data serializes");
            records.put(RecordKey { kind: WRITERS, id: number % MOST_WRITERS, part: 0 }, &row);
        }
        self.saved = self.next;
    }

    /// A connection is judged by its SYN alone.
    fn allow(&self, connect_to: &[Destination], headers: &Headers) -> bool {
        let to = headers.destination;
        match headers.tcp {
            Some(segment) => !segment.opens() || Destination::admit(connect_to, to),
            None if self.numbers.contains_key(&to) => true,
            None if to.port() == 0 => connect_to.iter().any(|it| it.network.contains(to.ip())),
            None => Destination::admit(connect_to, to),
        }
    }
}

impl Program {
    /// Takes out what may not leave, and refuses it as a firewall does.
    pub(super) fn refuse_forbidden(&mut self, now: Instant, output: &mut Vec<Bytes>) {
        if self.ledger.spec.connect_to.is_empty() {
            return;
        }
        output.retain(|packet| {
            let Some(headers) = Headers::of(packet) else { return false };
            if self.ledger.writers.allow(&self.ledger.spec.connect_to, &headers) {
                return true;
            }
            self.forbidden += 1;
            if self.forbidden.is_power_of_two() {
                let (from, to) = (headers.source.ip(), headers.destination);
                tracing::warn!("{from} may not connect to {to}: allow that with --connect-to");
            }
            self.deliver(now, &refusal::of(&headers, packet, Reason::CommProhibited), Default::default());
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use state::MemoryRecords;

    use super::*;

    const SERVICE: [u8; 4] = [10, 200, 0, 1];
    const CLIENT: [u8; 4] = [10, 1, 0, 1];
    const DATAGRAM: (u8, [u8; 8]) = (17, [0, 53, 0, 9, 0, 8, 0, 0]);

    fn packet(from: [u8; 4], to: [u8; 4], (protocol, body): (u8, [u8; 8])) -> Vec<u8> {
        [&[0x45, 0, 0, 28, 0, 0, 0, 0, 64, protocol, 0, 0][..], &from, &to, &body].concat()
    }

    fn reaches(writers: &Writers, client: [u8; 4], port: u8) -> bool {
        let answer = Headers::of(&packet(SERVICE, client, (17, [0, 9, 0, port, 0, 8, 0, 0]))).unwrap();
        writers.allow(&["10.1.0.1:1".parse().unwrap()], &answer)
    }

    #[test]
    fn a_service_answers_a_datagram_only_at_the_port_that_it_came_from() {
        let reaches = |heard, port| {
            let mut writers = Writers::load(&MemoryRecords::default(), ServiceId(1));
            writers.hear(&packet(CLIENT, SERVICE, heard));
            reaches(&writers, CLIENT, port)
        };
        let (unreachable, ping) = ((1, [3, 3, 0, 0, 0, 0, 0, 0]), (1, [8, 0, 0, 0, 0, 0, 0, 0]));
        assert!(reaches(DATAGRAM, 53) && reaches(unreachable, 1));
        assert!(!reaches(DATAGRAM, 54) && !reaches(unreachable, 54) && !reaches(ping, 54));
    }

    #[test]
    fn the_latest_writers_outlast_a_takeover_and_are_not_an_imports() {
        let (mut records, silent) = (MemoryRecords::default(), [10, 1, 0, 2]);
        let mut writers = Writers::load(&records, ServiceId(1));
        writers.hear(&packet(silent, SERVICE, DATAGRAM));
        for stranger in 0..MOST_WRITERS as u32 {
            writers.hear(&packet(stranger.to_be_bytes(), SERVICE, DATAGRAM));
            if stranger % 30_000 == 0 {
                writers.hear(&packet(CLIENT, SERVICE, DATAGRAM));
                writers.save(&mut records);
                writers = Writers::load(&records, ServiceId(1));
            }
        }
        assert!(reaches(&writers, CLIENT, 53) && !reaches(&writers, silent, 53));
        assert!(writers.numbers.len().max(records.records(WRITERS).count()) as u64 <= MOST_WRITERS);
        assert!(!reaches(&Writers::load(&records, ServiceId(2)), CLIENT, 53));
    }
}
