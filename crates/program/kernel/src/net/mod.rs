//! Sockets, and the kernel's side of the network.
//!
//! [`Socket`] holds what all families share: blocking, timeouts and flags. Beneath it, each family is a
//! `Transport`: `inet` on the TCP stack, and `unix` and `netlink` on queues of messages.

pub(crate) mod control;
mod cork;
mod datagrams;
mod diagnostics;
mod garbage;
mod held_closes;
mod inbox;
mod inet;
mod inet_address;
mod inet_options;
pub(crate) mod interfaces;
mod ip_options;
pub(crate) mod listing;
mod netlink;
mod numeric_options;
pub(crate) mod options;
mod packet_reports;
mod socket;
mod tcp_info;
mod transport;
mod unix;

use std::net::Ipv4Addr;

use state::{Moment, Table, WeighedMap};
use tcp::Mark;

pub(crate) use self::inet::{Inet, close_and_linger};
pub(crate) use self::netlink::Netlink;
pub(crate) use self::socket::{OpenSocket, Socket, limit_by_timeout};
pub(crate) use self::transport::{Envelope, Flags, Kind, Name, Received};
pub(crate) use self::unix::{Unix, open_system_log};
use crate::file::{Body, FileId, OpenFile, Ready};
use crate::wait::Channel;
use crate::{Host, Kernel, Launch};

state::saved! {
    pub(crate) struct Network {
        pub stack: tcp::Stack,
        /// Only for sockets on which something was set.
        settings: WeighedMap<FileId, options::Settings, 72>,
        corked: state::Weighed<FileId, cork::Corked, 84>,
        /// For those whose first part came with control messages.
        corked_headers: state::Map<FileId, tcp::Header, 156>,
        inboxes: inbox::Inboxes,
        unix: unix::Endpoints,
        /// The netlink sockets that chose their own port.
        netlink_ports: Table<u64, u32, 73>,
        /// Those of `NETLINK_SOCK_DIAG`.
        diagnosing: Table<u64, (), 114>,
        /// By interface, those that have been chosen.
        hardware_addresses: Table<u32, [u8; 6], 91>,
    }
    derived {
        /// Where bytes stop between the program and the stack.
        scratch: Vec<u8>,
        /// How many of the stack's sockets the program has open.
        open_sockets: u64,
        pub held_closes: held_closes::HeldCloses,
    }
}

impl Network {
    fn new(config: tcp::Config) -> Network {
        Network {
            stack: tcp::Stack::new(config),
            settings: WeighedMap::default(),
            corked: Default::default(),
            corked_headers: Default::default(),
            inboxes: inbox::Inboxes::default(),
            unix: unix::Endpoints::default(),
            netlink_ports: Table::default(),
            diagnosing: Table::default(),
            hardware_addresses: Table::default(),
            scratch: Vec::new(),
            open_sockets: 0,
            held_closes: Default::default(),
        }
    }

    pub fn rebuild_index(&mut self, files: &crate::file::Files) {
        self.unix.rebuild_index();
        let is_inet = |file: &&OpenFile| matches!(file.body, Body::Socket(Socket::Inet(_)));
        self.open_sockets = files.open.values().filter(is_inet).count() as u64;
    }

    /// The program's part of the stack's memory: each of its sockets as if connected, without what is queued.
    pub fn open_sockets_footprint(&self) -> u64 {
        const CONNECTED_SOCKET: u64 = 1536;
        self.open_sockets * CONNECTED_SOCKET
    }

    /// The bytes that wait in unix and netlink sockets.
    pub fn buffered(&self) -> usize {
        self.inboxes.total_load()
    }
}

/// Only the loopback, until [`start`].
impl Default for Network {
    fn default() -> Network {
        Network::new(tcp::Config { address: Ipv4Addr::LOCALHOST, mtu: 1500, secret: [0; 32] })
    }
}

/// Gives a new service its address.
pub(crate) fn start(kernel: &mut Kernel, host: &mut dyn Host, launch: &Launch) {
    let mut secret = [0; 32];
    host.fill_random(&mut secret);
    kernel.net = Network::new(tcp::Config { address: launch.address, mtu: launch.mtu, secret });
}

impl Kernel {
    /// Takes one IP packet from outside.
    pub fn deliver(&mut self, now: Moment, packet: &[u8], journey: state::Journey) {
        self.with_stack(|stack| stack.receive_after(now, packet, journey));
    }

    /// Whether packets wait to be made, so that an epoch should be cut.
    pub fn wants_to_transmit(&self) -> bool {
        self.net.stack.wants_to_transmit()
    }

    /// The same, or a peer's reset or datagram waits to be committed.
    pub fn wants_cut(&self) -> bool {
        self.net.stack.wants_cut()
    }

