//! Authenticated, encrypted messages over UDP. A message arrives at most once, in any order.
//!
//! [`Tunnel`] does no I/O; [`Socket`] joins one to a UDP socket. Sessions are made on demand by
//! whichever end sends first, and messages for one peer share datagrams.
//!
//! | datagram | after its kind byte |
//! |---|---|
//! | open | the opener's session id, a cookie or zeros, handshake message |
//! | challenge | that id, and the cookie with which to open again |
//! | reply | that id, handshake message |
//! | data | the receiver's session id, counter, sealed messages (each a length and bytes) |
//! | unknown | the session id of a datagram that the sender could not place, because it has restarted |
//!
//! Data with one empty message is a probe, and is answered by data with none. A full probe and its answer
//! are data of the greatest length, which begins with an empty message, and a byte that says which it is.
//! Since version 6 a number follows, which the answer repeats.
//!
//! Clients' packets take another kind of session, which [`ticket`] derives from these.

mod admission;
mod full_probe;
mod halves;
mod handshake;
mod port;
mod sending;
mod socket;
pub mod ticket;
mod window;

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use snow::{HandshakeState, StatelessTransportState};

use self::admission::{Admission, Cookie, Verdict};
use self::full_probe::FullProbe;
use self::handshake::{Handshaker, Introduced, SessionId};
pub use self::port::Port;
pub use self::sending::Receiver;
pub use self::socket::Socket;
use self::ticket::Master;
use self::window::ReplayWindow;
use crate::{Credentials, CredentialsError, Identity, Protocol, Revoked, Role, Topic};

/// Fits an MTU of 1500 under IPv4 or IPv6. Under a smaller one, it travels as halves.
pub const MAX_DATAGRAM: usize = 1452;
/// What any network of a cluster must carry.
pub const LEAST_MTU: u16 = 1280;
pub const MAX_MESSAGE: usize = MAX_BATCH - size_of::<u16>();
const MAX_BATCH: usize = MAX_DATAGRAM - DATA_HEADER - TAG;
const DATA_HEADER: usize = 1 + 2 * size_of::<u64>();
const TAG: usize = 16;

const OPEN: u8 = 1;
const REPLY: u8 = 2;
const DATA: u8 = 3;
const UNKNOWN: u8 = 4;
const CHALLENGE: u8 = 5;
const PROBE: [u8; 2] = [0; 2];

/// The least time between two handshakes with one peer. It doubles with each that is unanswered: a gateway that
/// starts has thousands to make, and repeats of those that only wait their turn would keep it from finishing any.
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LAST_RETRY: Duration = Duration::from_millis(800);
/// Openings whose replies are still awaited, for one peer.
const MAX_OPENINGS: usize = 16;
/// Replies that no data has confirmed yet, for all peers. Anyone can replay an opening.
const MAX_UNCONFIRMED: usize = 4096;
/// Both ends may open at once, and datagrams of an older session may be on their way.
pub const SESSIONS_PER_PEER: usize = 4;
/// Datagrams that wait for a session with one peer. The oldest give way.
const MAX_WAITING: usize = 256;
/// Datagrams under one key, well within what AES-GCM allows.
const REKEY_AFTER: u64 = 1 << 28;
/// A session is replaced at half this age, and refused beyond it. So a stolen key is of no use for long.
pub const KEY_LIFETIME: Duration = Duration::from_secs(30 * 60);
/// How often those are looked for, along with peers that are no longer written to.
const SWEEP_EVERY: Duration = Duration::from_secs(60);
/// So many answers to short probes, the last so recent, show that only long datagrams are lost.
const SHORT_ANSWERS: u8 = 3;
const SHORT_ANSWERS_COUNT_FOR: Duration = Duration::from_secs(3);

/// Who sent a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender {
    pub address: SocketAddr,
    pub identity: Identity,
}

struct Session {
    peer: Sender,
    remote_id: SessionId,
    protocol: Protocol,
    keys: StatelessTransportState,
    sent: u64,
    window: ReplayWindow,
    /// Whether the other end has shown that it holds the keys.
    confirmed: bool,
    /// Whether data has come, which shows that the other end has confirmed it too.
    heard: bool,
    /// How many full probes have had no answer.
    full_probes: u8,
    /// How many short ones have been answered since the last full one was, and when the last was.
    short_answers: (u8, Instant),
    made: Instant,
    /// Between a node and a gateway, until it is handed out.
    master: Option<Master>,
}

struct Opening {
    to: SocketAddr,
    state: HandshakeState,
    /// Until it has been sent again with a cookie.
    message: Option<Vec<u8>>,
}

