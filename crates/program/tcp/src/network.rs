//! The network's side of the stack: packets in, packets out at a cut, their release, and time.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::Duration;

use smoltcp::wire::{IpProtocol, Ipv4Packet};
use state::{Journey, Moment};

use crate::connection::{Connection, Ending};
use crate::packet::{Control, Malformed, Route, Segment};
use crate::time_wait::Ended;
use crate::{Arrival, Error, Link, Protocol, SocketId, Stack};

/// Connections active this long before the last activity of all may have lost output in a takeover.
const RECENT: Duration = Duration::from_secs(10);
/// For this long, one may still be owed a probe that the old primary had in mind (`connection/reminders.rs`).
const NAT_TIMEOUT: Duration = Duration::from_secs(300);
/// Among more than this many, the first answers would wait for an epoch with an ACK and a record for each.
const CROWD: usize = 1024;
/// So one that was idle, and is less likely to have lost any, is then told later, by this part of its idle time.
const IDLE_TO_DELAY: u32 = 16;
/// The most that waits for a cut besides connections' own data. More is dropped.
const OUTBOX_BYTES: usize = 8 << 20;
const PACKET_OVERHEAD: usize = 48;

/// Names the packets of one call of [`Stack::transmit`]. Later calls give greater marks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(pub u64);

/// Counts since the stack was made or loaded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Packets that were damaged, or had an impossible address.
    pub malformed: u64,
    pub resets_sent: u64,
}

/// Output that is sent once, and so is kept by no connection: datagrams, resets and last ACKs.
#[derive(Default)]
pub(crate) struct Outbox {
    packets: Vec<Vec<u8>>,
    bytes: usize,
    /// Segments for this stack itself, each with its payload. Empty between calls.
    internal: VecDeque<(Route, Segment<'static>, Vec<u8>)>,
    /// The packet that `transmit` is making, kept for its allocation.
    scratch: Vec<u8>,
}

impl Outbox {
    pub fn bytes_held(&self) -> usize {
        self.bytes
    }

    pub fn push_packet(&mut self, packet: Vec<u8>) {
        if self.bytes < OUTBOX_BYTES {
            self.bytes += packet.capacity() + PACKET_OVERHEAD;
            self.packets.push(packet);
        }
    }

    pub fn push_segment(&mut self, route: Route, segment: &Segment) {
        if route.is_internal() {
            let header = Segment { payload: &[], ..*segment };
            self.internal.push_back((route.reversed(), header, segment.payload.to_vec()));
        } else {
            let mut packet = Vec::new();
            segment.write(route, &mut packet);
            self.push_packet(packet);
        }
    }
}

impl Stack {
    /// Takes one IP packet. One that is malformed is dropped and counted.
    pub fn receive(&mut self, now: Moment, packet: &[u8]) {
        self.receive_after(now, packet, Journey::default());
    }

    /// As `receive`, for a packet that has come through a gateway.
    pub fn receive_after(&mut self, now: Moment, packet: &[u8], journey: Journey) {
        self.excuse_peers(now);
        self.timing.arriving = journey.timed;
        if self.receive_ip(now, packet, journey).is_err() {
            self.counters.malformed += 1;
        }
        self.timing.end_packet();
    }

    fn receive_ip(&mut self, now: Moment, packet: &[u8], journey: Journey) -> Result<(), Malformed> {
        let ip = Ipv4Packet::new_checked(packet)?;
        let (from, to) = (ip.src_addr(), ip.dst_addr());
        // A packet from outside must not reach what listens only on loopback, or pass for our own.
        let impossible =
            from.is_loopback() || from.is_unspecified() || from.is_multicast() || from.is_broadcast();
        let for_us = to == self.address() && !to.is_loopback() && !to.is_unspecified();
        if ip.version() != 4 || !ip.verify_checksum() || !for_us || from == to || impossible {
            return Err(Malformed);
        }
        let is_fragment = ip.more_frags() || ip.frag_offset() != 0;
        // Only a connection's peer can be asked whether it still means what it has sent.
        if journey.is_stale && (is_fragment || ip.next_header() != IpProtocol::Tcp) {
            return Ok(());
        }
        let joined;
        let body = if is_fragment {
            let Some(whole) = self.fragments.join(now, &ip)? else { return Ok(()) };
            joined = whole;
            &joined
        } else {
            ip.payload()
        };
        let arrival = || {
            let (hop_limit, class) = (ip.hop_limit(), ip.dscp() << 2 | ip.ecn());
            Arrival { at: now, to: to.into(), link: Link::Outside, hop_limit, class }
        };
        match ip.next_header() {
            IpProtocol::Tcp => {
                let (route, mut segment) = Segment::parse(from, to, body)?;
                segment.timestamps.take_if(|_| !self.allows_timestamps);
                self.receive_segment(now, route, &segment, journey);
                Ok(())
            }
            IpProtocol::Udp => self.receive_udp(arrival(), from, body),
            IpProtocol::Icmp => self.receive_icmp(arrival(), from, body),
            _ => Err(Malformed),
        }
    }

