//! Each name has a thread that takes its points, and a second one while it checks. So none waits for another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use control::archiving::Duties;
use control::client::{OpenedPoint, Particulars};
use control::fleet::Service;
use control::time::Time;
use hosting::points::{Incoming, Request, TIME_FOR_A_DIGEST};
use model::{NodeId, ServiceId, ServiceName};
use tokio::sync::oneshot;
use wire::witness::Position;

use crate::breaks::Breaks;
use crate::entry::{Entry, REACH};
use crate::history::{Arrival, History, IS_TAKEN, Label, TakeBlob, names_in};
use crate::shared::{Shared, lock};

/// Twice as many points would take a tenth more bytes, and half as many would leave no time for a failover.
const POINT_EVERY: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// After so long, another backup is asked.
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// A service with slow disks or very many files gets up to so much more for each step of a point.
const MOST_EXTRA_TIME: Duration = Duration::from_secs(30);
/// A point is checked against its digest at least this often. Each check reads all that the point stands on.
const CHECK_EVERY: Duration = Duration::from_secs(3600);
const EXPIRE_EVERY: Duration = Duration::from_secs(20);
/// With less free space, no backup is asked to send what may have to be dropped.
const LEAST_ROOM: u64 = 16 << 20;

/// An operator waits for the time of a point that has yet to be begun.
type Wish = oneshot::Sender<Result<Time, String>>;

#[derive(Clone)]
pub struct Keepers {
    shared: Arc<Shared>,
    all: Arc<Mutex<BTreeMap<ServiceName, Handle>>>,
}

struct Handle {
    history: Arc<History>,
    progress: Arc<Mutex<Progress>>,
    wishes: mpsc::Sender<Wish>,
    thread: JoinHandle<()>,
}

#[derive(Default)]
struct Progress {
    /// The service that is being archived, and when its last point was asked for, or it became a duty.
    current: Option<(ServiceId, Instant)>,
    failure: Option<String>,
    /// Why the last check failed, if it did.
    check_failure: Option<String>,
    /// What the last point lacks.
    lack: Option<String>,
    open: BTreeSet<ServiceId>,
    last: Option<Entry>,
}

pub struct Standing {
    pub trouble: Option<(ServiceId, String)>,
    pub open: BTreeSet<ServiceId>,
    /// Of its last point.
    pub age: Option<(ServiceId, Duration)>,
}

impl Progress {
    fn standing(&self, now: Option<Time>) -> Standing {
        let age = self.last.zip(now).map(|(last, now)| (last.service, last.age(now)));
        let is_late = |age: Duration| age > Duration::from_millis(REACH) + POINT_EVERY;
        let trouble = match self.current {
            Some((service, since)) => {
                let late =
                    || self.failure.clone().unwrap_or_else(|| "a point is still on its way".to_owned());
                let is_late =
                    is_late(since.elapsed()) || age.is_some_and(|(id, age)| id == service && is_late(age));
                let why =
                    is_late.then(late).or_else(|| self.check_failure.clone()).or_else(|| self.lack.clone());
                why.map(|why| (service, why))
            }
            None => age.filter(|(id, age)| self.open.contains(id) && is_late(*age)).map(|(id, _)| {
                (id, "etcd doesn't tell it where the service is: run `understudy reclaim`".to_owned())
            }),
        };
        Standing { trouble, open: self.open.clone(), age }
    }
}

impl Keepers {
    /// With one for each name that has points.
    pub fn of_folder(shared: Arc<Shared>) -> Result<Self> {
        let keepers = Self { shared, all: Arc::default() };
        names_in(&keepers.shared.files)?.into_iter().try_for_each(|name| keepers.start(name))?;
        Ok(keepers)
    }

    /// How many names have a last point that has not ended, and is not taken.
    pub fn count_open(&self) -> usize {
        let is_open = |(name, history): &(ServiceName, Arc<History>)| {
            let is_taken = self.shared.is_taken(*name);
            let timeline = history.timeline();
            !is_taken && timeline.choose(None).is_some_and(|last| timeline.ended(last.service).is_none())
        };
        self.histories().into_iter().filter(is_open).count()
    }

