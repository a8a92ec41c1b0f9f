//! One QUIC connection, and the timers that we keep for it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, Connection, ConnectionError, ConnectionHandle, DatagramEvent, Dir, Endpoint,
    EndpointConfig, EndpointEvent, Event, MtuDiscoveryConfig, ServerConfig, StreamId, TransportConfig,
};
use rustls::pki_types::CertificateDer;

use super::congestion::{Congestion, SMALL_PACKETS_FOR};
use super::fragments::{Fragmenter, LARGEST_PACKET, Reassembly, SMALL_PACKET};
use super::lane::{Incoming, Lane, Outgoing};
use super::numbers::{HalfBlankIds, Numbering, take_number};
use super::order::Order;
use super::socket::LONGEST_RUN;
use super::{Datagrams, Socket};
use crate::tls::Route;
use crate::{Credentials, Identity, Protocol, Topic};

/// An acknowledgement waits this long for a frame to ride on, as one alone would wake the peer for nothing.
/// QUIC's sender allows for 25 ms.
const ACK_DELAY: Duration = Duration::from_millis(20);
/// It doesn't wait once this much has come.
const ACK_BYTES: usize = 48 << 10;
/// No packet counts for more. Large ones come only over a path that loses little, where the window is large too.
const ACK_BYTES_A_PACKET: usize = 3 << 10;
/// A silent peer is probed this often, however long it has been silent. QUIC alone would back off, and so
/// find the end of an outage only after as long again.
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// A packet is lost when a later one is acknowledged, and it is this many round trips old or packets behind.
const LOST_AFTER_ROUND_TRIPS: f32 = 2.0;
const LOST_AFTER_PACKETS: u32 = 128;
/// Until there is a measurement. The handshake is repeated after three times this.
const GUESSED_ROUND_TRIP: Duration = Duration::from_millis(30);
/// Bytes that either end keeps for one lane, to send again or to put in order.
const LANE_BUFFER: u32 = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Lost(#[from] ConnectionError),
    #[error("can't set up QUIC: {0}")]
    Setup(String),
    #[error("another than {0} has answered")]
    Impostor(Identity),
    #[error("the peer's frames are garbled")]
    Garbled,
}

impl Error {
    pub const SILENT: Self = Self::Lost(ConnectionError::TimedOut);

    /// Whether the peer was turned away, as opposed to lost.
    pub fn is_rejection(&self) -> bool {
        matches!(self, Self::Impostor(_) | Self::Garbled | Self::Lost(ConnectionError::TransportError(_)))
    }
}

fn setup(cause: impl ToString) -> Error {
    Error::Setup(cause.to_string())
}

/// What two ends have learned of each other over TLS.
#[derive(Clone, Copy)]
pub struct Introduction {
    /// Of the peer's [`Socket`].
    pub address: SocketAddr,
    pub peer: Identity,
    pub route: Route,
    pub protocol: Protocol,
    /// The largest IP packet that this machine's route to it takes.
    pub mtu: u16,
}

/// Hand it the peer's datagrams, [`receive`](Self::receive), and in the end [`transmit`](Self::transmit), as
/// again at its [`deadline`](Self::deadline). After an error, [`close`](Self::close) it.
pub struct Link {
    introduction: Introduction,
    endpoint: Endpoint,
    connection: Option<(ConnectionHandle, Connection)>,
    congestion: Congestion,
    /// For each [`Lane`], once the peer has proved its name.
    streams: Option<[StreamId; 2]>,
    outgoing: [Outgoing; 2],
    incoming: Incoming,
    /// Where they are put together.
    packets: Vec<u8>,
    fragmenter: Fragmenter,
    reassembly: Reassembly,
    numbering: Numbering,
    order: Order,
    in_order: Vec<BytesMut>,
    /// QUIC forgets these when it goes back to small packets, and after a silence.
    earlier_round_trips: Option<(Duration, Duration)>,
    has_news: bool,
    /// Whether something but an acknowledgement may be waiting to be sent.
    has_work: bool,
    /// Since when what has come has had no answer, and how much that is.
    unanswered: Option<(Instant, usize)>,
    probed_at: Option<Instant>,
    quic_deadline: Option<Instant>,
}