    fn receive_segment(&mut self, now: Moment, route: Route, segment: &Segment, journey: Journey) {
        let known = self.routes.get(&route).copied().inspect(|id| self.fetch(*id));
        // A late copy of a SYN may have opened a connection beside a cookie, or after the real one has ended.
        let refused =
            if let Some(id) = known.filter(|id| !self.saved.connections[*id].is_mistaken_about(segment)) {
                self.receive_on_connection(now, id, segment, journey)
            } else {
                let refused = self.receive_without_connection(now, route, segment, journey);
                if let Some(&opened) = self.routes.get(&route).filter(|id| Some(**id) != known) {
                    self.saved.provenance.note_realm(opened, journey.realm);
                }
                refused
            };
        if refused {
            self.send_reset(route, &segment.refusal());
        }
    }

    /// Returns whether the segment should be refused with a reset.
    fn receive_on_connection(
        &mut self,
        now: Moment,
        id: SocketId,
        segment: &Segment,
        journey: Journey,
    ) -> bool {
        if self.saved.provenance.is_foreign_reset(id, segment, journey) {
            return false;
        }
        if self.saved.provenance.is_too_old(id, now, journey) {
            // If it only seemed so, its gateway's report of this ACK lets the next one's age be known better.
            self.drive(id, now, |stream, _| stream.ack_now());
            return false;
        }
        let mut request = None;
        let outcome = self.drive(id, now, |stream, _| {
            let expected = stream.connection.next_ack();
            let (before, is_refused) = (stream.connection.progress(), stream.input_after(segment, journey));
            request = stream.note_request(segment, expected);
            let progress = stream.connection.progress();
            let has_moved_on = progress > before && stream.ending.is_none();
            (is_refused, (has_moved_on && !stream.connection.route.is_internal()).then_some(progress))
        });
        if let Some((length, ahead)) = request.filter(|_| journey.timed.is_some() && self.has_socket(id)) {
            let ahead = (self.saved.buffers.incoming(id).len().saturating_sub(length), ahead);
            self.timing.note_request(now, id, None, ahead);
        }
        let (is_refused, progress) = outcome.unwrap_or_default();
        if let Some(progress) = progress {
            self.saved.provenance.note_progress(id, now, progress, journey.postmark);
            self.saved.provenance.note_realm(id, journey.realm);
        }
        is_refused
    }

    /// Returns whether the segment should be refused with a reset.
    fn receive_without_connection(
        &mut self,
        now: Moment,
        route: Route,
        segment: &Segment,
        journey: Journey,
    ) -> bool {
        let ended = self.saved.time_wait.get(route, now, self.resumed);
        let opens = segment.control == Control::Syn && segment.ack.is_none();
        let may_bring_cookie = segment.control != Control::Syn && !segment.is_reset();
        let redeemed = may_bring_cookie.then(|| self.receive_cookie(now, route, segment, journey)).flatten();
        let was_reset = ended.is_some() && self.saved.time_wait.was_reset(route);
        match ended {
            _ if redeemed == Some(true) => false,
            _ if opens && (was_reset || ended.is_none_or(|ended| ended.peer_isn != segment.seq)) => {
                !self.receive_syn(now, route, segment, ended)
            }
            Some(ended) if !was_reset => {
                // Our last ACK may be lost, and what comes again need not be the FIN.
                if ended.last_ack.is_some() && segment.length() > 0 && !opens && !segment.is_reset() {
                    let ack = Segment::bare(Control::None, ended.next_seq, ended.last_ack);
                    let timestamps = segment.own_timestamps();
                    self.outbox.push_segment(route, &Segment { timestamps, ..ack });
                }
                // A peer that goes on after its reset has not sent that itself, and would wait in vain.
                let has_gone_on = now.earlier_by(journey.elapsed) > ended.at + Journey::PROMPT_WITHIN;
                ended.last_ack.is_none() && has_gone_on && !opens && !segment.is_reset()
            }
            // Only a connection's first segment shows its cookie, and this may have overtaken it.
            _ => !segment.is_reset() && redeemed.is_none(),
        }
    }

