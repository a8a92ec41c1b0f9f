//! Requests that are sent together with a reset. Nobody acknowledges one, and its client can't be asked about it.
//!
//! No fault of a node may lose one. Nor may a frozen gateway, unless another's request went in that may be much newer.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use state::{Journey, Moment};

use crate::Failure;
use crate::clients::Manner;
use crate::edge::GATEWAYS;
use crate::old_bytes::BACKUPS_PAUSED;
use crate::requests::{APART, RequestId};
use crate::scenario::{LOOK, STALL_LIMIT};
use crate::world::World;

/// A gateway's dates are off by less than this.
const ROUGHNESS: Duration = Journey::LOOK_EVERY.saturating_mul(3);

/// When each gateway was frozen.
pub type Freezes = [Option<Range<Moment>>; GATEWAYS];

impl World {
    /// For any mix, while the service is protected.
    pub fn lose_no_last_request(&mut self) -> Result<(), Failure> {
        let parting = self.clients.len();
        self.add_client(Manner::Parting, LOOK);
        self.run_for(3 * LOOK)?;
        self.last_requests.clear();
        let (name, faults) = self.plan_for_node();
        self.trace(format_args!("LAST REQUESTS, {name}"));
        self.play_out(faults)?;
        self.clients[parting].is_quiet = true;
        let last_requests = std::mem::take(&mut self.last_requests);
        // They count as carried out once a client has seen a later epoch.
        let limit = self.now + 3 * STALL_LIMIT;
        while self.now < limit
            && last_requests.last().is_some_and(|last| !self.oracle.carried_out().any(|it| it == *last))
        {
            self.run_for(LOOK)?;
        }
        self.check_last_requests(&last_requests, &Freezes::default(), name)?;
        self.run_for(LOOK)?;
        self.dismiss_client(parting);
        Ok(())
    }

    /// The faults have ended, and all that will ever be carried out of these has been.
    pub fn check_last_requests(
        &mut self,
        last_requests: &[RequestId],
        freezes: &Freezes,
        cause: &str,
    ) -> Result<(), Failure> {
        let carried_out = BTreeSet::from_iter(self.oracle.carried_out());
        for &request in last_requests {
            let Some((gateway, came)) = self.requests.copies(request).next() else { continue };
            // The packets of the next moments may have lain in its card.
            let freeze = freezes[gateway].as_ref().filter(|it| came < it.end + APART);
            if carried_out.contains(&request) {
                self.summary.last_requests += 1;
                self.summary.frozen_last_requests += u64::from(freeze.is_some_and(|it| it.contains(&came)));
                continue;
            }
            let inputs = || {
                let copies = carried_out.iter().flat_map(|it| self.requests.copies(*it));
                copies.chain(self.requests.beginnings.iter().copied())
            };
            let is_excused = freeze.is_some_and(|freeze| {
                let earliest = came.min(freeze.start);
                let may_be_newer = |(other, came): (usize, Moment)| {
                    let thaw = freezes[other].as_ref().filter(|it| came < it.end + APART).map(|it| it.end);
                    let latest = came.max(thaw.unwrap_or(came)) + self.network.distances[other];
                    other != gateway
                        && latest + ROUGHNESS > earliest + APART
                        && came < self.calm_at + 5 * APART
                };
                freeze.end + ROUGHNESS + self.network.distances[gateway] > earliest + Journey::STALE_AFTER
                    || inputs().any(may_be_newer)
            });
            // A gateway whose way leads through a backup is cut off while that stands still.
            let is_much_newer = |(other, its): (usize, Moment)| {
                other != gateway && its + self.network.distances[other] + ROUGHNESS > came + APART
            };
            let was_cut_off = cause == BACKUPS_PAUSED
                && self.requests.was_relayed(request)
                && inputs().any(|it| is_much_newer(it) && it.1 < self.calm_at);
            if !is_excused && !was_cut_off && !self.requests.was_passed_by_reset(request) {
                self.await_last_request(request, cause)?;
            }
        }
        Ok(())
    }

    /// It counts as carried out only once a client has seen a later epoch, which may still be on its way.
    fn await_last_request(&mut self, request: RequestId, cause: &str) -> Result<(), Failure> {
        let limit = self.now + STALL_LIMIT;
        while !self.oracle.carried_out().any(|it| it == request) {
            if self.now >= limit {
                return Err(self.failure(&format!("last request {} was lost after {cause}", request.0)));
            }
            self.run_for(LOOK)?;
        }
        Ok(())
    }
}
