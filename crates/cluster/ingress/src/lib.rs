//! The one queue of a primary's input: clients' packets and operators' commands. It does no I/O and reads no clock.
//!
//! A client may give a request up and have a newer one confirmed, which the old one must not undo. So a packet is
//! marked as [stale](Journey::is_stale) if newer input has gone in ahead of it ([`horizon`]), or if it is 3 s old, not
//! counting [`holds`]. TCP then asks its client about a segment, and drops a datagram. It takes nothing that isn't [`Judged`].
//!
//! Input usually passes straight through. It waits for three things, each for a bounded time: the gateways' [`replay`],
//! the program's work on one of its [`steps`], and the answers to TCP's [`probes`].

#![forbid(unsafe_code)]

mod carriers;
mod clock;
mod compat;
mod holds;
mod horizon;
mod judged;
mod order;
mod probes;
mod replay;
mod steps;
mod time;
mod unfinished;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use sabotage::Bug;
use state::{Fragments, Journey, Moment, Postmark, RecordSink, RecordSource};
use wire::GatewayId;
use wire::packet::{Headers, is_datagram, is_piece_of_segment, join_segment};
use wire::traffic::{LONGEST_LEASE, OutboundBody};

use self::carriers::Carriers;
pub use self::holds::{Holds, STANDSTILL};
use self::horizon::{Ahead, Horizon, TOGETHER};
pub use self::judged::Judged;
use self::probes::{Delay, Probes};
use self::replay::{BRIEF, LONGEST_WAIT, ReplayWait};
use self::steps::{APART, Steps};
pub use self::steps::{Activity, Progress};
use self::time::{LONG_AGO, Nanos, moment, nanos, reading, span};
use self::unfinished::Unfinished;

/// A gateway that lags by more gets no lease, so it lets no probe out.
const LONGEST_DELAY: Nanos = nanos(LONGEST_LEASE) + nanos(Journey::PROMPT_WITHIN);
/// A packet that seems this much older than an epoch may have come after it: input gathers before the program gets it.
const IN_FLIGHT: Nanos = 2 * nanos(Journey::PROMPT_WITHIN);
/// Input that is newer by no more than this can go first, and make nothing stale.
const HARMLESS: Nanos = nanos(Journey::PROMPT_WITHIN) / 2;
/// Steps and delays end once so much has come behind a replay.
const MAX_WAITING: usize = 1 << 16;
const MAX_COMMANDS: usize = 256;
const NAME_SERVERS_PORT: u16 = 53;

/// `C` is an operator's command.
#[derive(Debug)]
pub enum Event<C> {
    /// For the program's TCP.
    Packet(Judged),
    Command(C),
    /// A request for a replay, to be sent.
    Ask {
        gateway: GatewayId,
        body: OutboundBody,
    },
}

#[expect(
    clippy::large_enum_variant,
    reason = "nearly all are packets, and a box would cost each an allocation"
)]
enum Input<C> {
    /// The journey is as of its arrival here.
    Packet(Bytes, Option<Headers>, Journey),
    Command(C),
}

struct Entry<C> {
    input: Input<C>,
    arrived: Nanos,
    /// When its gateway passed it on. For a reset, it is no earlier than for the entry ahead.
    sent: Nanos,
    /// The queue is sorted by this. It is [`LONG_AGO`] for what is never delayed.
    turn: Nanos,
    is_replayed: bool,
    ends_step: bool,
}

impl<C> Entry<C> {
    fn new(input: Input<C>, arrived: Nanos, sent: Nanos, turn: Nanos) -> Self {
        Self { input, arrived, sent, turn, is_replayed: false, ends_step: false }
    }

    fn headers(&self) -> Option<&Headers> {
        if let Input::Packet(_, headers, _) = &self.input { headers.as_ref() } else { None }
    }

    fn journey(&self) -> Option<&Journey> {
        if let Input::Packet(.., journey) = &self.input { Some(journey) } else { None }
    }

    /// Whether a program may act on it.
    fn is_request(&self) -> bool {
        match &self.input {
            Input::Packet(packet, headers, _) => headers.is_some_and(|it| is_request(&it, packet)),
            Input::Command(_) => true,
        }
    }

    fn is_reset(&self) -> bool {
        self.headers().and_then(|it| it.tcp).is_some_and(|it| it.reset)
    }

