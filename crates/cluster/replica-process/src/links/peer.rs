//! One other replica, and the link to it.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use hosting::channel::Life;
use hosting::uplink::{Standing, Turns, Uplink};
use mio::Token;
use replica::Urgency;
use wire::NodeId;
use wire::tls::{self, Connection};

use super::FIRST_PATIENCE;
use super::head_start::{ENOUGH_BACKLOG, HeadStart};
use super::heading::{Arrived, Greeting, Heading};
use super::packing::{self, Packer};
use super::pieces::Twin;
use super::shortcut::Shortcut;
use super::watch::Watch;

/// Far above what a primary sends unacknowledged. Only repeats to a stopped peer add up to it.
const MAX_BACKLOG: usize = 256 << 20;
/// A wait for a turn of at least this shows that others want the machine's link too, or that it is slow.
const TELLING_WAIT: Duration = Duration::from_millis(1);
const CONTENDED_FOR: Duration = Duration::from_secs(1);
/// Backlogs that differ by less than this are as good as equal.
const LEVEL_WITHIN: usize = 128 << 10;
const LONGEST_WITHOUT_EPOCHS: usize = 1 << 10;
/// Datagrams outrun a scrambled link, which is then busy with what has long arrived. A new one has no backlog.
const MAX_OVERTAKEN: usize = 48 << 20;

#[derive(PartialEq)]
pub(super) enum Way {
    Link,
    Shortcut,
}

pub(super) struct Link {
    pub connection: Connection,
    pub token: Token,
    /// Known once the peer has greeted.
    pub life: Option<Life>,
    pub readable: bool,
    turns: Turns,
    /// Set while its backlog waits for a turn on the machine's link.
    pub turn_at: Option<Instant>,
    /// Set for a while after it had to wait long for one.
    pub contended_until: Option<Instant>,
    pub packer: Packer,
    pub watch: Watch,
    head_start: HeadStart,
    /// Whether the last epochs that went both ways came first by datagram.
    is_outrun: bool,
    /// What was last said about checkpoints, by this end and by the peer.
    pub told_checkpointing: bool,
    pub peer_is_checkpointing: bool,
}

impl Link {
    pub fn new(connection: Connection, token: Token, uplink: Uplink) -> io::Result<Self> {
        Ok(Self {
            watch: Watch::new(Instant::now(), &connection)?,
            connection,
            token,
            life: None,
            readable: true,
            turns: Turns::new(uplink),
            turn_at: None,
            contended_until: None,
            packer: Packer::default(),
            head_start: HeadStart::default(),
            is_outrun: false,
            told_checkpointing: false,
            peer_is_checkpointing: false,
        })
    }

    /// A message that went both ways has come, by this one first.
    pub fn note_winner(&mut self, message: &[u8], way: Way) {
        if message.len() > LONGEST_WITHOUT_EPOCHS {
            self.is_outrun = way == Way::Shortcut;
        }
    }

    pub fn is_connected(&self) -> bool {
        rustix::net::getpeername(&self.connection).is_ok()
    }

    /// Whether to queue another message, which may be epochs that `went_ahead` by the shortcut.
    pub fn has_room(&self, went_ahead: bool) -> bool {
        let is_only_warming = went_ahead && !self.watch.is_scrambled();
        self.connection.backlog() < if is_only_warming { ENOUGH_BACKLOG } else { MAX_BACKLOG }
    }

    /// `least` is the smallest backlog of any link.
    pub fn flush(&mut self, now: Instant, least: usize, heavy: bool) -> Result<(), tls::Error> {
        let standing = Standing { heavy, behind: self.connection.backlog() > 2 * least + LEVEL_WITHIN };
        if self.connection.backlog() > 0 {
            self.watch.note_sending(now);
        }
        self.turn_at = self.turns.flush(&mut self.connection, now, standing)?;
        self.watch.look(now, &self.connection)?;
        if self.watch.is_scrambled() && self.connection.backlog() > MAX_OVERTAKEN {
            return Err(Watch::give_up(&self.connection).into());
        }
        self.contended_until.take_if(|until| now >= *until);
        if self.turn_at.is_some_and(|at| at >= now + TELLING_WAIT) {
            self.contended_until = Some(now + CONTENDED_FOR);
        }
        Ok(())
    }
}