impl Link {
    pub fn connect(
        now: Instant,
        credentials: &Credentials,
        introduction: Introduction,
    ) -> Result<Self, Error> {
        let mut link = Self::new(introduction)?;
        let crypto = QuicClientConfig::try_from(credentials.client_config()).map_err(setup)?;
        let mut config = ClientConfig::new(Arc::new(crypto));
        config.transport_config(link.transport_config());
        let name = introduction.peer.server_name();
        let connected = link.endpoint.connect(now, config, introduction.address, &name.to_str());
        link.connection = Some(connected.map_err(setup)?);
        Ok(link)
    }

    /// Waits for the peer to [`connect`](Self::connect).
    pub fn accept(credentials: &Credentials, introduction: Introduction) -> Result<Self, Error> {
        let mut link = Self::new(introduction)?;
        let crypto = QuicServerConfig::try_from(credentials.server_config()).map_err(setup)?;
        let mut config = ServerConfig::with_crypto(Arc::new(crypto));
        config.transport_config(link.transport_config()).migration(false);
        link.endpoint.set_server_config(Some(Arc::new(config)));
        Ok(link)
    }

    fn new(introduction: Introduction) -> Result<Self, Error> {
        let mut config = EndpointConfig::default();
        config.cid_generator(|| Box::new(HalfBlankIds));
        config.grease_quic_bit(false).max_udp_payload_size(LARGEST_PACKET).map_err(setup)?;
        Ok(Self {
            introduction,
            endpoint: Endpoint::new(Arc::new(config), None, true, None),
            connection: None,
            congestion: Congestion::new(),
            streams: None,
            outgoing: Default::default(),
            incoming: Incoming::default(),
            packets: Vec::new(),
            fragmenter: Fragmenter::new(introduction.mtu),
            reassembly: Reassembly::default(),
            numbering: Numbering::new(),
            order: Order::default(),
            in_order: Vec::new(),
            earlier_round_trips: None,
            has_news: false,
            has_work: true,
            unanswered: None,
            probed_at: None,
            quic_deadline: None,
        })
    }

    fn transport_config(&self) -> Arc<TransportConfig> {
        let (mut config, mut discovery) = (TransportConfig::default(), MtuDiscoveryConfig::default());
        // No size between the two is tried.
        let large = self.fragmenter.large_packet();
        discovery
            .upper_bound(large)
            .minimum_change(large - SMALL_PACKET)
            .interval(SMALL_PACKETS_FOR)
            .black_hole_cooldown(SMALL_PACKETS_FOR);
        config
            .max_concurrent_bidi_streams(0u32.into())
            .max_concurrent_uni_streams((Lane::ALL.len() as u32).into())
            .datagram_receive_buffer_size(None)
            .stream_receive_window(LANE_BUFFER.into())
            .send_window(u64::from(LANE_BUFFER) * Lane::ALL.len() as u64)
            .max_idle_timeout(None)
            .initial_rtt(GUESSED_ROUND_TRIP)
            .time_threshold(LOST_AFTER_ROUND_TRIPS)
            .packet_threshold(LOST_AFTER_PACKETS)
            .mtu_discovery_config(Some(discovery))
            .congestion_controller_factory(Arc::new(self.congestion.clone()));
        Arc::new(config)
    }

    pub fn address(&self) -> SocketAddr {
        self.introduction.address
    }

    pub fn is_established(&self) -> bool {
        self.streams.is_some()
    }

    /// Bytes that are queued and not yet handed to QUIC.
    pub fn backlog(&self) -> usize {
        self.outgoing.iter().map(|lane| lane.bytes).sum()
    }

    /// The usual round trip, and the shortest.
    pub fn round_trips(&self) -> Option<(Duration, Duration)> {
        let (_, connection) = self.connection.as_ref().filter(|_| self.is_established())?;
        let earlier = self.earlier_round_trips.filter(|_| connection.rtt() == GUESSED_ROUND_TRIP);
        earlier.or(Some((connection.rtt(), connection.min_rtt())))
    }

    /// Whether the path itself loses packets, though it has room for them.
    pub fn is_lossy(&self) -> bool {
        self.congestion.state().is_lossy()
    }

    /// Much is about to be sent, and it can't wait for the window to open step by step.
    pub fn hurry(&mut self) {
        self.congestion.state().hurry();
    }

    /// Since when the peer has owed an acknowledgement, and given none.
    pub fn silent_since(&self) -> Option<Instant> {
        self.congestion.state().owed_since
    }

