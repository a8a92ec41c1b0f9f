//! `understudy logs`

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use control::client::{Cluster, LogReader, POLL, Survey};
use control::fleet::{Fleet, Scope, Service};
use control::home::Home;
use control::time::Time;
use futures::future::try_join_all;
use model::Logs;
use node::ProgramState;
use tokio::time::sleep;
use wire::{NodeId, ServiceName};

use crate::operator::{Trust, with_cluster};

/// How often a follower looks where the service is, and whether it has ended.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Print what a service's program has written, once it is on two machines
#[derive(clap::Args)]
#[command(after_help = "\
A service keeps the last 8 MiB. What has been dropped is noted on standard error.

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
    #[arg(long, value_name = "DURATION|TIME", value_parser = crate::operator::parse_time)]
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
        let start = logs.next.saturating_sub(logs.bytes.len() as u64);
        let (dropped, mut text) = (start.saturating_sub(self.offset), Vec::new());
        // Another replica may have given some of it meanwhile.
        let mut offset = start.max(self.offset);
        let news = logs.bytes.get((offset - start) as usize..).unwrap_or_default();
        let lines = Vec::from_iter(news.split_inclusive(|byte| *byte == b'\n'));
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

    fn print(&mut self, logs: &Logs) -> Result<()> {
        let (text, dropped) = self.render(logs);
        if dropped > 0 {
            tell!("understudy: {} of the log were dropped here", ByteSize(dropped));
        }
        crate::output::show(text)
    }
}

pub fn main(
    home: &Home,
    Arguments { name, follow, tail, since, timestamps, trust }: Arguments,
) -> Result<()> {
    with_cluster(home, async |cluster| {
        let printer = &RefCell::new(Printer {
            tail,
            since: since.unwrap_or_default(),
            timestamps,
            ..Printer::default()
        });
        let cluster = &trust.apply_to(cluster);
        let mut survey = cluster.survey_to_read(name).await?;
        loop {
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            let Printer { offset, tail, .. } = *printer.borrow();
            if !follow {
                let logs = read_to_end(cluster, fleet, service, offset, tail).await?;
                return printer.borrow_mut().print(&logs);
            } else if (has_exited(fleet, service) || tail.is_some())
                && let Ok(logs) = read_to_end(cluster, fleet, service, offset, tail).await
            {
                printer.borrow_mut().print(&logs)?;
                if has_exited(fleet, service) && is_the_end(cluster, fleet, service, logs.next).await {
                    return Ok(());
                }
            }
            // Every replica has only what is committed. To read them all is to wait for no dead one.
            let readers = service.holders().map(|node| follow_node(cluster, fleet, service, node, printer));
            let next = tokio::select! {
                Err(error) = try_join_all(readers) => return Err(error),
                next = await_change(cluster, fleet, service) => next?,
            };
            let Some(next) = next else { return Ok(()) };
            survey = next;
        }
    })
}

fn has_exited(fleet: &Fleet, service: &Service) -> bool {
    matches!(fleet.health(service).program(), ProgramState::Exited(_))
}

/// A primary may have died just after it told of the exit, and before a backup knew that to be committed.
async fn is_the_end(cluster: &Cluster, fleet: &Fleet, service: &Service, offset: u64) -> bool {
    let Some(primary) = fleet.health(service).primary().filter(|node| fleet.is_alive(*node)) else {
        return true;
    };
    LogReader::new(primary)
        .read(cluster, fleet, service, offset)
        .await
        .is_ok_and(|rest| rest.bytes.is_empty())
}

/// As far as the log goes now. Of one that is dropped faster than it can be read, that is the last stretch.
async fn read_to_end(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    from: u64,
    tail: Option<usize>,
) -> Result<Logs> {
    if let Some(lines) = tail
        && let last = cluster.logs(fleet, service, from).await?
        && last.bytes.iter().filter(|byte| **byte == b'\n').count() > lines
    {
        return Ok(last);
    }
    let mut all = cluster.log_page(fleet, service, from).await?;
    // A node that lies could go on for ever.
    let mut pages = 0..2 * Logs::KEPT / Logs::PAGE;
    while all.next < all.end && pages.next().is_some() {
        let page = cluster.log_page(fleet, service, all.next).await?;
        if page.next <= all.next {
            break;
        } else if page.next != all.next + page.bytes.len() as u64 {
            all = Logs { end: all.end, ..Logs::default() };
        }
        all.bytes.extend(page.bytes);
        // Both pages have the times of the record in which they meet.
        all.times.retain(|(offset, _)| page.times.first().is_none_or(|(first, _)| offset < first));
        all.times.extend(page.times);
        all.next = page.next;
    }
    Ok(all)
}

