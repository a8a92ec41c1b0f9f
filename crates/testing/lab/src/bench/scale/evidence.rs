//! What the daemons logged about the services that stalled for too long. The logs go with the cluster.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;

use crate::PROMISED_STALL;
use crate::bench::fleet::Fleet;
use crate::load::Report;

const MOST_SHOWN: usize = 3;
/// A quiet service's next request may come long after the cause.
const BEFORE: Duration = Duration::from_secs(10);
const AFTER: Duration = Duration::from_secs(1);

pub fn show(fleet: &Fleet, report: &Report) -> Result<()> {
    let stalls = report.services.iter().flat_map(|it| it.stalls.iter().map(|stall| (it.target, stall)));
    let too_long = stalls.filter(|(_, stall)| stall.length_ms / 1e3 > PROMISED_STALL.as_secs_f64());
    for (target, stall) in too_long.take(MOST_SHOWN) {
        let is_target = |it: &control::status::ServiceStatus| it.address == target.address.ip();
        let Some(name) = fleet.services()?.into_iter().find(is_target).map(|it| it.name) else { continue };
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs_f64(stall.start_unix_ms / 1e3);
        let end = start + Duration::from_secs_f64(stall.length_ms / 1e3);
        let time = |at| humantime::format_rfc3339_micros(at).to_string();
        eprintln!("{name} stalled from {} until {}", time(start), time(end));

        let span = time(start - BEFORE)..time(end + AFTER);
        // As replicas, the controller and the history of events name it.
        let mentions =
            [format!("service={name}}}"), format!("service={name} "), format!("subject=\"{name}\"")];
        let mut lines = Vec::new();
        for machine in fleet.layout().machines() {
            let log = fs::read_to_string(fleet.log(machine)).unwrap_or_default();
            let about = log
                .lines()
                .filter(|line| mentions.iter().any(|it| line.contains(it)))
                .filter_map(|it| it.split_once(' '));
            let within = about.filter(|(at, _)| (span.start.as_str()..span.end.as_str()).contains(at));
            lines.extend(within.map(|(at, rest)| format!("{at} {machine} {rest}")));
        }
        lines.sort();
        lines.iter().for_each(|line| eprintln!("  {line}"));
    }
    Ok(())
}
