//! How one spec differs from another, in the words of the options.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use control::time::Time;
use image::BlobStore;
use image::listing::unstow;
use model::{CopiedFile, ServiceSpec};

/// Two images may differ in all their files.
const MOST_FILES: usize = 100;
const VARIABLE: &str = "--env ";

/// A line for each difference. Each spec comes with its reserve, and its list of files must be in `blobs`.
/// Variables' values are left out unless it `shows_env`.
pub fn differences(
    old: (&ServiceSpec, u64),
    new: (&ServiceSpec, u64),
    shows_env: bool,
    blobs: &BlobStore,
) -> Result<Vec<String>> {
    let options = [old, new].map(|(spec, reserve)| options(spec, reserve));
    let shown = |value: Option<&String>| value.map_or("none", String::as_str).to_owned();
    let mut lines = compare(&options, |name, old, new| {
        let change = match (old, new) {
            _ if old == new => return None,
            _ if shows_env || !name.starts_with(VARIABLE) => format!("{} -> {}", shown(old), shown(new)),
            (None, _) => "added".to_owned(),
            (_, None) => "removed".to_owned(),
            _ => "changed".to_owned(),
        };
        Some(format!("{name}: {change}"))
    });
    if old.0.program.listing != new.0.program.listing {
        let programs = [unstow(&old.0.program, blobs)?, unstow(&new.0.program, blobs)?];
        let files =
            programs.map(|it| BTreeMap::from_iter(it.copies.into_iter().map(|it| (it.path.clone(), it))));
        let mut files =
            compare(&files, |path, old, new| Some(format!("{path}: {}", change_of_file(old, new)?)));
        let more = files.drain(files.len().min(MOST_FILES)..).len();
        lines.extend(files.into_iter().chain((more > 0).then(|| format!("and {more} more files"))));
    }
    Ok(lines.iter().map(|line| model::bounds::printable(line, usize::MAX)).collect())
}

fn compare<T>(
    [old, new]: &[BTreeMap<String, T>; 2],
    describe: impl Fn(&str, Option<&T>, Option<&T>) -> Option<String>,
) -> Vec<String> {
    let keys = BTreeSet::from_iter(old.keys().chain(new.keys()));
    keys.into_iter().filter_map(|key| describe(key, old.get(key), new.get(key))).collect()
}

fn options(spec: &ServiceSpec, reserve: u64) -> BTreeMap<String, String> {
    let (program, size) = (&spec.program, |bytes| Some(ByteSize(bytes).to_string()));
    let (health, length) = (&spec.health, |it: Option<Duration>| it.map(|length| format!("{length:?}")));
    let destinations = Vec::from_iter(spec.connect_to.iter().map(ToString::to_string));
    let paths =
        |it: &BTreeSet<String>| (!it.is_empty()).then(|| Vec::from_iter(it.iter().cloned()).join(" "));
    let options = [
        ("command", Some(format!("{:?}", program.command))),
        ("--archive", length(spec.archive)),
        ("--connect-to", Some(if destinations.is_empty() { "any".into() } else { destinations.join(",") })),
        ("--cpu-features", program.cpu_features.as_ref().map(|names| names.join(","))),
        ("--cpus", spec.millicores.map(|millicores| (f64::from(millicores) / 1000.0).to_string())),
        ("--disk", size(program.disk_limit())),
        ("--durability", Some(spec.durability.to_string())),
        ("--epoch", length(spec.epoch)),
        ("--grace", length(spec.grace)),
        ("--health", health.check.as_ref().map(ToString::to_string)),
        ("--health-interval", length(health.interval)),
        ("--health-retries", health.retries.map(|count| count.to_string())),
        ("--health-start-period", length(health.start_period)),
        ("--health-timeout", length(health.timeout)),
        ("--hostname", program.identity.hostname.clone()),
        ("--image", program.image.as_ref().map(|image| image.id.clone())),
        ("--image's HOME", program.account().home),
        ("--job", Some(spec.is_job.to_string())),
        ("--keep", paths(&spec.named_paths.keep)),
        ("--mac-address", program.identity.mac_address.map(|address| address.to_string())),
        ("--memory", size(program.memory)),
        ("--no-patching", Some(program.forbids_patches.to_string())),
        ("--on-unhealthy", Some(spec.on_unhealthy.to_string())),
        ("--pid-file", program.pid_file.clone()),
        ("--refresh-system", program.tree.map(|tree| format!("{:.12}", tree.to_string()))),
        ("--release", paths(&spec.named_paths.release)),
        ("--reload", spec.reload.map(|signal| signal.to_string())),
        ("--reload-path", paths(&spec.reload_paths)),
        ("--replicas", Some((spec.replicas as usize).to_string())),
        ("--reserve", size(reserve).filter(|_| reserve > 0)),
        ("--restart", Some(spec.restart.to_string())),
        ("--standby", spec.standby.map(|site| site.to_string())),
        ("--stdin", program.stdin.map(|it| it.to_string())),
        ("--stop-cmd", spec.stop_command.clone()),
        ("--stop-signal", Some(program.signal_to_stop().to_string())),
        ("--user", Some(format!("{}:{}", program.user.uid, program.user.gid))),
        ("--workdir", program.workdir.clone()),
    ];
    let variables = program
        .variables()
        .into_iter()
        .map(|(key, value)| (format!("{VARIABLE}{key}"), format!("{value:?}")));
    let sysctls =
        program.identity.sysctls.iter().map(|(key, value)| (format!("--sysctl {key}"), value.clone()));
    options
        .into_iter()
        .filter_map(|(name, value)| Some((name.to_owned(), value?)))
        .chain(variables)
        .chain(sysctls)
        .chain(program.secrets.iter().map(|it| {
            (
                format!("--secret at {}", it.path_as_named()),
                format!("{} of {}", it.name, Time(it.version.time)),
            )
        }))
        .chain(spec.labels.0.iter().map(|(key, value)| (format!("--label {key}"), value.clone())))
        .collect()
}

fn change_of_file(old: Option<&CopiedFile>, new: Option<&CopiedFile>) -> Option<String> {
    let rights = |file: &CopiedFile| format!("mode {:o}, owner {}:{}", file.mode, file.uid, file.gid);
    match (old, new) {
        (None, _) => Some("added".into()),
        (_, None) => Some("removed".into()),
        (Some(old), Some(new)) if old.content != new.content => Some("changed".into()),
        (Some(old), Some(new)) => {
            (rights(old) != rights(new)).then(|| format!("{} -> {}", rights(old), rights(new)))
        }
    }
}
