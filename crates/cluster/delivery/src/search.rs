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

use crate::routes::{Via, needs_carrier};
use crate::{LinkId, Packet};

/// Beyond this, flows that have been sought for long give way: TCP sends again what still matters. It doesn't send
/// resets again, so all 65,536 that a new primary may repeat must fit.
const MAX_BYTES: usize = 16 << 20;
const PACKET_OVERHEAD: usize = 128;
/// Longer than any wait between two of TCP's tries.
const GIVE_UP: Duration = Duration::from_secs(130);
/// Flows are gathered for this long after a search, so that a burst shares a few broadcasts.
const SEARCH_GAP: Duration = Duration::from_millis(5);
/// A carrier that answers later than this loses nothing, but another machine may see a packet of its client's.
const GUESS_AFTER: Duration = Duration::from_millis(20);
/// Longer than a client that is there takes to answer.
const DOUBT_AFTER: Duration = Duration::from_millis(400);
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LAST_RETRY: Duration = Duration::from_millis(800);

pub(crate) struct Waiting<P> {
    pub packets: Vec<P>,
    /// The gateways that have had all of the packets.
    pub guesses: Vec<LinkId>,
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

impl<P> Waiting<P> {
    fn new(since: Moment, due: Moment, searches: u32) -> Self {
        let (packets, guesses, doubted, refusal, tries_all) = Default::default();
        Self { packets, guesses, doubted, refusal, tries_all, since, due, searches }
    }
}

pub(crate) struct Unrouted<P> {
    flows: BTreeMap<Flow, Waiting<P>>,
    by_due: BTreeSet<(Moment, Flow)>,
    bytes: usize,
    last_search: Moment,
}

#[derive(Default)]
pub(crate) struct Search {
    pub sought: Vec<Sought>,
    /// Every second retry takes that way too.
    pub through_backups: bool,
    /// For the program, about its calls and its queries to name servers that no gateway can deliver.
    pub refusals: Vec<bytes::Bytes>,
}

fn cost(packet: &impl Packet) -> usize {
    packet.bytes().len() + PACKET_OVERHEAD
}

impl<P: Packet> Unrouted<P> {
    pub fn new() -> Self {
        Self { flows: BTreeMap::new(), by_due: BTreeSet::new(), bytes: 0, last_search: Moment::default() }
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

    /// Returns whether the packet says that there is no way for a SYN that is in doubt. Its gateway may only have
    /// lost its link, so the others are tried at once.
    pub fn defer_refusal(&mut self, now: Moment, packet: &[u8]) -> bool {
        let flow = wire::refusal::unreachable_connection(packet);
        let Some(flow) = flow.filter(|it| self.is_doubted(*it) && !self.awaits_carrier(*it)) else {
            return false;
        };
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
    pub fn guess(&mut self, flow: Flow, via: Via) -> Vec<P> {
        let link = via.link;
        let is_wanted = |it: &&mut Waiting<P>| {
            let may_reach =
                it.doubted.is_none_or(|carrier| carrier.link != link && carrier.realm == via.realm);
            may_reach && (it.guesses.is_empty() || (it.tries_all && !it.guesses.contains(&link)))
        };
        let Some(waiting) = self.flows.get_mut(&flow).filter(is_wanted) else { return Vec::new() };
        waiting.guesses.push(link);
        waiting.packets.clone()
    }

    pub fn next_search(&self) -> Option<Moment> {
        self.by_due.first().map(|(due, _)| (*due).max(self.last_search + SEARCH_GAP))
    }

    pub fn search(&mut self, now: Moment) -> Option<Search> {
        self.next_search().filter(|due| now >= *due)?;
        self.last_search = now;
        let mut search = Search::default();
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
            if waiting.tries_all || is_over || now >= waiting.since + GIVE_UP {
                search.refusals.extend(waiting.refusal.take());
                self.take(flow);
                continue;
            }
            waiting.tries_all = !waiting.guesses.is_empty();
            let latest = waiting.packets.last().map(P::headers).filter(|it| needs_carrier(it));
            let position = latest.and_then(Position::of_outbound).filter(|_| waiting.doubted.is_none());
            search.sought.extend(position.map(|position| Sought { flow, position: Some(position) }));
            search.sought.extend((waiting.searches > 0).then_some(Sought { flow, position: None }));
            search.through_backups |= waiting.searches > 0 && waiting.searches.is_multiple_of(2);

            waiting.due = now + (FIRST_RETRY * waiting.searches).clamp(GUESS_AFTER, LAST_RETRY);
            waiting.searches += 1;
            self.by_due.remove(&(due, flow));
            self.by_due.insert((waiting.due, flow));
        }
        Some(search)
    }
}
