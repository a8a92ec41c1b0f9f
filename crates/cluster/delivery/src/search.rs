//! Output that has no route, and the search for one.
//!
//! First the gateways are asked which of them carries the connection. If none does, it has died or restarted, and
//! the primary guesses: it tries one that can reach the client's address, and if the client says nothing, all of them.
//!
//! A gateway may also confirm every packet, and have lost its link to the clients. So when the service asks a silent
//! client again, and still nothing comes, the other gateways of that realm are tried in the same way. So they are with
//! the reset of a connection that the service aborts, which it sends only once, and with a SYN, a query to a name
//! server, or the ping of a [silent host](crate::hosts).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use state::Moment;
use wire::packet::Flow;
use wire::traffic::{Position, Sought};

use crate::packet::{has_data, is_reset};
use crate::routes::{Via, needs_carrier};
use crate::{LinkId, Packet};

/// Beyond this, flows that have been sought for long give way: TCP sends again what still matters. It doesn't send
/// resets again, so all 65,536 that a new primary may repeat must fit.
pub(crate) const MAX_BYTES: usize = 16 << 20;
const PACKET_OVERHEAD: usize = 128;
/// Longer than any wait between two of TCP's tries.
pub(crate) const GIVE_UP: Duration = Duration::from_secs(130);
/// Flows are gathered for this long after a search, so that a burst shares a few broadcasts.
const SEARCH_GAP: Duration = Duration::from_millis(5);
/// So many searches may follow each other that closely, and then one in each [`LASTING_GAP`]. A slow gateway's services
/// would otherwise swamp it.
const SEARCHES_IN_A_BURST: u32 = 40;
const LASTING_GAP: Duration = Duration::from_millis(100);
/// Beyond so many, gateways with no sign of the service's clients are asked only at each [`LAST_RETRY`]. They would be
/// swamped next.
const BROADCASTS_IN_A_BURST: u32 = 8;
/// A carrier that answers later than this loses nothing, but another machine may see a packet of its client's.
const GUESS_AFTER: Duration = Duration::from_millis(20);
/// Longer than a client that is there takes to answer.
const DOUBT_AFTER: Duration = Duration::from_millis(400);
/// Nothing repeats what comes before a reset, and Linux answers one probe in 500 ms. So many searches take about 3 s.
const SEARCHES_BEFORE_A_RESET: u32 = 8;
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LAST_RETRY: Duration = Duration::from_millis(800);

pub(crate) struct Waiting<P> {
    pub packets: Vec<P>,
    /// The gateways that are being tried. Those that are `probed` get no data, and the others have had it all.
    pub guesses: Vec<LinkId>,
    pub probed: Vec<LinkId>,
    /// The carrier, if there is one. It has had the packets too.
    pub doubted: Option<Via>,
    /// That there is no way for its SYN. The program is told if no other gateway finds one.
    refusal: Option<bytes::Bytes>,
    /// Whether the first guess has drawn no answer.
    tries_all: bool,
    since: Moment,
    due: Moment,
    /// The first search is for the carrier alone.
    searches: u32,
}

impl<P: Packet> Waiting<P> {
    fn new(since: Moment, due: Moment, searches: u32) -> Self {
        let (packets, guesses, probed, doubted, refusal, tries_all) = Default::default();
        Self { packets, guesses, probed, doubted, refusal, tries_all, since, due, searches }
    }

    /// Whether it is sure to be sought again: TCP repeats it, or it stays here until some gateway is found.
    fn can_wait(&self) -> bool {
        let last = self.packets.last().and_then(|it| it.headers().tcp);
        last.is_some_and(|segment| !segment.opens() && (!segment.reset || self.is_unsent()))
    }

    /// Whether no gateway has been given it.
    fn is_unsent(&self) -> bool {
        self.doubted.is_none() && self.guesses.is_empty()
    }

    fn sought(&self, flow: Flow) -> impl Iterator<Item = Sought> {
        let latest = self.packets.last().map(P::headers).filter(|it| needs_carrier(it));
        let position = latest.and_then(Position::of_outbound).filter(|_| self.doubted.is_none());
        let carrier = position.map(|position| Sought { flow, position: Some(position) });
        carrier.into_iter().chain((self.searches > 0).then_some(Sought { flow, position: None }))
    }
}

pub(crate) struct Unrouted<P> {
    flows: BTreeMap<Flow, Waiting<P>>,
    by_due: BTreeSet<(Moment, Flow)>,
    bytes: usize,
    last_search: Moment,
    /// When the searches so far would have ended, each taking a [`LASTING_GAP`].
    booked_until: Moment,
    /// When every gateway was last asked, and the flows that only some have been asked about since.
    last_broadcast: Option<Moment>,
    sought_from_some: BTreeSet<Flow>,
}

#[derive(Default)]
pub(crate) struct Search {
    pub sought: Vec<Sought>,
    /// Whether it is only for the gateways that have had the service's clients.
    pub is_narrow: bool,
    /// Whether that holds for all of its flows: see [`Waiting::can_wait`].
    pub can_wait: bool,
    /// Every second retry takes that way too.
    pub through_backups: bool,
    /// For the program, about its queries to name servers that no gateway can deliver.
    pub refusals: Vec<bytes::Bytes>,
    /// Those that have come from a gateway, and have waited until the others were tried.
    pub deferred: Vec<(Flow, bytes::Bytes)>,
}

