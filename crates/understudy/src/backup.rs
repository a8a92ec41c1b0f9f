//! `understudy backup`

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use control::api::{LastBackup, Network};
use control::client::Cluster;
use control::fleet::{Fleet, Scope};
use control::home::Home;
use control::time::Time;
use futures::{StreamExt, stream};
use tokio::task::spawn_blocking;
use tokio::time::{Duration, Instant, sleep};
use vault::{Key, Saved, Vault};
use wire::{NodeId, ServiceName};

use crate::lineage;
use crate::operator::with_cluster;
use crate::retention::superfluous;

/// For so long after a service's first failure, it is tried again. That outlasts a failover.
const RETRY_FOR: Duration = Duration::from_secs(15);
const USUAL_SKEW: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Save services in a folder, storing only what it lacks
#[derive(clap::Args)]
#[command(after_help = "\
Each is saved as it was at one instant after the command began: memory, processes, files, address and options.
Clients don't wait. Without --key, whoever can read the folder has all of the programs' secrets.

Examples:
  understudy backup kv --to /mnt/backups
  understudy backup --all --to /mnt/backups --key backups.key --every 1h --keep 48")]
pub struct Arguments {
    #[command(flatten)]
    services: Services,
    /// It is made if need be
    #[arg(long, value_name = "FOLDER")]
    to: PathBuf,
    /// Encrypt with the passphrase or random bytes in this file. Nothing can be restored without it
    // Keeps the programs' secrets from whoever can read the folder. Off because a lost key loses every backup.
    // Turn it on if you have a safe place for the key. See journal/decisions/backups.md.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Go on until interrupted, and begin again this often
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    every: Option<Duration>,
    /// Once a service is saved, delete all but the latest so many backups that this cluster has made of it, and the last in which it ran [default: keep all]
    #[arg(long, value_name = "N")]
    keep: Option<NonZeroUsize>,
    /// How many services to save at once
    #[arg(long, value_name = "COUNT", default_value = "4")]
    parallel: NonZeroUsize,
}

#[derive(clap::Args)]
pub struct Services {
    /// The services
    #[arg(value_name = "NAME", required_unless_present = "all")]
    pub names: Vec<ServiceName>,
    /// Every service that there is at the time
    #[arg(long, conflicts_with = "names")]
    pub all: bool,
}

fn parse_interval(text: &str) -> Result<Duration, &'static str> {
    let interval = humantime::parse_duration(text).ok().filter(|it| !it.is_zero());
    interval.ok_or("give the time between backups, such as 15m or 1h")
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let key = arguments.key.as_deref().map(Key::read).transpose()?;
    with_cluster(home, async |cluster| {
        let fleet = cluster.fleet(Scope::All).await?;
        if let Some(name) = arguments.services.names.iter().find(|name| fleet.service_named(**name).is_none())
        {
            bail!("there is no service named {name}: `understudy status` lists them");
        }
        let mut vault = Ok(Vault::open_or_create(&arguments.to, key.as_ref())?);
        loop {
            let began = Instant::now();
            // The credentials may have been renewed since the last round.
            let outcome = async { Round::make(&Cluster::open(home)?, vault?, &arguments).await }.await;
            let Some(every) = arguments.every else { return outcome };
            outcome.unwrap_or_else(|error| tell!("understudy: {error:#}"));
            sleep(every.saturating_sub(began.elapsed())).await;
            // A folder that has vanished was most likely a mount, and must not be made anew on the disk beneath.
            vault = Vault::open(&arguments.to, key.as_ref());
        }
    })
}

/// One backup of each service.
struct Round<'a> {
    cluster: &'a Cluster,
    vault: Vault,
    arguments: &'a Arguments,
    networks: Vec<Network>,
}