    pub fn deadline(&self) -> Option<Instant> {
        let ack_at = self.unanswered.map(|(since, _)| since + ACK_DELAY);
        [self.quic_deadline, ack_at, self.probe_at(), self.order.deadline()].into_iter().flatten().min()
    }

    fn probe_at(&self) -> Option<Instant> {
        self.silent_since().map(|since| since.max(self.probed_at.unwrap_or(since)) + PROBE_EVERY)
    }

    /// Queues one frame made of several parts, and copies no large one.
    pub fn send(&mut self, lane: Lane, parts: &[Bytes]) {
        let Introduction { route, protocol, .. } = self.introduction;
        let lane = &mut self.outgoing[lane as usize];
        if protocol.translation.is_none() {
            lane.push(parts);
        } else if let Some(frame) = protocol.write(Topic::Link(route), &parts.concat()) {
            lane.push(&[frame.into()]);
        }
    }

    /// Hands QUIC at most `limit` bytes of the backlog, and returns how many it took.
    pub fn hand_over(&mut self, now: Instant, limit: usize) -> Result<usize, Error> {
        let (Some((_, connection)), Some(streams)) = (&mut self.connection, self.streams) else {
            return Ok(0);
        };
        let mut taken = 0;
        for (lane, id) in self.outgoing.iter_mut().zip(streams) {
            taken += lane.write(connection, id, limit - taken)?;
        }
        if taken > 0 {
            self.has_work = true;
            self.congestion.state().owed_since.get_or_insert(now);
        }
        Ok(taken)
    }

    pub fn handle(&mut self, now: Instant, mut datagrams: Datagrams) {
        while let Some(mut packet) = datagrams.next_packet(&mut self.reassembly) {
            match take_number(&mut packet) {
                Some(number) => self.order.add(now, number, packet, |it| self.in_order.push(it)),
                None => self.in_order.push(packet),
            }
        }
        self.open_packets(now);
    }

    /// Hands QUIC the packets whose turn has come.
    fn open_packets(&mut self, now: Instant) {
        if self.in_order.is_empty() {
            return;
        }
        // Refusals and resets are not sent: they would only tell what the next introduction does.
        let mut reply = Vec::new();
        for packet in self.in_order.drain(..) {
            self.unanswered.get_or_insert((now, 0)).1 += packet.len().min(ACK_BYTES_A_PACKET);
            self.has_work |= self.streams.is_none();
            self.has_news = true;
            let event = self.endpoint.handle(now, self.introduction.address, None, None, packet, &mut reply);
            match (event, &mut self.connection) {
                (Some(DatagramEvent::ConnectionEvent(to, event)), Some((handle, connection)))
                    if to == *handle =>
                {
                    connection.handle_event(event)
                }
                (Some(DatagramEvent::NewConnection(opening)), _) if self.streams.is_some() => {
                    self.endpoint.ignore(opening)
                }
                // Any earlier opening was left over from an earlier introduction.
                (Some(DatagramEvent::NewConnection(opening)), connection) => {
                    if let Ok(accepted) = self.endpoint.accept(opening, now, &mut reply, None)
                        && let Some((replaced, _)) = connection.replace(accepted)
                    {
                        self.endpoint.handle_event(replaced, EndpointEvent::drained());
                    }
                }
                _ => {}
            }
            reply.clear();
        }
        // While the bytes are in the cache.
        if let (Some((_, connection)), Some(_)) = (&mut self.connection, self.streams) {
            self.incoming.read(connection);
        }
    }

