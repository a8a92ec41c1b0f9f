//! The daemon: it keeps one process running for each assigned replica, and tells each which of its peers
//! are alive. No request passes through it.

mod appraisal;
mod blobs;
mod changing;
mod clearance;
mod cpu_leave;
mod cpu_rate;
mod favoured;
mod given_up;
mod heartbeat;
mod hosted;
mod idle_cores;
mod jailer;
mod journal;
mod keeper;
mod listener;
mod machine;
mod main_thread;
mod notices;
mod operator;
mod progress;
mod readings;
mod rebuilds;
mod recovery;
mod replica_log;
mod served;
mod standing;
mod system_files;
mod tickets;
mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::PipeReader;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use control::health::Held;
use control::kept_file::JsonFile;
use hosting::channel::{Answer, Extent, Order, Question};
use hosting::folder::{self, Folder};
use hosting::frames::FrameReader;
use hosting::marker::Markers;
use hosting::shared_times::SharedTimes;
use hosting::uplink::Uplink;
use image::{BlobStore, Pool};
use parking_lot::Mutex;
use records::{Claim, Record, RecordState, Table};
use state::ContentHash;
use tokio::sync::watch;
use wire::{Credentials, GatewayId, NodeId, ServiceId};

pub use self::blobs::FetchRequest;
use self::changing::Changing;
use self::hosted::Hosted;
use self::jailer::Jailer;
pub use self::jailer::try_jail;
pub use self::machine::{can_hide_cpu_features, cpu_features};
use crate::{Assignment, Config, GatewayAddress, Logs, Report, Usage};

const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// A handle on the daemon, whose threads run until the process ends. Calls block, most only briefly.
#[derive(Clone)]
pub struct Node(Arc<Daemon>);

struct Daemon {
    name: NodeId,
    config: Config,
    credentials: Credentials,
    folder: Folder,
    _claim: File,
    usual: Arc<idle_cores::Usual>,
    is_slow: AtomicBool,
    /// While either is so, no primary comes here from a slow machine.
    is_on_leave: AtomicBool,
    has_resigned: AtomicBool,
    markers: Markers,
    jailer: Jailer,
    blobs: blobs::Blobs,
    system_files: system_files::SystemFiles,
    rebuilds: rebuilds::Rebuilds,
    given_up: given_up::GivenUp,
    served: served::ServedTimes,
    uplink: Uplink,
    /// For each replica process to map.
    shared_times: OwnedFd,
    shared: SharedTimes,
    early_tick: heartbeat::EarlyTick,
    _keeps_fault_logs_ready: Option<platform::FaultLog>,
    /// Verdicts wait for this lock, so nothing slow happens under it.
    replicas: Mutex<BTreeMap<ServiceId, Arc<Hosted>>>,
    nonces: clearance::Nonces,
    gateways: Mutex<Vec<GatewayAddress>>,
    /// Known only while etcd is in reach, since any of them may be listed again.
    forgotten_gateways: Mutex<Vec<GatewayId>>,
    /// Every service's claim. The agent keeps it up to date, and saves it.
    roster: watch::Sender<Table<Claim>>,
    /// Signalled when the disk has taken an assignment, or one has gone.
    saves: watch::Sender<()>,
    tickets: tickets::Tickets,
    /// Held while assignments and gateways change, on disk and in memory.
    changing: Changing,
    /// The replicas on other nodes that have long been silent.
    absent: Mutex<Vec<detector::Peer>>,
    journal: OnceLock<journal::Journal>,
    on_report: Mutex<ReportHandler>,
    rejected: AtomicU64,
}

type ReportHandler = Box<dyn Fn(&Report) + Send>;

impl Node {
    /// They follow a renewal.
    pub(crate) fn credentials(&self) -> Credentials {
        self.0.credentials.clone()
    }

