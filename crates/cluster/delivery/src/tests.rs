//! One router, whose gateways lie behind a queue of seconds, or lose its packets.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use state::Moment;
use wire::packet::{Headers, Segment};
use wire::traffic::{Admitted, Inbound, InboundBody, OutboundBody, Scope, Source, Stamp};
use wire::{GatewayId, ServiceId, Term};

use super::*;

const SERVICE: [u8; 4] = [10, 200, 0, 1];
const GATEWAYS: usize = 12;
const CLIENTS: u8 = 64;
const SEGMENTS: u32 = 16;
const QUEUE: Duration = Duration::from_secs(3);

#[derive(Clone)]
struct Plain(Bytes, Headers);

impl Packet for Plain {
    fn bytes(&self) -> &Bytes {
        &self.0
    }

    fn headers(&self) -> &Headers {
        &self.1
    }

    fn ping(&self) -> Option<Self> {
        None
    }

    fn probe(&self) -> Option<Self> {
        None
    }
}

/// With one byte.
fn segment(from: [u8; 4], to: [u8; 4], sequence: u32) -> Plain {
    let ip = [0x45, 0, 0, 41, 0, 0, 0, 0, 64, 6, 0, 0];
    let rest = [0, 0, 0, 0, 0x50, 0x10, 0, 0, 0, 0, 0, 0, b'x'];
    let bytes = Bytes::from([&ip[..], &from, &to, &[0, 80, 0, 80], &sequence.to_be_bytes(), &rest].concat());
    Plain(bytes.clone(), Headers::of(&bytes).unwrap())
}

fn reset(sequence: u32, window: u16) -> Plain {
    let mut bytes = segment(SERVICE, client(0), sequence).0[..40].to_vec();
    (bytes[3], bytes[33]) = (40, 0x14);
    bytes[34..36].copy_from_slice(&window.to_be_bytes());
    Plain(bytes.clone().into(), Headers::of(&bytes).unwrap())
}

fn client(number: u8) -> [u8; 4] {
    [10, 1, 0, number]
}

/// The first gateway carries every connection.
struct Bench {
    now: Moment,
    router: Router<Plain>,
    names: Vec<GatewayId>,
    admitted: [Admitted; GATEWAYS],
    delay: Duration,
    /// So many of the first gateways reach the clients.
    reaching: usize,
    /// Questions still get their answers.
    loses_packets: bool,
    is_choked: bool,
    queue: VecDeque<(Moment, usize, OutboundBody)>,
    /// What has left the gateways, and through which.
    let_out: Vec<(usize, Segment)>,
    sent: u32,
    /// How many each gateway has had.
    searches: [u32; GATEWAYS],
    last_word: Moment,
}

impl Bench {
    fn new(clients: u8, delay: Duration) -> Self {
        let names = Vec::from_iter((0..GATEWAYS).map(|it| format!("g{it}").parse::<GatewayId>().unwrap()));
        let (now, admitted, loses_packets, queue, let_out, sent, searches, last_word) = Default::default();
        let mut router = Router::new(now);
        names.iter().for_each(|name| _ = router.link(*name));
        let mut bench = Self {
            now,
            router,
            names,
            admitted,
            delay,
            reaching: GATEWAYS,
            loses_packets,
            is_choked: false,
            queue,
            let_out,
            sent,
            searches,
            last_word,
        };
        (0..clients).for_each(|it| bench.say(0, InboundBody::Packet(segment(client(it), SERVICE, 0).0)));
        bench
    }

    fn say(&mut self, gateway: usize, body: InboundBody) {
        self.say_by(gateway, None, body);
    }

    fn say_by(&mut self, gateway: usize, way: crate::Way, body: InboundBody) {
        let stamp = Stamp { session: 1, nanos: self.now.0, lease_millis: 300 };
        let (admitted, mut source) = (self.admitted[gateway], Source::new(Duration::ZERO, Scope::SHARED));
        source.is_choked = self.is_choked;
        let message = Inbound { service: ServiceId(1), term: Term(1), stamp, admitted, source, body };
        self.router.on_gateway(self.now, LinkId(gateway), way, true, message);
    }

