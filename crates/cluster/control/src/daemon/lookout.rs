//! Whether a suspended service's majority lives on out of the control plane's reach, and within a gateway's.
//!
//! This only spares its clients a recovery. That two histories never answer rests on the fence.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use model::RecordState;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use wire::traffic::LONGEST_LEASE;
use wire::{NodeId, ServiceId};

use crate::fleet::{Fleet, Service};
use crate::home::second_port;
use crate::https::Connection;
use crate::time::POLL;

/// How long each gateway must have looked in vain. A majority may only be paused, or between two primaries.
pub const SEARCH: Duration = Duration::from_secs(30);
/// A majority that takes longer than a lease to answer lets nothing out, and it gets as long again to elect a primary.
const GLANCE: Duration = LONGEST_LEASE.saturating_add(POLL).saturating_mul(2);

/// Of several gateways' findings, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Majority {
    Gone,
    Unknown,
    Heard,
}

/// A search for each suspension, known by its generation, at each gateway. One ends when it is dropped.
#[derive(Default)]
pub struct Lookout(BTreeMap<(ServiceId, u64, SocketAddr), watch::Receiver<Majority>>);

impl Lookout {
    pub fn observe(&mut self, fleet: &Fleet) {
        let mut before = std::mem::take(&mut self.0);
        let suspended = fleet.services.values().filter(|it| it.state() == RecordState::Suspended);
        for service in suspended.filter(|it| !unheard_holders(fleet, it).is_empty()) {
            for &gateway in fleet.gateways.values() {
                let key = (service.id, service.placement.generation, gateway);
                let begin = || {
                    let (finding, found) = watch::channel(Majority::Unknown);
                    tokio::spawn(search(gateway, service.id, finding));
                    found
                };
                self.0.insert(key, before.remove(&key).unwrap_or_else(begin));
            }
        }
    }

    pub fn finding(&self, service: ServiceId) -> Majority {
        let searches = self.0.iter().filter(|((id, ..), _)| *id == service);
        searches.map(|(_, found)| *found.borrow()).max().unwrap_or(Majority::Gone)
    }
}

/// Those that are out of touch, unless the others have most of the copies, or a restore is to replace it anyway.
pub fn unheard_holders(fleet: &Fleet, service: &Service) -> Vec<NodeId> {
    let health = fleet.health(service);
    let has_copy = |node| health.of(node).and_then(|it| it.stopped?.copy).is_some_and(|it| !it.was_set_aside);
    let may_matter = service.history.restore.is_none() && !service.placement.members.are_most(has_copy);
    service.holders().filter(|node| may_matter && !fleet.is_alive(*node)).collect()
}

/// Time counts only by a gateway's own answers, so one that stands still or is away lengthens the search.
async fn search(gateway: SocketAddr, service: ServiceId, finding: watch::Sender<Majority>) {
    let (mut connection, mut left) = (None, SEARCH);
    while !finding.is_closed() {
        let asked = Instant::now();
        left = match timeout(GLANCE, hears_majority(&mut connection, gateway, service)).await {
            Ok(Some(true)) => return finding.send_modify(|it| *it = Majority::Heard),
            Ok(Some(false)) => left.saturating_sub(POLL + asked.elapsed().min(LONGEST_LEASE / 2)),
            Ok(None) | Err(_) => left.max(GLANCE),
        };
        finding.send_replace(if left.is_zero() { Majority::Gone } else { Majority::Unknown });
        sleep(POLL).await;
    }
}

/// A first, short look, before clients are made to wait. It goes by the last answer: the first may be of a lease from
/// before the fault.
pub async fn is_serving(gateway: SocketAddr, service: ServiceId) -> bool {
    let (mut connection, mut latest) = (None, false);
    let keep_asking = async {
        while let Some(answer) = hears_majority(&mut connection, gateway, service).await {
            latest = answer;
            sleep(POLL).await;
        }
    };
    let _ = timeout(GLANCE, keep_asking).await;
    latest
}

/// A gateway closes each connection after a few seconds, which says nothing.
async fn hears_majority(
    kept: &mut Option<Connection>,
    gateway: SocketAddr,
    service: ServiceId,
) -> Option<bool> {
    let path = format!("/leases/{service}");
    if let Some(mut connection) = kept.take()
        && let Ok(answer) = connection.get(&path).await
    {
        *kept = Some(connection);
        return Some(answer);
    }
    let mut connection = Connection::open_plain(second_port(gateway)).await.ok()?;
    let answer = connection.get(&path).await.ok()?;
    *kept = Some(connection);
    Some(answer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_ends_at_a_gateway_that_is_far_away() {
        let found = crate::block_on(async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
            let mut gateway = listener.local_addr()?;
            gateway.set_port(gateway.port() - 1);
            let answer = async || {
                sleep(2 * POLL).await;
                axum::Json(false)
            };
            let routes = axum::Router::new().route("/leases/{id}", axum::routing::get(answer));
            let (finding, mut found) = watch::channel(Majority::Unknown);
            tokio::spawn(crate::https::serve_openly(listener, routes));
            tokio::spawn(search(gateway, ServiceId(1), finding));
            Ok(*timeout(4 * SEARCH, found.wait_for(|it| *it != Majority::Unknown)).await??)
        });
        assert_eq!(found.unwrap(), Majority::Gone);
    }
}
