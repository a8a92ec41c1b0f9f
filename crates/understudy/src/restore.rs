//! `understudy restore`

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use control::api::{LastBackup, Restoration};
use control::client::{Cluster, Import, Origin, POLL, Particulars};
use control::fleet::{Fleet, Scope};
use control::home::{ClusterId, Home};
use control::time::{Time, When};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use image::BlobStore;
use ipnet::Ipv4Net;
use model::{Labels, RecordState, SiteName};
use tokio::task::spawn_blocking;
use tokio::time::{Duration, Instant, sleep};
use vault::{Key, Vault};
use wire::{Role, ServiceName};

use crate::backup::{Services, fail_for};
use crate::choosing::{Choice, Chosen, label, unreadable};
use crate::lineage::{self, Listed};
use crate::operator::{parse_when, print_json, print_table, with_cluster, with_view};
use crate::program::scratch_blobs;
use crate::rewind;
use crate::run::say_if_staged;
use crate::stand_ins;
use crate::system_files::{OtherSystem, settle_import, warn_of_lost_files};

const CHECKS_AT_ONCE: usize = 8;
/// The clients of each wait until its backup has been uploaded.
const REPLACED_AT_ONCE: usize = 16;
/// By then the controller has finished or undone what an interrupted command had begun.
const TIME_TO_SETTLE: Duration = Duration::from_secs(20);

/// Bring services back from the archive or a folder of backups, with their names, addresses and options
#[derive(clap::Args)]
#[command(after_help = "\
Each program goes on from the instant of its point or backup, with none of its connections. All of those are read and
checked before anything changes.

Examples:
  understudy restore kv --list
  understudy restore kv --at 10m --as kv-old
  understudy restore kv --at 10m --accept-loss
  understudy restore kv --site east --as kv-drill
  understudy restore --all --from /mnt/backups --key backups.key --site-is-off
  understudy restore kv --from /mnt/backups --list
  understudy restore kv --from /mnt/backups --at 2h --accept-loss")]
#[command(mut_arg("all", |all| {
    all.help("Every service in the folder, but for those that `backup --all` had found removed by then").requires("from")
}))]
pub struct Arguments {
    #[command(flatten)]
    services: Services,
    /// A folder of backups [default: the archive]
    #[arg(long, value_name = "FOLDER")]
    from: Option<PathBuf>,
    /// Read the history of this other site, whose standby this cluster is: for --list, or for a drill with --as
    #[arg(long, value_name = "SITE", conflicts_with_all = ["from", "accept_loss", "site_is_off"])]
    site: Option<SiteName>,
    /// The file that `backup` was given
    #[arg(long, value_name = "FILE", requires = "from")]
    key: Option<PathBuf>,
    /// Take the last point or backup at or before this time, such as 2030-01-31T12:00:00Z, or 2h for so long ago [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_when)]
    at: Option<When>,
    /// Make a copy with this name and a new address, which can connect to nothing. The service itself is left alone
    #[arg(long = "as", value_name = "NAME", conflicts_with_all = ["all", "accept_loss", "site_is_off"])]
    copy: Option<ServiceName>,
    /// The copy's address [default: one that is free]
    #[arg(long, value_name = "IPV4", requires = "copy")]
    address: Option<Ipv4Addr>,
    /// Take only the backups that this cluster has made. --list shows each one's, if several share the folder
    #[arg(long, value_name = "ID", requires = "from")]
    cluster: Option<ClusterId>,
    /// Restore another cluster's services, at their addresses. Say so only if that site is off, or no client reaches both
    // Brings a lost site's services back. Off because nothing here can stop the other site, and both would answer. Turn
    // it on once you have. See journal/bugs/drill-prunes-backups.md.
    #[arg(long)]
    site_is_off: bool,
    /// Go on without the services' standby. If this cluster has not heard from that site, say so only if it has not taken them over
    // Brings services back beside a standby that is gone. Off because both sites would answer after a takeover that
    // this cluster has forgotten. Turn it on once you are sure. See journal/bugs/restore-forgets-a-takeover.md.
    #[arg(long, value_name = "none", value_parser = ["none"], hide_possible_values = true, conflicts_with_all = ["copy", "list"])]
    standby: Option<String>,
    /// Replace services that exist. All that they have answered since their backups is forgotten, and connections are reset
    // Goes back in place, with no moment at which the name or address is free. Off because it gives up answers. Turn it
    // on if the present state is spoiled or lost. See journal/decisions/backups.md.
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    system: OtherSystem,
    /// Print the spans that the archive has, or the time of each backup, and change nothing
    #[arg(long, conflicts_with_all = ["at", "copy", "cluster", "site_is_off", "accept_loss", "refresh_system"])]
    list: bool,
    /// With --list: print an array
    #[arg(long, requires = "list")]
    json: bool,
}