pub(super) struct Peer {
    pub address: SocketAddr,
    pub link: Option<Link>,
    /// From its last greeting.
    pub shortcut: Option<SocketAddr>,
    pub suspected: bool,
    /// Set while this end should dial, and has no greeted link.
    pub dial_at: Option<Instant>,
    pub patience: Duration,
}

impl Peer {
    pub fn new(address: SocketAddr, dial_at: Option<Instant>) -> Self {
        Self { address, link: None, shortcut: None, suspected: false, dial_at, patience: FIRST_PATIENCE }
    }

    /// Sends a message by the shortcut, if the link might keep it waiting.
    pub fn send_ahead(
        &mut self,
        now: Instant,
        shortcut: &mut Shortcut,
        urgency: Urgency,
        parts: &[Bytes],
    ) -> Option<Twin> {
        let to = self.shortcut?;
        match (urgency, &mut self.link) {
            (Urgency::Rare, _) => Some(shortcut.send(now, to, None, parts)),
            // With no link at all, a backup should seem out of reach: it can't be sent any epoch.
            (Urgency::Relayed, _) | (_, None) => None,
            (Urgency::Frequent, Some(link)) => {
                link.watch.is_held_up().then(|| shortcut.send(now, to, None, parts))
            }
            (Urgency::InOrder, Some(Link { watch, head_start, .. })) => {
                let is_early = watch.is_merely_far() && head_start.covers(now);
                let takes_shortcut = is_early || (watch.is_held_up() && watch.is_scrambled());
                head_start.last = takes_shortcut.then(|| shortcut.send(now, to, head_start.last, parts));
                head_start.last
            }
        }
    }

    pub fn receive(
        &mut self,
        now: Instant,
        node: NodeId,
        shortcut: &mut Shortcut,
        arrived: &mut Vec<Arrived>,
    ) -> Result<()> {
        if let Some(link) = self.link.as_ref().filter(|link| link.is_outrun && shortcut.give_up_on(now, node))
        {
            // The twin of what was lost is far behind, and a new link brings it sooner.
            return Err(tls::Error::from(Watch::give_up(&link.connection)).into());
        }
        let Some(link) = self.link.as_mut().filter(|link| link.readable) else { return Ok(()) };
        let Some(frame) = link.connection.receive()? else {
            link.readable = false;
            return Ok(());
        };
        match Heading::split(frame)? {
            (Heading::Message, message) => arrived.push(Arrived::Message(node, message)),
            (Heading::Stock(blob), _) => arrived.push(Arrived::Stock(node, blob)),
            (Heading::Stocked(blob), _) => arrived.push(Arrived::Stocked(node, blob)),
            (Heading::Packed, packed) => arrived.push(Arrived::Message(node, packing::unpack(&packed)?)),
            (Heading::Placement(placement), _) => arrived.push(Arrived::Placement(placement)),
            (Heading::Twin(twin), message) => {
                if shortcut.is_first(twin) {
                    link.note_winner(&message, Way::Link);
                    arrived.push(Arrived::Message(node, message));
                }
            }
            (Heading::Checkpointing(is_writing), _) => link.peer_is_checkpointing = is_writing,
            (Heading::Link(Greeting { life, placement, shortcut_port }), _) => {
                ensure!(link.life.replace(life).is_none(), "{node} greeted twice");
                (self.dial_at, self.patience) = (None, FIRST_PATIENCE);
                shortcut
                    .prepare(now, *self.shortcut.insert(SocketAddr::new(self.address.ip(), shortcut_port)));
                arrived.push(Arrived::Placement(placement));
            }
            (Heading::Copied(percent), _) => arrived.push(Arrived::Copied(node, percent)),
            (Heading::Differs(region), _) => arrived.push(Arrived::Differs(node, region)),
            (Heading::Heavy, _) => arrived.push(Arrived::Heavy),
            (Heading::Copy(_), _) => bail!("{node} asked for a copy on its link"),
        }
        Ok(())
    }
}
