//! Publishing a node's reports: one key under its lease, written only when something has changed,
//! or a control daemon calls the roll.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use control::fleet::Reports;
use control::health::Report;
use control::store::{self, LARGEST_REPORTS, Session, keys};
use control::time::{BETWEEN_REPORTS, stretched};
use model::ProgramState;
use model::bounds::printable;
use tokio::time::{sleep, timeout};
use wire::ServiceId;

use super::Agent;
use crate::allowance::Allowance;

/// Memory changes without an event.
const MEASURE_EVERY: Duration = Duration::from_secs(2);
/// etcd keeps every version until it is compacted, so no one replica may have its node write all the time.
const CHANGES: Allowance = Allowance::new(60, MEASURE_EVERY);
const PROGRESS_STEP_PERCENT: u8 = 10;
/// What is left of a report that takes more than its share.
const FEW_LETTERS: usize = 60;
const FEW_MEMBERS: usize = 8;

pub async fn publish(agent: &Agent, session: &Session) -> Result<Infallible> {
    let key = keys::REPORTS.key(agent.name);
    let mut revision = session.revision_of(&key).await?;
    let (mut published, mut allowances) = (None, BTreeMap::new());
    let mut roll_calls = session.watch(keys::ECHO).await?;
    let mut is_called = roll_calls.next().await.map(|_| true)?;
    loop {
        let mut reports = agent.ask(|node| Ok(gather(node))).await?;
        reports
            .iter_mut()
            .for_each(|(service, report)| report.millicores = agent.samples.millicores(*service));
        drop_small_changes(&mut reports, published.as_ref().unwrap_or(&Reports::new()));
        fit(&mut reports);
        pace(&mut reports, published.as_ref().unwrap_or(&Reports::new()), &mut allowances, Instant::now());
        // One that stays as it was may have had a larger share.
        fit(&mut reports);
        leave_out_the_largest(&mut reports);
        if is_called || published.as_ref() != Some(&reports) {
            // The guard keeps a write that was given up on from landing after a newer one.
            let (guard, write) = (store::unchanged(&key, revision), session.put_while_alive(&key, &reports));
            revision =
                session.transact(vec![guard], vec![write]).await?.with_context(|| store::contested(&key))?;
            published = Some(reports);
            let services = agent.node.roster().borrow().count();
            sleep(stretched(BETWEEN_REPORTS, services)).await;
        }
        is_called = tokio::select! {
            call = roll_calls.next() => call.map(|_| true)?,
            _ = timeout(MEASURE_EVERY, agent.reports_changed.notified()) => false,
        };
    }
}

pub fn gather(node: &crate::Node) -> Reports {
    let counters: BTreeMap<_, _> = node.usage().replicas.into_iter().collect();
    let report = |(replica, asked_in_vain): (model::Report, _)| {
        let sizes = |it: &model::Counters| (it.memory_bytes, it.needed_duplicate_bytes, it.file_bytes);
        let (memory, duplicates, disk) = counters.get(&replica.service).map(sizes).unwrap_or_default();
        // Placement leaves room for so much anyway.
        let duplicates = if duplicates > (memory / 8).max(32 << 20) { duplicates } else { 0 };
        let (held, absent) = (node.held(replica.service), node.absent_peers(replica.service));
        let moved_mib = node.moved_mib(replica.service);
        (
            replica.service,
            Report {
                replica,
                memory,
                duplicates,
                disk,
                moved_mib,
                millicores: None,
                held,
                absent,
                asked_in_vain,
            },
        )
    };
    node.reports_with_unheard().into_iter().map(report).collect()
}

fn drop_small_changes(reports: &mut Reports, published: &Reports) {
    for (service, report) in reports {
        // Placement leaves more slack than this, and a small service is shown within a factor of two.
        let steady = |earlier: u64, now: u64| {
            if earlier.abs_diff(now) < (earlier / 8).max(earlier.min(16 << 20)) { earlier } else { now }
        };
        if let Some(earlier) = published.get(service) {
            (report.memory, report.disk) =
                (steady(earlier.memory, report.memory), steady(earlier.disk, report.disk));
            if report.duplicates > 0 && earlier.duplicates.abs_diff(report.duplicates) < report.memory / 8 {
                report.duplicates = earlier.duplicates;
            }
        }
        let earlier = published.get(service).and_then(|it| it.millicores);
        let is_close = |now: u64| earlier.unwrap_or(0).abs_diff(now) < (earlier.unwrap_or(0) / 4).max(100);
        if report.millicores.is_none_or(is_close) {
            report.millicores = earlier;
        }
        for percent in report.replica.members.iter_mut().filter_map(|member| member.copied_percent.as_mut()) {
            *percent -= *percent % PROGRESS_STEP_PERCENT;
        }
    }
}

