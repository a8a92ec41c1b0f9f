//! The queue, driven as a primary drives it, between two gateways whose clocks and paths the tests choose.

mod age;
mod gate;
mod horizon;
mod probes;
mod replay;
mod steps;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ingress::{Activity, Event, Holds, Ingress, Progress};
use state::{Journey, Kind, Moment, Postmark, RecordKey, RecordSink, RecordSource};
use wire::GatewayId;
use wire::traffic::OutboundBody;

const MS: Duration = Duration::from_millis(1);
/// As a packet's name, these stand for a reset, a bare ACK, a SYN and a bare FIN.
const RESET: char = '!';
const ACK: char = '.';
const SYN: char = '^';
const FIN: char = '$';

#[derive(Clone, Default)]
struct Records(BTreeMap<RecordKey, Vec<u8>>);

impl RecordSink for Records {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        self.0.insert(key, value.into());
    }

    fn delete(&mut self, key: RecordKey) {
        self.0.remove(&key);
    }
}

impl RecordSource for Records {
    fn records(&self, kind: Kind) -> Box<dyn Iterator<Item = (RecordKey, &[u8])> + '_> {
        Box::new(self.0.iter().filter(move |it| it.0.kind == kind).map(|(key, value)| (*key, &value[..])))
    }
}

fn gateway(index: usize) -> GatewayId {
    format!("g{index}").parse().unwrap()
}

/// A segment from that port, whose one byte is its name. Port 0 sends a datagram instead.
fn packet(port: u8, name: char) -> Bytes {
    let data = if [RESET, ACK, SYN, FIN].contains(&name) { &[][..] } else { &[name as u8][..] };
    let (protocol, header) = match port {
        0 => (17, vec![0, 9, 0, 80, 0, 9, 0, 0]),
        _ => (
            6,
            vec![
                0,
                port,
                0,
                80,
                0,
                0,
                0,
                1,
                0,
                0,
                0,
                1,
                0x50,
                match name {
                    RESET => 0x14,
                    SYN => 0x02,
                    FIN => 0x11,
                    _ => 0x10,
                },
                0,
                0,
                0,
                0,
                0,
                0,
            ],
        ),
    };
    let length = (20 + header.len() + data.len()) as u8;
    let ip = [0x45, 0, 0, length, 0, 0, 0, 0, 64, protocol, 0, 0, 10, 1, 0, 1, 10, 200, 0, 1];
    [&ip[..], &header, data].concat().into()
}

fn name_servers_answer() -> Bytes {
    let mut answer = packet(0, 'e').to_vec();
    answer[21] = 53;
    answer.into()
}

fn name_of(packet: &[u8]) -> char {
    match packet {
        [.., 0x14, _, _, _, _, _, _] if packet.len() == 40 => RESET,
        [.., 0x02, _, _, _, _, _, _] if packet.len() == 40 => SYN,
        [.., 0x11, _, _, _, _, _, _] if packet.len() == 40 => FIN,
        _ if packet.len() == 40 => ACK,
        _ => packet[packet.len() - 1].into(),
    }
}

/// The service's segment to that port, which acknowledges the client's byte or doesn't.
fn answer(port: u8, acknowledges: bool) -> Bytes {
    let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 200, 0, 1, 10, 1, 0, 1];
    let tcp = [0, 80, 0, port, 0, 0, 0, 1, 0, 0, 0, 1 + u8::from(acknowledges), 0x50, 0x10, 0, 0, 0, 0, 0, 0];
    [ip, tcp].concat().into()
}

/// A first copy, whose gateway has stood still for so long with it.
fn frozen(millis: u32) -> Journey {
    Journey { waited: MS * millis, doubt: MS * millis, ..Journey::default() }
}

fn repeat(millis: u32) -> Journey {
    Journey { waited: MS * millis, is_repeat: true, ..Journey::default() }
}

/// A copy of the packet with that rank, which the second gateway read at `read`, after it had stood still for 0.9 s.
fn from_backlog(bench: &Bench, read: Moment, rank: u64, is_repeat: bool) -> Journey {
    let (doubt, place) = (900 * MS, Some(Moment(read.0 + rank) + bench.leads[1]));
    Journey { waited: bench.now - read + doubt, doubt, place, is_repeat, ..Journey::default() }
}

struct Bench {
    now: Moment,
    holds: Holds,
    records: Records,
    ingress: Ingress<char>,
    /// Each gateway's session, how far its clock is ahead, and how long its messages take.
    sessions: [u64; 2],
    leads: [Duration; 2],
    paths: [Duration; 2],
    activity: Activity,
    /// What the program has yet to read, and whether we keep it from running.
    unread: u64,
    is_held: bool,
    /// The requests for a replay that have yet to be answered.
    asked: BTreeMap<GatewayId, (u64, Option<Duration>)>,
    /// What has gone in since this was last taken. A command has the default journey.
    input: Vec<(char, Journey)>,
}

