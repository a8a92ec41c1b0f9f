//! Each check, on a small made-up record that keeps its promise and on one that just breaks it.

use node::trace::{Event, Line, packet_hash};
use node::{MemberReport, ReplicaRole, Report};
use smoltcp::wire::{IpProtocol, Ipv4Packet, TcpPacket, TcpSeqNumber};
use wire::{Durability, NodeId, Term};

use super::packets::Packet;
use super::*;
use crate::campaign::{Comeback, Fault, Strike};
use crate::dev::Machine::{self, Gateway, Node};
use crate::load::{Entry, Request};

fn service() -> ServiceName {
    "kv".parse().unwrap()
}

fn node(number: u16) -> NodeId {
    Node(number).to_string().parse().unwrap()
}

/// A service on n1, n2 and n3, led by n1 since the first microsecond.
struct Story {
    testimony: Testimony,
    packets: Vec<Packet>,
    run: Run,
}

impl Story {
    fn new(durability: Durability) -> Self {
        let run = Run { gateways: vec![Gateway(1), Gateway(2)], ..Run::default() };
        let mut story = Self { testimony: Testimony::default(), packets: Vec::new(), run };
        for (number, role) in [(1, ReplicaRole::Primary), (2, ReplicaRole::Backup), (3, ReplicaRole::Backup)]
        {
            let voter = |number| MemberReport {
                node: node(number),
                voter: true,
                current: true,
                copied_percent: None,
            };
            let report =
                Report { role, term: Term(1), members: [1, 2, 3].map(voter).into(), ..Report::default() };
            story.say(0, number, Event::Started { service: service(), node: node(number), durability });
            story.say(1, number, Event::Reported(report.into()));
        }
        story
    }

    fn say(&mut self, micros: Micros, number: u16, event: Event) {
        self.testimony.hear(Node(number), Line { micros, event }).unwrap();
    }

    /// The primary of each term is the node with that number.
    fn cut(&mut self, micros: Micros, term: u16, index: u64, synced: bool, packet: &[u8]) {
        let packets = vec![packet_hash(packet)];
        self.say(micros, term, Event::Cut { term: Term(term.into()), index, synced, packets });
    }

    fn commit(&mut self, micros: Micros, term: u16, index: u64, packet: &[u8]) {
        self.cut(micros, term, index, false, packet);
        self.say(micros, 3, Event::Received { term: Term(term.into()), index });
        self.say(micros, term, Event::Released { term: Term(term.into()), packet: packet_hash(packet) });
    }

    fn let_out(&mut self, micros: Micros, packet: &[u8]) {
        let admitted_after = self.packets.last().map_or(0, |last| last.micros);
        self.packets.push(Packet { micros, admitted_after, bytes: packet.to_vec() });
    }

    fn strike(&mut self, micros: Range<Micros>, fault: Fault) {
        self.run.strikes.push(Strike { fault, micros });
    }

    fn broken(&self) -> Vec<Promise> {
        let mut findings = Findings::about(service());
        output::check(&self.packets, &self.testimony, 0, &mut findings);
        streams::check(&self.packets, &[], &self.testimony, &mut findings);
        findings.list.iter().map(|finding| finding.promise).collect()
    }

    fn circumstances(&self) -> Circumstances<'_> {
        Circumstances::new(&self.run, service(), &self.testimony)
    }

    fn outages(&self) -> Vec<(Micros, Micros)> {
        self.circumstances().outages().into_iter().map(|outage| (outage.start, outage.end)).collect()
    }
}

/// `flags` has `S` for SYN, `F` for FIN and `R` for RST.
fn segment(flags: &str, number: i32, ack: i32, payload: &[u8]) -> Vec<u8> {
    let mut ip = Ipv4Packet::new_unchecked([&[0; 40], payload].concat());
    ip.set_header_len(20);
    ip.set_total_len(40 + payload.len() as u16);
    ip.set_next_header(IpProtocol::Tcp);
    let mut tcp = TcpPacket::new_unchecked(ip.payload_mut());
    tcp.set_header_len(20);
    tcp.set_seq_number(TcpSeqNumber(number));
    tcp.set_ack_number(TcpSeqNumber(ack));
    tcp.set_syn(flags.contains('S'));
    tcp.set_fin(flags.contains('F'));
    tcp.set_rst(flags.contains('R'));
    ip.into_inner()
}

