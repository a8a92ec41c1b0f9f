//! What the commands that talk to a cluster share: reaching it, and printing.

use std::io::{self, Write};

use anyhow::Result;
use control::client::{Cluster, Survey};
use control::home::Home;
use indicatif::{ProgressBar, ProgressStyle};
use lab::dev::{Lab, Machine};
use serde::Serialize;
use tabwriter::TabWriter;

/// Does `work` with the cluster in `home`. A local cluster can't be reached from outside, so this
/// process moves into its clients' network for good.
pub fn with_cluster<T>(home: &Home, work: impl AsyncFnOnce(&Cluster) -> Result<T>) -> Result<T> {
    if Lab::is_in(home) {
        Lab::open(home)?.network(Machine::Clients)?.enter()?;
    }
    let cluster = Cluster::open(home)?;
    control::block_on(work(&cluster))
}

pub fn warn_if_partial(survey: &Survey) {
    if let Some(trouble) = &survey.control_plane_trouble {
        eprintln!("warning: the control plane is down, so this is only what the nodes say ({trouble})");
    }
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string_pretty(value)?)?)
}

pub fn print_table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<()> {
    Ok(io::stdout().write_all(table(heading, rows)?.as_bytes())?)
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
