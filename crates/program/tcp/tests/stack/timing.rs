//! Which write is taken for the answer to a timed request.

use std::time::Duration;

use state::Progress::{self, Abandoned, Answered, Queued, Read, Void, Written};
use state::{Journey, Moment, RequestNumber};
use tcp::{Family, Protocol, SocketId, Stack};

use crate::script::Script;
use crate::{CLIENT, PORT, SERVICE, new_stack};

const LENGTH: usize = 10;

fn timed() -> Journey {
    Journey { timed: Some(RequestNumber::default()), ..Journey::default() }
}

fn news(stack: &mut Stack) -> Vec<Progress> {
    stack.take_progress().map(|(_, progress)| progress).collect()
}

struct Talk {
    script: Script,
    id: SocketId,
    sent: usize,
}

impl Talk {
    fn new() -> Self {
        let (script, id) = Script::connected();
        Self { script, id, sent: 0 }
    }

    fn ask(&mut self, journey: Journey) -> Vec<Progress> {
        let packet = self.script.packet(&format!(". {}:{} ack 1", self.sent + 1, self.sent + 1 + LENGTH));
        self.sent += LENGTH;
        self.script.stack.receive_after(self.script.now, &packet, journey);
        news(&mut self.script.stack)
    }

    fn read(&mut self, requests: usize) -> Vec<Progress> {
        self.script.stack.recv(self.script.now, self.id, &mut vec![0; requests * LENGTH]).unwrap();
        news(&mut self.script.stack)
    }

    fn write(&mut self) -> Vec<Progress> {
        self.script.wait_ms(20);
        _ = self.script.stack.send(self.script.now, self.id, b"k", None);
        news(&mut self.script.stack)
    }

    /// The third of three is timed.
    fn pipelined() -> Self {
        let mut talk = Self::new();
        assert_eq!(
            [Journey::default(), Journey::default(), timed()].map(|it| talk.ask(it)).concat(),
            [Queued]
        );
        talk
    }
}

#[test]
fn a_pipelined_request_is_unread_while_those_ahead_are_answered() {
    let mut talk = Talk::pipelined();
    assert_eq!([talk.read(1), talk.write(), talk.read(1), talk.write()].concat(), []);
    assert_eq!([talk.read(1), talk.write()].concat(), [Read, Written, Answered]);
}

#[test]
fn requests_that_are_read_together_get_a_write_each_or_share_the_last() {
    let mut talk = Talk::pipelined();
    assert_eq!([talk.read(3), talk.write(), talk.write()].concat(), [Read, Written, Written]);
    assert_eq!(talk.write(), [Written, Answered]);

    let mut talk = Talk::pipelined();
    assert_eq!([talk.read(3), talk.write()].concat(), [Read, Written]);
    assert_eq!([talk.ask(Journey::default()), talk.read(1)].concat(), [Answered]);
}

#[test]
fn a_request_that_needs_no_answer_is_not_given_the_next_ones() {
    let mut talk = Talk::new();
    assert_eq!([talk.ask(timed()), talk.read(1)].concat(), [Queued, Read]);
    talk.script.wait_ms(5000);
    assert_eq!([talk.ask(Journey::default()), talk.read(1)].concat(), [Void]);
    for _ in 0..50 {
        talk.write();
        assert_eq!(
            [talk.ask(timed()), talk.read(1), talk.write()].concat(),
            [Queued, Read, Written, Answered]
        );
        talk.ask(Journey::default());
        talk.read(1);
    }
}

#[test]
fn a_program_that_reads_ahead_of_its_answers_is_followed() {
    let mut talk = Talk::new();
    let take = |talk: &mut Talk, journey| [talk.ask(journey), talk.read(1)].concat();
    (0..6).for_each(|_| _ = take(&mut talk, Journey::default()));
    (0..3).for_each(|_| _ = talk.write());
    assert_eq!(take(&mut talk, timed()), [Queued, Read]);
    for _ in 0..3 {
        assert_eq!([talk.write(), take(&mut talk, Journey::default())].concat(), [Written]);
    }
    assert_eq!(talk.write(), [Written, Answered]);
}

#[test]
fn a_repeated_segment_is_no_request_and_a_reset_abandons_one() {
    let mut talk = Talk::new();
    assert_eq!(talk.ask(timed()), [Queued]);
    talk.sent = 0;
    assert_eq!([talk.ask(timed()), talk.read(1)].concat(), [Void, Read]);
    talk.script.inject("R 11");
    assert_eq!(talk.write(), [Abandoned]);
}

#[test]
fn a_datagram_is_answered_only_by_one_to_its_sender() {
    let (now, mut server, mut clients) = (Moment(0), new_stack(SERVICE, 1500), new_stack(CLIENT, 1500));
    let port = server.open(Protocol::Udp, Family::V4);
    server.bind(port, (SERVICE, PORT).into()).unwrap();
    for journey in [Journey::default(), timed()] {
        let client = clients.open(Protocol::Udp, Family::V4);
        clients.send(now, client, b"ask", Some((SERVICE, PORT).into())).unwrap();
        clients.transmit(now, &mut |packet| server.receive_after(now, packet, journey));
    }
    let first = server.recv(now, port, &mut [0; 9]).unwrap().from;
    assert_eq!(news(&mut server), [Queued]);
    let second = server.recv(now, port, &mut [0; 9]).unwrap().from;
    server.send(now, port, b"k", first).unwrap();
    assert_eq!(news(&mut server), [Read]);
    server.send(now, port, b"k", second).unwrap();
    assert_eq!(news(&mut server), [Written, Answered]);
}

#[test]
fn datagrams_that_are_never_answered_leave_room_for_later_ones() {
    let (mut server, mut clients) = (new_stack(SERVICE, 1500), new_stack(CLIENT, 1500));
    let port = server.open(Protocol::Udp, Family::V4);
    server.bind(port, (SERVICE, PORT).into()).unwrap();
    for second in 0..1000 {
        let (now, client) =
            (Moment(0) + Duration::from_secs(second), clients.open(Protocol::Udp, Family::V4));
        clients.send(now, client, b"note", Some((SERVICE, PORT).into())).unwrap();
        clients.transmit(now, &mut |packet| server.receive_after(now, packet, timed()));
        server.recv(now, port, &mut [0; 9]).unwrap();
        assert!(news(&mut server).contains(&Read), "{second}");
    }
}