    /// Delivers the frames that have become whole.
    pub fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Bytes)) -> Result<(), Error> {
        self.order.release(now, |it| self.in_order.push(it));
        self.open_packets(now);
        let Some((handle, connection)) = &mut self.connection else { return Ok(()) };
        if !std::mem::take(&mut self.has_news) {
            return Ok(());
        }
        // QUIC paces by its estimate, which an idle link would keep until a failover needs that link.
        let fresh = self.congestion.state().round_trip_after_silence.take();
        if fresh.is_some_and(|it| connection.rtt() > GUESSED_ROUND_TRIP.max(2 * it)) {
            self.earlier_round_trips = Some((connection.min_rtt(), connection.min_rtt()));
            self.congestion.state().note_small_packets(now);
            connection.path_changed(now);
        }
        while let Some(event) = connection.poll_endpoint_events() {
            self.endpoint.handle_event(*handle, event).into_iter().for_each(|it| connection.handle_event(it));
        }
        while let Some(event) = connection.poll() {
            match event {
                Event::Connected => self.streams = Some(admit(connection, self.introduction.peer)?),
                Event::ConnectionLost { reason } => return Err(reason.into()),
                _ => {}
            }
        }
        if self.streams.is_none() {
            return Ok(());
        }
        let Introduction { route, protocol, .. } = self.introduction;
        self.incoming.read(connection);
        self.incoming.deliver(|frame| match protocol.translation {
            None => deliver(frame),
            Some(_) => {
                protocol.read(Topic::Link(route), &frame).into_iter().for_each(|it| deliver(it.into()))
            }
        })
    }

    /// Sends what is due. With `only_frames`, acknowledgements go only along with something else.
    pub fn transmit(&mut self, now: Instant, socket: &Socket, only_frames: bool) {
        let probes = self.probe_at().is_some_and(|at| at <= now);
        let acknowledges =
            self.unanswered.is_some_and(|(since, bytes)| now >= since + ACK_DELAY || bytes >= ACK_BYTES);
        let mut is_due =
            std::mem::take(&mut self.has_work) | std::mem::take(&mut self.congestion.state().has_work);
        let Some((_, connection)) = &mut self.connection else {
            self.unanswered = None;
            return;
        };
        if connection.poll_timeout().is_some_and(|at| at <= now) {
            connection.handle_timeout(now);
            (is_due, self.has_news) = (true, true);
        }
        if probes {
            self.congestion.state().extra += u64::from(connection.current_mtu());
            self.congestion.state().note_silence(now);
            self.probed_at = Some(now);
            connection.ping();
        }
        if is_due || probes || (acknowledges && !only_frames) {
            self.unanswered = None;
            self.send_all(now, socket);
        }
        self.quic_deadline = self.connection.as_mut().and_then(|(_, connection)| connection.poll_timeout());
    }

    /// Tells the peer, if one datagram will do.
    pub fn close(mut self, now: Instant, socket: &Socket) {
        if let Some((_, connection)) = &mut self.connection {
            connection.close(now, 0u32.into(), Bytes::new());
            self.send_all(now, socket);
        }
    }

    fn send_all(&mut self, now: Instant, socket: &Socket) {
        let round_trips = self.round_trips();
        let Some((_, connection)) = &mut self.connection else { return };
        let wants_small = self.congestion.state().wants_small_packets(now);
        if wants_small && connection.current_mtu() > SMALL_PACKET {
            self.earlier_round_trips = round_trips;
            self.congestion.state().note_small_packets(now);
            connection.path_changed(now);
        }
        let singly = self.congestion.state().wants_no_runs(now);
        loop {
            self.packets.clear();
            let at_once = if singly { 1 } else { LONGEST_RUN / usize::from(connection.current_mtu()) };
            let Some(run) = connection.poll_transmit(now, at_once, &mut self.packets) else { return };
            let (packets, fragment) = (&mut self.packets[..run.size], usize::from(self.fragmenter.datagram));
            let size = run.segment_size.unwrap_or(run.size);
            if size > fragment && wants_small {
                // It is the probe for large packets, and is to fail.
                continue;
            }
            packets.chunks_mut(size).for_each(|packet| self.numbering.mark(packet));
            let (datagrams, size) = if size <= fragment {
                (&*packets, size)
            } else {
                (self.fragmenter.cut(packets, size), fragment)
            };
            if self.congestion.state().doubling.doubles(now, run.size) {
                socket.send(run.destination, datagrams, size);
            }
            socket.send(run.destination, datagrams, size);
        }
    }
}

/// Checks who the peer is, and opens the lanes.
fn admit(connection: &mut Connection, expected: Identity) -> Result<[StreamId; 2], Error> {
    let chain = connection.crypto_session().peer_identity().and_then(|it| it.downcast().ok());
    let chain: Box<Vec<CertificateDer>> = chain.ok_or(Error::Impostor(expected))?;
    if chain.first().and_then(Identity::of) != Some(expected) {
        return Err(Error::Impostor(expected));
    }
    let [Some(urgent), Some(bulk)] = Lane::ALL.map(|_| connection.streams().open(Dir::Uni)) else {
        return Err(Error::Garbled);
    };
    connection.send_stream(urgent).set_priority(1).map_err(|_| Error::Garbled)?;
    Ok([urgent, bulk])
}