/// What is broken by a connection with a handshake, three bytes, and then these segments.
fn broken_by(segments: &[Vec<u8>]) -> Vec<Promise> {
    let mut story = Story::new(Durability::Memory);
    let opening = [segment("S", 99, 1, b""), segment("", 100, 10, b"abc")];
    for (packet, index) in opening.iter().chain(segments).zip(2..) {
        story.commit(index, 1, index, packet);
        story.let_out(index, packet);
    }
    story.broken()
}

fn cut_between(from: Machine, to: &[Machine]) -> Fault {
    Fault::Cut { from: vec![from], to: to.to_vec(), both_ways: false, percent: 100 }
}

#[test]
fn a_packet_needs_a_second_machines_word_from_before_it_left() {
    let ack = segment("", 1, 1, b"");
    for (witness, received, broken) in [(2, 20, false), (2, 21, true), (1, 15, true)] {
        let mut story = Story::new(Durability::Memory);
        story.cut(10, 1, 5, false, &ack);
        story.say(received, witness, Event::Received { term: Term(1), index: 5 });
        story.let_out(20, &ack);
        assert_eq!(story.broken() == [Promise::OutputCommit], broken, "n{witness} at {received}");
    }
}

#[test]
fn a_packet_from_no_epoch_is_found() {
    let mut story = Story::new(Durability::Memory);
    story.let_out(20, &segment("", 1, 1, b""));
    assert_eq!(story.broken(), [Promise::OutputCommit]);
}

#[test]
fn output_needs_two_disks_in_disk_mode_and_after_a_sync() {
    let ack = segment("", 1, 1, b"");
    for (durability, synced, index) in [(Durability::Disk, false, 5), (Durability::Memory, true, 4)] {
        let mut story = Story::new(durability);
        story.cut(5, 1, 4, synced, b"");
        story.commit(10, 1, 5, &ack);
        story.let_out(20, &ack);
        story.say(11, 1, Event::Saved { term: Term(1), index });
        story.say(11, 2, Event::Saved { term: Term(1), index: index - 1 });
        assert_eq!(story.broken(), [Promise::OutputCommit]);
        story.say(12, 3, Event::Saved { term: Term(1), index });
        assert_eq!(story.broken(), []);
    }
}

#[test]
fn a_gateway_may_have_one_old_packet_in_flight_and_no_more() {
    let (old, new) = (segment("", 1, 1, b""), segment("", 1, 2, b""));
    let mut story = Story::new(Durability::Memory);
    story.commit(10, 1, 5, &old);
    story.commit(20, 2, 7, &new);
    story.let_out(30, &old);
    assert_eq!(story.broken(), []);
    story.let_out(31, &old);
    assert_eq!(story.broken(), [Promise::OneReleaser]);
}

#[test]
fn a_stream_may_repeat_itself_but_not_change_its_mind() {
    assert_eq!(broken_by(&[segment("", 101, 10, b"bcd")]), []);
    assert_eq!(broken_by(&[segment("", 101, 10, b"bXd")]), [Promise::NoGap]);
    assert_eq!(broken_by(&[segment("", 103, 9, b"")]), [Promise::NoForgottenAnswer]);
}

#[test]
fn only_a_closed_connection_may_be_reset_or_opened_again() {
    for packet in [segment("R", 103, 10, b""), segment("S", 5000, 10, b"")] {
        assert_eq!(broken_by(std::slice::from_ref(&packet)), [Promise::NoReset]);
        assert_eq!(broken_by(&[segment("F", 103, 10, b""), packet]), []);
    }
}