    /// About when it came to a gateway, at the earliest.
    fn came(&self) -> Nanos {
        self.arrived - self.journey().map_or(0, |it| nanos(it.elapsed))
    }

    /// The earliest and the latest that it can have come, which differ much if its gateway has stood still.
    fn dates(&self, horizon: &Horizon) -> (Nanos, Nanos) {
        let came = self.came();
        self.journey().and_then(|it| horizon.dates(it)).unwrap_or((came, came))
    }
}

/// Lives from a promotion to the demotion. The gateways keep what waits here, for the next primary.
pub struct Ingress<C> {
    gateways: BTreeSet<GatewayId>,
    carriers: Carriers,
    queue: VecDeque<Entry<C>>,
    /// How many of its entries are commands, and how many are not of a replay.
    commands: usize,
    behind_replay: usize,
    horizon: Horizon,
    holds: Holds,
    /// When the last epoch of an earlier primary was cut, and whether anything has gone in since.
    restored_from: Nanos,
    has_begun: bool,
    last_input: Nanos,
    /// The last message, and when it was sent, if more lie behind it. What a backup has passed on may be much newer.
    last_read: Option<Postmark>,
    unread_since: Option<Nanos>,
    /// By session: the postmark of the last datagram that has gone in.
    datagrams: BTreeMap<u64, Moment>,
    replay: Option<ReplayWait>,
    /// Until then a replay's steps keep cuts off.
    uncut_until: Nanos,
    fragments: Fragments,
    unfinished: Unfinished,
    steps: Steps,
    probes: Probes,
    delay: Delay,
}

impl<C> Ingress<C> {
    /// Between `began` and `now` the program was restored from `records`, whose last epoch is now `epoch_age` old.
    pub fn new(
        began: Moment,
        now: Moment,
        mut holds: Holds,
        epoch_age: Duration,
        gateways: BTreeSet<GatewayId>,
        records: &dyn RecordSource,
    ) -> Self {
        holds.note(began, true);
        holds.note(now, false);
        let (now, epoch_age) = (holds.last_turn, nanos(epoch_age));
        holds.forget_before(now - epoch_age);
        let mut ingress = Self {
            gateways,
            carriers: Carriers::load(records),
            queue: VecDeque::new(),
            commands: 0,
            behind_replay: 0,
            horizon: Horizon::load(reading(began), records),
            holds,
            restored_from: now - epoch_age,
            has_begun: false,
            last_input: now,
            last_read: None,
            unread_since: None,
            datagrams: BTreeMap::new(),
            replay: None,
            uncut_until: LONG_AGO,
            fragments: Fragments::default(),
            unfinished: Unfinished::load(now, records),
            steps: Steps::default(),
            probes: Probes::new(),
            delay: Delay::default(),
        };
        ingress.ask_for_replay(None).heard = (1..BRIEF).contains(&epoch_age).then(BTreeSet::new);
        ingress
    }

    pub fn set_gateways(&mut self, gateways: BTreeSet<GatewayId>) {
        self.carriers.retain(&gateways);
        self.gateways = gateways;
    }

    /// Says which gateways have stopped letting output out. A replay waits for those only briefly.
    pub fn note_given_up(&mut self, is_given_up: impl Fn(GatewayId) -> bool) {
        self.carriers.note_given_up(is_given_up);
    }

    /// Follows every turn.
    pub fn note_holding(&mut self, now: Moment, is_holding: bool) {
        if self.holds.note(now, is_holding) {
            self.ask_for_replay(None);
        }
    }

    /// Any message of a gateway's, ahead of its packets. What it says may show that it was `made_after` some moment.
    pub fn note_message(
        &mut self,
        now: Moment,
        gateway: GatewayId,
        postmark: Postmark,
        made_after: Option<Moment>,
    ) {
        let now = self.read(now);
        self.horizon.note_message(now, gateway, postmark, made_after.map(reading));
        self.carriers.note_silence(gateway, false);
        self.replay.iter_mut().for_each(|it| it.note_message(gateway));
        self.last_read = Some(postmark);
    }

    /// Whether more messages lie behind the last one, in the socket from which it was read.
    pub fn note_unread(&mut self, has_more: bool) {
        self.unread_since = self.last_read.filter(|_| has_more).and_then(|it| self.horizon.sent(it));
    }

