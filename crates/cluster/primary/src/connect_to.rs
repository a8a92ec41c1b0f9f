//! `--connect-to`, which the primary enforces outside the sandbox, by the rule in its image.
//!
//! A service may also answer whoever has sent it a datagram or a ping. Those writers are in the image too, so that no
//! fault makes it forget a subscriber, or where that is. And so are its own calls, since an answer makes nobody a writer.

use std::net::SocketAddrV4;

use bytes::Bytes;
use ingress::Judged;
use model::ServiceId;
use state::{Kind, Moment, Realm, RecordSink, RecordSource};
use wire::Destination;
use wire::packet::{Flow, Headers, answerable};

use crate::ring::Ring;
use crate::{Primary, Sandbox};

const WRITERS: Kind = Kind(180);
const CALLS: Kind = Kind(183);
const MOST_WRITERS: u64 = 1 << 17;
const MOST_CALLS: u64 = 1 << 16;

pub(crate) struct Writers {
    /// Port 0 stands for a whole host, as it does in the headers of ICMP and of a later fragment.
    heard: Ring<SocketAddrV4, Realm, MOST_WRITERS>,
    /// The flows of datagrams in which the service wrote first.
    calls: Ring<Flow, (), MOST_CALLS>,
}

impl Writers {
    /// An import has none: it must not speak to the original's subscribers.
    pub fn load(records: &dyn RecordSource, service: ServiceId) -> Self {
        Self { heard: Ring::load(records, WRITERS, service), calls: Ring::load(records, CALLS, service) }
    }

    pub fn hear(&mut self, packet: &[u8], realm: Realm) {
        let Some(sender) = answerable(packet) else { return };
        match Headers::of(packet).map(|it| it.inbound_flow()).filter(|it| self.calls.contains(it)) {
            Some(call) => self.calls.note(call, ()),
            None => {
                self.heard.note(SocketAddrV4::new(*sender.ip(), 0), realm);
                self.heard.note(sender, realm);
            }
        }
    }

    /// Unless it has meanwhile written from elsewhere.
    pub fn resettle(&mut self, writer: SocketAddrV4, from: Realm, to: Realm) {
        if self.heard.get(&writer) == Some(from) {
            self.heard.note(writer, to);
        }
    }

    pub fn note_sent(&mut self, connect_to: &[Destination], packet: &[u8]) {
        let Some(headers) = answerable(packet).and_then(|_| Headers::of(packet)) else { return };
        let to = headers.destination;
        if to.port() != 0 && !self.heard.contains(&to) && Destination::admit(connect_to, to) {
            self.calls.note(headers.outbound_flow(), ());
        }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink) {
        self.heard.save(records);
        self.calls.save(records);
    }

    /// The last release took a server that had answered for a writer. Only the service's own port tells them apart.
    fn may_be_old_call(&self, peer: SocketAddrV4, is_own_port_given: bool) -> bool {
        is_own_port_given && self.heard.is_of_earlier_release(&peer)
    }

    /// A connection is judged by its SYN alone.
    fn allow(&self, connect_to: &[Destination], headers: &Headers, is_own_port_given: bool) -> bool {
        let to = headers.destination;
        match headers.tcp {
            Some(segment) => !segment.opens() || Destination::admit(connect_to, to),
            None if self.heard.contains(&to) && !self.may_be_old_call(to, is_own_port_given) => true,
            None if to.port() == 0 => connect_to.iter().any(|it| it.network.contains(to.ip())),
            None => Destination::admit(connect_to, to),
        }
    }
}

impl<S: Sandbox> Primary<S> {
    pub(crate) fn writers(&self) -> Vec<(SocketAddrV4, Realm)> {
        self.ledger.writers.heard.iter().collect()
    }

    pub(crate) fn hear(&mut self, packet: &[u8], realm: Realm) {
        let Some(headers) = answerable(packet).and_then(|_| Headers::of(packet)) else { return };
        let is_given = self.ledger.health.ports().was_given(headers.destination.port());
        if !self.ledger.writers.may_be_old_call(headers.source, is_given) {
            self.ledger.writers.hear(packet, realm);
        }
    }