    pub fn unaccepted_connections(&self) -> usize {
        self.net.stack.unaccepted()
    }

    pub fn open_connections(&self) -> usize {
        self.net.stack.open_connections()
    }

    /// Whether the program has a connection, or a port on which clients can reach it.
    pub fn may_have_peers(&self) -> bool {
        let stack = &self.net.stack;
        stack.open_connections() > 0
            || stack.listeners().chain(stack.named_ports(tcp::Protocol::Udp)).next().is_some()
    }

    /// How many bytes the program has read from the network, and how many have come.
    pub fn input_progress(&self) -> std::ops::Range<u64> {
        self.net.stack.input_progress()
    }

    /// See [`tcp::Stack::take_last_read`].
    pub fn take_last_read(&mut self) -> Option<bool> {
        self.net.stack.take_last_read()
    }

    #[inline]
    pub fn has_progress(&self) -> bool {
        self.net.stack.has_progress()
    }

    /// See [`tcp::Stack::take_progress`].
    pub fn take_progress(&mut self) -> impl Iterator<Item = (state::RequestNumber, state::Progress)> {
        self.net.stack.take_progress()
    }

    /// Makes every IP packet that is due. Call it just before saving, and hold the packets.
    pub fn transmit(&mut self, now: Moment, emit: &mut dyn FnMut(&[u8])) -> Mark {
        let mark = self.with_stack(|stack| stack.transmit(now, emit));
        self.epolls.save_lines();
        mark
    }

    /// The packets of `mark`, and all earlier ones, have left.
    pub fn released(&mut self, mark: Mark, now: Moment) {
        self.with_stack(|stack| stack.released(mark, now));
    }

    /// See [`tcp::Stack::allow_timestamps`].
    pub fn allow_timestamps(&mut self) {
        self.with_stack(tcp::Stack::allow_timestamps);
    }

    /// See [`tcp::Stack::set_cut_off`].
    pub fn set_cut_off(&mut self, now: Moment, is_cut_off: bool) {
        self.with_stack(|stack| stack.set_cut_off(now, is_cut_off));
    }

    /// See [`tcp::Stack::set_input_delayed`].
    pub fn set_input_delayed(&mut self, is_delayed: bool) {
        self.net.stack.set_input_delayed(is_delayed);
    }

    /// After a restore that may have lost packets: sends again whatever a peer may have missed.
    pub fn resume_after_takeover(&mut self, now: Moment) {
        options::apply_remembered(self, now);
        self.with_stack(|stack| stack.resume_after_takeover(now));
        self.guess_held_closes(now);
        self.make_up_for_wake_ups();
        self.review_restored_candidates();
    }

    /// Resets every connection with the outside. Listeners stay.
    pub fn reset_connections(&mut self, now: Moment) {
        self.with_stack(|stack| stack.abort_all(now));
    }

    pub fn drop_unread_input(&mut self) {
        self.with_stack(|stack| stack.drop_unread_input());
    }

    /// Whether the program has ended, and peers are still taking what it wrote.
    pub fn has_last_readers(&self) -> bool {
        self.exit_status().is_some() && self.net.stack.has_readers()
    }

    /// Whether the program has ended, and TCP has yet to tell some peer so.
    pub fn has_untold_peers(&self) -> bool {
        self.exit_status().is_some() && self.net.stack.has_untold_peers()
    }

    /// Has no reset wait any longer for its peer to take what came before.
    pub fn send_owed_resets(&mut self, now: Moment) {
        self.with_stack(|stack| stack.send_owed_resets(now));
    }

    /// Whether a poller of the socket has a reason to look. Another thread may have closed it.
    pub(crate) fn may_have_events(&self, socket: tcp::SocketId, events: u32) -> bool {
        let stack = &self.net.stack;
        !stack.has_socket(socket) || Ready::from(stack.readiness(socket)).bits() & events != 0
    }

    /// Whether the peer will send no more, and all that it has sent has been read.
    pub(crate) fn is_exhausted(&self, socket: tcp::SocketId) -> bool {
        let stack = &self.net.stack;
        stack.has_socket(socket)
            && Ready::from(stack.readiness(socket)).contains(Ready::READ_HANG_UP)
            && stack.unread(socket, 1).iter().all(|bytes| bytes.is_empty())
    }

    /// Every change to the stack goes through here, so that none of its events is left unannounced.
    pub(crate) fn with_stack<T>(&mut self, change: impl FnOnce(&mut tcp::Stack) -> T) -> T {
        let result = change(&mut self.net.stack);
        while let Some((socket, events)) = self.net.stack.next_event() {
            if events.contains(tcp::Ready::MARKED) {
                self.signal_urgency(Channel::Inet(socket));
            }
            self.notify(Channel::Inet(socket), events.into());
        }
        result
    }
}