    /// A gateway's way here has failed, and the newest packet that it keeps is so old. If there has been no input from
    /// anyone since, a replay can still put that in its place.
    pub fn note_missed(&mut self, now: Moment, age: Duration) {
        if nanos(age) < self.read(now) - self.last_input && !self.is_gathering() {
            self.ask_for_replay(Some(self.last_input));
        }
    }

    /// A gateway has sent all that the request with this number has asked for.
    pub fn note_replayed(&mut self, gateway: GatewayId, postmark: Postmark, number: u64) {
        if Nanos::from(number) <= self.holds.last_turn {
            self.horizon.note_round_trip(postmark, number.into());
        }
        self.replay.iter_mut().for_each(|it| it.note_answer(gateway, number));
        if self.is_gathering() && self.carriers.contains(gateway) {
            self.narrow_dates(gateway, postmark);
        }
    }

    /// Each gateway that had a lease from an earlier primary has spoken, or has let that run out.
    pub fn note_fence_passed(&mut self, now: Moment) {
        let now = self.read(now);
        self.replay.iter_mut().for_each(|it| it.note_fence_passed(now));
    }

    /// Precedes each turn's [`Self::poll`]. The program must have had its own turn since the last.
    pub fn note_progress(&mut self, now: Moment, progress: Progress) {
        let is_reading = self.unfinished.note_progress(reading(now), progress);
        if self.steps.note_progress(reading(now), progress.activity, is_reading, progress.ran) {
            self.unfinished.forget_all(progress.unread);
        }
    }

    /// While input waits for the program's work on a step: when that began, and when it was last looked at.
    pub fn awaits_program(&self) -> Option<(Moment, Moment)> {
        self.steps.current().map(|(began, looked)| (moment(began), moment(looked)))
    }

    pub fn push_packet(&mut self, now: Moment, packet: Bytes, journey: Journey) {
        let headers = Headers::of(&packet);
        // No program could have read it before its last piece had come, so it has that one's journey.
        if headers.is_some_and(|it| it.tcp.is_none()) && is_piece_of_segment(&packet) {
            let whole = join_segment(&mut self.fragments, now, &packet);
            return whole.into_iter().for_each(|(whole, _)| self.push_packet(now, whole, journey));
        }
        let now = self.read(now);
        // A primary that was cut off may hear a gateway again before it hears its backups.
        if self.holds.since(std::mem::replace(&mut self.last_input, now)) >= LONGEST_WAIT
            && !self.is_gathering()
        {
            self.ask_for_replay(None);
        }
        let mut journey = self.horizon.complete(now, journey);
        if headers.is_some_and(|it| it.tcp.is_some())
            && let Some(postmark) = journey.postmark
            && let Some(gateway) = self.horizon.gateway(postmark)
        {
            self.carriers.note_segment(gateway);
            if headers.is_some_and(|it| is_request(&it, &packet)) {
                self.narrow_dates(gateway, postmark);
            }
        }
        journey.is_stale = self.is_too_old(now, &journey);
        let turn = self.horizon.take_turn(&journey).unwrap_or(now);
        let sent = journey.postmark.and_then(|it| self.horizon.sent(it)).unwrap_or(now);
        let (index, turn) = match headers.filter(|_| !self.is_gathering()) {
            Some(headers) => self.find_place(now, &headers, turn, sent),
            None => (self.queue.len(), turn),
        };
        if let Some(replay) = self.replay.as_mut().filter(|it| !it.is_open) {
            replay.bytes += packet.len() + size_of::<Entry<C>>();
        }
        if let (Some(Headers { tcp: None, .. }), Some(postmark)) = (headers, journey.postmark) {
            self.datagrams.entry(postmark.session).or_default();
        }
        self.insert(index, Entry::new(Input::Packet(packet, headers, journey), now, sent, turn));
    }

    /// Gives the command back if too many are waiting.
    pub fn push_command(&mut self, now: Moment, command: C) -> Result<(), C> {
        if self.commands == MAX_COMMANDS {
            return Err(command);
        }
        let now = self.read(now);
        self.commands += 1;
        self.insert(self.queue.len(), Entry::new(Input::Command(command), now, now, now));
        Ok(())
    }

