//! The election, and the loop that the winner runs: look at the fleet, write what should change.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::{sleep, timeout};
use wire::{Credentials, signers_certificate};

use super::revisions;
use super::view::{Mirror, View};
use crate::fleet::{Fleet, Service};
use crate::placement::{Timeouts, Timers, reconcile};
use crate::store::{self, keys};

/// Lets the reports of one event gather, and bounds the controller's share of a core.
const BETWEEN_PASSES: Duration = Duration::from_millis(50);
/// How often the timers are looked at when nothing changes. A pass that decides nothing writes nothing.
const TICK: Duration = Duration::from_secs(1);

pub async fn stand(view: &View, name: &str, timeouts: Timeouts) -> Result<Infallible> {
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
        while is_elected(&mirror.borrow_and_update()) {
            let decided = view.change(Some(session.holds(keys::CONTROLLER)), |mirror, changes| {
                timers.observe(&mirror.fleet, Instant::now());
                // One at a time: a spec is deleted by whichever of its services goes last.
                let mut all = mirror.fleet.services.values();
                if let Some(service) =
                    all.find(|it| is_elected(mirror) && revisions::may_go(&mirror.fleet, it))
                {
                    changes.remove_service(&mirror.fleet, service);
                    return Ok(Vec::new());
                }
                // A generation that the nodes have used already would hide that they are ahead.
                let may_place = is_elected(mirror) && !mirror.may_show_a_backup();
                let mut services = if may_place { reconcile(&mirror.fleet, &timers) } else { Vec::new() };
                services.retain(|service| !mirror.awaits_answers_on(service.id));
                services.iter().for_each(|service| changes.put_service(&mirror.fleet, service));
                // Its generation stays, since nothing moves.
                for service in due_a_signature(&mirror.fleet, &view.credentials)
                    .filter(|it| is_elected(mirror) && services.iter().all(|new| new.id != it.id))
                {
                    changes.put_service(&mirror.fleet, service);
                }
                Ok(services)
            });
            for service in decided.await? {
                let placement = service.placement;
                tracing::info!(service = %service.name, ?placement.members, ?placement.leaving, ?placement.hand_to, "placed");
            }
            sleep(BETWEEN_PASSES).await;
            timeout(TICK, mirror.changed()).await.unwrap_or(Ok(()))?;
        }
    }
}

/// Records from before placements were signed, and those whose signer has since been renewed.
fn due_a_signature<'a>(fleet: &'a Fleet, own: &'a Credentials) -> impl Iterator<Item = &'a Service> {
    let mut verdicts = BTreeMap::new();
    fleet.services.values().filter(move |service| {
        signers_certificate(service.placement.signature.as_ref())
            .is_none_or(|signer| *verdicts.entry(signer).or_insert_with(|| own.outlasts(signer)))
    })
}