#[test]
fn one_lost_machine_excuses_nothing_and_a_second_only_while_it_lasts() {
    let mut story = Story::new(Durability::Memory);
    story.strike(10..50, Fault::Kill { machines: vec![Node(1)], comeback: Comeback::OwnDisk });
    story.strike(10..90, Fault::Pause { machines: vec![Gateway(1), Node(4), Machine::Etcd(1)] });
    assert_eq!(story.outages(), []);
    story.strike(20..30, Fault::Pause { machines: vec![Node(2)] });
    story.strike(60..70, cut_between(Node(2), &[Node(3)]));
    assert_eq!(story.outages(), [(20, 30), (60, 70)]);
    assert!(!story.circumstances().may_hold());
}

#[test]
fn replicas_that_end_themselves_and_are_no_longer_listed_excuse_nothing() {
    let mut story = Story::new(Durability::Memory);
    for number in [2, 3] {
        story.say(5, number, Event::Failed { error: "the disk is full".into() });
    }
    let members = vec![MemberReport { node: node(1), voter: true, current: true, copied_percent: None }];
    let report = Report { role: ReplicaRole::Primary, term: Term(1), members, ..Report::default() };
    story.say(10, 1, Event::Reported(report.into()));
    assert_eq!(story.outages(), []);
}

#[test]
fn a_gateway_that_clients_still_use_must_reach_two_voters() {
    let mut story = Story::new(Durability::Memory);
    story.strike(10..20, cut_between(Gateway(1), &[Node(1)]));
    story.strike(30..40, cut_between(Gateway(1), &[Node(1), Node(2)]));
    story.strike(50..60, cut_between(Gateway(1), &[Node(1), Node(2), Machine::Clients]));
    assert_eq!(story.outages(), [(30, 40)]);
}

#[test]
fn a_service_must_go_on_as_soon_as_its_machines_are_back_unless_too_much_was_lost() {
    use Comeback::*;
    use Durability::*;
    for (durability, kills, may_hold) in [
        (Memory, &[(2, OwnDisk), (3, OwnDisk)][..], false),
        (Memory, &[(1, OwnDisk), (2, OwnDisk)], true),
        (Disk, &[(1, OwnDisk), (2, OwnDisk), (3, OwnDisk)], false),
        (Disk, &[(1, EmptyDisk), (2, OwnDisk)], false),
        (Disk, &[(1, EmptyDisk), (2, DamagedDisk)], true),
        (Disk, &[(1, Never), (2, OwnDisk)], true),
    ] {
        let mut story = Story::new(durability);
        for &(number, comeback) in kills {
            story.strike(10..20, Fault::Kill { machines: vec![Node(number)], comeback });
        }
        assert_eq!(
            story.outages(),
            [(10, if may_hold { Micros::MAX } else { 20 })],
            "{durability} {kills:?}"
        );
        assert_eq!(story.circumstances().may_hold(), may_hold);
    }
}

/// One disk is lost in a power cut of two machines, from the tenth second to the twentieth.
fn story_of_an_empty_disk() -> Story {
    let mut story = Story::new(Durability::Disk);
    for (number, comeback) in [(1, Comeback::EmptyDisk), (2, Comeback::OwnDisk)] {
        story.strike(10 * SECOND..20 * SECOND, Fault::Kill { machines: vec![Node(number)], comeback });
    }
    story
}

#[test]
fn a_gateways_restart_excuses_a_hold_only_until_it_has_had_a_lease() {
    for (second, session, may_hold) in [(7, 2, false), (5, 1, true), (11, 2, true)] {
        let (mut story, gateway) = (story_of_an_empty_disk(), "g1".parse().unwrap());
        story.say(SECOND, 1, Event::Granted { gateway, session: 1 });
        story.strike(
            5 * SECOND..6 * SECOND,
            Fault::Kill { machines: vec![Gateway(1)], comeback: Comeback::OwnDisk },
        );
        story.say(second * SECOND, 3, Event::Granted { gateway, session });
        assert_eq!(story.circumstances().may_hold(), may_hold, "{second} {session}");
    }
}