    /// Starts the daemon, and the replicas that it remembers. `on_report` is called on one of the daemon's
    /// threads whenever a replica's report changes, and must not block or call the node.
    pub fn start(config: Config, on_report: impl Fn(&Report) + Send + 'static) -> Result<Self> {
        let credentials = Credentials::load(&config.credentials)?;
        let identity = credentials.identity();
        let name = identity
            .node()
            .with_context(|| format!("these are the credentials of {identity}, not of a node"))?;
        let folder = Folder(config.data.clone());
        let (claim, pool) = (folder.claim()?, Pool::open(&folder.blobs())?);
        folder.mark_as_of(name)?;
        let _keeps_fault_logs_ready = platform::FaultLog::of_this_thread().ok();
        let tried = Jailer::new(&config).and_then(|jailer| Ok((jailer.try_out()?, jailer)));
        let (tracks_without_traps, jailer) =
            tried.context("can't jail replicas, and won't run them otherwise: see `understudy doctor`")?;
        if !tracks_without_traps {
            tracing::warn!("every first write to a page will trap, which is slower: see `understudy doctor`");
        }
        let shared_times = SharedTimes::create()?;
        let shared = SharedTimes::open(shared_times.as_fd())?;
        let uplink = Uplink::new(shared, config.link_mbit);
        let usual = idle_cores::start(shared)?;
        let daemon = Arc::new(Daemon {
            name,
            credentials,
            _claim: claim,
            usual,
            is_slow: AtomicBool::new(false),
            is_on_leave: AtomicBool::new(false),
            has_resigned: AtomicBool::new(false),
            markers: Markers::open(config.markers.as_deref(), name)?,
            jailer,
            blobs: blobs::Blobs::new(pool, uplink),
            system_files: system_files::SystemFiles::new(&config),
            rebuilds: rebuilds::Rebuilds::default(),
            given_up: given_up::GivenUp::open(folder.clone()),
            served: served::ServedTimes::start(folder.clone())?,
            uplink,
            shared_times,
            shared,
            early_tick: heartbeat::EarlyTick::new()?,
            _keeps_fault_logs_ready,
            replicas: Mutex::default(),
            nonces: Default::default(),
            gateways: Mutex::new(standing::load_gateways(&folder)),
            forgotten_gateways: Mutex::default(),
            roster: watch::Sender::new(standing::load_roster(&folder)?),
            saves: watch::Sender::default(),
            tickets: tickets::Tickets::default(),
            changing: Changing::default(),
            absent: Mutex::default(),
            journal: OnceLock::new(),
            on_report: Mutex::new(Box::new(on_report)),
            rejected: AtomicU64::new(0),
            folder,
            config,
        });
        let living = Arc::downgrade(&daemon);
        let pass_on = move || living.upgrade().iter().for_each(|daemon| daemon.pass_on_renewal());
        daemon.credentials.follow_renewals(daemon.config.credentials.clone(), pass_on)?;
        let living = Arc::downgrade(&daemon);
        daemon
            .credentials
            .revoked()
            .listen(move || living.upgrade().iter().for_each(|it| it.pass_on_revoked()));
        let listening = || format!("can't listen on {}", daemon.config.listen);
        listener::start(daemon.clone()).with_context(listening)?;
        heartbeat::start(daemon.clone(), shared).with_context(listening)?;
        for service in daemon.folder.services()? {
            let _ = image::mend_folder(&daemon.folder.replica(service));
            match folder::load(&daemon.folder.assignment(service)) {
                Ok(assignment) => daemon.host(assignment)?,
                Err(error) => tracing::warn!("{error:#}; waiting for it to be assigned again"),
            }
        }
        let saver = daemon.clone();
        thread::Builder::new().name("saver".into()).spawn(move || saver.keep_saving())?;
        let reviewer = daemon.clone();
        thread::Builder::new().name("given-up".into()).spawn(move || reviewer.keep_reviewing_given_up())?;
        blobs::start_collecting(daemon.clone())?;
        blobs::start_scrubbing(daemon.blobs.pool.clone())?;
        system_files::start_upkeep(daemon.clone())?;
        if let Some(socket) = daemon.config.journal.clone() {
            let _ = daemon.journal.set(journal::Journal::start(daemon.clone(), socket)?);
        }
        Ok(Self(daemon))
    }

    pub fn name(&self) -> NodeId {
        self.0.name
    }

    /// Of so many cores, those that services can count on.
    pub fn dependable(&self, cores: u32) -> u32 {
        (cores * self.0.usual.dependable_percent()).div_ceil(100).max(1)
    }

    /// Whether a primary has left this machine for want of cores, and it has had no room since.
    pub fn is_slow(&self) -> bool {
        self.0.is_slow.load(Ordering::Relaxed)
    }

    /// Whether a change has long waited for the disk, so that no replica can come or go.
    pub fn disk_hangs(&self) -> bool {
        self.0.changing.hangs()
    }

    /// Hosts a replica, or updates its assignment. A pending service's first member founds the group.
    pub fn assign(&self, assignment: Assignment) -> Result<()> {
        let _changing = self.0.changing.lock();
        match self.0.hosted(assignment.service) {
            Ok(hosted) => {
                hosted.revise(&self.0.folder, &assignment, &self.0.blobs);
                self.0.place(&hosted, assignment.placement)
            }
            Err(_) => {
                image::finish_mending(&self.0.folder.replica(assignment.service))?;
                folder::save(&self.0.folder.assignment(assignment.service), &assignment)?;
                self.0.given_up.hand_back(assignment.service, given_up::spare_room(&self.0.folder.0));
                self.0.host(assignment)
            }
        }
    }

