//! What the replicas of a service say to each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wire::traffic::{Inbound, Outbound};
use wire::{GatewayId, NodeId, Term};

use crate::entry::{encode, is_valid_position, is_valid_term};
use crate::evidence::Evidence;
use crate::membership::{Membership, StoreIdentity};
use crate::{Desired, Entry, Malformed, Position, ReplicaId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) from: ReplicaId,
    /// `None` is whichever replica runs on the node.
    pub(crate) to: Option<ReplicaId>,
    /// The latest commit that the sender knows of. So whoever learns of a term also learns whether its log is too old to lead.
    pub(crate) committed: Position,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Entries, or with none, a check that nothing sent so far was lost.
    Append {
        leader_state: LeaderState,
        /// Counts the times that the primary went back, so that it does so once for each loss.
        attempt: u32,
        previous: Position,
        evidence: Option<Box<Evidence>>,
        #[serde(skip)]
        entries: Vec<Entry>,
    },
    Probe(LeaderState),
    /// The primary's log begins after `base`. A backup that lacks it must copy an image.
    Copy {
        leader_state: LeaderState,
        base: Position,
        source: NodeId,
    },
    Ack(Ack),

    /// A pre-vote changes no term.
    RequestVote {
        pre_vote: bool,
        term: Term,
        last: Position,
    },
    /// `leases` are those that the voter has helped to grant.
    Vote {
        pre_vote: bool,
        term: Term,
        granted: bool,
        leases: Leases,
    },
    Handover(Box<Handover>),

    Hello(Box<Hello>),
    /// The election of a group that has lost most of its voters to restarts.
    Rally {
        term: Term,
        last: Position,
    },
    Rallied {
        term: Term,
        leases: Leases,
    },
    /// The membership at `index`, made for placement `generation`, is complete without the receiver, says the primary of `term`.
    Dismiss {
        term: Term,
        generation: u64,
        index: u64,
    },

    /// Passed on by a backup, for a gateway and a primary that can't reach each other.
    FromGateway {
        gateway: GatewayId,
        message: Inbound,
    },
    ForGateways {
        gateways: Vec<GatewayId>,
        message: Outbound,
    },
}

/// In every message by which a primary leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeaderState {
    pub term: Term,
    /// The index of the term's first entry.
    pub opening: u64,
    pub committed: u64,
    /// Nobody needs entries up to here any more.
    pub floor: u64,
    /// A majority that repeats this number confirms the leases that were asked for before it.
    pub round: u64,
    /// Those leases, and all earlier ones that may still run.
    pub leases: Leases,
    /// The primary hears no majority, so the backups should elect another if they can.
    pub isolated: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub term: Term,
    pub round: u64,
    /// The backup's log is the primary's up to here.
    pub received: u64,
    /// And is as safe as the service's durability demands up to here.
    pub stored: u64,
    pub committed: u64,
    /// An append of this attempt didn't fit.
    pub gap: Option<u32>,
    pub image: ImageState,
    /// It should not be handed the program now: that has lately failed there, or its node is stopping.
    pub backs_off: bool,
    /// See [`PeerState::cannot_save`].
    pub cannot_save: bool,
    /// If so, `round` confirms no lease.
    pub suspended: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ImageState {
    #[default]
    Whole,
    Copying,
    /// A copy has left it in a state that no entry applies to.
    Spoiled,
}

/// The primary of `term` has stepped down, and wants the receiver to follow it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub term: Term,
    pub leases: Leases,
    pub desired: Option<Desired>,
}

/// Every lease that may still run, and for how long.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Leases {
    pub known: Vec<(GatewayId, Duration)>,
    pub unknown: Duration,
}

impl Leases {
    const MOST_IN_AN_APPEND: usize = 16;

    /// Short enough for every append. The leases of any more holders are waited out.
    pub fn abridged(mut self) -> Self {
        let unnamed = self.known.drain(self.known.len().min(Self::MOST_IN_AN_APPEND)..);
        self.unknown = unnamed.map(|(_, remaining)| remaining).fold(self.unknown, Duration::max);
        self
    }
}