impl Bench {
    /// A replica that has just started, and has been promoted with an epoch of that age.
    fn started(epoch_age: Duration) -> Self {
        let (now, records) = (Moment(0) + 10_000 * MS, Records::default());
        let ingress =
            Ingress::new(now, now, Holds::new(now), epoch_age, [0, 1].map(gateway).into(), &records);
        let (paths, asked, input, unread, is_held) = Default::default();
        let (sessions, leads, activity) = ([1, 2], [5_000_000 * MS, 70_000 * MS], Activity::Asleep);
        let holds = Holds::new(now);
        Self { now, holds, records, ingress, sessions, leads, paths, activity, unread, is_held, asked, input }
    }

    /// A primary that has been at work for a while, with a second gateway that is so far away.
    fn with_path(millis: u32) -> Self {
        let mut bench = Self { paths: [Duration::ZERO, MS * millis], ..Self::started(Duration::ZERO) };
        bench.finish_replay();
        bench.wait(millis + 1);
        bench.hear(1, Some(bench.now.earlier_by(MS * millis)));
        bench.wait(10_000);
        bench
    }

    fn new() -> Self {
        Self::with_path(0)
    }

    /// A backup takes over, from an epoch of that age.
    fn fail_over(&mut self, millis: u32) {
        let gateways = [0, 1].map(gateway).into();
        self.ingress =
            Ingress::new(self.now, self.now, self.holds.clone(), MS * millis, gateways, &self.records);
        self.asked.clear();
        self.poll();
    }

    fn poll(&mut self) {
        let ran = if self.is_held { Duration::ZERO } else { Duration::MAX };
        self.ingress.note_progress(
            self.now,
            Progress { activity: self.activity, is_paused: self.is_held, unread: self.unread, ran },
        );
        while let Some(event) = self.ingress.poll(self.now) {
            match event {
                Event::Packet(it) => self.input.push((name_of(it.packet()), *it.journey())),
                Event::Command(name) => self.input.push((name, Journey::default())),
                Event::Ask { gateway, body: OutboundBody::Replay { number, within } } => {
                    self.asked.insert(gateway, (number, within));
                }
                Event::Ask { body, .. } => panic!("{body:?}"),
            }
        }
    }

    /// It has a turn each second, and at each deadline.
    fn pass(&mut self, millis: u32, is_holding: bool) {
        let end = self.now + MS * millis;
        loop {
            self.holds.note(self.now, is_holding);
            self.ingress.note_holding(self.now, is_holding);
            if self.now == end {
                return;
            }
            let deadline = self.ingress.deadline(self.now).unwrap_or(end).max(Moment(self.now.0 + 1));
            self.now = end.min(deadline).min(self.now + 1000 * MS);
            self.poll();
        }
    }

    fn wait(&mut self, millis: u32) {
        self.pass(millis, false);
    }

    /// Of a message that comes now.
    fn hear(&mut self, index: usize, made_after: Option<Moment>) -> Postmark {
        let at = self.now.earlier_by(self.paths[index]) + self.leads[index];
        let postmark = Postmark { session: self.sessions[index], at };
        self.ingress.note_message(self.now, gateway(index), postmark, made_after);
        postmark
    }

    fn push(&mut self, index: usize, (port, name): (u8, char), journey: Journey) {
        self.push_bytes(index, packet(port, name), journey);
    }

    fn push_bytes(&mut self, index: usize, packet: Bytes, journey: Journey) {
        let postmark = Some(self.hear(index, None));
        self.ingress.push_packet(self.now, packet, Journey { postmark, ..journey });
    }

    fn bring(&mut self, index: usize, what: (u8, char), journey: Journey) {
        self.push(index, what, journey);
        self.poll();
    }

    fn send(&mut self, index: usize, what: (u8, char)) {
        self.bring(index, what, Journey::default());
    }

    /// The second gateway's path takes so long each way, and this primary has seen that.
    fn with_both_ways(millis: u32) -> Self {
        let mut bench = Self { paths: [Duration::ZERO, MS * millis], ..Self::started(Duration::ZERO) };
        bench.finish_far_replay();
        bench.wait(1000);
        bench.hear(1, Some(bench.now.earlier_by(2 * millis * MS)));
        bench
    }

    /// The question takes as long as the answer.
    fn finish_far_replay(&mut self) {
        self.poll();
        self.answer_replay(0);
        self.wait(2 * self.paths[1].as_millis() as u32);
        self.answer_replay(1);
        self.poll();
    }

    fn answer_replay(&mut self, index: usize) {
        let (number, _) = self.asked.remove(&gateway(index)).expect("it has been asked");
        let postmark = self.hear(index, None);
        self.ingress.note_replayed(gateway(index), postmark, number);
    }

    /// Each gateway answers as soon as its path allows.
    fn finish_replay(&mut self) {
        self.poll();
        let began = self.now;
        for index in 0..2 {
            self.now = self.now.max(began + self.paths[index]);
            self.answer_replay(index);
        }
        self.poll();
    }

    fn cut(&mut self, output: &[Bytes]) {
        assert!(self.ingress.may_cut());
        self.ingress.note_cut(self.now, &mut self.records, output);
    }

    /// The names of what has gone in, with those of stale packets in capitals.
    fn take(&mut self) -> String {
        self.input
            .drain(..)
            .map(|(name, it)| if it.is_stale { name.to_ascii_uppercase() } else { name })
            .collect()
    }

    fn last(&mut self) -> Journey {
        let last = self.input.last().expect("something has gone in").1;
        self.input.clear();
        last
    }
}