/// Where the states that were chosen are.
pub enum Source {
    Backups(Vault),
    Archive(rewind::Points),
}

impl Source {
    pub fn of_archive(points: rewind::Points) -> (Chosen, Self) {
        let chosen =
            points.iter().map(|(name, all)| (*name, (all[0].time.into(), all[0].particulars.clone())));
        (chosen.collect(), Self::Archive(points))
    }

    /// Reads and checks all of one, and says which that was. It is to be a new service, until the caller says otherwise.
    async fn fetch(
        &self,
        cluster: &Cluster,
        name: ServiceName,
        time: Time,
        blobs: &BlobStore,
    ) -> Result<(Import, Time, Particulars)> {
        let (vault, blobs) = match self {
            Self::Archive(points) => {
                let (import, point) = rewind::fetch(cluster, name, &points[&name], blobs).await?;
                let import = Import { has_claimed_files: point.particulars.is_as_export, ..import };
                return Ok((import, point.time, point.particulars.clone()));
            }
            Self::Backups(vault) => (vault.clone(), blobs.clone()),
        };
        let checked = spawn_blocking(move || vault.check::<Particulars>(name, time.into(), &blobs)).await?;
        let (particulars, header, snapshot) = checked.with_context(|| unreadable(name, time))?;
        let (length, snapshot) = (snapshot.length, Box::new(move || Ok(snapshot.read())));
        Ok((crate::export::import_of(name, header, snapshot, length), time, particulars))
    }

    /// The site that could take a service over when it was last saved. It may have got that after the state that was `chosen`.
    async fn last_bond(
        &self,
        cluster: &Cluster,
        fleet: &Fleet,
        name: ServiceName,
        chosen: &Particulars,
    ) -> Result<Option<SiteName>> {
        Ok(match self {
            Self::Backups(vault) => {
                let last =
                    lineage::readable(vault, name)?.into_iter().rfind(|(_, it)| it.cluster == chosen.cluster);
                last.and_then(|(_, it)| it.bond)
            }
            Self::Archive(_) => {
                let last = cluster.choose_points(fleet, None, name, None).await;
                last.ok().and_then(|points| points[0].particulars.bond)
            }
        })
    }
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let Arguments { ref services, ref from, at, cluster: of, site_is_off, .. } = arguments;
    ensure!(arguments.copy.is_none() || services.names.len() == 1, "--as makes one copy: name one service");
    ensure!(
        arguments.site.is_none() || arguments.list || arguments.copy.is_some(),
        "--site needs --as or --list. To go on in the place of that site's service, see `understudy takeover`"
    );
    let key = arguments.key.as_deref().map(Key::read).transpose()?;
    let vault = from.as_ref().map(|from| Vault::open(from, key.as_ref())).transpose()?;
    let names =
        vault.as_ref().filter(|_| services.all).map_or(Ok(services.names.clone()), Vault::services)?;
    match &vault {
        Some(vault) if arguments.list => return list(home, vault, names, arguments.json),
        None if arguments.list => {
            return with_view(home, async |it| {
                rewind::list(it, origin(it, arguments.site).await?, &names, arguments.json).await
            });
        }
        _ => {}
    }
    let (blobs, _folder) = scratch_blobs()?;
    with_cluster(home, async |cluster| {
        let (chosen, source) = match vault.zip(from.as_deref()) {
            Some((vault, folder)) => {
                let (is_all, own, at) = (services.all, cluster.id(), at.map(|it| it.by_clock(Time::now())));
                let choice = Choice { vault: &vault, folder, at, of, is_all, site_is_off, own };
                (choice.among(names, cluster).await?, Source::Backups(vault))
            }
            None => {
                let origin = origin(cluster, arguments.site).await?;
                Source::of_archive(rewind::choose(cluster, origin, &names, at).await?)
            }
        };
        match arguments.copy {
            Some(copy) => start_copy(cluster, (&source, chosen), copy, &arguments, &blobs).await,
            None => restore(cluster, (&source, chosen), &arguments, &blobs).await,
        }
    })
}

