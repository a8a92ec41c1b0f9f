//! `understudy logs`

use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytesize::ByteSize;
use control::client::{Cluster, POLL, Survey};
use control::events::Time;
use control::fleet::{Fleet, Scope, Service};
use control::home::Home;
use model::Logs;
use node::ProgramState;
use tokio::time::{Instant, sleep};
use wire::ServiceName;

use crate::operator::{Trust, with_cluster};

/// How long a follower reads from one replica before it looks at the service again.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Print what a service's program has written, once it is on two machines
#[derive(clap::Args)]
#[command(after_help = "\
A service keeps the last 256 KiB. What has been dropped is noted on standard error.

Example:
  understudy logs kv -f --tail 20")]
pub struct Arguments {
    name: ServiceName,
    /// Go on printing, through failovers and restarts, until the program ends
    #[arg(long, short)]
    follow: bool,
    /// Start this many lines from the end
    #[arg(long, short = 'n', value_name = "LINES")]
    tail: Option<usize>,
    /// Only what is at most this old, such as 10m, or is later than a time in UTC, such as 2030-01-31T12:00:00Z
    #[arg(long, value_name = "DURATION|TIME", value_parser = parse_since)]
    since: Option<Time>,
    /// Start each line with the time at which it was written
    #[arg(long, short)]
    timestamps: bool,
    #[command(flatten)]
    trust: Trust,
}

/// Turns stretches of a log into what is shown.
#[derive(Default)]
struct Printer {
    offset: u64,
    /// Only the first stretch is shortened.
    tail: Option<usize>,
    since: Time,
    timestamps: bool,
    is_in_a_line: bool,
}

impl Printer {
    /// Also returns how many bytes that would have been shown are no longer kept.
    fn render(&mut self, logs: &Logs) -> (Vec<u8>, u64) {
        let mut offset = logs.next.saturating_sub(logs.bytes.len() as u64);
        let (dropped, mut text) = (offset.saturating_sub(self.offset), Vec::new());
        let lines = Vec::from_iter(logs.bytes.split_inclusive(|byte| *byte == b'\n'));
        let first = self.tail.take().map_or(0, |tail| lines.len().saturating_sub(tail));
        let mut skipped_any = false;
        for (number, line) in lines.into_iter().enumerate() {
            let earlier = &logs.times[..logs.times.partition_point(|(from, _)| *from <= offset)];
            let time = Time(earlier.last().map_or(0, |(_, time)| *time));
            offset += line.len() as u64;
            if number < first || time < self.since {
                skipped_any = true;
                continue;
            }
            if self.timestamps && !self.is_in_a_line {
                text.extend(format!("{time} ").bytes());
            }
            text.extend(line);
            self.is_in_a_line = !line.ends_with(b"\n");
        }
        self.offset = logs.next.max(self.offset);
        (text, if skipped_any { 0 } else { dropped })
    }
}

fn parse_since(text: &str) -> Result<Time, &'static str> {
    let ago = humantime::parse_duration(text)
        .map(|age| SystemTime::now().checked_sub(age).map_or(Time(0), Time::from));
    let at = || humantime::parse_rfc3339_weak(text).map(Time::from);
    ago.or_else(|_| at()).map_err(|_| "give a duration, such as 10m, or a time, such as 2030-01-31T12:00:00Z")
}

pub fn main(
    home: &Home,
    Arguments { name, follow, tail, since, timestamps, trust }: Arguments,
) -> Result<()> {
    with_cluster(home, async |cluster| {
        let mut printer =
            Printer { tail, since: since.unwrap_or_default(), timestamps, ..Printer::default() };
        let cluster = &trust.apply_to(cluster);
        let mut survey = cluster.survey_to_read(name).await?;
        loop {
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            if !follow || matches!(fleet.health(service).program(), ProgramState::Exited(_)) {
                return print_new(cluster, fleet, service, &mut printer).await?;
            }
            let next_look = Instant::now() + LOOK_EVERY;
            while Instant::now() < next_look {
                // A replica that has stopped answering is left behind at the next look.
                let _ = print_new(cluster, fleet, service, &mut printer).await?;
                sleep(POLL).await;
            }
            let Some(next) = find_again(cluster, service).await else { return Ok(()) };
            survey = next;
        }
    })
}

/// Gives nothing if the service has been removed. That takes the control plane's word, and that of one of the
/// service's nodes, since etcd may have lost it.
async fn find_again(cluster: &Cluster, service: &Service) -> Option<Survey> {
    let mut looks = 0;
    loop {
        if let Ok(survey) = cluster.survey(Scope::Service(service.name)).await {
            if survey.service(service.name).is_ok_and(|found| found.id == service.id) {
                return Some(survey);
            } else if survey.control_plane_trouble.is_none()
                && !survey.fleet.services.contains_key(&service.id)
                && let Ok(fleet) = cluster.fleet(Scope::Service(service.name)).await
                && cluster.is_hosted(&fleet, service).await == Some(false)
            {
                return None;
            }
        }
        looks += 1;
        if looks == 2 {
            eprintln!("understudy: {} is out of reach: waiting for it", service.name);
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The outer error is standard output's, and the inner one the cluster's.
async fn print_new(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    printer: &mut Printer,
) -> io::Result<Result<()>> {
    let logs = match cluster.logs(fleet, service, printer.offset).await {
        Ok(logs) => logs,
        Err(error) => return Ok(Err(error)),
    };
    let (text, dropped) = printer.render(&logs);
    if dropped > 0 {
        eprintln!("understudy: {} of the log were dropped here", ByteSize(dropped));
    }
    io::stdout().write_all(&text)?;
    io::stdout().flush().map(Ok)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_chosen_and_dated_and_a_gap_is_noted() {
        let logs = Logs { bytes: b"a\nb\nc".to_vec(), next: 105, times: vec![(90, 1000), (102, 2000)] };
        let render = |mut printer: Printer| printer.render(&logs);
        assert_eq!(render(Printer::default()), (logs.bytes.clone(), 100));
        assert_eq!(render(Printer { tail: Some(1), ..Printer::default() }), (b"c".to_vec(), 0));
        let dated = render(Printer { since: Time(1500), timestamps: true, ..Printer::default() });
        assert_eq!(dated, (b"1970-01-01T00:00:02.000Z b\n1970-01-01T00:00:02.000Z c".to_vec(), 0));
    }
}