    /// Ends a replica, and deletes all that it kept.
    pub fn remove(&self, service: ServiceId) -> Result<()> {
        self.end_replica(service, || self.0.folder.discard(service))
    }

    /// Ends the replica of a service that goes on elsewhere. If it has a sound copy, that is kept for a while.
    pub fn give_up(&self, service: ServiceId) -> Result<()> {
        let is_worth_keeping = self.0.hosted(service).is_ok_and(|hosted| {
            let report = &hosted.status().report;
            // One that is still loading has reported nothing.
            let has_copy = report.generation == 0 || report.program != model::ProgramState::Starting;
            has_copy && report.disk_error.is_none() && !report.forked && !report.keeps_ending
        });
        match is_worth_keeping {
            true => self.end_replica(service, || self.0.given_up.keep(service, SystemTime::now())),
            false => self.remove(service),
        }
    }

    /// The copies that it has [given up](Self::give_up) and still keeps, each with its size on the disk.
    pub fn given_up(&self) -> BTreeMap<ServiceId, u64> {
        self.0.given_up.all()
    }

    pub fn delete_given_up(&self) {
        self.0.review_given_up(|_| false);
    }

    fn end_replica(
        &self,
        service: ServiceId,
        clear_away: impl FnOnce() -> std::io::Result<()>,
    ) -> Result<()> {
        self.0.journal.get().inspect(|journal| journal.catch_up());
        let _changing = self.0.changing.lock();
        self.0.unhost(service);
        self.0.markers.remove(service);
        self.0.served.forget(service);
        clear_away().with_context(|| format!("can't remove {}", self.0.folder.replica(service).display()))
    }

    pub fn gateways(&self) -> Vec<GatewayAddress> {
        self.0.gateways.lock().clone()
    }

    pub fn set_gateways(&self, gateways: Vec<GatewayAddress>) -> Result<()> {
        let _changing = self.0.changing.lock();
        if *self.0.gateways.lock() != gateways {
            self.0.gateways.lock().clone_from(&gateways);
            self.0.all_hosted().iter().for_each(|hosted| hosted.tell(&Order::Gateways(gateways.clone())));
        }
        // Last, so that a full disk keeps no gateway from the replicas. The caller tries again.
        let file = self.0.folder.gateways();
        if folder::load(file.path()).ok().as_ref() != Some(&gateways) {
            file.save(&gateways).with_context(|| format!("can't write {}", file.path().display()))?;
        }
        Ok(())
    }

    pub fn set_forgotten_gateways(&self, gateways: Vec<GatewayId>) {
        let known = std::mem::replace(&mut *self.0.forgotten_gateways.lock(), gateways.clone());
        if known != gateways {
            let order = Order::ForgottenGateways(gateways);
            self.0.all_hosted().iter().for_each(|hosted| hosted.tell(&order));
        }
    }

    /// Whether it is drained, or in maintenance.
    pub fn set_on_leave(&self, is_so: bool) {
        if self.0.is_on_leave.swap(is_so, Ordering::Relaxed) != is_so {
            let takes = if is_so { "no primary from a slow machine" } else { "primaries again" };
            tracing::info!("this node takes {takes}");
        }
    }

    /// Asks every primary here to hand over, and to do so again if it is elected again.
    pub fn resign(&self) {
        self.0.has_resigned.store(true, Ordering::Relaxed);
        self.0.all_hosted().iter().for_each(|hosted| hosted.tell(&Order::Resign));
    }

    /// Has each replica with durability `memory` save what only it knows, and returns those.
    pub fn leave(&self) -> BTreeSet<ServiceId> {
        let mut all = self.0.all_hosted();
        all.retain(|hosted| hosted.status().wanted.1.durability == wire::Durability::Memory);
        // It is repeated, and a process that waits for its disk must not be ended for a full channel.
        all.iter().filter_map(|hosted| hosted.line()).for_each(|line| _ = line.offer(&Order::Leave, None));
        all.iter().map(|hosted| hosted.service).collect()
    }

    pub fn assignments(&self) -> Vec<Assignment> {
        self.0.all_hosted().iter().map(|hosted| hosted.assignment()).collect()
    }

