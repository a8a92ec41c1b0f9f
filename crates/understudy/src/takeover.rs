//! `understudy takeover`
//!
//! It is a restore from another site's history, between two marks in the archive. The first is saved once all has been
//! checked, and tells that site to stop. The second says that the service is live here.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use control::client::{Cluster, Import, Origin};
use control::fleet::{Fleet, Scope, Service};
use control::home::Home;
use control::sites::{CopyState, Followed, Ledger, StandbyCopy, Takeover, Titles};
use control::time::{Time, When};
use futures::{StreamExt, TryStreamExt, stream};
use image::BlobStore;
use model::SiteName;
use serde_json::json;
use wire::ServiceName;

use crate::backup::Services;
use crate::operator::{cell, parse_when, print_json, print_table, with_cluster, with_view};
use crate::program::scratch_blobs;
use crate::restore::{self, Source};
use crate::rewind;
use crate::system_files::OtherSystem;

const CALLS_AT_ONCE: usize = 32;

/// Go on with a lost site's services, from the copies that this cluster keeps as their standby
#[derive(clap::Args)]
#[command(after_help = "\
Without --accept-loss and --site-is-off, it only shows what would be lost. If it is interrupted, give it again.

Examples:
  understudy takeover --all --from east
  understudy takeover --all --from east --accept-loss --site-is-off")]
#[command(mut_arg("all", |all| all.help("Every service of that site that this cluster has a copy of")))]
pub struct Arguments {
    #[command(flatten)]
    services: Services,
    /// The site, as `understudy site ls` names it
    #[arg(long, value_name = "SITE")]
    from: SiteName,
    /// All that the services have answered since their copies is forgotten, and their connections are reset
    // Brings a lost site's services back. Off because it gives up answers. Turn it on once you have seen the copies'
    // ages. See journal/decisions/standby-site.md.
    #[arg(long)]
    accept_loss: bool,
    /// That site is off, or no client reaches it. One that is cut off from here and stays up can't be stopped
    // The same. Off because both sites would answer otherwise. Turn it on once you have made sure.
    #[arg(long)]
    site_is_off: bool,
    /// Take the last point at or before this time, as when the latest is damaged
    #[arg(long, value_name = "TIME", value_parser = parse_when, requires = "accept_loss")]
    at: Option<When>,
    #[command(flatten)]
    system: OtherSystem,
    /// Tell that site that this cluster doesn't have these services, or has them no more
    #[arg(long, conflicts_with_all = ["accept_loss", "site_is_off", "refresh_system"])]
    undo: bool,
    /// Print an array of the copies, and change nothing
    #[arg(long, conflicts_with_all = ["accept_loss", "site_is_off", "undo"])]
    json: bool,
}

/// The copies that were asked for, and what this cluster knows of their names.
struct Survey {
    origin: Origin,
    followed: Followed,
    copies: Vec<StandbyCopy>,
    ledgers: BTreeMap<String, Ledger>,
    /// This cluster's services that are not pending.
    live: Titles,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let Arguments { accept_loss, site_is_off, undo, json, .. } = arguments;
    if undo {
        with_cluster(home, async |cluster| give_back(cluster, &arguments).await)
    } else if accept_loss && site_is_off {
        let (blobs, _folder) = scratch_blobs()?;
        with_cluster(home, async |cluster| take_over(cluster, &arguments, &blobs).await)
    } else {
        with_view(home, async |cluster| show(cluster, &Survey::of(cluster, &arguments).await?, json).await)?;
        ensure!(!accept_loss && !site_is_off, "a takeover needs both --accept-loss and --site-is-off");
        Ok(())
    }
}

impl Survey {
    async fn of(cluster: &Cluster, Arguments { services, from, .. }: &Arguments) -> Result<Self> {
        let fleet = cluster.fleet(Scope::All).await?;
        let (origin, followed) = cluster.origin(&fleet, *from).await?;
        let (ledgers, mut copies) = (cluster.ledgers().await?, cluster.standby_copies(origin).await?);
        if let Some(name) = services.names.iter().find(|name| copies.iter().all(|it| it.name != **name)) {
            bail!(
                "there is no copy of {name} from {from}: `understudy takeover --all --from {from}` lists them"
            );
        }
        copies.retain(|it| {
            if services.all { it.state != CopyState::Ended } else { services.names.contains(&it.name) }
        });
        let live = fleet.services.values().filter(|it| !it.is_pending()).map(Service::known_as).collect();
        Ok(Self { origin, followed, copies, ledgers, live })
    }

    fn ledger(&self, name: ServiceName) -> Ledger {
        self.ledgers.get(&Ledger::key(self.origin.site, name)).copied().unwrap_or_default()
    }