/// etcd takes a node's reports all or not at all, and a node that has none there counts as dead.
fn fit(reports: &mut Reports) {
    let share = LARGEST_REPORTS / reports.len().max(1);
    for (service, report) in reports {
        if serde_json::to_vec(&(service, &report)).is_ok_and(|it| it.len() < share) {
            continue;
        }
        let model::Report {
            holding,
            disk_error,
            obstacle,
            throttled,
            program,
            members,
            unsupported_calls,
            unmet,
            foreign_files,
            ..
        } = &mut report.replica;
        let reason = if let ProgramState::Exited(exit) = program { Some(&mut exit.reason) } else { None };
        let texts = [holding, disk_error, obstacle, throttled].into_iter().flatten().chain(reason);
        texts.for_each(|text| *text = printable(text, FEW_LETTERS));
        members.truncate(FEW_MEMBERS);
        (*unsupported_calls, *unmet, *foreign_files) = Default::default();
    }
}

/// If even that is not enough, a few replicas count as lost and are replaced, and not the node with all of them.
fn leave_out_the_largest(reports: &mut Reports) {
    let size = |entry| serde_json::to_vec(&entry).map_or(0, |it| it.len());
    let mut sizes = Vec::from_iter(reports.iter().map(|entry| (size(entry), *entry.0)));
    sizes.sort_unstable();
    let mut total = 0;
    for (size, service) in sizes {
        total += size + 1;
        if total >= LARGEST_REPORTS {
            reports.remove(&service);
        }
    }
}

/// A report that has changed too often stays as it was for now.
fn pace(
    reports: &mut Reports,
    published: &Reports,
    allowances: &mut BTreeMap<ServiceId, Allowance>,
    now: Instant,
) {
    allowances.retain(|service, _| reports.contains_key(service));
    for (service, report) in reports {
        if let Some(earlier) = published.get(service).filter(|earlier| *earlier != report)
            && allowances.entry(*service).or_insert(CHANGES).take(now).is_err()
        {
            report.clone_from(earlier);
        }
    }
}

#[cfg(test)]
mod tests {
    use model::bounds::Bounded;

    use super::*;

    #[test]
    fn wordy_replicas_do_not_keep_their_nodes_reports_out_of_etcd() {
        let with = |text: String, items| {
            let (holding, unsupported_calls) = (Some(text.clone()), vec![text; items]);
            let replica = model::Report { holding, unsupported_calls, ..Default::default() };
            Report { replica, ..Report::default() }.bounded().0
        };
        let (wordy, plain) = (with("\u{1f600}".repeat(1000), 100), with("x".repeat(200), 3));
        let mut reports = Reports::from_iter((1..400).map(|id| (ServiceId(id), wordy.clone())));
        reports.insert(ServiceId(0), plain.clone());
        fit(&mut reports);
        assert!(serde_json::to_vec(&reports).unwrap().len() <= LARGEST_REPORTS);
        assert!(reports[&ServiceId(0)] == plain && reports[&ServiceId(1)].replica.holding.is_some());
    }

    #[test]
    fn a_full_nodes_reports_fit_and_an_overfull_node_still_counts_as_alive() {
        let (name, node) = ("s".repeat(30).parse().unwrap(), "n".repeat(30).parse().unwrap());
        let member = model::MemberReport { node, voter: true, current: true, copied_percent: None };
        let replica = model::Report { primary: Some(node), members: vec![member; 3], ..Default::default() };
        let held = Some(control::health::Held {
            name,
            address: [10, 200, 100, 100].into(),
            generation: 9,
            revision: 9,
            digest: Some(records::Digest(u64::MAX)),
            is_pending: false,
        });
        let primary = Report {
            moved_mib: 0,
            replica,
            memory: 1 << 30,
            duplicates: 0,
            disk: 1 << 30,
            millicores: Some(1000),
            held,
            absent: Vec::new(),
            asked_in_vain: Vec::new(),
        };
        let kept = |count: usize| {
            let mut reports =
                Reports::from_iter((0..count as u64).map(|id| (ServiceId(!id), primary.clone())));
            fit(&mut reports);
            leave_out_the_largest(&mut reports);
            assert!(serde_json::to_vec(&reports).unwrap().len() <= LARGEST_REPORTS);
            reports.len()
        };
        let most = control::placement::MOST_REPLICAS;
        assert!(kept(most) == most && kept(4 * most) >= most);
    }

    #[test]
    fn a_replica_that_keeps_changing_its_report_is_published_seldom_and_delays_no_other() {
        let (start, mut allowances) = (Instant::now(), BTreeMap::new());
        let with = |memory| Report { memory, ..Report::default() };
        let (mut published, mut writes) = (Reports::new(), 0);
        for turn in 0..3000 {
            let mut reports = Reports::from([(ServiceId(1), with(turn)), (ServiceId(2), with(turn / 1000))]);
            pace(&mut reports, &published, &mut allowances, start + BETWEEN_REPORTS * turn as u32);
            assert_eq!(reports[&ServiceId(2)], with(turn / 1000));
            writes += u32::from(reports != published);
            published = reports;
        }
        assert!((150..250).contains(&writes), "{writes}");
    }
}