    /// Tells the peer that a connection is over, and remembers it: a peer that only waits would never ask.
    pub(crate) fn reset_peer(&mut self, now: Moment, connection: &Connection, takes_back: bool) {
        let (route, next_seq, next_ack) = (connection.route, connection.next_seq(), connection.next_ack());
        let ended = Ended { at: now, peer_isn: connection.peer_isn, next_seq, last_ack: None };
        self.saved.time_wait.insert_reset(route, ended, next_ack, self.resumed);
        let window = if takes_back { state::TAKES_BACK } else { 0 };
        self.send_reset(route, &Segment { window, ..Segment::bare(Control::Rst, next_seq, Some(next_ack)) });
    }

    pub(crate) fn send_reset(&mut self, route: Route, reset: &Segment) {
        self.counters.resets_sent += u64::from(!route.is_internal());
        self.outbox.push_segment(route, reset);
    }

    /// Carries segments between this stack's own sockets until none are left. They are never held.
    pub(crate) fn loop_back(&mut self, now: Moment) {
        loop {
            while let Some((route, header, payload)) = self.outbox.internal.pop_front() {
                self.receive_segment(
                    now,
                    route,
                    &Segment { payload: &payload, ..header },
                    Journey::default(),
                );
            }
            let Some(id) = self.due_internally.pop_first() else { return };
            self.drive(id, now, |stream, outbox| {
                stream.unsaved.is_due = false;
                let route = stream.connection.route;
                stream.output(Mark(0), &mut |segment| outbox.push_segment(route, segment));
                stream.release(Mark(0));
            });
        }
    }

    /// Whether output waits, so that an epoch should be cut.
    pub fn wants_to_transmit(&self) -> bool {
        !self.due.is_empty() || !self.outbox.packets.is_empty()
    }

    /// The same, or input has come that no ACK will commit and no peer will repeat: a reset, the bytes before one,
    /// a datagram, or the end of a handshake whose connection the program has accepted.
    pub fn wants_cut(&self) -> bool {
        self.wants_to_transmit() || self.has_silent_change
    }

    /// Makes every IP packet that is due. Call it at a cut, just before saving, and hold the packets.
    pub fn transmit(&mut self, now: Moment, emit: &mut dyn FnMut(&[u8])) -> Mark {
        self.last_mark.0 += 1;
        let mark = self.last_mark;
        (self.outbox.bytes, self.has_silent_change) = (0, false);
        std::mem::take(&mut self.outbox.packets).iter().for_each(|packet| emit(packet));
        for id in std::mem::take(&mut self.due) {
            let marking = self.marking(id);
            let asked = self.drive(id, now, |stream, outbox| {
                stream.unsaved.is_due = false;
                let route = stream.connection.route;
                stream.output(mark, &mut |segment| {
                    segment.write(route, &mut outbox.scratch);
                    marking.apply(&mut outbox.scratch);
                    emit(&outbox.scratch);
                })
            });
            if asked == Some(true) {
                self.held.push_back((mark, id));
            }
        }
        mark
    }

    /// The packets of `mark`, and of every earlier one, have left. Their timers start now.
    pub fn released(&mut self, mark: Mark, now: Moment) {
        self.saved.cookies.released(mark, now);
        self.saved.time_wait.released(mark, now);
        while let Some((held, id)) = self.held.pop_front_if(|(held, _)| *held <= mark) {
            self.drive(id, now, |stream, _| stream.release(held));
        }
    }

    /// Says whether what is released has no way out. It is sent again as ever, but that time ends no connection.
    pub fn set_cut_off(&mut self, now: Moment, is_cut_off: bool) {
        self.excuse_peers(now);
        // What has run out by now stays so.
        self.saved.cookies.are_taken(now);
        self.is_cut_off = is_cut_off;
    }

    /// Says whether packets have come that are kept back. Any peer's answer may be among them, so no connection ends for
    /// its silence until they have gone in.
    pub fn set_input_delayed(&mut self, is_delayed: bool) {
        self.is_input_delayed = is_delayed;
    }

    fn excuse_peers(&mut self, now: Moment) {
        if self.is_cut_off {
            self.resumed = now;
            self.saved.cookies.prolong(now);
        }
    }

    /// When `advance` next has something to do.
    pub fn next_deadline(&self) -> Option<Moment> {
        let after_loading = (!self.due_internally.is_empty()).then_some(Moment(0));
        let due =
            [self.timers.earliest(), self.saved.time_wait.repeats_due(), self.saved.cookies.next_repeat()];
        after_loading.or(due.into_iter().flatten().min())
    }

    /// Runs the timers that are due.
    pub fn advance(&mut self, now: Moment) {
        self.excuse_peers(now);
        while let Some(id) = self.timers.first_due(now) {
            self.drive(id, now, |stream, _| stream.expire());
        }
        self.repeat_some_resets(now);
        self.repeat_cookies(now);
        self.loop_back(now);
    }