    /// The archive may not have been told, and etcd may have lost the ledger.
    fn state(&self, copy: &StandbyCopy) -> CopyState {
        let is_live = copy.address.is_some_and(|address| self.live.contains(&(copy.name, address)));
        match (copy.state, self.ledger(copy.name).has_used(copy.time)) {
            (CopyState::BeingTaken, is_used) if is_used || is_live => CopyState::Taken,
            (CopyState::Ready, true) => CopyState::Ended,
            (state, _) => state,
        }
    }

    fn obstacle(&self, fleet: &Fleet, copy: &StandbyCopy) -> Option<String> {
        let (name, site) = (copy.name, self.origin.site);
        match self.state(copy) {
            CopyState::Taken => None,
            CopyState::Ended => Some(format!(
                "{name} has been removed at {site} or given back, or has another standby. To look at its last copy: \
                 `understudy restore {name} --site {site} --as NAME`"
            )),
            _ if fleet.service_named(name).is_some() => {
                Some(format!("this cluster has a {name} of its own: remove that first"))
            }
            _ => {
                let holder = fleet.services.values().find(|it| Some(it.address) == copy.address)?;
                Some(format!("{} has the address of {name} here: remove that first", holder.name))
            }
        }
    }
}

async fn show(cluster: &Cluster, survey: &Survey, json: bool) -> Result<()> {
    let (fleet, networks) = (cluster.fleet(Scope::All).await?, cluster.networks().await?);
    let obstacle = |copy: &StandbyCopy| {
        let outside = copy.address.filter(|it| networks.iter().all(|known| !known.network.contains(it)));
        let outside = outside.map(|it| format!("{it} is in no network here: see `understudy network add`"));
        survey.obstacle(&fleet, copy).or(outside)
    };
    if json {
        let to_json = |it: &StandbyCopy| {
            json!({"name": it.name, "address": it.address, "time": it.time.to_string(), "age_seconds": it.age_ms as f64 / 1e3,
                   "state": survey.state(it), "obstacle": obstacle(it)})
        };
        return print_json(&Vec::from_iter(survey.copies.iter().map(to_json)));
    }
    let row = |it: &StandbyCopy| {
        let age = humantime::format_duration(Duration::from_secs(it.age_ms.div_ceil(1000)));
        let state = match survey.state(it) {
            CopyState::BeingTaken => Some("its takeover has begun".to_owned()),
            CopyState::Taken => Some("taken over".to_owned()),
            CopyState::Ready | CopyState::Ended => None,
        };
        let notes = Vec::from_iter(state.into_iter().chain(obstacle(it))).join("; ");
        [it.name.to_string(), cell(it.address), it.time.to_string(), age.to_string(), notes]
    };
    print_table(["NAME", "ADDRESS", "AS OF", "AGE", "NOTES"], survey.copies.iter().map(row))?;
    let (site, Followed { heard, trouble, .. }) = (survey.origin.site, &survey.followed);
    match (heard, trouble) {
        (Some(_), None) => say!("\n{site} is in touch, so it is not off."),
        (Some(heard), Some(_)) => say!("\n{site} was last heard at {heard}."),
        (None, _) => say!("\n{site} has not been heard since the archive's start."),
    }
    say!(
        "A takeover forgets all that each service has answered since its copy, and resets its connections.\n\
         Nothing is changed. Once {site} is off, or no client reaches it, add --accept-loss --site-is-off."
    );
    Ok(())
}

async fn take_over(cluster: &Cluster, arguments: &Arguments, blobs: &BlobStore) -> Result<()> {
    // An interrupted command's services go live or are discarded, and the ledgers say which only after that.
    let names = Vec::from_iter(Survey::of(cluster, arguments).await?.copies.iter().map(|it| it.name));
    let fleet = restore::settled_fleet(cluster, |name| names.contains(&name)).await?;
    let survey = Survey::of(cluster, arguments).await?;
    let Origin { site, .. } = survey.origin;
    ensure!(!survey.copies.is_empty(), "there is no copy of any service of {site}: see `understudy site ls`");
    if let Some(obstacle) = survey.copies.iter().find_map(|it| survey.obstacle(&fleet, it)) {
        bail!("nothing is taken over: {obstacle}");
    }
    let (done, due): (Vec<_>, Vec<_>) =
        survey.copies.iter().partition(|it| survey.state(it) == CopyState::Taken);
    done.iter().for_each(|it| say!("{} has been taken over already", it.name));
    let latest = BTreeMap::from_iter(due.iter().map(|it| (it.name, it.time)));

    let checked = async {
        let imports = fetch(cluster, &fleet, &survey, &latest, arguments, blobs).await?;
        cluster.try_import(&imports).await.map(|()| imports)
    };
    let imports = checked.await.context("nothing is taken over")?;
    let started = async {
        let imports = mark(cluster, (&fleet, &survey), imports, arguments, blobs).await?;
        restore::start(cluster, imports, (false, arguments.system), blobs).await
    };
    let started = started.await.with_context(|| {
        format!(
            "the takeover is not finished. Give this command again, or leave the rest to {site} with --undo"
        )
    });
    let finished = finish(cluster, arguments).await;
    started.and(finished)
}