impl Session {
    fn new(
        now: Instant,
        (own_id, own_role): (SessionId, Role),
        address: SocketAddr,
        other: Introduced,
        mut state: HandshakeState,
    ) -> Option<Self> {
        let peer = Sender { address, identity: other.identity };
        let master_id = match (own_role, peer.identity.role()) {
            (Role::Gateway, Role::Node) => Some(own_id),
            (Role::Node, Role::Gateway) => Some(other.session),
            _ => None,
        };
        let master = master_id.map(|id| {
            let keys = <[_; 2]>::from(state.dangerously_get_raw_split());
            let secret = blake3::derive_key("understudy tunnel tickets", keys.as_flattened());
            Master { id, peer, made: now, version: other.protocol.version, secret }
        });
        Some(Self {
            peer,
            remote_id: other.session,
            protocol: other.protocol,
            keys: state.into_stateless_transport_mode().ok()?,
            sent: 0,
            window: ReplayWindow::default(),
            confirmed: false,
            heard: false,
            full_probes: 0,
            short_answers: (0, now),
            made: now,
            master,
        })
    }

    fn is_worn(&self, now: Instant) -> bool {
        self.sent > REKEY_AFTER || now > self.made + KEY_LIFETIME / 2
    }

    fn seal(&mut self, batch: &[u8]) -> Vec<u8> {
        let mut datagram = vec![DATA; DATA_HEADER + batch.len() + TAG];
        datagram[1..9].copy_from_slice(&self.remote_id.to_le_bytes());
        datagram[9..DATA_HEADER].copy_from_slice(&self.sent.to_le_bytes());
        self.keys.write_message(self.sent, batch, &mut datagram[DATA_HEADER..]).expect("a batch fits");
        self.sent += 1;
        datagram
    }
}

struct Peer {
    /// Confirmed sessions. The last is used for sending.
    sessions: VecDeque<SessionId>,
    openings: VecDeque<SessionId>,
    last_opened: Option<Instant>,
    last_used: Instant,
    /// Messages, packed into what will each be a datagram.
    batches: VecDeque<Vec<u8>>,
}

impl Peer {
    fn new(now: Instant) -> Self {
        let (sessions, openings, batches) = Default::default();
        Self { sessions, openings, last_opened: None, last_used: now, batches }
    }
}

pub struct Tunnel {
    handshaker: Handshaker,
    peers: HashMap<SocketAddr, Peer>,
    sessions: FxHashMap<SessionId, Session>,
    openings: FxHashMap<SessionId, Opening>,
    admission: Admission,
    masters: VecDeque<Master>,
    unconfirmed: VecDeque<SessionId>,
    /// Peers that may have batches to seal.
    ready: Vec<SocketAddr>,
    datagrams: VecDeque<(SocketAddr, Vec<u8>)>,
    revoked: Revoked,
    /// When, and by which version of that list.
    last_swept: Option<(Instant, usize)>,
    rejected: u64,
    has_heard: bool,
    full_answers: VecDeque<(SocketAddr, Option<NonZeroU64>)>,
}

impl Tunnel {
    /// A tunnel that talks only to holders of `roles`.
    pub fn new(credentials: Credentials, roles: &'static [Role]) -> Result<Self, CredentialsError> {
        Ok(Self {
            revoked: credentials.revoked().clone(),
            handshaker: Handshaker::new(credentials, roles)?,
            peers: HashMap::new(),
            sessions: FxHashMap::default(),
            openings: FxHashMap::default(),
            admission: Admission::new(),
            masters: VecDeque::new(),
            unconfirmed: VecDeque::new(),
            ready: Vec::new(),
            datagrams: VecDeque::new(),
            last_swept: None,
            rejected: 0,
            has_heard: false,
            full_answers: VecDeque::new(),
        })
    }

    /// Datagrams that were forged, garbled, replayed, or from a session that this end doesn't know.
    pub fn rejected(&self) -> u64 {
        self.rejected
    }

    /// Makes a session ahead of need, so that the first message doesn't wait a round trip. Called again and again,
    /// it keeps one that both ends know.
    pub fn prepare(&mut self, now: Instant, to: SocketAddr) {
        self.sweep(now);
        let is_good =
            |session: &Session| !session.is_worn(now) && (session.heard || now < session.made + LAST_RETRY);
        if !self.sessions_with(to).any(is_good) {
            self.renew(now, to);
        }
    }

    /// Asks a peer that it has a session with for a sign of life.
    pub fn probe(&mut self, to: SocketAddr) {
        self.send_probe(to, |_| PROBE);
    }