async fn origin(cluster: &Cluster, site: Option<SiteName>) -> Result<Option<Origin>> {
    let Some(site) = site else { return Ok(None) };
    Ok(Some(cluster.origin(&cluster.fleet(Scope::All).await?, site).await?.0))
}

/// The copy calls nobody, and is picked by no label.
async fn start_copy(
    cluster: &Cluster,
    (source, mut chosen): (&Source, Chosen),
    copy: ServiceName,
    &Arguments { address, system, .. }: &Arguments,
    blobs: &BlobStore,
) -> Result<()> {
    let (name, (time, _)) = chosen.pop_first().context("there is nothing to restore")?;
    let is_taken = cluster.fleet(Scope::Service(copy)).await?.service_named(copy).is_some();
    ensure!(!is_taken, "{copy} exists: give --as another name");
    let (fetched, time, particulars) = source.fetch(cluster, name, time.into(), blobs).await?;
    let original = (particulars.cluster != Some(cluster.id())).then_some(particulars.address);
    let mut import = Import { name: copy, address, original, ..fetched };
    let spec = &mut import.header.spec;
    (spec.connect_to, spec.labels, spec.archive, spec.standby) =
        (vec!["none".parse().expect("it is one")], Labels::default(), None, None);
    crate::export::start(cluster, import, system, blobs).await?;
    say!("It is {name} as of {time}, and can connect to nothing.");
    Ok(())
}

async fn restore(
    cluster: &Cluster,
    (source, chosen): (&Source, Chosen),
    arguments: &Arguments,
    blobs: &BlobStore,
) -> Result<()> {
    let prepared = prepare(cluster, source, chosen, arguments, blobs).await;
    let (mut imports, networks, given_up) = prepared.context("nothing is restored")?;
    let origins = match arguments.site_is_off {
        true => stand_ins::choose(cluster, &mut imports, blobs).await.context("nothing is restored")?,
        false => BTreeMap::new(),
    };
    for network in networks {
        cluster.add_network(network).await?;
        say!("services may have addresses in {network}");
    }
    cluster.try_import(&imports).await.context("nothing is restored")?;
    stand_ins::mark(cluster, &mut imports, &origins).await.context("nothing is restored")?;
    for (name, site) in given_up {
        tell!("note: {name} goes on without --standby {site}, since this cluster has no such site");
    }
    start(cluster, imports, (matches!(source, Source::Backups(_)), arguments.system), blobs).await
}

/// Says what has become of each.
pub async fn start(
    cluster: &Cluster,
    imports: Vec<Import>,
    (are_backups, system): (bool, OtherSystem),
    blobs: &BlobStore,
) -> Result<()> {
    let refreshed = Vec::from_iter(imports.iter().map(|it| it.name).filter(|_| system.refresh_system));
    let started = start_in_batches(cluster, imports, are_backups, blobs).await;
    stream::iter(refreshed)
        .for_each_concurrent(CHECKS_AT_ONCE, |name| warn_of_lost_files(cluster, name))
        .await;
    started
}