/// Reads and checks the points of the names in `latest`.
async fn fetch(
    cluster: &Cluster,
    fleet: &Fleet,
    survey: &Survey,
    latest: &BTreeMap<ServiceName, Time>,
    arguments: &Arguments,
    blobs: &BlobStore,
) -> Result<Vec<Import>> {
    let names = Vec::from_iter(latest.keys().copied());
    let points = rewind::choose(cluster, Some(survey.origin), &names, arguments.at).await?;
    let (chosen, source) = Source::of_archive(points);
    let (mut imports, _) =
        restore::check(cluster, fleet, (&source, &chosen), arguments.system, blobs).await?;
    for Import { name, header, restoration, .. } in &mut imports {
        let restoration = restoration.as_mut().expect("it is a restore");
        let (site, latest) = (survey.origin.site, latest[name].max(restoration.backup));
        let size = chosen[name].1.size.unwrap_or_default();
        let is_repeat = survey.followed.taken.contains(name);
        restoration.takeover =
            Some(Takeover { site, latest, undos: survey.ledger(*name).undos, size, is_repeat });
        // That was the other cluster's name for this one.
        header.spec.standby = None;
    }
    Ok(imports)
}

/// Marks each as taken, and waits for the other site to stop, if that can hear. Gives the imports of their last points.
async fn mark(
    cluster: &Cluster,
    (fleet, survey): (&Fleet, &Survey),
    mut imports: Vec<Import>,
    arguments: &Arguments,
    blobs: &BlobStore,
) -> Result<Vec<Import>> {
    let origin @ Origin { site, .. } = survey.origin;
    let mut later = BTreeMap::new();
    for Import { name, restoration, .. } in &imports {
        let restoration = restoration.as_ref().expect("it is a restore");
        let latest = cluster.mark_taken(origin, *name, restoration.backup).await?;
        later.extend(restoration.takeover.filter(|it| it.latest != latest).map(|_| (*name, latest)));
    }
    imports.retain(|it| !later.contains_key(&it.name));
    imports.extend(fetch(cluster, fleet, survey, &later, arguments, blobs).await?);
    let fence = async |name| {
        match cluster.await_fence(origin, name).await? {
            0 => say!("{name} is marked as taken, and {site} will stop serving it when it hears of that"),
            count => say!(
                "{name} is marked as taken. {site} is not off, and {count} of its nodes have stopped serving it"
            ),
        }
        anyhow::Ok(())
    };
    let names = Vec::from_iter(imports.iter().map(|it| it.name));
    stream::iter(names).map(fence).buffered(CALLS_AT_ONCE).try_collect::<()>().await?;
    Ok(imports)
}

/// Tells the archive of those that have gone live, by this command or an earlier one, unless it has found that out.
async fn finish(cluster: &Cluster, arguments: &Arguments) -> Result<()> {
    let survey = Survey::of(cluster, arguments).await?;
    let live = survey
        .copies
        .iter()
        .filter(|it| it.state == CopyState::BeingTaken && survey.state(it) == CopyState::Taken);
    cluster.finish_takeovers(survey.origin, live.map(|it| it.name)).await
}

async fn give_back(cluster: &Cluster, Arguments { services, from, .. }: &Arguments) -> Result<()> {
    let fleet = cluster.fleet(Scope::All).await?;
    let (origin, followed) = cluster.origin(&fleet, *from).await?;
    let ledgers = cluster.ledgers().await?;
    let undoing = ledgers.iter().filter(|(_, it)| it.is_undoing());
    let undoing = undoing.filter_map(|(key, _)| Ledger::name_in(key, *from));
    let mut marked = followed.taken.clone();
    marked.extend(undoing);
    let names = match services.all {
        true => Vec::from_iter(marked.into_iter().filter(|name| fleet.service_named(*name).is_none())),
        false => {
            let unmarked = services.names.iter().find(|name| !marked.contains(name));
            unmarked.map_or(Ok(services.names.clone()), |name| {
                bail!("{name} is not marked as taken from {from}")
            })?
        }
    };
    ensure!(!names.is_empty(), "each service that is marked as taken from {from}, if any, exists here");
    cluster.give_back(origin, &names, &followed).await?;
    names.iter().for_each(|name| say!("{name} is {from}'s again, and goes on there if that still has it"));
    Ok(())
}