    /// Unless it has one.
    pub fn start(&self, name: ServiceName) -> Result<()> {
        let mut all = lock(&self.all);
        if all.get(&name).is_some_and(|it| !it.thread.is_finished()) {
            return Ok(());
        }
        let (history, progress) = (Arc::new(History::new(self.shared.files.clone(), name)), Arc::default());
        let (wishes, wished) = mpsc::channel();
        let keeper = Keeper {
            name,
            shared: self.shared.clone(),
            history: history.clone(),
            progress: Arc::clone(&progress),
            backup: None,
            breaks: Breaks::default(),
            extra_time: Duration::ZERO,
            next_point: Instant::now(),
            next_check: Instant::now(),
            check: None,
        };
        let thread = thread::Builder::new().name("keeper".into()).spawn(move || keeper.run(&wished))?;
        all.insert(name, Handle { history, progress, wishes, thread });
        Ok(())
    }

    pub fn histories(&self) -> Vec<(ServiceName, Arc<History>)> {
        lock(&self.all).iter().map(|(name, it)| (*name, it.history.clone())).collect()
    }

    pub fn history(&self, name: ServiceName) -> Arc<History> {
        let kept = lock(&self.all).get(&name).map(|it| it.history.clone());
        kept.unwrap_or_else(|| Arc::new(History::new(self.shared.files.clone(), name)))
    }

    pub async fn take_point(&self, name: ServiceName, service: ServiceId) -> Result<Time> {
        let began = Instant::now();
        // The operator may know of it sooner than this daemon does.
        while !self.shared.duties().fleet.services.contains_key(&service) {
            ensure!(began.elapsed() < POINT_EVERY, "{name} is not being archived");
            tokio::time::sleep(control::time::POLL).await;
        }
        self.start(name)?;
        let (wish, outcome) = oneshot::channel();
        let _ = lock(&self.all).get(&name).map(|it| it.wishes.send(wish));
        outcome.await.with_context(|| format!("{name} is not being archived"))?.map_err(anyhow::Error::msg)
    }

    pub fn standings(&self) -> Vec<Standing> {
        let (now, mut all) = (self.shared.now().ok(), lock(&self.all));
        let standing = |handle: &Handle| lock(&handle.progress).standing(now);
        all.retain(|_, it| !it.thread.is_finished());
        all.values().map(standing).collect()
    }
}

struct Keeper {
    name: ServiceName,
    shared: Arc<Shared>,
    history: Arc<History>,
    progress: Arc<Mutex<Progress>>,
    /// The one that sent the last point.
    backup: Option<NodeId>,
    breaks: Breaks,
    /// How long the last point took to begin, or more after tries that have run out of time.
    extra_time: Duration,
    next_point: Instant,
    next_check: Instant,
    check: Option<JoinHandle<Result<()>>>,
}

impl Keeper {
    /// Ends once there is nothing to take, and nothing left to keep.
    fn run(mut self, wishes: &mpsc::Receiver<Wish>) {
        let _span = tracing::info_span!("archive", site = self.shared.site.map(tracing::field::display), service = %self.name).entered();
        while let Err(error) = self.history.scan() {
            tracing::warn!("{error:#}");
            thread::sleep(EXPIRE_EVERY);
        }
        lock(&self.progress).open = self.history.timeline().open();
        let (mut wished, mut next_expiry, mut last_expiry) =
            (Vec::<Wish>::new(), Instant::now(), Instant::now());
        while !self.shared.is_closed() {
            let duties = self.shared.duties();
            let service = duties.fleet.service_named(self.name);
            self.follow(service.map(|it| it.id));
            if let Some(service) = service.filter(|_| !wished.is_empty() || Instant::now() >= self.next_point)
            {
                let asked = Instant::now();
                let outcome = self.take_point(&duties, service).map_err(|error| format!("{error:#}"));
                self.note((service.id, asked), &outcome);
                wished.drain(..).for_each(|wish| drop(wish.send(outcome.clone())));
            }
            wished.clear();
            let last = self.history.timeline().choose(None);
            lock(&self.progress).last = last;
            self.end_check();
            let mut upkeep = self.note_ends(&duties);
            if self.check.is_none() && Instant::now() >= next_expiry {
                next_expiry = Instant::now() + EXPIRE_EVERY;
                let has_run = std::mem::replace(&mut last_expiry, Instant::now()).elapsed();
                upkeep = upkeep.and(self.history.count_since_ends(has_run));
                upkeep = upkeep.and(self.history.expire(self.shared.now().unwrap_or_default()));
                let is_empty = || self.history.timeline().files.is_empty();
                if service.is_none() && is_empty() && self.history.remove_if_empty().is_ok_and(|it| it) {
                    return;
                }
            }
            upkeep.unwrap_or_else(|error| tracing::warn!("{error:#}"));
            let pause = match service {
                Some(_) => self.next_point.saturating_duration_since(Instant::now()).min(4 * LOOK_EVERY),
                None => 4 * LOOK_EVERY,
            };
            wished.extend(wishes.recv_timeout(pause).into_iter().chain(wishes.try_iter()));
        }
    }

