//! Answering routers' checks, on a thread that does nothing else.

use std::convert::Infallible;
use std::fmt;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use routing::check::{Asked, Offer};
use routing::{Rank, Reach};
use serde::{Deserialize, Serialize};
use state::Moment;

use super::Common;
use super::backlog::BEHIND_AFTER;
use super::shard::now;

/// A forwarding thread that has not turned for this long is stuck.
const STUCK: Duration = BEHIND_AFTER.saturating_mul(4);
/// Longer than between any router's checks.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(2);

/// When something last happened. Each has a cache line to itself, since a thread writes it at every turn.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Pulse(AtomicU64);

impl Pulse {
    pub fn note(&self, now: Moment) {
        self.0.store(now.0, Ordering::Relaxed);
    }

    fn is_within(&self, time: Duration) -> bool {
        let last = self.0.load(Ordering::Relaxed);
        last != 0 && now() < Moment(last) + time
    }
}

pub(super) struct Standing {
    /// One for each forwarding thread.
    pub pulses: Vec<Pulse>,
    /// As the survey gives it.
    reach: Mutex<[Reach; 2]>,
    /// There is none until it has a table. Routers would take the lack of an address for its removal.
    offer: Mutex<Option<Offer>>,
    pub is_leaving: AtomicBool,
    pub lacks_routes: AtomicBool,
    pub lacks_forwarding: AtomicBool,
    asked: Pulse,
    /// When its own announcer last said that.
    lacks_bfd: Pulse,
    is_cramped: AtomicBool,
}

/// What an operator should mend, though the gateway goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Warning {
    BfdDown,
    SmallMtu,
}

impl fmt::Display for Warning {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::BfdDown => "BFD is down, so a router would take 9 s to miss it: see the log of `announce`",
            Self::SmallMtu => {
                "only short packets reach some nodes: mend the path, or set `mtu` as `doctor` says"
            }
        })
    }
}

impl Standing {
    pub fn new(threads: usize) -> Self {
        let (reach, offer, is_leaving, lacks_routes, lacks_forwarding, asked, lacks_bfd, is_cramped) =
            Default::default();
        Self {
            pulses: (0..threads).map(|_| Pulse::default()).collect(),
            reach,
            offer,
            is_leaving,
            lacks_routes,
            lacks_forwarding,
            asked,
            lacks_bfd,
            is_cramped,
        }
    }

    pub fn set_reach(&self, new @ [reach, _]: [Reach; 2]) {
        let [old, _] =
            std::mem::replace(&mut *self.reach.lock().unwrap_or_else(PoisonError::into_inner), new);
        if old != reach {
            tracing::info!("this gateway is {}", Rank { reach, ..Rank::BEST });
        }
    }

    pub fn set_offer(&self, offer: Offer) {
        *self.offer.lock().unwrap_or_else(PoisonError::into_inner) = Some(offer);
    }

    pub fn set_cramped(&self, is_cramped: bool) {
        if !self.is_cramped.swap(is_cramped, Ordering::Relaxed) && is_cramped {
            tracing::warn!("{}", Warning::SmallMtu);
        }
    }

    pub fn warnings(&self) -> Vec<Warning> {
        let lacks_bfd = self.lacks_bfd.is_within(FORGOTTEN_AFTER).then_some(Warning::BfdDown);
        lacks_bfd
            .into_iter()
            .chain(self.is_cramped.load(Ordering::Relaxed).then_some(Warning::SmallMtu))
            .collect()
    }

    pub fn has_routers(&self) -> bool {
        self.asked.is_within(FORGOTTEN_AFTER)
    }
}

impl Common {
    pub(super) fn rank(&self) -> Rank {
        let Standing { reach, lacks_routes, lacks_forwarding, .. } = &self.standing;
        let [reach, sure_reach] = match [lacks_routes, lacks_forwarding].map(|it| it.load(Ordering::Relaxed))
        {
            [false, false] => *reach.lock().unwrap_or_else(PoisonError::into_inner),
            _ => [Reach::NoNode; 2],
        };
        let is_leaving = self.standing.is_leaving.load(Ordering::Relaxed);
        Rank { is_leaving, reach, sure_reach, is_held_down: !self.hold_down.is_over() }
    }
}

pub(super) fn answer(socket: &UdpSocket, common: &Common) -> anyhow::Result<Infallible> {
    let standing = &common.standing;
    loop {
        match shortage::outlast(|| Asked::receive(socket)) {
            Ok(Some(asked)) if standing.pulses.iter().all(|pulse| pulse.is_within(STUCK)) => {
                standing.asked.note(now());
                if asked.says_bfd_is_down(socket) {
                    standing.lacks_bfd.note(now());
                }
                let rank = common.rank();
                if let Some(offer) = &*standing.offer.lock().unwrap_or_else(PoisonError::into_inner) {
                    asked.answer(socket, rank, offer);
                }
            }
            Ok(Some(_)) => {}
            Ok(None) => _ = common.rejected_checks.fetch_add(1, Ordering::Relaxed),
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error.into()),
        }
    }
}
