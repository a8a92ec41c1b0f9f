//! The election, and the loop that the winner runs: look at the fleet, write what should change.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use model::RecordState;
use tokio::time::{sleep, timeout};
use wire::{Credentials, signers_certificate};

use super::changes::Changes;
use super::founding::{self, Attempts};
use super::lookout::Lookout;
use super::mirror::Mirror;
use super::missed::Inquiries;
use super::recovery;
use super::view::View;
use crate::fleet::{Fleet, Service};
use crate::placement::{MOST_CHANGES, Planner, Timeouts, Timers, reconcile, review_maintenance};
use crate::store::{self, keys};
use crate::time::{Time, stretched};

/// Lets the reports of one event gather, and bounds the controller's share of a core.
const BETWEEN_PASSES: Duration = Duration::from_millis(50);
/// How often the timers are looked at when nothing changes. A pass that decides nothing writes nothing.
const TICK: Duration = Duration::from_secs(1);
/// In one pass. Each may look through all services for another with its spec.
const MOST_REMOVALS: usize = 100;

pub async fn stand(view: &Arc<View>, name: &str, timeouts: Timeouts) -> Result<Infallible> {
    let (session, mut mirror) = (&view.session, view.mirror.clone());
    let is_elected = |mirror: &Mirror| mirror.controllers_lease == Some(session.lease());
    loop {
        if mirror.borrow_and_update().controllers_lease.is_none() {
            let claim = session.put_while_alive(keys::CONTROLLER, &name);
            session.transact(vec![store::unchanged(keys::CONTROLLER, 0)], vec![claim]).await?;
        }
        if !is_elected(&mirror.borrow()) {
            mirror.changed().await?;
            continue;
        }

        tracing::info!("elected controller");
        let mut timers = Timers::new(timeouts, Instant::now());
        let (mut attempts, mut lookout) = (Attempts::default(), Lookout::default());
        let mut inquiries = Inquiries::new(view.clone());
        while is_elected(&mirror.borrow_and_update()) {
            let decided = view.change(Some(session.holds(keys::CONTROLLER)), |mirror, changes| {
                Ok(match is_elected(mirror) {
                    true => {
                        let memory = (&mut timers, &mut attempts, &mut lookout, &mut inquiries);
                        decide(mirror, memory, &view.credentials, changes)
                    }
                    false => Vec::new(),
                })
            });
            let placed = match decided.await {
                Ok(placed) => placed,
                // To connect anew would lose the timers, and call the roll of all nodes.
                Err(failure) => {
                    view.keep_up().await?;
                    tracing::warn!("a pass has failed, and is repeated: {failure:#}");
                    sleep(TICK).await;
                    continue;
                }
            };
            for service in placed {
                let placement = service.placement;
                tracing::info!(service = %service.name, ?placement.members, ?placement.leaving, ?placement.hand_to, ?service.stand_in, "placed");
            }
            let services = mirror.borrow().fleet.services.len();
            sleep(stretched(BETWEEN_PASSES, services)).await;
            timeout(TICK, mirror.changed()).await.unwrap_or(Ok(()))?;
        }
    }
}

/// One pass. Returns the services whose placements change.
fn decide(
    mirror @ Mirror { fleet, .. }: &Mirror,
    (timers, attempts, lookout, inquiries): (&mut Timers, &mut Attempts, &mut Lookout, &mut Inquiries),
    own: &Credentials,
    changes: &mut Changes,
) -> Vec<Service> {
    timers.observe(fleet, Instant::now());
    let ended = Vec::from_iter(
        fleet.services.values().filter(|it| timers.countdowns.may_go(fleet, it)).take(MOST_REMOVALS),
    );
    if !ended.is_empty() {
        ended.into_iter().for_each(|service| changes.remove_service(fleet, service));
        return Vec::new();
    }
    if super::titles::review(mirror, own, changes) {
        return Vec::new();
    }
    attempts.observe(fleet);
    lookout.observe(fleet);
    inquiries.observe(fleet);
    found_and_recover(mirror, attempts, lookout, inquiries, changes);
    mirror.spent_keys().iter().for_each(|key| changes.delete(key));
    for (node, maintenance) in review_maintenance(fleet, timers, Time::now()) {
        changes.set_maintenance(node, maintenance);
    }
    let mut placed = reconcile(fleet, timers);
    // A generation that the nodes have used already would hide that they are ahead.
    placed.retain(|service| !mirror.awaits_answers_on(service.id));
    placed.extend(super::reclaiming::outbidding(mirror));
    placed.truncate(MOST_CHANGES);
    // Their generations stay, since nothing moves.
    let unsigned = due_a_signature(fleet, own).filter(|it| placed.iter().all(|new| new.id != it.id));
    placed.iter().chain(unsigned).take(MOST_CHANGES).for_each(|service| changes.put_service(fleet, service));
    placed
}

/// Takes the next step for each service that is not live, unless etcd may be behind on it.
fn found_and_recover(
    mirror: &Mirror,
    attempts: &Attempts,
    lookout: &Lookout,
    inquiries: &mut Inquiries,
    changes: &mut Changes,
) {
    let (fleet, mut planner) = (&mirror.fleet, None);
    let unfinished = fleet.services.values().filter(|it| it.state() != RecordState::Live);
    for service in unfinished.filter(|it| !fleet.is_behind_on(it.id) && !mirror.awaits_answers_on(it.id)) {
        let planner = planner.get_or_insert_with(|| Planner::new(fleet));
        if recovery::is_orphan(fleet, service) {
            changes.remove_service(fleet, service);
        } else if service.state() == RecordState::Suspended {
            let majority = lookout.finding(service.id);
            recovery::advance(mirror, service, attempts, majority, inquiries, planner, changes);
        } else if service.predecessor().is_none() {
            founding::advance(mirror, service, attempts, planner, changes);
        }
    }
}

/// Records that release 0.1 signed, and those whose signer has since been renewed.
fn due_a_signature<'a>(fleet: &'a Fleet, own: &'a Credentials) -> impl Iterator<Item = &'a Service> {
    let mut verdicts = BTreeMap::new();
    fleet.services.values().filter(|it| it.state() == RecordState::Live).filter(move |service| {
        !wire::covers_whole_record(service.placement.signature.as_ref())
            || signers_certificate(service.placement.signature.as_ref())
                .is_none_or(|signer| *verdicts.entry(signer).or_insert_with(|| own.outlasts(signer)))
    })
}