    fn follow(&mut self, service: Option<ServiceId>) {
        let mut progress = lock(&self.progress);
        if progress.current.map(|(id, _)| id) != service {
            (progress.current, self.next_point) = (service.map(|id| (id, Instant::now())), Instant::now());
            (progress.failure, progress.check_failure, progress.lack) = (None, None, None);
        }
    }

    fn note(&self, asked: (ServiceId, Instant), outcome: &Result<Time, String>) {
        let mut progress = lock(&self.progress);
        let failure = outcome.as_ref().err();
        if let Some(why) = failure.filter(|_| progress.failure.is_none()) {
            tracing::info!("no point was taken: {why}");
        }
        progress.failure = failure.cloned();
        if outcome.is_ok() {
            progress.current = Some(asked);
        }
    }

    fn take_point(&mut self, duties: &Duties, service: &Service) -> Result<Time> {
        let (shared, history) = (self.shared.clone(), self.history.clone());
        self.next_point = Instant::now() + POINT_EVERY;
        {
            let mut is_closed = history.gate();
            *is_closed = shared.is_taken(self.name);
            ensure!(!*is_closed, IS_TAKEN);
        }
        let (cluster, room) = (shared.cluster()?, rustix::fs::statvfs(shared.files.path())?);
        ensure!(room.f_bavail * room.f_frsize >= LEAST_ROOM, "its disk is full");
        let (now, tip) = (shared.now()?, history.tip(service.id)?);
        let _turn = tip.is_none().then(|| shared.runtime.block_on(shared.bases.acquire()));
        // A long wait for that turn may have outdated them.
        let later = shared.duties();
        let of =
            later.fleet.services.get(&service.id).map_or((&duties.fleet, service), |it| (&later.fleet, it));

        let last = tip.as_ref().map(|it| history.last(it));
        // Whatever has made the replicas unreachable may have cost them their last commits.
        let follows_gap = tip.as_ref().is_some_and(|it| now.since(it.time).as_millis() > REACH.into());
        let is_due = follows_gap || self.check.is_none() && self.is_check_due(service.id, tip.as_ref());
        let (extra, has_older_nodes) =
            (self.extra_time, of.0.nodes.values().any(|it| !it.versions.streams_points()));
        let request = |at_least: Position| {
            // After `recover --trust-disks`, a later term may have given the same index to another state.
            let wants_digest = is_due || last.is_none_or(|it| it.position.term != at_least.term);
            (
                [true, false].map(|is_choosy| Request {
                    at_least,
                    last,
                    wants_digest,
                    is_choosy,
                    takes_signs_of_life: true,
                    site: None,
                }),
                if wants_digest && has_older_nodes { TIME_FOR_A_DIGEST } else { LONGEST_PAUSE + extra },
            )
        };
        let (asked, open) = (Instant::now(), cluster.open_point(of, (self.backup.take(), extra), request));
        let opened =
            shared.runtime.block_on(open).inspect_err(|_| self.next_point = Instant::now() + LOOK_EVERY);
        self.extra_time = asked.elapsed().min(MOST_EXTRA_TIME);
        let OpenedPoint { backup, opened, witnessed, contents } = opened?;
        let (ago, opened) = (opened.elapsed(), opened.into_std());
        // Rounded up, since the point must have nothing later.
        let time = Time(shared.now()?.0 + 1 - ago.as_millis() as u64);
        // With such a lag, the point stands for no time. It still serves as the latest.
        let is_undated = shared.is_time_in_doubt();
        let lag = if is_undated { Duration::from_millis(u32::MAX.into()) } else { opened - asked };

        let mut lack = None;
        let receive = || {
            let point = Incoming::begin(contents, last)?;
            if point.cover.digest.is_none() {
                self.extra_time = asked.elapsed().min(MOST_EXTRA_TIME);
            }
            let lacks = point.cover.lacks.as_ref();
            lack = lacks.map(|what| format!("its points lack {what}, which {backup} can't read"));
            let position = point.cover.position;
            ensure!(position.term == witnessed.term && position <= witnessed, "its primary keeps changing");
            let is_stopped = of.1.intent.stopped && point.cover.revision == of.1.intent.revision;
            let size = later.sizes.get(&service.id).copied();
            let is_as_export = lack.is_none() && !has_older_nodes;
            let particulars =
                Particulars { size, is_as_export, ..cluster.particulars(of.1, &duties.networks, is_stopped) };
            let fetch = |blobs: &[_], take: TakeBlob| shared.fetch_blobs(of, backup, blobs, take);
            history.add((point, tip.as_ref()), Arrival { time, lag, particulars }, fetch)
        };
        let (entry, label) = receive().inspect_err(|_| {
            self.extra_time = (extra + LONGEST_PAUSE).min(MOST_EXTRA_TIME);
            let rest = self.breaks.rest_after(witnessed.term, backup, opened.elapsed());
            self.next_point = Instant::now() + rest.max(LOOK_EVERY);
        })?;
        self.breaks = Breaks::default();
        (self.backup, self.next_point) = (Some(backup), asked + POINT_EVERY);
        lock(&self.progress).open.insert(service.id);
        lock(&self.progress).lack = lack;
        if label.digest.is_some() {
            self.begin_check(entry)?;
        }
        if let Some(tip) = tip {
            history.mark_between(&tip, &label)?;
        }
        ensure!(
            !is_undated,
            "its clock and the control daemon's have both jumped, so --at finds none of its new points: set \
             them back, or restart the archive if they are right"
        );
        ensure!(
            entry.time.since(time) < POINT_EVERY,
            "its clock is behind its last point, of {}",
            entry.time
        );
        Ok(entry.time)
    }

