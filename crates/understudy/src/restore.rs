//! `understudy restore`

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use control::api::{LastBackup, Restoration};
use control::client::{Cluster, Import, POLL, Particulars};
use control::fleet::{Fleet, Scope};
use control::home::Home;
use control::time::Time;
use futures::{StreamExt, TryStreamExt, stream};
use image::BlobStore;
use ipnet::Ipv4Net;
use model::RecordState;
use tokio::task::spawn_blocking;
use tokio::time::{Duration, Instant, sleep};
use vault::{Key, Vault};
use wire::ServiceName;

use crate::backup::{Services, fail_for};
use crate::operator::{parse_time, with_cluster};
use crate::program::scratch_blobs;
use crate::system_files::{settle_import, warn_of_lost_files};

const CHECKS_AT_ONCE: usize = 8;
/// The clients of each wait until its backup has been uploaded.
const REPLACED_AT_ONCE: usize = 16;
/// By then the controller has finished or undone what an interrupted command had begun.
const TIME_TO_SETTLE: Duration = Duration::from_secs(20);

/// Bring services back from a folder of backups, with their names, addresses and options
#[derive(clap::Args)]
#[command(after_help = "\
Each program goes on from the instant of its backup, with none of its connections. All backups are read and checked
before anything changes.

Examples:
  understudy restore --all --from /mnt/backups --key backups.key
  understudy restore kv --from /mnt/backups --list
  understudy restore kv --from /mnt/backups --at 2h --accept-loss")]