fn list(home: &Home, vault: &Vault, names: Vec<ServiceName>, json: bool) -> Result<()> {
    let own = home.credentials(Role::Admin).ok().as_ref().map(ClusterId::of);
    let (mut rows, mut clusters) = (Vec::new(), BTreeSet::new());
    for name in names {
        let readable = BTreeMap::from_iter(lineage::readable(vault, name)?);
        clusters.extend(readable.values().map(|it| it.cluster));
        rows.extend(vault.times(name)?.into_iter().map(|time| {
            let cluster = readable.get(&time).and_then(|it| it.cluster);
            [name.to_string(), Time::from(vault.date_of(name, time)).to_string(), label(cluster, own)]
        }));
    }
    let to_json = |[name, time, cluster]: &[String; 3]| serde_json::json!({"name": name, "time": time, "cluster": cluster.split(' ').next()});
    match clusters.len() {
        _ if json => print_json(&Vec::from_iter(rows.iter().map(to_json))),
        ..=1 => print_table(["NAME", "TIME"], rows.into_iter().map(|[name, time, _]| [name, time])),
        _ => print_table(["NAME", "TIME", "CLUSTER"], rows),
    }
}

/// Refuses all that can be known to be wrong. Also gives the networks and the standbys that the cluster lacks.
async fn prepare(
    cluster: &Cluster,
    source: &Source,
    mut chosen: Chosen,
    arguments: &Arguments,
    blobs: &BlobStore,
) -> Result<(Vec<Import>, BTreeSet<Ipv4Net>, Vec<(ServiceName, SiteName)>)> {
    let fleet = settled_fleet(cluster, |name| chosen.contains_key(&name)).await?;
    if !arguments.accept_loss {
        require_no_loss(&fleet, &mut chosen)?;
    }
    if !arguments.site_is_off {
        require_own(&chosen, cluster.id())?;
    }
    let (mut imports, networks) = check(cluster, &fleet, (source, &chosen), arguments.system, blobs).await?;
    let mut given_up = Vec::new();
    for Import { name, header, restoration, .. } in &mut imports {
        let (standby, (_, particulars)) = (&mut header.spec.standby, &chosen[name]);
        let restoration = restoration.as_mut().expect("it is a restore");
        restoration.is_native = arguments.site_is_off && particulars.cluster == Some(cluster.id());
        if arguments.standby.is_some() {
            *standby = None;
            continue;
        }
        let bonds =
            [*standby, particulars.bond, source.last_bond(cluster, &fleet, *name, particulars).await?];
        restoration.standbys = bonds.into_iter().flatten().collect();
        given_up.extend(standby.take_if(|site| !fleet.sites.contains_key(site)).map(|site| (*name, site)));
    }
    Ok((imports, networks, given_up))
}

/// Reads all of each state, and fails unless this cluster's nodes could go on from it.
pub async fn check(
    cluster: &Cluster,
    fleet: &Fleet,
    (source, chosen): (&Source, &Chosen),
    system: OtherSystem,
    blobs: &BlobStore,
) -> Result<(Vec<Import>, BTreeSet<Ipv4Net>)> {
    // Each point stays open in a temporary file.
    crate::daemon::allow_most_files()?;
    let known = cluster.networks().await?;
    let check = async |(&name, (time, _)): (&ServiceName, &Listed)| {
        let (fetched, backup, particulars) = source.fetch(cluster, name, (*time).into(), blobs).await?;
        let Particulars { address, network, reserve, asked_cpu, is_stopped, .. } = particulars;
        let (over, takeover, standbys) = (fleet.service_named(name).map(|it| it.id), None, BTreeSet::new());
        let seen_cpu = fetched.header.spec.program.cpu_features.clone();
        let restoration = Some(Restoration {
            backup,
            over,
            asked_cpu,
            seen_cpu,
            is_stopped,
            takeover,
            standbys,
            is_native: false,
        });
        let import = Import { address: Some(address), reserve, restoration, ..fetched };
        anyhow::Ok((import, network.filter(|_| !known.iter().any(|it| it.network.contains(&address)))))
    };
    let checked: Vec<_> = stream::iter(chosen).map(check).buffered(CHECKS_AT_ONCE).try_collect().await?;
    let (mut imports, networks): (Vec<_>, Vec<_>) = checked.into_iter().unzip();
    require_same_addresses(fleet, &imports)?;
    // Many services have one tree, and a look for its files takes seconds.
    let (began, mut found) = (std::time::Instant::now(), BTreeSet::new());
    for import in &mut imports {
        import.require_fit_for(fleet).context(import.name)?;
        if system.refresh_system || found.insert(import.header.tree) {
            settle_import(cluster, fleet, import, (system, began), blobs).await.context(import.name)?;
        }
    }
    // Backups of different times may have a network in different sizes.
    let networks = BTreeSet::from_iter(networks.into_iter().flatten());
    let is_widest = |it: &Ipv4Net| networks.iter().all(|other| other == it || !other.contains(it));
    Ok((imports, networks.iter().copied().filter(is_widest).collect()))
}

