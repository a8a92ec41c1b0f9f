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
//! sites/SITE/                     the same for another cluster, whose standby this is: see `sites`
//! ```
//!
//! A file gets its name only once it is whole and on the disk, and a point only after all that it needs. Nothing else
//! is kept, so the daemon may end at any moment.
//!
//! From the bottom up: [`timeline`] decides, from the files' names alone. [`history`] writes, [`reading`] loads and
//! checks, and [`expiry`] deletes. A [`keeper`] does those for one name, as its [`duties`] say, and [`api`] answers
//! operators. [`sites`] has all of that again for each other cluster, and [`takeovers`] goes on from their copies.

#![forbid(unsafe_code)]

mod api;
mod breaks;
mod clock;
mod duties;
mod entry;
mod expiry;
mod history;
mod keeper;
mod reading;
#[cfg(test)]
mod release_4;
mod shared;
mod sites;
mod takeovers;
#[cfg(test)]
mod tests;
mod timeline;
mod titles;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use control::client::Cluster;
use control::home::{ClusterConfig, Home};
use control::https;
use vault::{Key, SealedFiles};
use wire::Credentials;

use crate::keeper::Keepers;
use crate::shared::Shared;
use crate::sites::Sites;

pub async fn run(
    (home, data): (&Home, &Path),
    key: Option<&Key>,
    (cluster, credentials): (ClusterConfig, Credentials),
    listen: SocketAddr,
) -> Result<Infallible> {
    let files = SealedFiles::open_or_create(data, key)?;
    let listener = https::bind(listen).await?;
    credentials.follow_renewals(home.credentials_folder(), || {})?;
    let shared = Arc::new(Shared::new(files));
    shared.set_cluster(Cluster::of_archive(home, cluster, credentials.clone()));
    let keepers = Keepers::of_folder(shared.clone())?;
    let sites = Arc::new(Sites::open(shared.clone(), home, key.cloned(), listen)?);
    let routes = api::routes(shared.clone(), keepers.clone(), sites.clone());
    tokio::select! {
        outcome = duties::follow(&shared, &keepers, duties::To::Own(&sites), listen) => outcome,
        never = https::serve(listener, &credentials, routes) => Ok(never),
    }
}