    /// After loading on a new primary. Loading has made all unacknowledged data due again; this adds
    /// the ACKs, window updates and resets that the old primary may have committed and never released.
    pub fn resume_after_takeover(&mut self, now: Moment) {
        self.resumed = now;
        self.saved.cookies.resume(now);
        let connections = &self.saved.connections;
        let is_crowded = connections.len() > CROWD;
        let latest = connections.values().map(|connection| connection.last_active).max().unwrap_or_default();
        for (&id, connection) in connections.iter().filter(|(_, it)| !it.route.is_internal()) {
            self.saved.provenance.resume(id, now, latest);
            self.saved.provenance.note_progress(id, now, connection.progress(), None);
        }
        let ids = Vec::from_iter(connections.keys().copied());
        self.saved.time_wait.repeat_resets(now, latest);
        self.repeat_some_resets(now);
        for id in ids {
            self.drive(id, now, |stream, _| {
                let idle = latest - stream.connection.last_active;
                if idle < NAT_TIMEOUT && !stream.connection.state.is_opening() {
                    stream.remind_later();
                }
                if idle < RECENT && stream.connection.may_be_prompted() {
                    stream.ack_within(if is_crowded { idle / IDLE_TO_DELAY } else { Duration::ZERO });
                }
            });
        }
    }

    fn repeat_some_resets(&mut self, now: Moment) {
        let (own, next_cut) = (self.address(), Mark(self.last_mark.0 + 1));
        for (route, reset) in self.saved.time_wait.take_repeats(now, own, next_cut) {
            self.send_reset(route, &reset);
        }
    }

    /// Resets every connection with the outside, for when peers may have seen what this state has
    /// forgotten. Listeners stay.
    pub fn abort_all(&mut self, now: Moment) {
        self.saved.time_wait.clear();
        self.saved.cookies.void_all();
        let outside = self.saved.connections.iter().filter(|(_, connection)| !connection.route.is_internal());
        for (id, connection) in outside.map(|(id, connection)| (*id, *connection)).collect::<Vec<_>>() {
            // Not `abort`, which would first send data that may contradict what the peer has.
            self.drive(id, now, |stream, _| stream.ending = Some(Ending::Abandoned(Error::ConnectionReset)));
            self.reset_peer(now, &connection, false);
        }
    }

    /// After [`abort_all`](Self::abort_all): drops what the outside has sent and the program has not read, and all
    /// datagrams that wait.
    pub fn drop_unread_input(&mut self) {
        for id in Vec::from_iter(self.saved.sockets.keys().copied()) {
            let socket = &self.saved.sockets[id];
            if socket.protocol == Protocol::Udp {
                while !self.saved.buffers.incoming(id).is_empty() {
                    self.consume_datagram(id, self.peek_datagram(id, &mut []).length);
                }
            } else if socket.peer.is_some_and(|peer| !Route { local: socket.local, peer }.is_internal())
                && !self.saved.buffers.incoming(id).is_empty()
            {
                self.saved.buffers.consume_incoming(id, usize::MAX);
                // A stream that has lost its end must not seem to have ended in order.
                self.saved.finished_by_peer.remove(&id);
                self.saved.sockets[id].error = Some(Error::ConnectionReset);
            }
        }
    }

    /// Takes another address. Peers outside belong to the old one, so they are forgotten, and get no reset. If the address
    /// is the same, each gets a keep-alive: its answer is reset if that comes here, and does no harm at the original.
    pub fn move_to(&mut self, now: Moment, address: Ipv4Addr) {
        let is_orphan =
            |it: &&Connection| address == self.address() && !it.route.is_internal() && !it.state.is_opening();
        let orphans = Vec::from_iter(self.saved.connections.values().filter(is_orphan).copied());
        self.abort_all(now);
        self.saved.time_wait.clear();
        (self.outbox.packets, self.outbox.bytes) = (Vec::new(), 0);
        orphans.iter().for_each(|it| self.outbox.push_segment(it.route, &it.keep_alive_of_orphan()));
        let old = std::mem::replace(&mut self.saved.config.address, address);
        let bound = self.saved.sockets.iter().filter(|(_, socket)| socket.local.ip() == old);
        for id in
            Vec::from_iter(bound.map(|(id, _)| *id).filter(|id| !self.saved.connections.contains_key(id)))
        {
            let socket = &mut self.saved.sockets[id];
            let ends = [&mut socket.local, &mut socket.requested].into_iter().chain(&mut socket.peer);
            ends.filter(|it| it.ip() == old).for_each(|own| own.set_ip(address.into()));
            if socket.protocol == Protocol::Udp {
                self.rename_sender(id, old.into(), address.into());
            }
        }
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }
}