    /// Call it until it has nothing, in each turn, once the gateways' messages have been read.
    pub fn poll(&mut self, now: Moment) -> Option<Event<C>> {
        let now = self.read(now);
        if let Some(replay) = &mut self.replay {
            if let Some((gateway, body)) = replay.next_question(now) {
                return Some(Event::Ask { gateway, body });
            }
            if replay.open(now) {
                self.arrange_replay(now);
            }
            if let Some(ended) = self.replay.take_if(|it| it.is_over(now)) {
                ended.awaited().for_each(|gateway| self.carriers.note_silence(gateway, true));
            }
        }
        if self.behind_replay > MAX_WAITING {
            self.steps.cut_short();
        }
        self.next_due(now).filter(|due| *due <= now)?;
        if self.replay.is_some() && self.may_overtake_replay(self.queue.front()?) {
            self.replay.iter_mut().for_each(ReplayWait::close);
            return None;
        }
        let first = self.queue.front()?;
        if self.unfinished.has_abandoned()
            && first.is_request()
            && self
                .unfinished
                .take_need_of_step(first.came() + first.journey().map_or(0, |it| nanos(it.doubt)))
        {
            self.steps.begin_unplanned(now, self.unfinished.is_restless());
            if self.steps.bar_input() {
                return None;
            }
        }
        let entry = self.queue.pop_front()?;
        Some(self.let_in(now, entry))
    }

    /// When [`Self::note_progress`] and [`Self::poll`] are next to be called.
    pub fn deadline(&self, now: Moment) -> Option<Moment> {
        let (now, replay) = (reading(now), self.replay.as_ref().map(ReplayWait::deadline));
        [replay, self.steps.deadline(now), self.next_due(now)].into_iter().flatten().min().map(moment)
    }

    /// A successor would take a cut during a replay for the end of the hold. But steps that we draw out must not keep all
    /// answers back, and a program may be paused until there is a cut.
    pub fn may_cut(&self) -> bool {
        self.replay.as_ref().is_none_or(|it| it.is_open || it.was_open)
            && (!self.steps.are_under_way() || self.holds.last_turn >= self.uncut_until)
    }

    /// A stop must wait meanwhile, or the program would never see what clients had sent.
    pub fn awaits_replay(&self) -> bool {
        self.replay.is_some() || self.steps.are_under_way()
    }

    /// Then the gateways' messages are not to be left unread, since older input may be among them.
    pub fn has_input(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whether there is nothing to do until more input comes.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && !self.awaits_replay()
    }

    /// An epoch is being cut, with this output.
    pub fn note_cut(&mut self, now: Moment, records: &mut dyn RecordSink, output: &[impl AsRef<[u8]>]) {
        self.horizon.save(records);
        self.carriers.save(records);
        self.unfinished.save(records, self.steps.bar_input());
        self.steps.note_cut();
        self.uncut_until = LONG_AGO;
        let now = self.read(now);
        self.probes.note_output(now, output);
    }

    /// `None` if no input waits, so that a cut has all that has come. Otherwise, for each session with datagrams, a
    /// postmark after which none has gone in.
    pub fn datagrams_let_in(&self) -> Option<Vec<Postmark>> {
        let postmarks = self.datagrams.iter().map(|(&session, &at)| Postmark { session, at });
        self.has_input().then(|| postmarks.collect())
    }

    /// Takes the time, which may show that this process has stood still.
    fn read(&mut self, now: Moment) -> Nanos {
        if self.holds.note_turn(now) {
            self.ask_for_replay(None);
        }
        let now = self.holds.last_turn;
        self.delay.approach(now, self.wanted_delay(now));
        now
    }

    fn is_delaying(&self, now: Nanos) -> bool {
        self.probes.are_out(now) || !self.delay.is_zero()
    }

    fn wanted_delay(&self, now: Nanos) -> Nanos {
        if self.probes.are_out(now) { self.horizon.lag(now).min(LONGEST_DELAY) } else { 0 }
    }

    fn is_gathering(&self) -> bool {
        self.replay.as_ref().is_some_and(|it| !it.is_open)
    }

    fn ask_for_replay(&mut self, deaf_since: Option<Nanos>) -> &mut ReplayWait {
        let now = self.holds.last_turn;
        let pause = deaf_since.map_or(self.holds.since(now - LONGEST_WAIT), |since| now - since);
        let bytes = self.replay.take().filter(|it| !it.is_open).map_or(0, |it| it.bytes);
        let (replay, reach) =
            (self.replay.insert(ReplayWait::new(now, pause, deaf_since)), self.horizon.reach());
        self.gateways.iter().for_each(|it| replay.ask(now, *it, reach, self.carriers.contains(*it)));
        replay.bytes = bytes;
        replay
    }