#[test]
fn a_service_that_needs_its_gateways_word_may_wait_only_while_etcd_can_not_serve() {
    // A member fails just before the machines are back.
    let cases =
        [(1, 0..0, 20), (1, 19..21, 21), (1, 19..29, 23), (2, 0..0, 30), (2, 19..31, 31), (2, 19..40, 34)];
    for (members, silence, second) in cases {
        let mut story = story_of_an_empty_disk();
        story.run.etcd_silences.push(silence.start * SECOND..silence.end * SECOND);
        story.strike(
            19 * SECOND..30 * SECOND,
            Fault::Pause { machines: (1..=members).map(Machine::Etcd).collect() },
        );
        assert_eq!(story.outages(), [(10 * SECOND, second * SECOND)]);
    }
}

#[test]
fn beside_a_dead_machine_a_restarted_process_excuses_a_hold_only_in_memory_mode() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut story = Story::new(durability);
        story.strike(10..20, Fault::Kill { machines: vec![Node(3)], comeback: Comeback::Never });
        story.strike(25..25, Fault::KillProgram { machine: Node(1), service: service() });
        story.strike(30..30, Fault::KillSupervisor { machine: Node(2), service: service() });
        assert_eq!(story.outages().first(), (durability == Durability::Memory).then_some(&(30, Micros::MAX)));
    }
}

/// What is broken by requests that waited for these spans of seconds, on a connection that was never silent.
fn broken_by_waits(story: &Story, waits: &[Range<Micros>], resent: Option<Micros>) -> Vec<Promise> {
    let entry = |wait: &Range<Micros>| Entry {
        intended_us: wait.start * SECOND,
        answered_us: wait.end * SECOND,
        ..entry(Request::Get { key: 1 }, 0)
    };
    let history = Vec::from_iter(waits.iter().map(entry));
    let (figures, stalls, violations, timeline, waits) = Default::default();
    let load = ServiceReport { target: history[0].target, figures, stalls, violations, timeline, waits };
    let sendings = Sendings(resent.iter().map(|at| (history[0].port, at * SECOND)).collect());
    let mut findings = Findings::about(service());
    waits::check(&history, &load, &sendings, &story.circumstances(), &mut findings);
    findings.list.iter().map(|finding| finding.promise).collect()
}

#[test]
fn steady_answers_that_are_seconds_late_pass_only_in_an_overloads_backlog() {
    let mut story = Story::new(Durability::Disk);
    assert_eq!(broken_by_waits(&story, &[1..4, 2..5], None), []);
    assert_eq!(broken_by_waits(&story, &[1..5, 2..6], None), [Promise::Stall]);
    story.strike(SECOND..2 * SECOND, Fault::Overload { service: service(), rate: 1 });
    assert_eq!(broken_by_waits(&story, &[1..5, 2..6], None), [Promise::Stall]);
    story.strike(SECOND..2 * SECOND, Fault::Overload { service: service(), rate: 2 });
    assert_eq!(broken_by_waits(&story, &[1..5, 2..6], None), []);
    assert_eq!(broken_by_waits(&story, &[1..5, 6..10], None), [Promise::Stall]);
}

#[test]
fn after_a_time_with_no_gateway_a_stall_is_also_counted_from_the_clients_resending() {
    let mut story = Story::new(Durability::Disk);
    assert_eq!(broken_by_waits(&story, &[1..2, 2..10], Some(9)), [Promise::Stall]);
    story.strike(SECOND..5 * SECOND, Fault::Pause { machines: vec![Gateway(1), Gateway(2)] });
    assert_eq!(broken_by_waits(&story, &[1..2, 2..8], Some(7)), []);
    assert_eq!(broken_by_waits(&story, &[1..2, 2..10], Some(9)), [Promise::ClientsTimer]);
    assert_eq!(broken_by_waits(&story, &[1..2, 2..10], Some(6)), [Promise::Stall]);
    assert_eq!(broken_by_waits(&story, &[1..2, 2..10], None), [Promise::Stall]);
}