    /// The same, with datagrams of the greatest length both ways.
    pub fn probe_in_full(&mut self, to: SocketAddr, number: NonZeroU64) {
        if let Some(session) = self.send_probe(to, |version| FullProbe::question(number, version).batch()) {
            session.full_probes = session.full_probes.saturating_add(1);
        }
    }

    /// `probe` is given the version of the protocol.
    fn send_probe<const N: usize>(
        &mut self,
        to: SocketAddr,
        probe: impl Fn(u32) -> [u8; N],
    ) -> Option<&mut Session> {
        let session = self.sessions.get_mut(self.peers.get(&to)?.sessions.back()?)?;
        self.datagrams.push_back((to, session.seal(&probe(session.protocol.version))));
        Some(session)
    }

    /// A peer that has answered such a probe, with its number unless that peer is too old to repeat one.
    pub fn poll_full_answer(&mut self) -> Option<(SocketAddr, Option<NonZeroU64>)> {
        self.full_answers.pop_front()
    }

    /// Whether any peer has sent data since the last call.
    pub fn take_heard(&mut self) -> bool {
        std::mem::take(&mut self.has_heard)
    }

    /// Whether both ends are known to have a session.
    pub fn is_open(&self, to: SocketAddr) -> bool {
        self.sessions_with(to).any(|session| session.heard)
    }

    /// Whether the peer has lately answered several short probes, and no full one since.
    pub fn loses_full_datagrams(&self, now: Instant, to: SocketAddr) -> bool {
        self.sessions_with(to).last().is_some_and(
            |Session { short_answers: (count, last), full_probes, .. }| {
                *full_probes > 0 && *count >= SHORT_ANSWERS && now < *last + SHORT_ANSWERS_COUNT_FOR
            },
        )
    }

    pub fn receiver(&self, address: SocketAddr) -> Receiver {
        let joins_halves =
            self.sessions_with(address).last().is_some_and(|it| it.protocol.version >= halves::SINCE);
        Receiver { address, joins_halves }
    }

    fn sessions_with(&self, to: SocketAddr) -> impl Iterator<Item = &Session> {
        self.peers.get(&to).into_iter().flat_map(|peer| &peer.sessions).map(|id| &self.sessions[id])
    }

    /// The secret of the next new session between a node and a gateway. The gateway gets it first.
    pub fn poll_master(&mut self) -> Option<Master> {
        self.masters.pop_front()
    }

    /// Queues a message. One longer than [`MAX_MESSAGE`] is dropped, as a link would drop it.
    ///
    /// There are no timers: a handshake that gets lost is repeated by a later `send`.
    pub fn send(&mut self, now: Instant, to: SocketAddr, message: &[u8]) {
        if message.len() > MAX_MESSAGE {
            return;
        }
        self.sweep(now);
        let peer = self.peers.entry(to).or_insert_with(|| Peer::new(now));
        peer.last_used = now;
        if peer.batches.is_empty() {
            self.ready.push(to);
        }
        pack(&mut peer.batches, message);
        if peer.sessions.is_empty() && peer.batches.len() > MAX_WAITING {
            peer.batches.pop_front();
        }
        if peer.sessions.back().is_none_or(|id| self.sessions[id].is_worn(now)) {
            self.renew(now, to);
        }
    }

    /// The next datagram to put on the network.
    pub fn poll_transmit(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        for address in self.ready.drain(..) {
            let Some(peer) = self.peers.get_mut(&address) else { continue };
            let Some(session) = peer.sessions.back().and_then(|id| self.sessions.get_mut(id)) else {
                continue;
            };
            if let Some(translation) = session.protocol.translation {
                let topic =
                    Topic::Tunnelled { from: self.handshaker.role(), to: session.peer.identity.role() };
                let own = std::mem::take(&mut peer.batches);
                (own.iter().flat_map(|batch| unpack(batch)))
                    .filter_map(|message| (translation.write)(topic, message?))
                    .filter(|message| message.len() <= MAX_MESSAGE)
                    .for_each(|message| pack(&mut peer.batches, &message));
            }
            self.datagrams.extend(peer.batches.drain(..).map(|batch| (address, session.seal(&batch))));
        }
        self.datagrams.pop_front()
    }

    /// Takes a datagram from the network, and hands each message in it to `deliver`.
    pub fn handle(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
        deliver: impl FnMut(&Sender, &[u8]),
    ) {
        self.sweep(now);
        let accepted = match datagram.split_first() {
            _ if datagram.len() > MAX_DATAGRAM => None,
            Some((&DATA, rest)) => self.handle_data(now, from, rest, deliver),
            Some((&OPEN, rest)) => self.handle_open(now, from, rest),
            Some((&CHALLENGE, rest)) => self.handle_challenge(rest),
            Some((&REPLY, rest)) => self.handle_reply(now, rest),
            Some((&UNKNOWN, rest)) => self.handle_unknown(now, from, rest),
            _ => None,
        };
        self.rejected += u64::from(accepted.is_none());
    }