impl Round<'_> {
    /// A service that fails keeps no other from being saved, and keeps all its earlier backups.
    async fn make(cluster: &Cluster, vault: Vault, arguments: &Arguments) -> Result<()> {
        let round = Round { cluster, vault, arguments, networks: cluster.networks().await? };
        let mut names = BTreeSet::from_iter(arguments.services.names.iter().copied());
        if arguments.services.all {
            names = names_in(&cluster.fleet(Scope::All).await?);
            round.note_removals(&names).await?;
        }
        if names.is_empty() {
            say!("There is no service to back up.");
        }
        let saves =
            stream::iter(&names).map(|name| round.save(*name)).buffer_unordered(arguments.parallel.get());
        let failures = saves.filter_map(async |outcome| outcome.err()).collect().await;
        let noted = round.vault.note_latest();
        let swept = arguments.keep.map(|_| round.vault.sweep());
        fail_for(failures, names.len(), "backed up").and(noted)?;
        if swept.transpose().context("the backups are made, but the room of older ones is not freed")?
            == Some(false)
        {
            tell!(
                "note: another command is using the folder, so the next backup frees the room of older ones"
            );
        }
        Ok(())
    }

    async fn save(&self, name: ServiceName) -> Result<()> {
        let mut first_failure = None;
        let (node, Saved { time: saved, dated, size, stored }) = loop {
            match self.try_to_save(name).await {
                Ok(saved) => break saved,
                Err(_) if self.arguments.services.all && self.has_gone(name).await => return Ok(()),
                Err(error) if first_failure.get_or_insert_with(Instant::now).elapsed() > RETRY_FOR => {
                    return Err(error.context(format!("can't back up {name}")));
                }
                Err(_) => sleep(RETRY_AFTER).await,
            }
        };
        let (time, size, stored) = (Time::from(dated), ByteSize(size), ByteSize(stored));
        say!("{name} is backed up as of {time} ({size} from {node}, {stored} stored)");
        if saved > dated + USUAL_SKEW {
            tell!(
                "warning: an earlier backup of {name} is dated {}: one of the two clocks is wrong",
                Time::from(saved)
            );
        }
        if let Some(keep) = self.arguments.keep {
            self.prune(name, saved, keep.get()).await?;
        }
        if let Err(error) =
            self.cluster.note_backup(name, LastBackup { time, every: self.arguments.every }).await
        {
            tell!("warning: the metrics won't show this backup of {name}: {error:#}");
        }
        Ok(())
    }

    /// One that can't be read may be anyone's, and stays.
    async fn prune(&self, name: ServiceName, saved: SystemTime, keep: usize) -> Result<()> {
        let all = lineage::readable(&self.vault, name)?;
        let ids = Vec::from_iter(BTreeSet::from_iter(all.iter().map(|(_, it)| it.id)));
        // Without that word fewer go.
        let removed = self.cluster.removed_among(&ids).await.unwrap_or_default();
        superfluous(all, (self.cluster.id(), &removed), saved, keep)
            .into_iter()
            .try_for_each(|time| self.vault.forget(name, time))
    }

    async fn try_to_save(&self, name: ServiceName) -> Result<(NodeId, Saved)> {
        // A long grace must not keep the other services from their next round.
        if self.arguments.every.is_none() {
            self.cluster.await_revision(name).await?;
        }
        let (particulars, node, mut export) = self.cluster.open_backup(name, &self.networks).await?;
        let vault = self.vault.clone();
        Ok((node, spawn_blocking(move || vault.save(name, particulars, &mut export)).await??))
    }

    async fn has_gone(&self, name: ServiceName) -> bool {
        self.cluster.fleet(Scope::Service(name)).await.is_ok_and(|fleet| !names_in(&fleet).contains(&name))
    }

    /// So that `restore --all` leaves them out. That a cluster lacks a service is not enough: it may be a new one.
    async fn note_removals(&self, present: &BTreeSet<ServiceName>) -> Result<()> {
        let mut absent = BTreeMap::new();
        for name in self.vault.services()?.into_iter().filter(|name| !present.contains(name)) {
            let all = lineage::readable(&self.vault, name)?;
            let may_be_own = |(_, it): &&lineage::Listed| it.cluster.is_none_or(|it| it == self.cluster.id());
            if let Some((time, latest)) = all.iter().rfind(may_be_own)
                && self.vault.removal_after(name, latest.id, *time)?.is_none()
            {
                absent.insert(latest.id, name);
            }
        }
        let removed = self.cluster.removed_among(&Vec::from_iter(absent.keys().copied())).await?;
        absent.retain(|id, _| removed.contains(id));
        absent.into_iter().try_for_each(|(id, name)| self.vault.note_removal(name, id))
    }
}

/// All that have anything to save. One that etcd has lost can't be saved, which must not pass in silence.
fn names_in(fleet: &Fleet) -> BTreeSet<ServiceName> {
    let listed = fleet.services.values().filter(|it| !it.is_pending() && it.history.remove_by.is_none());
    listed.map(|it| it.name).chain(fleet.unrecorded().flatten().map(|(_, held)| held.name)).collect()
}

/// Tells of each of the `failures` among so many services, if there are any.
pub fn fail_for(mut failures: Vec<anyhow::Error>, among: usize, done: &str) -> Result<()> {
    if failures.len() <= 1 {
        return failures.pop().map_or(Ok(()), Err);
    }
    failures.iter().for_each(|error| tell!("understudy: {error:#}"));
    bail!("{} of {among} services are not {done}", failures.len())
}