    /// The services that it has a replica of, running or not.
    pub fn kept(&self) -> BTreeSet<ServiceId> {
        let running = self.0.all_hosted().into_iter().map(|hosted| hosted.service);
        running.chain(self.0.folder.services().unwrap_or_default()).collect()
    }

    pub fn assignment(&self, service: ServiceId) -> Option<Assignment> {
        Some(self.0.hosted(service).ok()?.assignment())
    }

    /// What tells one assignment from another, without the spec, which may be large.
    pub fn held(&self, service: ServiceId) -> Option<Held> {
        let hosted = self.0.hosted(service).ok()?;
        let (Assignment { name, address, .. }, status) = (&hosted.original, hosted.status());
        let (generation, revision) = (status.placement.generation, status.wanted.0.revision);
        let record =
            Record { id: service, name: *name, address: *address, placement: status.placement.clone() };
        drop(status);
        let digest = wire::covers_whole_record(record.placement.signature.as_ref()).then(|| record.digest());
        Some(Held {
            name: *name,
            address: *address,
            generation,
            revision,
            digest,
            is_pending: record.state() == RecordState::Pending,
        })
    }

    pub fn absent_peers(&self, service: ServiceId) -> Vec<NodeId> {
        self.0.absent.lock().iter().filter(|(of, _)| *of == service).map(|(_, node)| *node).collect()
    }

    /// The spec that another node of the service runs it by. That is only its word.
    pub fn fetch_spec(&self, service: ServiceId, from: crate::NodeAddress) -> Result<wire::ServiceSpec> {
        blobs::fetch_spec(&self.0, service, from)
    }

    pub fn reports(&self) -> Vec<Report> {
        self.reports_with_unheard().into_iter().map(|(report, _)| report).collect()
    }

    /// Each with the nodes that have yet to say whether they have a base file that its salvage lacks.
    pub fn reports_with_unheard(&self) -> Vec<(Report, Vec<NodeId>)> {
        self.0.all_hosted().iter().map(|hosted| self.report_with_salvage(hosted)).collect()
    }

    /// Tells the primaries whether memory is short, given what the node offers to its replicas.
    pub fn review_memory(&self, offered: u64) {
        let replicas = self.usage().replicas.into_iter().map(|(_, counters)| counters);
        self.0.shared.set_short_of_memory(machine::is_short_of_memory(offered, replicas));
    }

    pub fn usage(&self) -> Usage {
        let counters = |hosted: &Arc<Hosted>| (hosted.service, hosted.status().counters.clone());
        Usage {
            times_requests: true,
            memory_bytes: machine::memory_bytes(),
            cores: thread::available_parallelism().map_or(1, |cores| cores.get() as u32),
            rejected: self.0.rejected.load(Ordering::Relaxed),
            replicas: self.0.all_hosted().iter().map(counters).collect(),
        }
    }

    /// Those of all services, and those that operators have uploaded.
    pub fn blobs(&self) -> &BlobStore {
        self.0.blobs.store()
    }

    /// Those of these blobs that an operator must upload. The others are kept for a while.
    pub fn missing_blobs(&self, blobs: Vec<ContentHash>) -> Vec<ContentHash> {
        self.0.blobs.missing(blobs)
    }

    /// Committed output from an offset on. Any replica that is current can answer.
    pub fn logs(&self, service: ServiceId, from: u64) -> Result<Logs> {
        let (hosted, mut all) = (self.0.hosted(service)?, Logs { next: from, ..Logs::default() });
        loop {
            let Answer::Logs(part) = hosted.ask(Question::Logs { from: all.next }, None)? else {
                bail!("the replica answered another question");
            };
            // What was in between has just been dropped. The next call will show the gap.
            if !all.bytes.is_empty() && part.next != all.next + part.bytes.len() as u64 {
                return Ok(all);
            }
            all.bytes.extend(&part.bytes);
            all.times.extend(part.times);
            (all.next, all.end) = (part.next, part.end);
            if part.bytes.len() < hosting::channel::MAX_LOG || all.bytes.len() >= Logs::PAGE as usize {
                return Ok(all);
            }
        }
    }

    /// A tar archive of a file or folder of the service. Reading it fails if the replica breaks off.
    /// There is none while the replica has yet to come as far as `extent` asks.
    pub fn read_files(
        &self,
        service: ServiceId,
        path: &str,
        extent: Extent,
    ) -> Result<Option<FrameReader<PipeReader>>> {
        ensure!(path.len() <= 4096, "the path is too long");
        let ((reader, writer), path) = (std::io::pipe()?, path.to_owned());
        // It only saves system calls.
        let _ = rustix::pipe::fcntl_setpipe_size(&reader, 1 << 20);
        let answer = self.0.hosted(service)?.ask(Question::Files { path, extent }, Some(writer.as_fd()))?;
        Ok((!matches!(answer, Answer::Behind)).then(|| FrameReader::new(reader)))
    }
}