#[test]
fn a_fault_on_one_backup_is_no_cause_for_a_failover() {
    let mut story = Story::new(Durability::Disk);
    story.strike(10..30, Fault::Pause { machines: vec![Node(2)] });
    story.strike(10..30, cut_between(Node(1), &[Machine::Etcd(1)]));
    assert!(!story.circumstances().explains(Node(1), 20));
    story.strike(10..30, Fault::Pause { machines: vec![Node(3)] });
    assert!(story.circumstances().explains(Node(1), 20));
}

#[test]
fn a_stall_counts_for_its_longest_servable_part() {
    assert_eq!(servable::longest_part_outside(&(10..100), &[0..20, 30..40, 90..200]), 40..90);
    assert_eq!(servable::longest_part_outside(&(10..100), &[]), 10..100);
    assert!(servable::longest_part_outside(&(10..100), &[0..50, 50..200]).is_empty());
}

fn entry(request: Request, found: u64) -> Entry {
    Entry {
        target: "redis://10.200.0.1:6379".parse().unwrap(),
        connection: 0,
        port: 40_000,
        request,
        intended_us: 0,
        answered_us: 0,
        is_given_up: false,
        found: Some(found),
        link: None,
    }
}

#[test]
fn a_history_shows_lost_and_repeated_writes() {
    let broken = |answers: &[(Request, u64)]| {
        let entry = |&(request, found)| entry(request, found);
        let mut findings = Findings::about(service());
        answers::check(&answers.iter().map(entry).collect::<Vec<_>>(), true, &mut findings);
        findings.list.first().map(|finding| finding.promise)
    };
    let (set, get) = (Request::Set { key: 1, stamp: 5 }, Request::Get { key: 1 });
    assert_eq!(broken(&[(set, 0), (get, 5)]), None);
    assert_eq!(broken(&[(set, 0), (get, 0)]), Some(Promise::NoForgottenAnswer));
    assert_eq!(broken(&[(set, 5)]), Some(Promise::NoDuplicateEffect));
}

#[test]
fn a_write_that_was_given_up_may_show_once_in_a_history() {
    let (set, get) = (|stamp| Request::Set { key: 1, stamp }, Request::Get { key: 1 });
    let broken = |later: &[Entry]| {
        let earlier = [entry(set(4), 0), Entry { is_given_up: true, found: None, ..entry(set(5), 0) }];
        let mut findings = Findings::about(service());
        answers::check(&[&earlier, later].concat(), true, &mut findings);
        findings.list.first().map(|finding| finding.promise)
    };
    assert_eq!(broken(&[entry(get, 4), entry(get, 5)]), None);
    assert_eq!(broken(&[entry(get, 0)]), Some(Promise::NoForgottenAnswer));
    assert_eq!(broken(&[entry(set(6), 5), entry(get, 5)]), Some(Promise::NoForgottenAnswer));
}

#[test]
fn a_program_killed_beside_a_stopped_replica_explains_its_failure_on_waking_and_no_later() {
    let (machine, service, mut story) = (Node(1), service(), Story::new(Durability::Disk));
    let unexplained = |story: &Story| story.circumstances().unexplained_failures().count();
    let failed = || Event::Failed { error: String::new() };
    story.strike(SECOND..10 * SECOND, Fault::StopSupervisor { machine, service });
    story.say(10 * SECOND, 1, failed());
    assert_eq!(unexplained(&story), 1);
    story.strike(2 * SECOND..2 * SECOND, Fault::KillProgram { machine, service });
    assert_eq!(unexplained(&story), 0);
    story.say(13 * SECOND, 1, failed());
    assert_eq!(unexplained(&story), 1);
    // Nor that of the next process, however soon.
    story.say(10 * SECOND + 1, 1, Event::Started { service, node: node(1), durability: Durability::Disk });
    story.say(11 * SECOND, 1, failed());
    assert_eq!(unexplained(&story), 2);
}
