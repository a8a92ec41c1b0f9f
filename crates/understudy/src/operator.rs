//! What the commands that talk to a cluster share: reaching it, and printing.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use control::client::{Cluster, Survey};
use control::home::Home;
use control::time::{Time, When};
use indicatif::{ProgressBar, ProgressStyle};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde::Serialize;
use tabwriter::TabWriter;
use wire::NodeId;

#[derive(clap::Args)]
pub struct Trust {
    /// With no control plane, read from this node though no majority bears it out. If the service has left
    /// it, its copy is an old one
    // Gets a last copy out while the control plane is down; there is no figure to measure. Off because one node
    // can't show that the service is still there. Turn it on if you know that the others are gone for good.
    // See journal/bugs/former-nodes-word.md.
    #[arg(long, value_name = "NODE")]
    trust: Option<NodeId>,
}

impl Trust {
    pub fn apply_to(&self, cluster: &Cluster) -> Cluster {
        cluster.trusting(Vec::from_iter(self.trust))
    }
}

/// Does `work` with the cluster in `home`. If that names a network namespace, this process moves
/// there for good.
pub fn with_cluster<T>(home: &Home, work: impl AsyncFnOnce(&Cluster) -> Result<T>) -> Result<T> {
    enter_its_network(home)?;
    let mut cluster = Cluster::open(home)?;
    cluster.show_system_files = crate::system_files::show_progress;
    cluster.show_note = |name, note| tell!("note: {name} {note}");
    control::block_on(work(&cluster))
}

/// The same, for `work` that a viewer may do too.
pub fn with_view<T>(home: &Home, work: impl AsyncFnOnce(&Cluster) -> Result<T>) -> Result<T> {
    enter_its_network(home)?;
    control::block_on(work(&Cluster::open_to_view(home)?))
}

pub fn enter_its_network(home: &Home) -> Result<()> {
    let link = home.network_namespace();
    if !link.is_symlink() {
        return Ok(());
    }
    let enter =
        |namespace: File| Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?);
    match File::open(&link).and_then(enter) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            Err(error).context("can't enter the cluster's network: run this as root, or with sudo")
        }
        entered => entered.with_context(|| {
            format!("{} leads to no network: for a local cluster, `understudy dev down`, and then `understudy dev up`", link.display())
        }),
    }
}

/// A duration is so long ago, and a time without a zone is in UTC.
pub fn parse_when(text: &str) -> Result<When, &'static str> {
    let time = || {
        let zoned = chrono::DateTime::parse_from_rfc3339(text).map(SystemTime::from).ok();
        zoned
            .or_else(|| humantime::parse_rfc3339_weak(text).ok())
            .map(Time::from)
            .filter(|it| *it <= Time::LAST)
    };
    let when = humantime::parse_duration(text).map(|age| When::Ago(age, Instant::now())).ok();
    when.or_else(|| time().map(When::At))
        .ok_or("give a duration, such as 10m, or a time, such as 2030-01-31T12:00:00Z")
}

/// By this machine's clock.
pub fn parse_time(text: &str) -> Result<Time, &'static str> {
    parse_when(text).map(|it| it.by_clock(Time::now()))
}

pub fn warn_if_partial(survey: &Survey) {
    if let Some(trouble) = &survey.control_plane_trouble {
        tell!("warning: the control plane is down, so this is only what the nodes say ({trouble})");
    }
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    say!("{}", serde_json::to_string_pretty(value)?);
    Ok(())
}

pub fn print_table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<()> {
    table(heading, rows).map(crate::output::print)
}

pub fn table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<String> {
    let mut table = TabWriter::new(Vec::new()).padding(3);
    for row in [heading.map(str::to_owned)].into_iter().chain(rows) {
        writeln!(table, "{}", row.join("\t"))?;
    }
    let table = String::from_utf8(table.into_inner()?)?;
    Ok(table.lines().flat_map(|line| [line.trim_end(), "\n"]).collect())
}

/// Drawn on standard error, if that is a terminal.
pub fn progress_bar(label: String, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} [{bar:30}] {percent:>3}% {wide_msg}");
    ProgressBar::new(length)
        .with_style(style.expect("it is well formed").progress_chars("=> "))
        .with_prefix(label)
}

/// A list for a table's cell: with commas, or a dash if it is empty.
pub fn cell(items: impl IntoIterator<Item = impl ToString>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".to_owned() } else { items.join(",") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_could_not_be_shown_is_refused() {
        assert_eq!(parse_time("9999-12-31T23:59:59.999Z").unwrap().to_string(), "9999-12-31T23:59:59.999Z");
        assert!(parse_time("9999-12-31T23:59:59-10:00").is_err());
    }
}