    fn is_check_due(&self, service: ServiceId, tip: Option<&Label>) -> bool {
        let (timeline, has_failed) = (self.history.timeline(), lock(&self.progress).check_failure.is_some());
        let ends = timeline.footing(service).zip(timeline.points().next_back());
        let is_fold_due =
            || tip.zip(ends).is_some_and(|(tip, (base, last))| timeline.is_fold_due(base, last, tip.keep));
        Instant::now() >= self.next_check || !has_failed && (self.history.wants_needs() || is_fold_due())
    }

    /// If one is under way, the first point after that is checked instead.
    fn begin_check(&mut self, point: Entry) -> Result<()> {
        if self.check.is_some() {
            self.next_check = Instant::now();
            return Ok(());
        }
        let (shared, history, span) = (self.shared.clone(), self.history.clone(), tracing::Span::current());
        let check = move || {
            let (_span, _turn) = (span.enter(), shared.runtime.block_on(shared.checks.acquire()));
            let began = Instant::now();
            let folded = history.check_and_fold(point)?;
            tracing::info!(point = %point.time, folded, took = ?began.elapsed(), "checked");
            Ok(())
        };
        self.check = Some(thread::Builder::new().name("check".into()).spawn(check)?);
        self.next_check = Instant::now() + CHECK_EVERY;
        Ok(())
    }

    /// After a failure, the next point mends what it can: it is a base, or brings base files again.
    fn end_check(&mut self) {
        let Some(check) = self.check.take_if(|it| it.is_finished()) else { return };
        let failure = check
            .join()
            .expect("no check panics")
            .err()
            .map(|error| format!("a check has failed: {error:#}"));
        if let Some(failure) = &failure {
            tracing::error!("{failure}");
            self.next_check = self.next_check.min(Instant::now() + CHECK_EVERY / 60);
        }
        lock(&self.progress).check_failure = failure;
    }

    fn note_ends(&self, duties: &Duties) -> Result<()> {
        let open = lock(&self.progress).open.clone();
        let Some(now) = self.shared.now().ok().filter(|_| !duties.ended.is_empty()) else { return Ok(()) };
        // Only its takeover ends a copy that is taken.
        let _gate = self.history.gate();
        if self.shared.is_taken(self.name) {
            return Ok(());
        }
        // A standby's last copy stands for its successor, until that has a point.
        let successor = duties
            .fleet
            .service_named(self.name)
            .filter(|it| self.shared.site.is_some() && !open.contains(&it.id));
        let is_replaced = |id| successor.is_some_and(|it| it.placement.standing.replaces.contains_key(id));
        for &service in duties.ended.iter().filter(|it| open.contains(it) && !is_replaced(*it)) {
            self.history.end(service, now)?;
            lock(&self.progress).open.remove(&service);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Kind;

    #[test]
    fn a_point_that_has_just_come_is_late_if_it_was_long_on_its_way() {
        let service = ServiceId(1);
        let last = Some(Entry { time: Time(100_000), kind: Kind::Step, service, lag: 1000 });
        let progress = Progress { current: Some((service, Instant::now())), last, ..Progress::default() };
        assert!(progress.standing(Some(Time(114_000))).trouble.is_none());
        assert!(progress.standing(Some(Time(114_001))).trouble.is_some());
    }
}