    fn handle_data(
        &mut self,
        now: Instant,
        from: SocketAddr,
        bytes: &[u8],
        mut deliver: impl FnMut(&Sender, &[u8]),
    ) -> Option<()> {
        let (id, bytes) = split_number(bytes)?;
        let (counter, sealed) = split_number(bytes).filter(|(_, sealed)| sealed.len() >= TAG)?;
        let Some(session) = self.sessions.get_mut(&id) else {
            self.datagrams.push_back((from, [&[UNKNOWN][..], &id.to_le_bytes()].concat()));
            return None;
        };
        let mut batch = [0; MAX_DATAGRAM];
        let length = session.keys.read_message(counter, sealed, &mut batch).ok()?;
        session.window.admit(counter).then_some(())?;
        let (sender, translation) = (session.peer, session.protocol.translation);
        (session.heard, self.has_heard) = (true, true);
        let (is_probe, full) = (batch[..length] == PROBE, FullProbe::read(&batch[..length]));
        match full {
            Some(FullProbe { is_answer: false, number }) => {
                let answer = FullProbe { is_answer: true, number }.batch();
                self.datagrams.push_back((sender.address, session.seal(&answer)));
            }
            Some(FullProbe { number, .. }) if session.full_probes > 0 => {
                (session.full_probes, session.short_answers.0) = (session.full_probes - 1, 0);
                self.full_answers.push_back((sender.address, number));
            }
            None if length == 0 => session.short_answers = (session.short_answers.0.saturating_add(1), now),
            _ => {}
        }
        self.masters.extend(session.master.take());
        if !session.confirmed || is_probe {
            // Now the opener learns that this end has it too.
            self.datagrams.push_back((sender.address, session.seal(&[])));
        }
        if !session.confirmed {
            self.confirm(now, id);
        }
        self.peers.get_mut(&sender.address)?.last_used = now;

        let topic = Topic::Tunnelled { from: sender.identity.role(), to: self.handshaker.role() };
        for message in unpack(&batch[..length]).filter(|_| !is_probe && full.is_none()) {
            match translation {
                None => deliver(&sender, message?),
                Some(translation) => {
                    (translation.read)(topic, message?).iter().for_each(|it| deliver(&sender, it))
                }
            }
        }
        Some(())
    }

    /// Begins a handshake, unless one has only just begun.
    pub fn renew(&mut self, now: Instant, to: SocketAddr) {
        let peer = self.peers.entry(to).or_insert_with(|| Peer::new(now));
        let pause = (FIRST_RETRY * (1 << peer.openings.len().saturating_sub(1))).min(LAST_RETRY);
        if peer.last_opened.is_some_and(|last| now < last + pause) {
            return;
        }
        (peer.last_opened, peer.last_used) = (Some(now), now);
        let (id, mut state) = (rand::random(), self.handshaker.initiator());
        let Some(message) = self.handshaker.write(&mut state, id) else { return };
        self.datagrams.push_back((to, opening(id, &Cookie::default(), &message)));
        self.openings.insert(id, Opening { to, state, message: Some(message) });
        if let Some(oldest) = push_bounded(&mut peer.openings, id, MAX_OPENINGS) {
            self.openings.remove(&oldest);
        }
    }

    fn handle_challenge(&mut self, bytes: &[u8]) -> Option<()> {
        let (id, cookie) = split_number(bytes)?;
        let (cookie, Opening { to, message, .. }) = (cookie.try_into().ok()?, self.openings.get_mut(&id)?);
        self.datagrams.push_back((*to, opening(id, cookie, &message.take()?)));
        Some(())
    }

    fn handle_open(&mut self, now: Instant, from: SocketAddr, bytes: &[u8]) -> Option<()> {
        let (opener_id, bytes) = split_number(bytes)?;
        let (cookie, message) = bytes.split_first_chunk()?;
        match self.admission.judge(now, from, opener_id, cookie) {
            Verdict::Admit => {}
            Verdict::Drop => return None,
            Verdict::Challenge(cookie) => {
                self.datagrams
                    .push_back((from, [&[CHALLENGE][..], &opener_id.to_le_bytes(), &cookie].concat()));
                return None;
            }
        }
        let (id, mut state) = (rand::random(), self.handshaker.responder());
        let opener = self.handshaker.read(&mut state, message)?;
        let reply = self.handshaker.write(&mut state, id)?;
        self.datagrams.push_back((from, [&[REPLY][..], &opener.session.to_le_bytes(), &reply].concat()));
        self.sessions.insert(id, Session::new(now, (id, self.handshaker.role()), from, opener, state)?);
        if let Some(oldest) = push_bounded(&mut self.unconfirmed, id, MAX_UNCONFIRMED)
            && self.sessions.get(&oldest).is_some_and(|session| !session.confirmed)
        {
            self.sessions.remove(&oldest);
        }
        Some(())
    }