    /// Takes out what may not leave, and refuses it as a firewall does.
    pub(crate) fn refuse_forbidden(&mut self, now: Moment, output: &mut Vec<Bytes>) {
        if self.ledger.spec.connect_to.is_empty() {
            return;
        }
        output.retain(|packet| {
            let Some(headers) = Headers::of(packet) else { return false };
            let is_given = self.ledger.health.ports().was_given(headers.source.port());
            if self.ledger.writers.allow(&self.ledger.spec.connect_to, &headers, is_given) {
                return true;
            }
            self.forbidden += 1;
            if self.forbidden.is_power_of_two() {
                let (from, to) = (headers.source.ip(), headers.destination);
                tracing::warn!("{from} may not connect to {to}: allow that with --connect-to");
            }
            self.deliver(now, Judged::refusal(&headers, packet));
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
        writers.allow(&["10.1.0.1:1".parse().unwrap()], &answer, false)
    }

    #[test]
    fn a_service_answers_a_datagram_only_at_the_port_that_it_came_from() {
        let reaches = |heard, port| {
            let mut writers = Writers::load(&MemoryRecords::default(), ServiceId(1));
            writers.hear(&packet(CLIENT, SERVICE, heard), Realm::Shared);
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
        writers.hear(&packet(silent, SERVICE, DATAGRAM), Realm::Shared);
        for stranger in 0..MOST_WRITERS as u32 {
            writers.hear(&packet(stranger.to_be_bytes(), SERVICE, DATAGRAM), Realm::Shared);
            if stranger % 30_000 == 0 {
                writers.hear(&packet(CLIENT, SERVICE, DATAGRAM), Realm::Shared);
                writers.save(&mut records);
                writers = Writers::load(&records, ServiceId(1));
            }
        }
        assert!(reaches(&writers, CLIENT, 53) && !reaches(&writers, silent, 53));
        assert!(writers.heard.iter().count().max(records.records(WRITERS).count()) as u64 <= MOST_WRITERS);
        assert!(!reaches(&Writers::load(&records, ServiceId(2)), CLIENT, 53));
    }

    #[test]
    fn a_writers_new_realm_is_saved_unless_it_has_written_from_another() {
        let (writer, from, to) = (SocketAddrV4::new(CLIENT.into(), 53), Realm::Private(1), Realm::Shared);
        for (heard, saved) in [(from, to), (Realm::Named(2), Realm::Named(2))] {
            let mut records = MemoryRecords::default();
            let mut writers = Writers::load(&records, ServiceId(1));
            writers.hear(&packet(CLIENT, SERVICE, DATAGRAM), heard);
            writers.resettle(writer, from, to);
            writers.save(&mut records);
            assert_eq!(Writers::load(&records, ServiceId(1)).heard.get(&writer), Some(saved));
        }
    }

    #[test]
    fn an_answer_makes_no_client_of_its_sender_even_after_a_takeover() {
        for (own_port, is_client) in [(9, false), (10, true)] {
            let mut records = MemoryRecords::default();
            let mut writers = Writers::load(&records, ServiceId(1));
            writers.note_sent(&[], &packet(SERVICE, CLIENT, (17, [0, own_port, 0, 53, 0, 8, 0, 0])));
            writers.save(&mut records);
            writers = Writers::load(&records, ServiceId(1));
            writers.hear(&packet(CLIENT, SERVICE, DATAGRAM), Realm::Shared);
            assert_eq!(reaches(&writers, CLIENT, 53), is_client);
        }
    }

    #[test]
    fn a_writer_of_the_last_release_is_not_reached_from_a_port_that_the_kernel_chose() {
        let (mut records, server) = (MemoryRecords::default(), SocketAddrV4::new(CLIENT.into(), 53));
        records.put(
            state::RecordKey::first(WRITERS),
            &postcard::to_stdvec(&(ServiceId(1), 0u64, server)).unwrap(),
        );
        let mut writers = Writers::load(&records, ServiceId(1));
        let sent = Headers::of(&packet(SERVICE, CLIENT, (17, [160, 0, 0, 53, 0, 8, 0, 0]))).unwrap();
        let allows = |writers: &Writers, rule: &str| writers.allow(&[rule.parse().unwrap()], &sent, true);
        assert!(allows(&writers, "10.1.0.1:53") && !allows(&writers, "10.1.0.1:1"));
        writers.hear(&packet(CLIENT, SERVICE, DATAGRAM), Realm::Shared);
        assert!(allows(&writers, "10.1.0.1:1"));
    }

    #[test]
    fn a_writers_last_realm_is_saved_in_a_row_that_the_last_release_shares() {
        let (mut records, writer) = (MemoryRecords::default(), SocketAddrV4::new(CLIENT.into(), 53));
        let old_row = postcard::to_stdvec(&(ServiceId(1), 0u64, writer)).unwrap();
        records.put(state::RecordKey::first(WRITERS), &old_row);
        for realm in [Realm::Named(1), Realm::Private(2)] {
            let mut writers = Writers::load(&records, ServiceId(1));
            assert!(reaches(&writers, CLIENT, 53));
            writers.hear(&packet(CLIENT, SERVICE, DATAGRAM), realm);
            writers.save(&mut records);
            assert!(Writers::load(&records, ServiceId(1)).heard.iter().any(|it| it == (writer, realm)));
            assert!(records.records(WRITERS).any(|(_, row)| row.starts_with(&old_row)));
        }
    }
}