/// Who runs on a node, and what it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub peer_state: PeerState,
    pub desired: Option<Desired>,
    pub evidence: Evidence,
    pub wants_answer: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PeerState {
    pub term: Term,
    pub last: Position,
    pub committed: Position,
    /// Its last entry that may have committed with no gateway's knowledge, or a later one.
    pub reported: Position,
    pub store: StoreIdentity,
    /// Whether it could run the program.
    pub whole: bool,
    /// Whether it was the primary of its last entry's term, and has not restarted since.
    pub author: bool,
    /// Whether it could win an ordinary election, for all it knows.
    pub electable: bool,
    pub leads: bool,
    /// Whether a write has long been waiting for its disk, so that it can promise nothing.
    pub cannot_save: bool,
}

impl Message {
    /// The parts of one frame. Payloads are shared, not copied.
    pub fn encode(&self) -> Vec<Bytes> {
        let entries = self.entries();
        let shapes: Vec<_> = entries.iter().map(|entry| (entry.term, entry.bytes.len())).collect();
        let header = Bytes::from(encode(&(self, shapes)));
        [header].into_iter().chain(entries.iter().map(|entry| entry.bytes.clone())).collect()
    }

    /// Payloads stay in the frame's buffer.
    pub fn decode(frame: Bytes) -> Result<Self, Malformed> {
        const MALFORMED: Malformed = Malformed("message");
        let ((mut message, shapes), rest): ((Self, Vec<(Term, usize)>), _) =
            postcard::take_from_bytes(&frame).map_err(|_| MALFORMED)?;
        let mut rest = frame.slice(frame.len() - rest.len()..);
        if !message.body.is_valid() {
            return Err(MALFORMED);
        }
        if let Body::Append { leader_state, previous, entries, .. } = &mut message.body {
            for (index, (term, length)) in (previous.index + 1..).zip(shapes) {
                if length > rest.len() || term > leader_state.term {
                    return Err(MALFORMED);
                }
                entries.push(Entry { index, term, bytes: rest.split_to(length) });
            }
            Entry::check_all(*previous, entries)?;
        }
        if rest.is_empty() { Ok(message) } else { Err(MALFORMED) }
    }

    /// The payloads of the epochs in this message.
    pub fn epochs(&self) -> impl Iterator<Item = Bytes> {
        self.entries().iter().filter_map(Entry::epoch)
    }

    /// These should stay in order among themselves. All others may overtake what waits for the link, or for blobs.
    pub fn is_append(&self) -> bool {
        matches!(self.body, Body::Append { .. })
    }

    pub fn entries(&self) -> &[Entry] {
        match &self.body {
            Body::Append { entries, .. } => entries,
            _ => &[],
        }
    }
}

impl Body {
    fn is_valid(&self) -> bool {
        let term_and_place = |term: Term, place: Position| {
            term.0 > 0 && is_valid_term(term) && is_valid_position(place) && place.term <= term
        };
        let term_alone = |term| term_and_place(term, Position::default());
        let placement = |desired: &Option<Desired>| {
            desired.as_ref().is_none_or(|desired| desired.members.len() <= Membership::MAX_VOTERS)
        };
        match self {
            Self::Append { evidence: Some(evidence), .. } if !evidence.is_valid() => false,
            Self::Append { leader_state, previous: place, .. }
            | Self::Copy { leader_state, base: place, .. } => term_and_place(leader_state.term, *place),
            Self::RequestVote { term, last, .. } | Self::Rally { term, last } => term_and_place(*term, *last),
            Self::Probe(LeaderState { term, .. })
            | Self::Ack(Ack { term, .. })
            | Self::Vote { term, .. }
            | Self::Rallied { term, .. } => term_alone(*term),
            Self::Handover(handover) => term_alone(handover.term) && placement(&handover.desired),
            Self::Hello(hello) => {
                let PeerState { term, last, .. } = hello.peer_state;
                is_valid_term(term)
                    && is_valid_position(last)
                    && placement(&hello.desired)
                    && hello.evidence.is_valid()
            }
            Self::Dismiss { .. } | Self::FromGateway { .. } | Self::ForGateways { .. } => true,
        }
    }
}