pub(crate) fn cost(packet: &impl Packet) -> usize {
    packet.bytes().len() + PACKET_OVERHEAD
}

impl<P: Packet> Unrouted<P> {
    pub fn new() -> Self {
        let (flows, by_due, bytes, last_search, booked_until, last_broadcast, sought_from_some) =
            Default::default();
        Self { flows, by_due, bytes, last_search, booked_until, last_broadcast, sought_from_some }
    }

    /// Returns the gateways that are being tried for its flow.
    pub fn push(&mut self, now: Moment, packet: P) -> Vec<LinkId> {
        let flow = packet.headers().outbound_flow();
        if self.is_doubted(flow) {
            self.take(flow);
        }
        let searches = u32::from(!needs_carrier(packet.headers()));
        self.add(packet, Waiting::new(now, now, searches))
    }

    /// As `push`, for a packet that has gone through `carrier`.
    pub fn push_doubtful(&mut self, now: Moment, packet: P, carrier: Via) -> Vec<LinkId> {
        let (due, doubted) = (now + DOUBT_AFTER, Some(carrier));
        self.add(packet, Waiting { doubted, ..Waiting::new(now, due, 1) })
    }

    fn add(&mut self, packet: P, new: Waiting<P>) -> Vec<LinkId> {
        let flow = packet.headers().outbound_flow();
        let waiting = self.flows.entry(flow).or_insert_with(|| {
            self.by_due.insert((new.due, flow));
            new
        });
        self.bytes += cost(&packet);
        waiting.packets.push(packet);
        let guesses = waiting.guesses.clone();
        while let Some(&(_, flow)) = self.by_due.last().filter(|_| self.bytes > MAX_BYTES) {
            self.take(flow);
        }
        guesses
    }

    pub fn take(&mut self, flow: Flow) -> Option<Waiting<P>> {
        let waiting = self.flows.remove(&flow)?;
        self.by_due.remove(&(waiting.due, flow));
        self.bytes -= waiting.packets.iter().map(cost).sum::<usize>();
        Some(waiting)
    }

    /// The service has given up what it was repeating, so no other gateway may bring that late.
    pub fn drop_repeats(&mut self, flow: Flow) {
        if let Some(waiting) = self.flows.get_mut(&flow).filter(|waiting| waiting.doubted.is_some()) {
            self.bytes -= waiting.packets.drain(..).map(|packet| cost(&packet)).sum::<usize>();
        }
    }

    /// The packet says that there is no way for a call. Returns whether that is in doubt: its gateway may only have
    /// lost its link, so the others are tried at once.
    pub fn defer_refusal(&mut self, now: Moment, flow: Flow, packet: &[u8]) -> bool {
        if !self.is_doubted(flow) || self.awaits_carrier(flow) {
            return false;
        }
        let waiting = self.flows.get_mut(&flow).expect("what is doubted is waiting");
        waiting.refusal = Some(bytes::Bytes::copy_from_slice(packet));
        if waiting.searches == 1 {
            self.by_due.remove(&(waiting.due, flow));
            waiting.due = now;
            self.by_due.insert((now, flow));
        }
        true
    }

    pub fn is_doubted(&self, flow: Flow) -> bool {
        self.flows.get(&flow).is_some_and(|waiting| waiting.doubted.is_some())
    }

    /// The gateway that has had a reset which is in doubt.
    pub fn carrier_of_reset(&self, flow: Flow) -> Option<LinkId> {
        let waiting = self.flows.get(&flow)?;
        waiting
            .packets
            .last()?
            .headers()
            .tcp
            .filter(|segment| segment.reset)
            .and(waiting.doubted)
            .map(|it| it.link)
    }

    pub fn awaits_carrier(&self, flow: Flow) -> bool {
        let latest = self.flows.get(&flow).and_then(|waiting| waiting.packets.last());
        latest.is_some_and(|packet| needs_carrier(packet.headers()))
    }

    /// A gateway can reach the flow's address. Returns the packets to try through it, which go on waiting.
    /// Unless it `is_sure` to reach the flow's own machine, it is only probed.
    pub fn guess(&mut self, flow: Flow, via: Via, is_sure: bool) -> Vec<P> {
        let link = via.link;
        let is_wanted = |it: &&mut Waiting<P>| {
            let may_reach = it.doubted.is_none_or(|carrier| carrier.link != link && carrier.meets(via));
            may_reach && (it.guesses.is_empty() || (it.tries_all && !it.guesses.contains(&link)))
        };
        let Some(waiting) = self.flows.get_mut(&flow).filter(is_wanted) else { return Vec::new() };
        waiting.guesses.push(link);
        waiting.probed.retain(|it| *it != link);
        waiting.probed.extend((!is_sure).then_some(link));
        match waiting.packets.iter().find(|it| !is_sure && has_data(*it)) {
            Some(first) => vec![first.clone()],
            None => waiting.packets.clone(),
        }
    }