    fn send(&mut self, to: u8, segments: u32) {
        (0..segments).for_each(|it| self.router.send(self.now, segment(SERVICE, client(to), it)));
    }

    fn gateway_hears(&mut self, gateway: usize, body: OutboundBody) {
        match body {
            OutboundBody::Packet { .. } if self.loses_packets => {}
            OutboundBody::Packet { serial, packet } => {
                self.admitted[gateway].insert(serial);
                self.let_out.push((gateway, Headers::of(&packet).unwrap().tcp.unwrap()));
            }
            OutboundBody::Locate(mut sought) => {
                self.searches[gateway] += 1;
                sought.retain(|it| gateway == 0 || it.position.is_none() && gateway < self.reaching);
                self.say(gateway, InboundBody::Claim(sought));
            }
            _ => self.say(gateway, InboundBody::Claim(Vec::new())),
        }
    }

    fn wait_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            let (now, due) = (self.now, self.now + self.delay);
            while let Some((_, gateway, body)) = self.queue.pop_front_if(|(due, ..)| *due <= now) {
                self.gateway_hears(gateway, body);
            }
            self.router.watch(now, std::iter::empty());
            self.router.search(now, &self.names, &[], std::iter::empty());
            while let Some(event) = self.router.poll() {
                self.last_word = now;
                match event {
                    Event::Send { link, serial, packet: Plain(packet, _), .. } => {
                        self.sent += 1;
                        self.queue.push_back((due, link.0, OutboundBody::Packet { serial, packet }));
                    }
                    Event::Tell { gateways, body, .. } => self
                        .queue
                        .extend(gateways.iter().map(|it| (due, self.router.link(*it).0, body.clone()))),
                    Event::Deliver(..) | Event::Resettled { .. } => {}
                }
            }
            self.now = now + Duration::from_millis(1);
        }
    }

    /// One client's answer has been lost on its way to the gateways for so long.
    fn with_lost_answer(milliseconds: u64) -> Self {
        let mut bench = Self { loses_packets: true, ..Self::new(1, Duration::from_millis(1)) };
        bench.send(0, SEGMENTS);
        bench.wait_ms(milliseconds);
        bench
    }

    /// Mends the way, and counts the different segments that come before the first reset, through its gateway.
    fn segments_before_reset(mut self) -> usize {
        self.loses_packets = false;
        self.wait_ms(3000);
        let end = self.let_out.iter().position(|(_, it)| it.reset).expect("the client is told");
        let before = self.let_out[..end].iter().filter(|(gateway, _)| *gateway == self.let_out[end].0);
        BTreeSet::from_iter(before.map(|(_, it)| it.start.0)).len()
    }
}

#[test]
fn copies_die_out_though_every_gateway_answers_too_late() {
    let (mut bench, mut given) = (Bench::new(CLIENTS, QUEUE), 0);
    for second in 0..60 {
        // A window for each client, and then its first segment at TCP's timeouts.
        let count = if second == 0 { SEGMENTS } else { u32::from(second <= 8) };
        (0..CLIENTS).for_each(|it| bench.send(it, count));
        given += u32::from(CLIENTS) * count;
        bench.wait_ms(1000);
    }
    let (sent, lasted) = (bench.sent, bench.last_word - Moment(0));
    println!("{given} segments were sent {sent} times, in {lasted:?}");
    assert!((given..=8 * given).contains(&sent) && lasted < Duration::from_secs(30));
}