    fn handle_reply(&mut self, now: Instant, bytes: &[u8]) -> Option<()> {
        let (id, message) = split_number(bytes)?;
        let Opening { to: address, mut state, .. } = self.openings.remove(&id)?;
        let responder = self.handshaker.read(&mut state, message)?;
        let mut session = Session::new(now, (id, self.handshaker.role()), address, responder, state)?;
        self.masters.extend(session.master.take_if(|_| self.handshaker.role() == Role::Gateway));
        // The responder trusts the session only once data arrives under it.
        self.datagrams.push_back((address, session.seal(&[])));
        self.sessions.insert(id, session);
        self.confirm(now, id);
        Some(())
    }

    /// Anyone on the path can forge this, so it ends no session: it only starts a handshake.
    fn handle_unknown(&mut self, now: Instant, from: SocketAddr, bytes: &[u8]) -> Option<()> {
        let (remote_id, _) = split_number(bytes)?;
        let current = self.sessions.get(self.peers.get(&from)?.sessions.back()?)?;
        (current.remote_id == remote_id).then(|| self.renew(now, from))
    }

    /// Makes a session the one that its peer is sent to under.
    fn confirm(&mut self, now: Instant, id: SessionId) {
        let session = self.sessions.get_mut(&id).expect("the caller has just used it");
        session.confirmed = true;
        let peer = self.peers.entry(session.peer.address).or_insert_with(|| Peer::new(now));
        peer.last_used = now;
        self.ready.push(session.peer.address);
        // Their replies are no longer worth checking.
        peer.openings.drain(..).for_each(|opening| drop(self.openings.remove(&opening)));
        if let Some(oldest) = push_bounded(&mut peer.sessions, id, SESSIONS_PER_PEER) {
            self.sessions.remove(&oldest);
        }
    }

    fn sweep(&mut self, now: Instant) {
        let version = self.revoked.version();
        if self.last_swept.is_some_and(|(last, by)| now < last + SWEEP_EVERY && by == version) {
            return;
        }
        self.last_swept = Some((now, version));
        let counts = |made, peer: Sender| now < made + KEY_LIFETIME && !self.revoked.contains(peer.identity);
        self.sessions.retain(|_, session| counts(session.made, session.peer));
        self.masters.retain(|master| counts(master.made, master.peer));
        self.peers.retain(|_, peer| {
            peer.sessions.retain(|id| self.sessions.contains_key(id));
            let is_wanted = !peer.sessions.is_empty() || now < peer.last_used + KEY_LIFETIME;
            if !is_wanted {
                peer.openings.iter().for_each(|id| drop(self.openings.remove(id)));
            }
            is_wanted
        });
    }
}

fn opening(id: SessionId, cookie: &Cookie, message: &[u8]) -> Vec<u8> {
    [&[OPEN][..], &id.to_le_bytes(), cookie, message].concat()
}

/// Adds a message of at most [`MAX_MESSAGE`] bytes to the last batch, or to a new one.
fn pack(batches: &mut VecDeque<Vec<u8>>, message: &[u8]) {
    if batches.back().is_none_or(|batch| batch.len() + message.len() > MAX_MESSAGE) {
        batches.push_back(Vec::with_capacity(MAX_BATCH));
    }
    let batch = batches.back_mut().expect("one was just added");
    batch.extend((message.len() as u16).to_le_bytes());
    batch.extend_from_slice(message);
}

/// The messages of a batch. A last one that is cut short is `None`.
pub(crate) fn unpack(mut batch: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || {
        let (length, rest) = batch.split_first_chunk()?;
        let split = rest.split_at_checked(u16::from_le_bytes(*length).into());
        batch = split.map_or(&[], |(_, rest)| rest);
        Some(split.map(|(message, _)| message))
    })
}

fn split_number(bytes: &[u8]) -> Option<(u64, &[u8])> {
    bytes.split_first_chunk().map(|(number, rest)| (u64::from_le_bytes(*number), rest))
}

/// Appends to a queue, and returns what no longer fits.
fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, bound: usize) -> Option<T> {
    queue.push_back(item);
    if queue.len() > bound { queue.pop_front() } else { None }
}
