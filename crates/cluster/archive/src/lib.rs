//! `understudy archive`: keeps a running history of services. It has no vote, and no service ever waits for it.
//!
//! Every few seconds it asks a backup of each service for a *point*. The first is a *base*, with the whole state, and
//! each later one a *step*, with the lines that have changed. Now and then it *folds* the steps into a new base.
//!
//! ```text
//! format                          as in a folder of backups
//! histories/NAME/TIME.LAG.ID.KIND a point or a mark of the service with that id: see `entry`
//! histories/NAME/blobs/HASH       the base files and specs that its points need
//! incoming/                       what is being written
//! ```
//!
//! A file gets its name only once it is whole and on the disk, and a point only after all that it needs. Nothing else
//! is kept, so the daemon may end at any moment.
//!
//! From the bottom up: [`timeline`] decides, from the files' names alone. [`history`] writes, [`reading`] loads and
//! checks, and [`expiry`] deletes. A [`keeper`] does those for one name, and [`api`] answers operators.

#![forbid(unsafe_code)]

mod api;
mod clock;
mod entry;
mod expiry;
mod history;
mod keeper;
mod reading;
mod shared;
#[cfg(test)]
mod tests;
mod timeline;
pub mod titles;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use control::archiving::Report;
use control::client::Cluster;
use control::fleet::archives::Behind;
use control::home::{ClusterConfig, Home};
use control::https;
use control::time::stretched;
use vault::{Key, SealedFiles};
use wire::Credentials;

use crate::keeper::Keepers;
use crate::shared::Shared;

const REPORT_EVERY: Duration = Duration::from_millis(500);

pub async fn run(
    (home, data): (&Home, &Path),
    key: Option<&Key>,
    (cluster, credentials): (ClusterConfig, Credentials),
    listen: SocketAddr,
) -> Result<Infallible> {
    let files = SealedFiles::open_or_create(data, key)?;
    let listener = https::bind(listen).await?;
    credentials.follow_renewals(home.credentials_folder(), || {})?;
    let shared = Arc::new(Shared::new(files, Cluster::of_archive(home, cluster, credentials.clone())));
    let keepers = Keepers::new(shared.clone());
    history::names_in(&shared.files)?.into_iter().try_for_each(|name| keepers.start(name))?;
    tokio::select! {
        outcome = follow_duties(&shared, &keepers, listen) => outcome,
        never = https::serve(listener, &credentials, api::routes(shared.clone(), keepers.clone())) => Ok(never),
    }
}

/// While no control daemon answers, the last duties stand.
async fn follow_duties(shared: &Shared, keepers: &Keepers, address: SocketAddr) -> Result<Infallible> {
    let (mut was_answered, mut did_agree) = (true, true);
    loop {
        let (duties, mut behind, mut open) = (shared.duties(), Behind::new(), BTreeSet::new());
        for standing in keepers.standings() {
            standing
                .trouble
                .into_iter()
                .for_each(|(service, why)| _ = behind.entry(why).or_default().insert(service));
            open.extend(standing.open.into_iter().filter(|id| !duties.fleet.services.contains_key(id)));
        }
        let outcome =
            shared.cluster.report_archive(&Report { address, behind, open: Vec::from_iter(open) }).await;
        let is_news = std::mem::replace(&mut was_answered, outcome.is_ok());
        match outcome {
            Ok(duties) => {
                let names = Vec::from_iter(duties.fleet.services.values().map(|it| it.name));
                let agree = shared.compare_clock(duties.time);
                if std::mem::replace(&mut did_agree, agree) && !agree {
                    tracing::warn!("this machine's clock is far from the control daemon's, {}", duties.time);
                }
                shared.set_duties(duties);
                names.into_iter().try_for_each(|name| keepers.start(name))?;
            }
            Err(error) if shared.cluster.is_revoked_by(&error) => return Err(error),
            Err(error) if is_news => tracing::warn!("going on with the services that are known: {error:#}"),
            Err(_) => {}
        }
        tokio::time::sleep(stretched(REPORT_EVERY, 8 * duties.fleet.services.len()).min(10 * REPORT_EVERY))
            .await;
    }
}