#[test]
fn the_other_gateways_are_told_once_when_one_goes_round() {
    let backup = "n2".parse().ok();
    for body in [InboundBody::Packet(segment(client(0), SERVICE, 0).0), InboundBody::Claim(Vec::new())] {
        let mut bench = Bench::new(1, Duration::ZERO);
        for (later, way, is_news) in [
            (0, backup, true),
            (500, backup, false),
            (0, None, false),
            (0, backup, true),
            (0, None, false),
            (50, backup, false),
        ] {
            bench.wait_ms(later);
            bench.say_by(0, way, body.clone());
            let told = std::iter::from_fn(|| bench.router.poll()).find_map(|event| match event {
                Event::Tell { gateways, way, body: OutboundBody::HasPrimary } => Some((gateways, way)),
                _ => None,
            });
            assert_eq!(told, is_news.then(|| (bench.names[1..].to_vec(), backup)));
        }
    }
}

#[test]
fn a_choked_gateway_is_sent_nothing_until_its_queue_has_gone() {
    let mut bench = Bench { reaching: 1, is_choked: true, ..Bench::new(1, Duration::from_millis(1)) };
    for _ in 0..25 {
        bench.say(0, InboundBody::Ask);
        bench.send(0, SEGMENTS);
        bench.wait_ms(400);
    }
    assert_eq!((bench.sent, bench.searches[0]), (0, 0));
    bench.is_choked = false;
    bench.wait_ms(1500);
    assert_eq!(BTreeSet::from_iter(bench.let_out.iter().map(|(_, it)| it.start.0)).len(), SEGMENTS as usize);
}

#[test]
fn gateways_that_are_silent_or_choked_are_seldom_asked_and_soon_used_when_they_are_back() {
    for (delay, is_choked, most) in [(Duration::from_secs(3600), false, 26), (QUEUE, true, 12)] {
        let mut bench = Bench { reaching: 1, is_choked, loses_packets: true, ..Bench::new(CLIENTS, delay) };
        let mut asked = 0;
        for (step, client) in (0..CLIENTS).cycle().take(400).enumerate() {
            bench.send(client, 1);
            bench.wait_ms(100);
            let is_new = |due: Moment| due + Duration::from_millis(100) >= bench.now + delay;
            asked +=
                bench.queue.iter().filter(|(due, to, _)| step >= 100 && *to == 1 && is_new(*due)).count();
        }
        assert!((1..=most).contains(&asked), "one was asked {asked} times in 30 s");

        (bench.delay, bench.is_choked, bench.loses_packets) = (Duration::from_millis(1), false, false);
        bench.queue.clear();
        // One that has restarted says nothing.
        if is_choked {
            bench.say(0, InboundBody::Ask);
        }
        bench.wait_ms(if is_choked { 10 } else { 2000 });
        assert_eq!(bench.let_out.len(), usize::from(CLIENTS));
    }
}

#[test]
fn copies_that_go_with_resets_die_out() {
    let mut bench = Bench::new(1, QUEUE);
    bench.send(0, SEGMENTS);
    bench.wait_ms(8000);
    bench.router.send(bench.now, reset(SEGMENTS, 0));
    bench.wait_ms(120_000);
    let (sent, lasted) = (bench.sent, bench.last_word - Moment(0));
    println!("{SEGMENTS} segments and a reset were sent {sent} times, in {lasted:?}");
    assert!(sent <= 32 * SEGMENTS && lasted < Duration::from_secs(60));
}

#[test]
fn an_answer_comes_before_its_reset_however_often_it_was_lost() {
    for (before, after) in [(0, 700), (250, 300), (1000, 0), (3000, 700), (60_000, 0)] {
        let mut bench = Bench::with_lost_answer(before);
        bench.router.send(bench.now, reset(SEGMENTS, 0));
        bench.wait_ms(after);
        assert_eq!(bench.segments_before_reset(), SEGMENTS as usize, "lost for {before} and {after} ms");
    }
}