/// Fails only if standard output does.
async fn follow_node(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    node: NodeId,
    printer: &RefCell<Printer>,
) -> Result<Infallible> {
    let mut reader = LogReader::new(node);
    loop {
        let from = printer.borrow().offset;
        let logs = reader.read(cluster, fleet, service, from).await.ok();
        logs.iter().try_for_each(|logs| printer.borrow_mut().print(logs))?;
        if logs.is_none_or(|logs| logs.next >= logs.end || logs.bytes.is_empty()) {
            sleep(POLL).await;
        }
    }
}

/// Returns once the program has ended or its replicas are elsewhere, or with nothing once it has been removed.
async fn await_change(cluster: &Cluster, fleet: &Fleet, service: &Service) -> Result<Option<Survey>> {
    let places = |fleet: &Fleet, service: &Service| {
        Vec::from_iter(service.holders().map(|node| (node, fleet.nodes.get(&node).map(|it| it.agent))))
    };
    loop {
        sleep(LOOK_EVERY).await;
        let Some(survey) = find_again(cluster, service).await? else { return Ok(None) };
        let now = &survey.fleet.services[&service.id];
        if has_exited(&survey.fleet, now) || places(&survey.fleet, now) != places(fleet, service) {
            return Ok(Some(survey));
        }
    }
}

/// Gives nothing if the service has been removed. That takes the control plane's word, and that of one of the
/// service's nodes, since etcd may have lost it.
async fn find_again(cluster: &Cluster, service: &Service) -> Result<Option<Survey>> {
    let is_successor = |it: &Service| {
        let replaces = !it.is_pending() && it.placement.standing.replaces.contains_key(&service.id);
        replaces && (it.is_same_to_users(service) || it.history.restored_from.is_some())
    };
    let mut looks = 0;
    loop {
        let survey = match cluster.survey(Scope::Service(service.name)).await {
            Err(error) if cluster.is_revoked_by(&error) => return Err(error),
            survey => survey,
        };
        if let Ok(survey) = survey {
            if survey.service(service.name).is_ok_and(|found| found.id == service.id) {
                return Ok(Some(survey));
            } else if survey.service(service.name).is_ok_and(is_successor) {
                bail!(
                    "{} has been recovered or restored, and its log may have gone back: follow it again",
                    service.name
                );
            } else if survey.control_plane_trouble.is_none()
                && !survey.fleet.services.contains_key(&service.id)
                && let Ok(fleet) = cluster.fleet(Scope::Service(service.name)).await
                && cluster.is_hosted(&fleet, service).await == Some(false)
            {
                return Ok(None);
            }
        }
        looks += 1;
        if looks == 2 {
            tell!("understudy: {} is out of reach: waiting for it", service.name);
        }
        sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_chosen_and_dated_and_a_gap_is_noted() {
        let logs =
            Logs { bytes: b"a\nb\nc".to_vec(), next: 105, end: 105, times: vec![(90, 1000), (102, 2000)] };
        let render = |mut printer: Printer| printer.render(&logs);
        assert_eq!(render(Printer::default()), (logs.bytes.clone(), 100));
        assert_eq!(render(Printer { tail: Some(1), ..Printer::default() }), (b"c".to_vec(), 0));
        assert_eq!(render(Printer { offset: 102, ..Printer::default() }), (b"b\nc".to_vec(), 0));
        assert_eq!(render(Printer { offset: 200, ..Printer::default() }), (Vec::new(), 0));
        let dated = render(Printer { since: Time(1500), timestamps: true, ..Printer::default() });
        assert_eq!(dated, (b"1970-01-01T00:00:02.000Z b\n1970-01-01T00:00:02.000Z c".to_vec(), 0));
    }
}