    /// The flow's packets, if `link` is only probed for it.
    pub fn withheld_from(&self, flow: Flow, link: LinkId) -> Option<&[P]> {
        self.flows.get(&flow).filter(|it| it.probed.contains(&link)).map(|it| &it.packets[..])
    }

    /// Whether segments wait that no gateway has been given.
    pub fn has_unsent_segments(&self) -> bool {
        self.flows
            .values()
            .filter(|it| it.is_unsent())
            .flat_map(|it| &it.packets)
            .any(|it| it.headers().tcp.is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    /// A gateway that was not asked has spoken. What has waited for that is sought at once.
    pub fn hasten(&mut self, now: Moment) {
        let has_waited = |it: &Waiting<P>| it.can_wait() && it.is_unsent() && it.searches > 2;
        for (flow, waiting) in self.flows.iter_mut().filter(|(_, it)| has_waited(it)) {
            self.by_due.remove(&(waiting.due, *flow));
            waiting.due = waiting.due.min(now);
            self.by_due.insert((waiting.due, *flow));
        }
    }

    pub fn next_search(&self) -> Option<Moment> {
        let gap = (self.booked_until - self.last_search).saturating_sub(LASTING_GAP * SEARCHES_IN_A_BURST);
        self.by_due.first().map(|(due, _)| (*due).max(self.last_search + gap.max(SEARCH_GAP)))
    }

    /// If it is `restrained`, all gateways are asked only once in that time, unless a connection has just lost its way.
    pub fn search(&mut self, now: Moment, restrained: Option<Duration>) -> Option<Search> {
        self.next_search().filter(|due| now >= *due)?;
        self.last_search = now;
        let (mut search, mut is_for_trouble) = (Search { can_wait: true, ..Search::default() }, false);
        let is_lasting = self.booked_until > now + LASTING_GAP * BROADCASTS_IN_A_BURST;
        let [is_swamping, is_restrained] = [is_lasting.then_some(LAST_RETRY), restrained]
            .map(|pause| self.last_broadcast.zip(pause).is_some_and(|(at, pause)| now < at + pause));
        search.is_narrow = is_swamping || is_restrained;
        while let Some(&(due, flow)) = self.by_due.first().filter(|(due, _)| now >= *due) {
            let waiting = self.flows.get_mut(&flow).expect("what is due is waiting");
            // By now it has been sought both directly and through the backups.
            if waiting.searches > 2 && waiting.doubted.is_none() {
                let refusal = waiting.packets.last().and_then(|it| wire::refusal::of_name_query(it.bytes()));
                if let Some(refusal) = refusal {
                    search.refusals.push(refusal);
                    self.take(flow);
                    continue;
                }
            }
            // A doubt comes again with the service's next try.
            let is_over = waiting.doubted.is_some() && waiting.searches > 2 && waiting.guesses.is_empty();
            let is_last_try =
                waiting.packets.last().is_some_and(is_reset) && waiting.packets.iter().any(has_data);
            if is_last_try
                && waiting.tries_all
                && !waiting.probed.is_empty()
                && waiting.searches < SEARCHES_BEFORE_A_RESET
            {
                waiting.guesses.retain(|it| !waiting.probed.contains(it));
                waiting.tries_all = false;
            }
            if waiting.tries_all || is_over || now >= waiting.since + GIVE_UP {
                search.deferred.extend(waiting.refusal.take().map(|it| (flow, it)));
                self.take(flow);
                continue;
            }
            waiting.tries_all = !waiting.guesses.is_empty();
            let latest = waiting.packets.last().map(P::headers).filter(|it| needs_carrier(it));
            search.sought.extend(waiting.sought(flow));
            search.can_wait &= waiting.can_wait();
            search.is_narrow &= search.can_wait && (is_swamping || latest.is_none() || waiting.searches > 2);
            self.sought_from_some.remove(&flow);
            search.through_backups |= waiting.searches > 0 && waiting.searches.is_multiple_of(2);
            // The first packet for a new address is no sign of any.
            is_for_trouble |= latest.is_some() || waiting.doubted.is_some() || waiting.searches > 1;

            waiting.due = now + (FIRST_RETRY * waiting.searches).clamp(GUESS_AFTER, LAST_RETRY);
            waiting.searches += 1;
            self.by_due.remove(&(due, flow));
            self.by_due.insert((waiting.due, flow));
        }
        self.booked_until = self.booked_until.max(now) + LASTING_GAP * u32::from(is_for_trouble);
        if search.is_narrow {
            self.sought_from_some.extend(search.sought.iter().map(|it| it.flow));
        } else {
            self.last_broadcast = Some(now);
            for flow in std::mem::take(&mut self.sought_from_some) {
                let is_sought = |it: &&Waiting<P>| it.searches > u32::from(it.doubted.is_some());
                search.sought.extend(
                    self.flows.get(&flow).filter(is_sought).into_iter().flat_map(|it| it.sought(flow)),
                );
            }
        }
        Some(search)
    }
}
