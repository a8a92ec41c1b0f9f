//! `understudy restore` without `--from`: what an archive has, and getting a point out of it.

use std::collections::BTreeMap;
use std::io::{self, BufReader};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use control::archiving::{Listing, Mark, Span};
use control::client::{ArchivedPoint, Cluster, Import, Origin};
use control::fleet::{Fleet, Scope};
use control::time::When;
use image::BlobStore;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use wire::{Identity, ServiceName};

use crate::operator::{print_json, print_table};

/// The one to take comes first, and then other archives' that may stand in for it.
pub type Points = BTreeMap<ServiceName, Vec<ArchivedPoint>>;

pub async fn choose(
    cluster: &Cluster,
    origin: Option<Origin>,
    names: &[ServiceName],
    at: Option<When>,
) -> Result<Points> {
    let mut points = Points::new();
    for &name in names {
        let fleet = cluster.fleet(Scope::Service(name)).await?;
        points.insert(name, cluster.choose_points(&fleet, origin, name, at).await?);
    }
    Ok(points)
}

/// Reads all of the first of these points that is sound. Its base files go into `blobs`.
pub async fn fetch<'a>(
    cluster: &Cluster,
    name: ServiceName,
    points: &'a [ArchivedPoint],
    blobs: &BlobStore,
) -> Result<(Import, &'a ArchivedPoint)> {
    let (last, earlier) = points.split_last().expect("one was chosen");
    for point in earlier {
        match fetch_one(cluster, name, point, blobs).await {
            Ok(import) => return Ok((import, point)),
            Err(error) => {
                tell!("warning: trying another archive, since the {} failed: {error:#}", point.archive.0)
            }
        }
    }
    Ok((fetch_one(cluster, name, last, blobs).await?, last))
}

async fn fetch_one(
    cluster: &Cluster,
    name: ServiceName,
    point: &ArchivedPoint,
    blobs: &BlobStore,
) -> Result<Import> {
    let mut file =
        tempfile::tempfile().context("can't make a temporary file: set TMPDIR to a folder that has room")?;
    let (export, blobs) = (cluster.open_archived(name, point).await?, blobs.clone());
    let fetch = move || {
        io::copy(&mut BufReader::with_capacity(1 << 20, export), &mut file)
            .context("can't take the point into a temporary file (TMPDIR says where that is)")?;
        crate::export::open(name, file, &blobs).context("the archive broke off: see its log")
    };
    spawn_blocking(fetch).await?
}

/// Has the archive keep the present of a service that is about to be replaced, so that this can be undone.
pub async fn mark_present(cluster: &Cluster, fleet: &Fleet, name: ServiceName) {
    if let Some(service) = fleet.service_named(name)
        && let Some(time) = cluster.mark_present(fleet, service).await
    {
        say!("to undo this: understudy restore {name} --at {time} --accept-loss");
    }
}

pub async fn list(
    cluster: &Cluster,
    origin: Option<Origin>,
    names: &[ServiceName],
    json: bool,
) -> Result<()> {
    let mut all = Vec::new();
    for &name in names {
        let fleet = cluster.fleet(Scope::Service(name)).await?;
        let (listings, failures) = cluster.archived(&fleet, origin, name).await?;
        failures.iter().for_each(|failure| tell!("warning: {failure:#}"));
        let is_archived =
            origin.is_none() && fleet.service_named(name).is_some_and(|it| it.archive.is_some());
        if !is_archived && listings.iter().all(|(_, it)| *it == Listing::default()) {
            let option = if origin.is_some() { "--standby SITE" } else { "--archive DURATION" };
            bail!("the archive has no point of {name}: a service gets them from `{option}`");
        }
        all.extend(listings.into_iter().map(|(archive, listing)| (name, archive, listing)));
    }
    if json {
        return print_json(&Vec::from_iter(all.iter().map(to_json)));
    }
    print_table(["NAME", "FROM", "TO", "LENGTH", "WHAT"], all.iter().flat_map(rows))?;
    for (name, archive, Listing { damaged, bytes, .. }) in &all {
        say!("\nThe {archive} has {} of {name}.", ByteSize(*bytes));
        damaged.iter().for_each(|damage| say!("warning: {damage}"));
    }
    Ok(())
}

fn rows((name, _, listing): &(ServiceName, Identity, Listing)) -> Vec<[String; 5]> {
    let span = |&Span { from, to, points }| {
        let length = humantime::format_duration(Duration::from_secs(to.since(from).as_secs()));
        (from, to.to_string(), length.to_string(), format!("{points} points"))
    };
    let mark =
        |&Mark { time, before }| (time, "-".into(), "-".into(), format!("the last before its {before}"));
    let mut rows = Vec::from_iter(listing.spans.iter().map(span).chain(listing.marks.iter().map(mark)));
    rows.sort_by_key(|(time, ..)| *time);
    rows.into_iter()
        .map(|(from, to, length, what)| [name.to_string(), from.to_string(), to, length, what])
        .collect()
}

/// Times are as `--at` takes them.
fn to_json((name, archive, listing): &(ServiceName, Identity, Listing)) -> Value {
    let Listing { spans, marks, damaged, bytes } = listing;
    let span = |it: &Span| json!({"from": it.from.to_string(), "to": it.to.to_string(), "points": it.points});
    let mark = |it: &Mark| json!({"time": it.time.to_string(), "before": it.before});
    json!({
        "name": name,
        "archive": archive.name(),
        "from": spans.first().map(|it| it.from.to_string()),
        "to": spans.last().map(|it| it.to.to_string()),
        "spans": Vec::from_iter(spans.iter().map(span)),
        "marks": Vec::from_iter(marks.iter().map(mark)),
        "damaged": damaged,
        "bytes": bytes,
    })
}