    /// A gateway may have stood still with all that it has said so far. Its requests would then be stale, so input waits
    /// for one more round trip to it.
    fn narrow_dates(&mut self, gateway: GatewayId, postmark: Postmark) {
        let now = self.holds.last_turn;
        if let Some(replay) = self.replay.as_mut().filter(|it| it.awaits(gateway)) {
            if !self.horizon.has_round_trip(postmark) {
                replay.prolong(now, gateway, self.horizon.reach());
            }
        } else if self.horizon.take_need_of_round_trip(postmark) {
            let replay = self.replay.get_or_insert_with(|| ReplayWait::new(now, 0, Some(now)));
            replay.ask(now, gateway, self.horizon.reach(), self.carriers.contains(gateway));
        }
    }

    /// Whether it could make a request stale that a gateway has yet to replay. That came after the last input went in.
    /// And any reset may have taken another gateway than its connection's last request.
    fn may_overtake_replay(&self, entry: &Entry<C>) -> bool {
        let last_input = self.horizon.inheritance().min(self.restored_from);
        entry.is_reset()
            || entry.is_request()
                && entry.dates(&self.horizon).1 > last_input + HARMLESS - self.horizon.reach()
    }

    /// A packet ages from its arrival at a gateway, but only while the service could answer anyone.
    fn is_too_old(&self, now: Nanos, journey: &Journey) -> bool {
        let came = now - nanos(journey.elapsed);
        // A primary that had it and cut no epoch was not idle, but stuck.
        let was_stuck = || journey.was_delivered && !self.has_begun && came + IN_FLIGHT >= self.restored_from;
        journey.elapsed > Journey::STALE_AFTER
            && span(now - came - self.holds.since(came)) > Journey::STALE_AFTER
            && !was_stuck()
    }

    /// Where in the queue a packet goes, and with which turn. That is usually last.
    fn find_place(&self, now: Nanos, headers: &Headers, turn: Nanos, sent: Nanos) -> (usize, Nanos) {
        let is_reset = headers.tcp.is_some_and(|it| it.reset);
        if self.is_delaying(now) && (!is_reset || self.probes.may_be_answer(headers)) {
            let turn = if self.probes.may_be_answer(headers) { LONG_AGO } else { turn };
            return (self.queue.partition_point(|it| it.turn <= turn), turn);
        }
        // After a standstill, what backups have passed on is read before the socket, though it may be much newer.
        // But a reset must not pass its connection's bytes, whatever gateway has brought those.
        let is_own =
            |it: &Entry<C>| it.headers().is_some_and(|it| it.inbound_flow() == headers.inbound_flow());
        let passed =
            self.queue.iter().rev().take_while(|it| it.sent > sent + HARMLESS && !(is_reset && is_own(it)));
        (self.queue.len() - passed.count(), turn)
    }

    fn insert(&mut self, index: usize, mut entry: Entry<C>) {
        if let Some(before) = index.checked_sub(1).map(|it| &self.queue[it]) {
            entry.sent = if entry.is_reset() { entry.sent.max(before.sent) } else { entry.sent };
            entry.turn = entry.turn.max(before.turn);
        }
        entry.turn = self.queue.get(index).map_or(entry.turn, |next| entry.turn.min(next.turn));
        self.queue.insert(index, entry);
        self.behind_replay += 1;
    }

    /// When the first entry may go in, unless that depends on more than time.
    fn next_due(&self, now: Nanos) -> Option<Nanos> {
        let first = self.queue.front().filter(|_| !self.is_gathering() && !self.steps.bar_input())?;
        if self.unread_since.is_some_and(|it| first.sent > it + HARMLESS) && self.behind_replay <= MAX_WAITING
        {
            return None;
        }
        let is_delayed = self.behind_replay <= MAX_WAITING && self.is_delaying(now);
        Some(if is_delayed { self.delay.due(first.turn, self.wanted_delay(now)) } else { now })
    }

