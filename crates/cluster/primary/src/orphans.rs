//! The connections that an image had when it was imported at its own address, as in a takeover.
//!
//! A client that only waits would never learn that its connection is gone, and a reset from an older state has the wrong
//! numbers. So the sandbox sends each a keep-alive, whose answer it resets. But the client's route may lead here only
//! much later, so those are saved and repeated.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::Bytes;
use state::{Kind, Moment, RecordKey, RecordSink, RecordSource};
use wire::packet::{Flow, Headers};

/// Each keep-alive, by its flow.
const ORPHANS: Kind = Kind(191);
/// How often they have been repeated. No flow has this id.
const ROUNDS: RecordKey = RecordKey::first(ORPHANS);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// About an hour.
const MOST_ROUNDS: u8 = 233;
/// No more than a gateway can queue.
const AT_ONCE: usize = 1000;
const BETWEEN_BURSTS: Duration = Duration::from_millis(10);

pub(crate) struct Orphans {
    keep_alives: BTreeMap<u64, Bytes>,
    rounds: u8,
    /// When the next are due, and the first flow that this round has yet to reach.
    next: (Moment, u64),
    /// The service's address, until the sandbox has answered the order to take it.
    adopted_at: Option<Ipv4Addr>,
}

fn id_of(Flow { client, port }: Flow) -> u64 {
    u64::from(client.ip().to_bits()) << 32 | u64::from(client.port()) << 16 | u64::from(port)
}

impl Orphans {
    pub fn load(now: Moment, records: &dyn RecordSource) -> Self {
        let saved = records.records(ORPHANS).map(|(key, bytes)| (key.id, Bytes::copy_from_slice(bytes)));
        let mut keep_alives = BTreeMap::from_iter(saved);
        let rounds = keep_alives.remove(&ROUNDS.id).and_then(|it| it.first().copied()).unwrap_or(0);
        Self { keep_alives, rounds, next: (now + FIRST_PAUSE, 0), adopted_at: None }
    }

    /// Those of an earlier import belong to the original.
    pub fn adopt(&mut self, records: &mut dyn RecordSink, address: Ipv4Addr) {
        self.clear(records);
        self.adopted_at = Some(address);
    }

    fn clear(&mut self, records: &mut dyn RecordSink) {
        let ids = std::mem::take(&mut self.keep_alives).into_keys();
        ids.chain((std::mem::take(&mut self.rounds) > 0).then_some(ROUNDS.id))
            .for_each(|id| records.delete(RecordKey { id, ..ROUNDS }));
    }

    pub fn due(&self) -> Option<Moment> {
        (!self.keep_alives.is_empty()).then_some(self.next.0)
    }

    /// Is given the packets of the epoch that is being cut, and whether the sandbox answers an order in it. Gives those
    /// that are to go with them.
    pub fn note_cut(
        &mut self,
        now: Moment,
        records: &mut dyn RecordSink,
        packets: &[Bytes],
        has_answer: bool,
    ) -> Vec<Bytes> {
        if self.keep_alives.is_empty() && self.adopted_at.is_none() {
            return Vec::new();
        }
        for (packet, headers) in packets.iter().filter_map(|it| Some((it, Headers::of(it)?))) {
            let Some(segment) = headers.tcp else { continue };
            let key = RecordKey { id: id_of(headers.outbound_flow()), ..ROUNDS };
            if self.adopted_at == Some(*headers.source.ip()) && !headers.matters() && !segment.reset {
                self.keep_alives.insert(key.id, Bytes::copy_from_slice(packet));
                records.put(key, packet);
            // The client has been reset, or has connected anew.
            } else if self.keep_alives.remove(&key.id).is_some() {
                records.delete(key);
            }
        }
        self.adopted_at.take_if(|_| has_answer);
        if self.keep_alives.is_empty() || self.rounds >= MOST_ROUNDS {
            self.clear(records);
        }
        if self.due().is_none_or(|due| now < due) {
            return Vec::new();
        }
        let mut rest = self.keep_alives.range(self.next.1..);
        let due = rest.by_ref().take(AT_ONCE).map(|(_, packet)| packet.clone()).collect();
        self.next = match rest.next() {
            Some((id, _)) => (now + BETWEEN_BURSTS, *id),
            None => {
                self.rounds += 1;
                records.put(ROUNDS, &[self.rounds]);
                (now + LONGEST_PAUSE.min(FIRST_PAUSE * self.rounds.into()), 0)
            }
        };
        due
    }
}

#[cfg(test)]
mod tests {
    use state::MemoryRecords;

    use super::*;

    const ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);

    fn keep_alive(port: u16) -> Bytes {
        let flow = Flow { client: std::net::SocketAddrV4::new([10, 1, 0, 1].into(), port), port: 6379 };
        wire::keep_alive::to(flow, ADDRESS, serde_json::from_str(r#"{"service": 7, "client": 9}"#).unwrap())
    }

    #[test]
    fn keep_alives_are_repeated_through_failovers_until_their_clients_are_answered_or_an_hour_has_passed() {
        let (mut records, mut now) = (MemoryRecords::default(), Moment(0));
        let mut orphans = Orphans::load(now, &records);
        orphans.adopt(&mut records, ADDRESS);
        orphans.note_cut(now, &mut records, &Vec::from_iter((1..=1500).map(keep_alive)), true);
        orphans.note_cut(now, &mut records, &[keep_alive(1), keep_alive(2000)], false);
        let (mut orphans, mut sent) = (Orphans::load(now, &records), Vec::new());
        while let Some(due) = orphans.due() {
            now = due;
            let burst = orphans.note_cut(now, &mut records, &[], false);
            assert!(burst.len() <= AT_ONCE);
            sent.extend(burst);
        }
        let round = Vec::from_iter((2..=1500).map(keep_alive));
        assert!(
            sent.len() == round.len() * usize::from(MOST_ROUNDS)
                && sent.chunks(round.len()).all(|it| it == round)
        );
        assert_eq!(((now - Moment(0)).as_secs() / 60, records.0.len()), (60, 0));
    }
}
