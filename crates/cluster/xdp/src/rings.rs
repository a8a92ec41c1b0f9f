//! One forwarding thread's end of the shortcut.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ahash::HashMap;
use state::Moment;

use crate::card::Sockets;
use crate::keeper::Shortcut;
use crate::socket::Socket;

pub(crate) const ETHERNET_HEADER: usize = 14;
/// Frames that have come to different queues within this time may change places.
const TOGETHER: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    /// Packets are forwarded between it and the services.
    Client(Ipv4Addr),
    /// This machine sends it packets of its own.
    Node(Ipv4Addr),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hop {
    /// Its place in the view.
    pub card: usize,
    pub header: [u8; ETHERNET_HEADER],
}

/// What the keeper has last found.
#[derive(Default)]
pub(crate) struct View {
    pub cards: Vec<Sockets>,
    /// `None` for those that must go through Linux.
    pub hops: HashMap<Party, Option<Hop>>,
}

/// What has become of the packets that [`Rings::send`] has taken, if they were not sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unsent {
    pub expired: u64,
    pub refused: u64,
}

pub struct Rings {
    shortcut: Arc<Shortcut>,
    thread: usize,
    view: Arc<View>,
    version: u64,
    has_staged: bool,
    /// As of the last `receive`.
    is_barred: bool,
    pub lost: Unsent,
}

impl Rings {
    pub fn new(shortcut: Arc<Shortcut>, thread: usize) -> Self {
        Self {
            shortcut,
            thread,
            view: Arc::default(),
            version: 0,
            has_staged: false,
            is_barred: false,
            lost: Unsent::default(),
        }
    }

    /// Hands over clients' IP packets, which may have padding after them, from up to `most` frames of each ring.
    /// Returns whether any ring has more.
    ///
    /// The oldest go first. A card spreads a client's connections over its queues, and after a standstill one of them
    /// may hold a request that was given up for that in another.
    pub fn receive(&mut self, most: usize, mut deliver: impl FnMut(&mut [u8])) -> bool {
        let version = self.shortcut.version.load(Ordering::Acquire);
        if version != self.version && !self.has_staged {
            (self.view, self.version) = (self.shortcut.view.lock().clone(), version);
        }
        self.is_barred = !self.view.cards.is_empty() && self.shortcut.barrier.bars();
        // This thread may stand still between two rings. But the second look finds all that is older than the first's find.
        let Some(oldest) = self.oldest() else { return false };
        let (until, mut has_more) = (self.oldest().map_or(oldest, |it| it.min(oldest)) + TOGETHER, false);
        for card in &self.view.cards {
            for socket in card[self.thread].lock().iter_mut() {
                has_more |= socket.receive(most, until, |frame| {
                    if !self.is_barred {
                        deliver(frame.get_mut(ETHERNET_HEADER..).unwrap_or_default());
                    }
                });
            }
        }
        has_more
    }

    /// The most frames that wait in all of its rings together.
    pub fn capacity(&self) -> usize {
        let of_card = |card: &Sockets| card[self.thread].lock().iter().map(Socket::capacity).sum::<usize>();
        self.view.cards.iter().map(of_card).sum()
    }

    fn oldest(&self) -> Option<Moment> {
        let of_card = |card: &Sockets| card[self.thread].lock().iter().filter_map(Socket::oldest).min();
        self.view.cards.iter().filter_map(of_card).min()
    }

    /// If not, [`send`](Self::send) has the keeper look for a way to it.
    pub fn knows(&self, party: Party) -> bool {
        self.view.hops.contains_key(&party)
    }

    /// Takes the IP packet that `parts` make up, unless it must go through Linux. It leaves by the next
    /// [`flush`](Self::flush), and only if `clock` is then short of `until`.
    pub fn send(&mut self, to: Party, parts: [&[u8]; 2], until: Moment, clock: impl Fn() -> Moment) -> bool {
        let Some(hop) = self.view.hops.get(&to) else {
            self.shortcut.wish_for(to);
            return false;
        };
        let Some(Hop { card, header }) = hop.as_ref().filter(|_| !self.is_barred) else { return false };
        let sockets = &mut self.view.cards[*card][self.thread].lock();
        let socket = sender(sockets, self.thread);
        self.has_staged = true;
        if socket.is_full() {
            self.lost.add(socket.flush(clock));
        }
        socket.stage(&[header, parts[0], parts[1]], until)
    }

    /// When this returns, each packet that was taken has reached its card's driver, or never will.
    pub fn flush(&mut self, clock: impl Fn() -> Moment) {
        if std::mem::take(&mut self.has_staged) {
            for card in &self.view.cards {
                self.lost.add(sender(&mut card[self.thread].lock(), self.thread).flush(&clock));
            }
        }
    }

    /// How many clients' packets have found no room, on the cards that are in use.
    pub fn dropped(&self) -> u64 {
        self.view
            .cards
            .iter()
            .map(|card| card[self.thread].lock().iter().map(Socket::dropped).sum::<u64>())
            .sum()
    }
}

impl Unsent {
    fn add(&mut self, (expired, refused): (u64, u64)) {
        self.expired += expired;
        self.refused += refused;
    }
}

/// A thread sends on one queue, which keeps its packets in order.
fn sender(sockets: &mut [Socket], thread: usize) -> &mut Socket {
    &mut sockets[thread % sockets.len()]
}