    /// Sorts the queue by when its requests reached the gateways, and divides it into steps.
    fn arrange_replay(&mut self, now: Nanos) {
        self.holds.forget_before(now);
        (self.has_begun, self.behind_replay) = (true, 0);
        self.steps.restart();
        self.uncut_until = now + steps::LONGEST;
        let segments = self.queue.iter().filter_map(|it| Some((it.headers()?, it.headers()?.tcp?)));
        let ends = segments.filter(|(_, segment)| segment.reset || segment.fin);
        let mut hung_up = BTreeSet::new();
        for (headers, segment) in ends {
            // Its request may have gone in before, and its reset is about to be put last.
            self.unfinished.note_hang_up(headers.inbound_flow(), &segment);
            hung_up.insert(headers.inbound_flow());
        }
        let is_abandoned = |it: &Headers| it.tcp.is_some() && hung_up.contains(&it.inbound_flow());
        order::sort(self.queue.make_contiguous(), &self.horizon, is_abandoned);

        // The date of the oldest abandoned request in the step.
        let mut abandoned: Option<Nanos> = None;
        for index in 0..self.queue.len() {
            let entry = &mut self.queue[index];
            (entry.sent, entry.turn, entry.is_replayed, entry.ends_step) = (LONG_AGO, LONG_AGO, true, false);
            let ((came, latest), headers) = (entry.dates(&self.horizon), entry.headers().copied());
            if !entry.is_request() {
                continue;
            }
            if abandoned.take_if(|oldest| *oldest + APART <= latest).is_some() {
                self.steps.plan(now, &mut self.queue[index - 1].ends_step);
            }
            if headers.is_some_and(|it| is_abandoned(&it)) {
                abandoned = Some(abandoned.map_or(came, |oldest| oldest.min(came)));
            }
        }
        // The newer request may come just after the replay.
        if let Some(last) = self.queue.back_mut().filter(|_| abandoned.is_some()) {
            self.steps.plan(now, &mut last.ends_step);
        }
    }

    fn let_in(&mut self, now: Nanos, entry: Entry<C>) -> Event<C> {
        self.behind_replay -= usize::from(!entry.is_replayed);
        if entry.ends_step {
            self.steps.begin_planned(now);
        }
        let (is_request, came) = (entry.is_request(), entry.came());
        let (packet, headers, mut journey) = match entry.input {
            Input::Packet(packet, headers, journey) => (packet, headers, journey),
            Input::Command(command) => {
                self.commands -= 1;
                self.horizon.note_command(entry.arrived);
                return Event::Command(command);
            }
        };
        let ahead = self.horizon.judge(entry.arrived, &journey, entry.is_replayed);
        match headers {
            Some(headers @ Headers { tcp: Some(segment), .. }) => {
                journey.is_stale |= ahead == Ahead::MuchNewer;
                journey.is_overtaken = ahead == Ahead::MuchNewer
                    || ahead == Ahead::PerhapsNewer && !sabotage::is(Bug::BelieveOvertakenAnswer);
                self.probes.note_input(now, &headers, &journey);
                // Steps keep ACKs back, and so draw repeats. If those counted as new work, steps would breed steps.
                let is_drawn =
                    journey.is_repeat && !journey.is_in_doubt() && !sabotage::is(Bug::StepsBreedSteps);
                let new = (is_request && (entry.is_replayed || !is_drawn)).then_some(came);
                self.unfinished.note_segment(headers.inbound_flow(), &segment, new);
            }
            Some(Headers { source, .. }) => {
                // Its sender can't be asked, so only its gateway's delay drops it, and not a path's. A resolver would wait 5 s.
                let is_held = nanos(journey.waited) > TOGETHER || journey.postmark.is_none();
                let is_name = source.port() == NAME_SERVERS_PORT;
                journey.is_stale |= is_request && ahead == Ahead::MuchNewer && is_held && !is_name;
                if let Some(Postmark { session, at }) = journey.postmark {
                    self.datagrams.entry(session).and_modify(|last| *last = at.max(*last));
                }
            }
            None => {}
        }
        // A stale datagram is dropped, and so overtakes nothing.
        if is_request && !(journey.is_stale && headers.is_some_and(|it| it.tcp.is_none())) {
            self.horizon.note_request(now, &journey);
        }
        Event::Packet(Judged { packet, headers, journey: journey.after(span(now - entry.arrived)) })
    }
}

/// Whether it can change what a program reads: it has a connection's bytes or their end, or any part of a datagram.
fn is_request(headers: &Headers, packet: &[u8]) -> bool {
    headers.tcp.map_or_else(|| is_datagram(packet), |it| it.is_input())
}