impl Daemon {
    fn is_to_lead_nothing(&self) -> bool {
        [&self.is_on_leave, &self.has_resigned].iter().any(|it| it.load(Ordering::Relaxed))
    }

    fn note_absent(&self, peers: Vec<detector::Peer>) {
        let earlier = std::mem::replace(&mut *self.absent.lock(), peers.clone());
        for hosted in earlier.into_iter().chain(peers).filter_map(|(service, _)| self.hosted(service).ok()) {
            let report = hosted.status().report.clone();
            self.on_report.lock()(&report);
        }
    }

    fn pass_on_renewal(&self) {
        tracing::info!("taking the renewed credentials, since the old ones have expired");
        for hosted in Vec::from_iter(self.replicas.lock().values().cloned()) {
            match self.credentials.delegate(hosted.service) {
                Ok(credentials) => hosted.tell(&Order::Renew(credentials)),
                Err(error) => tracing::warn!(service = %hosted.original.name, "{error}"),
            }
        }
    }

    fn revoked(&self) -> Order {
        let all = self.credentials.revoked().holders();
        Order::Revoked {
            nodes: all.iter().filter_map(|it| it.node()).collect(),
            gateways: all.iter().filter_map(|it| it.gateway()).collect(),
        }
    }

    fn pass_on_revoked(&self) {
        let order = self.revoked();
        self.all_hosted().iter().for_each(|hosted| hosted.tell(&order));
    }

    fn host(self: &Arc<Self>, assignment: Assignment) -> Result<()> {
        let clearance = self.first_clearance(&assignment);
        let hosted = Arc::new(Hosted::new(assignment, clearance));
        keeper::start(self.clone(), hosted.clone())?;
        self.replicas.lock().insert(hosted.service, hosted);
        self.saves.send_replace(());
        Ok(())
    }

    /// Saves the assignments that the disk has refused.
    fn keep_saving(&self) {
        loop {
            thread::sleep(SAVE_AGAIN_AFTER);
            for hosted in self.all_hosted().iter().filter(|hosted| hosted.is_unsaved()) {
                let _changing = self.changing.lock();
                hosted.save_again(&self.folder);
                self.saves.send_replace(());
            }
        }
    }

    /// The roster follows etcd, also after an absence, and a removal or a recovery takes a service off it.
    fn keep_reviewing_given_up(&self) {
        loop {
            thread::sleep(given_up::REVIEW_EVERY);
            let is_live = |id| self.roster.borrow().get(id).is_some_and(|it| it.state == RecordState::Live);
            self.review_given_up(is_live);
            let room = || given_up::spare_room(&self.folder.0);
            self.given_up.make_room(room, |service| self.free_files_of_kept_copy(service));
        }
    }

    fn review_given_up(&self, is_wanted: impl Fn(ServiceId) -> bool) {
        let deleted = self.given_up.review(SystemTime::now(), is_wanted);
        deleted.into_iter().for_each(|service| self.free_files_of_kept_copy(service));
    }

    /// A process keeps the folder of base files that it began with. If that is left behind, it would see no new file.
    fn mend_pool(&self) -> std::io::Result<()> {
        let pool = &self.blobs.pool;
        let inode = |hosted: &Hosted| pool.inode_of_portion(&hosted.service.to_string());
        let before = Vec::from_iter(self.all_hosted().into_iter().map(|hosted| (inode(&hosted), hosted)));
        let mended = pool.mend();
        for (_, hosted) in before.iter().filter(|(old, hosted)| old.is_none() || *old != inode(hosted)) {
            hosted.status().process.as_ref().inspect(|process| process.line.kill());
        }
        mended
    }

    fn unhost(&self, service: ServiceId) {
        let hosted = self.replicas.lock().remove(&service);
        if let Some(hosted) = hosted {
            hosted.end();
            self.saves.send_replace(());
        }
    }

    fn hosted(&self, service: ServiceId) -> Result<Arc<Hosted>> {
        let hosted = self.replicas.lock().get(&service).cloned();
        hosted.with_context(|| format!("{} has no replica of that service", self.name))
    }

    fn all_hosted(&self) -> Vec<Arc<Hosted>> {
        self.replicas.lock().values().cloned().collect()
    }

    fn count_rejections(&self, count: u64) {
        self.rejected.fetch_add(count, Ordering::Relaxed);
    }
}