#[command(mut_arg("all", |all| {
    all.help("Every service in the folder, but for those that `backup --all` had found removed by then")
}))]
pub struct Arguments {
    #[command(flatten)]
    services: Services,
    #[arg(long, value_name = "FOLDER")]
    from: PathBuf,
    /// The file that `backup` was given
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Take the last backup at or before this time, such as 2030-01-31T12:00:00Z, or 2h for so long ago [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<Time>,
    /// Replace services that exist. All that they have answered since their backups is forgotten, and connections are reset
    // Goes back in place, with no moment at which the name or address is free. Off because it gives up answers. Turn it
    // on if the present state is spoiled or lost. See journal/backups.md.
    #[arg(long)]
    accept_loss: bool,
    /// Go on with the system files that this cluster's machines have now, but for those that a program has opened
    // Lets a service go on where its system files are missing. Off because the program may then mix old and
    // new libraries. Turn it on if the command is refused for such a file. See journal/one-tree.md.
    #[arg(long)]
    refresh_system: bool,
    /// Print the time of each of their backups, and change nothing
    #[arg(long, conflicts_with_all = ["at", "accept_loss", "refresh_system"])]
    list: bool,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let key = arguments.key.as_deref().map(Key::read).transpose()?;
    let vault = Vault::open(&arguments.from, key.as_ref())?;
    let names = if arguments.services.all { vault.services()? } else { arguments.services.names.clone() };
    if arguments.list {
        let mut rows = Vec::new();
        for name in names {
            rows.extend(
                vault
                    .times(name)?
                    .into_iter()
                    .map(|it| [name.to_string(), Time::from(vault.date_of(name, it)).to_string()]),
            );
        }
        return crate::operator::print_table(["NAME", "TIME"], rows);
    }
    let (chosen, (blobs, _folder)) = (choose(&vault, names, &arguments)?, scratch_blobs()?);
    with_cluster(home, async |cluster| {
        let prepared = prepare(cluster, &vault, chosen, &arguments, &blobs).await;
        let (imports, networks) = prepared.context("nothing is restored")?;
        for network in networks {
            cluster.add_network(network).await?;
            println!("services may have addresses in {network}");
        }
        let refreshed = Vec::from_iter(imports.iter().map(|it| it.name).filter(|_| arguments.refresh_system));
        let started = start(cluster, imports, &blobs).await;
        stream::iter(refreshed)
            .for_each_concurrent(CHECKS_AT_ONCE, |name| warn_of_lost_files(cluster, name))
            .await;
        started
    })
}

fn choose(
    vault: &Vault,
    names: Vec<ServiceName>,
    arguments: &Arguments,
) -> Result<BTreeMap<ServiceName, Time>> {
    let (mut chosen, folder) = (BTreeMap::new(), arguments.from.display());
    let is_early_enough = |time: &Time| arguments.at.is_none_or(|at| *time <= at);
    vault.require_latest(|name, time| {
        (arguments.services.all || names.contains(&name)) && is_early_enough(&time.into())
    })?;
    for name in names {
        let times = Vec::from_iter(vault.times(name)?.into_iter().map(Time::from));
        let first = times
            .first()
            .with_context(|| format!("{folder} has no backup of {name}: --all --list shows what it has"))?;
        let date = |time: Time| arguments.at.map_or(time, |_| vault.date_of(name, time.into()).into());
        let dated = times.iter().map(|time| (date(*time), *time));
        let Some((_, time)) = dated.filter(|(date, _)| is_early_enough(date)).max() else {
            ensure!(
                arguments.services.all,
                "{folder} has no backup of {name} from that early: its first is of {first}"
            );
            eprintln!("note: {name} is left out, since its first backup is of {first}");
            continue;
        };
        match vault
            .removal_after(name, time.into())?
            .map(Time::from)
            .filter(|it| arguments.services.all && is_early_enough(it))
        {
            Some(removal) => {
                eprintln!("note: {name} is left out unless you name it, since it was removed by {removal}")
            }
            None => _ = chosen.insert(name, time),
        }
    }
    ensure!(!chosen.is_empty(), "{folder} has no backup to restore: --list shows what it has");
    settle_addresses(vault, &mut chosen, arguments.services.all)?;
    Ok(chosen)
}

/// Of two services with one address, that of the earlier backup had been removed by the time of the later.
fn settle_addresses(
    vault: &Vault,
    chosen: &mut BTreeMap<ServiceName, Time>,
    may_leave_out: bool,
) -> Result<()> {
    let (mut by_date, mut holders) = (Vec::from_iter(chosen.clone()), BTreeMap::new());
    by_date.sort_by_cached_key(|&(name, time)| vault.date_of(name, time.into()));
    for (name, time) in by_date.into_iter().rev() {
        // One that can't be read is refused when it is checked.
        let Ok(Particulars { address, .. }) = vault.about(name, time.into()) else { continue };
        let later = *holders.entry(address).or_insert(name);
        if later != name {
            ensure!(
                may_leave_out,
                "nothing is restored, since {name} and {later} both have {address}: name only one"
            );
            eprintln!(
                "note: {name} is left out, since {later} has its address, {address}, in a later backup"
            );
            chosen.remove(&name);
        }
    }
    Ok(())
}

/// Refuses all that can be known to be wrong. Also gives the networks that the cluster lacks.
async fn prepare(
    cluster: &Cluster,
    vault: &Vault,
    mut chosen: BTreeMap<ServiceName, Time>,
    arguments: &Arguments,
    blobs: &BlobStore,
) -> Result<(Vec<Import>, BTreeSet<Ipv4Net>)> {
    let fleet = settled_fleet(cluster, &chosen).await?;
    if !arguments.accept_loss {
        require_no_loss(&fleet, &mut chosen)?;
    }
    let known = cluster.networks().await?;
    let check = async |(name, time): (ServiceName, Time)| {
        let (vault, store) = (vault.clone(), blobs.clone());
        let checked = spawn_blocking(move || vault.check(name, time.into(), &store)).await?;
        let (Particulars { address, network, reserve, asked_cpu, is_stopped, .. }, header, snapshot) =
            checked.with_context(|| {
                format!("can't read the backup of {name} of {time} (--at takes an earlier one)")
            })?;
        let (over, seen_cpu) =
            (fleet.service_named(name).map(|it| it.id), header.spec.program.cpu_features.clone());
        let import = Import {
            name,
            address: Some(address),
            reserve,
            header,
            length: snapshot.length,
            snapshot: Box::new(move || Ok(snapshot.read())),
            restoration: Some(Restoration { backup: time, over, asked_cpu, seen_cpu, is_stopped }),
        };
        anyhow::Ok((import, network.filter(|_| !known.iter().any(|it| it.network.contains(&address)))))
    };
    let checked: Vec<_> = stream::iter(chosen).map(check).buffered(CHECKS_AT_ONCE).try_collect().await?;
    let (mut imports, networks): (Vec<_>, Vec<_>) = checked.into_iter().unzip();
    require_same_addresses(&fleet, &imports)?;
    // Many services have one tree, and a look for its files takes seconds.
    let (began, mut found) = (std::time::Instant::now(), BTreeSet::new());
    for import in &mut imports {
        import.require_fit_for(&fleet).context(import.name)?;
        if arguments.refresh_system || found.insert(import.header.tree) {
            let settled = settle_import(
                cluster,
                &fleet,
                &mut import.header,
                arguments.refresh_system.then_some(began),
                blobs,
            );
            settled.await.context(import.name)?;
        }
    }
    // Backups of different times may have a network in different sizes.
    let networks = BTreeSet::from_iter(networks.into_iter().flatten());
    let is_widest = |it: &Ipv4Net| networks.iter().all(|other| other == it || !other.contains(it));
    Ok((imports, networks.iter().copied().filter(is_widest).collect()))
}

/// Only a successor at its address can reset the clients of a service that is replaced.
fn require_same_addresses(fleet: &Fleet, imports: &[Import]) -> Result<()> {
    let moved = imports.iter().filter_map(|Import { name, address, .. }| {
        let (present, earlier) = (fleet.service_named(*name)?.address, (*address)?);
        (present != earlier)
            .then(|| (name.to_string(), format!("{name} has {present}, and its backup {earlier}")))
    });
    let (names, differences): (Vec<_>, Vec<_>) = moved.unzip();
    ensure!(
        names.is_empty(),
        "{}. To tell the present clients, first run `understudy rm {}`",
        differences.join("; "),
        names.join(" ")
    );
    Ok(())
}

async fn settled_fleet(cluster: &Cluster, chosen: &BTreeMap<ServiceName, Time>) -> Result<Fleet> {
    let began = Instant::now();
    loop {
        let fleet = cluster.fleet(Scope::All).await?;
        match fleet
            .services
            .values()
            .find(|it| chosen.contains_key(&it.name) && it.state() != RecordState::Live)
        {
            None => return Ok(fleet),
            Some(_) if began.elapsed() < TIME_TO_SETTLE => sleep(5 * POLL).await,
            Some(it) => {
                bail!("{0} is being started, recovered or restored: see `understudy status {0}`", it.name)
            }
        }
    }
}

/// If the same command was interrupted before, those that it has restored are left as they are.
fn require_no_loss(fleet: &Fleet, chosen: &mut BTreeMap<ServiceName, Time>) -> Result<()> {
    let existing = Vec::from_iter(fleet.services.values().filter(|it| chosen.contains_key(&it.name)));
    let is_any_missing = existing.len() < chosen.len();
    let mut others =
        existing.iter().filter(|it| !is_any_missing || it.history.restored_from != Some(chosen[&it.name]));
    if let Some(first) = others.next() {
        let which = match others.count() {
            0 => format!("{} exists", first.name),
            more => format!("{} and {more} more exist", first.name),
        };
        bail!(
            "{which}. --accept-loss goes back to the backup: later answers are forgotten, and connections are reset"
        );
    }
    for service in existing {
        chosen.remove(&service.name);
        println!("{} has been restored already", service.name);
    }
    Ok(())
}

async fn start(cluster: &Cluster, imports: Vec<Import>, blobs: &BlobStore) -> Result<()> {
    let times =
        BTreeMap::from_iter(imports.iter().filter_map(|it| Some((it.name, it.restoration.as_ref()?.backup))));
    let (replacing, new): (Vec<_>, Vec<_>) =
        imports.into_iter().partition(|it| it.restoration.as_ref().is_some_and(|it| it.over.is_some()));
    let (mut failures, mut restored) = (Vec::new(), Vec::new());
    for batch in [&new[..]].into_iter().filter(|it| !it.is_empty()).chain(replacing.chunks(REPLACED_AT_ONCE))
    {
        let imported = cluster.import(batch, blobs, |(name, outcome)| match outcome {
            Ok(status) => {
                println!(
                    "{name} is restored as of {}, and is {} at {}",
                    times[&name], status.state, status.address
                );
                restored.push(name);
            }
            Err(error) => failures.push(error),
        });
        imported.await?;
    }
    // In a new cluster, the alert then shows if nobody has begun to make backups again.
    for name in restored.into_iter().filter(|name| new.iter().any(|it| it.name == *name)) {
        if cluster.note_backup(name, LastBackup { time: times[&name], every: None }).await.is_err() {
            break;
        }
    }
    fail_for(failures, times.len(), "restored")
}