/// This cluster can fence only its own services.
fn require_own(chosen: &Chosen, own: ClusterId) -> Result<()> {
    let mut foreign = chosen.iter().filter(|(_, (_, it))| it.cluster != Some(own));
    let Some((name, (_, Particulars { cluster, address, .. }))) = foreign.next() else { return Ok(()) };
    let origin = match cluster {
        Some(other) => format!("{name} was saved in another cluster, {other}"),
        None => {
            format!("{name} was saved by an earlier release, in a cluster that is not known to be this one")
        }
    };
    let others = match foreign.count() {
        0 => String::new(),
        count => format!(", and the same holds for {count} more"),
    };
    bail!(
        "{origin}, and may still answer there at {address}{others}. Once that site is off, or no client reaches both, \
         add --site-is-off. For only this cluster's backups, add --cluster {own}"
    )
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

/// Once none of the chosen names is being started or replaced.
pub async fn settled_fleet(cluster: &Cluster, is_chosen: impl Fn(ServiceName) -> bool) -> Result<Fleet> {
    let began = Instant::now();
    loop {
        let fleet = cluster.fleet(Scope::All).await?;
        match fleet.services.values().find(|it| is_chosen(it.name) && it.state() != RecordState::Live) {
            None => return Ok(fleet),
            Some(_) if began.elapsed() < TIME_TO_SETTLE => sleep(5 * POLL).await,
            Some(it) => {
                bail!("{0} is being started, recovered or restored: see `understudy status {0}`", it.name)
            }
        }
    }
}

/// If the same command was interrupted before, those that it has restored are left as they are.
fn require_no_loss(fleet: &Fleet, chosen: &mut Chosen) -> Result<()> {
    let existing = Vec::from_iter(fleet.services.values().filter(|it| chosen.contains_key(&it.name)));
    let is_any_missing = existing.len() < chosen.len();
    let mut others = existing
        .iter()
        .filter(|it| !is_any_missing || it.history.restored_from != Some(chosen[&it.name].0.into()));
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
        say!("{} has been restored already", service.name);
    }
    Ok(())
}

async fn start_in_batches(
    cluster: &Cluster,
    imports: Vec<Import>,
    are_backups: bool,
    blobs: &BlobStore,
) -> Result<()> {
    let times =
        BTreeMap::from_iter(imports.iter().filter_map(|it| Some((it.name, it.restoration.as_ref()?.backup))));
    let (replacing, new): (Vec<_>, Vec<_>) =
        imports.into_iter().partition(|it| it.restoration.as_ref().is_some_and(|it| it.over.is_some()));
    let (mut failures, mut restored) = (Vec::new(), Vec::new());
    for batch in [&new[..]].into_iter().filter(|it| !it.is_empty()).chain(replacing.chunks(REPLACED_AT_ONCE))
    {
        if batch[0].restoration.as_ref().is_some_and(|it| it.over.is_some()) {
            let fleet = cluster.fleet(Scope::All).await?;
            join_all(batch.iter().map(|it| rewind::mark_present(cluster, &fleet, it.name))).await;
        }
        let imported = cluster.import(batch, blobs, |(name, outcome)| match outcome {
            Ok(status) => {
                say!(
                    "{name} is restored as of {}, and is {} at {}",
                    times[&name],
                    status.state,
                    status.address
                );
                say_if_staged(&status);
                restored.push(name);
            }
            Err(error) => failures.push(error),
        });
        imported.await?;
    }
    // In a new cluster, the alert then shows if nobody has begun to make backups again.
    for name in restored.into_iter().filter(|name| are_backups && new.iter().any(|it| it.name == *name)) {
        if cluster.note_backup(name, LastBackup { time: times[&name], every: None }).await.is_err() {
            break;
        }
    }
    fail_for(failures, times.len(), "restored")
}