#[test]
fn a_reset_brings_nothing_that_was_taken_back_or_has_been_acknowledged() {
    let mut bench = Bench::with_lost_answer(1000);
    bench.router.send(bench.now, reset(SEGMENTS, state::TAKES_BACK));
    assert_eq!(bench.segments_before_reset(), 0);

    let (mut bench, mut ack) = (Bench::with_lost_answer(1000), segment(client(0), SERVICE, 0).0.to_vec());
    ack[28..32].copy_from_slice(&(SEGMENTS - 3).to_be_bytes());
    bench.say(0, InboundBody::Packet(ack.into()));
    bench.router.send(bench.now, reset(SEGMENTS, 0));
    assert_eq!(bench.segments_before_reset(), 3);
}

#[test]
fn a_jammed_gateway_gets_few_copies_and_few_searches_and_the_others_fewer() {
    // No lease outlasts such a queue, so it lets nothing out.
    let mut bench = Bench { reaching: 1, loses_packets: true, ..Bench::new(CLIENTS, QUEUE) };
    // Each connection repeats a segment at its own time, about once a second.
    let repeat = |bench: &mut Bench, segments| {
        for client in (0..CLIENTS).cycle().take(segments) {
            bench.send(client, 1);
            bench.wait_ms(15);
        }
    };
    repeat(&mut bench, 2000);
    let Bench { sent, searches: [own, other, ..], .. } = bench;
    println!("in 30 s, 2000 segments were sent {sent} times; it was asked {own} times, and another {other}");
    assert!(sent < 2200 && own < 600 && (30..120).contains(&other));

    // One that has come to reach the clients is still found.
    (bench.reaching, bench.loses_packets, bench.delay) = (2, false, Duration::from_millis(1));
    bench.queue.clear();
    repeat(&mut bench, 130);
    assert!(bench.let_out.iter().any(|(gateway, _)| *gateway == 1));
}

#[test]
fn what_tcp_has_repeated_while_it_had_no_way_is_sent_once() {
    let mut bench = Bench::new(0, QUEUE);
    bench.reaching = 1;
    (0..10).for_each(|_| bench.send(0, SEGMENTS));
    bench.wait_ms(3010);
    assert_eq!(bench.sent, SEGMENTS);
}

#[test]
fn spent_segments_are_sent_once_more_when_their_way_has_mended() {
    let mut bench = Bench::with_lost_answer(3000);
    for expected in [SEGMENTS, 1] {
        bench.loses_packets = false;
        bench.send(0, 1);
        bench.wait_ms(1000);
        let places = BTreeSet::from_iter(bench.let_out.drain(..).map(|(_, it)| it.start.0));
        assert_eq!(places.len(), expected as usize);
        bench.loses_packets = true;
        bench.send(0, 1);
        bench.wait_ms(3000);
    }
}

#[test]
fn an_aborted_request_does_not_turn_up_when_its_way_has_mended_or_with_a_later_reset() {
    for (before, after) in [(0, 5000), (1000, 5000), (0, 30_000), (1000, 100_000)] {
        let mut bench = Bench { loses_packets: true, ..Bench::new(2, Duration::from_millis(1)) };
        bench.send(0, 1);
        bench.wait_ms(before);
        bench.router.send(bench.now, reset(1, 0));
        bench.wait_ms(after);
        bench.loses_packets = false;
        bench.send(1, 1);
        bench.wait_ms(3000);
        bench.router.send(bench.now, reset(1, 0));
        bench.wait_ms(3000);
        let segments = bench.let_out.iter().filter(|(_, it)| !it.reset).count();
        assert_eq!(segments, 1, "lost for {before} and {after} ms");
    }
}

#[test]
fn what_a_client_has_acknowledged_through_another_gateway_is_not_sent_again() {
    let (mut bench, mut ack) = (Bench::with_lost_answer(50), segment(client(0), SERVICE, 0).0.to_vec());
    ack[28..32].copy_from_slice(&(SEGMENTS - 1).to_be_bytes());
    bench.say(1, InboundBody::Packet(ack.into()));
    bench.loses_packets = false;
    bench.wait_ms(3000);
    assert_eq!(Vec::from_iter(bench.let_out.iter().map(|(_, it)| it.start.0 as u32)), [SEGMENTS - 1]);
}
