//! The replica process: one event loop that joins a [`Replica`], its image, its disk and its peers.
//!
//! A request's way: [`Gateways`] hands a client's packet to the replica, which asks for it to be
//! delivered to the [`Program`]. The answer waits for the next cut. The replica sends that epoch over
//! the [`Links`], and once it is committed, asks for the answer to go to a gateway.
//!
//! If the sandbox fails, the replica goes on as a backup. Any other error ends the process, and nothing is committed or released on the way out. The daemon starts another.

#![forbid(unsafe_code)]

mod actions;
mod blobs;
mod checkpoint_turns;
mod clock;
mod copies;
mod disk;
mod exports;
mod files;
mod gateways;
mod heap_trim;
mod large_files;
mod links;
mod operator;
mod orders;
mod peers;
mod ports;
mod program;
mod records;
mod reporting;
mod scrub;
mod sharing;
mod throttle;

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use budget::{Group, Path, Plan};
use hosting::Config;
use hosting::blob_requests::ThroughDaemon;
use hosting::channel::{Channel, Incarnation, Notice, Order};
use hosting::damage::set_aside;
use hosting::folder::{self, Folder};
use hosting::marker::MarkerFile;
use hosting::shared_times::SharedTimes;
use hosting::trace::{Event, Trace, packet_hash};
use hosting::uplink::Uplink;
use image::{BlobStore, Image, store};
use jail::Jail;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use model::{Assignment, Counters};
use replica::{Input, Limits, Position, Replica, ReplicaId};
use sandbox::Attention;
use state::Moment;
use wire::{Credentials, NodeId, Revoked, ServiceId, Term};

use self::blobs::BlobGate;
use self::clock::Clock;
use self::copies::Copies;
pub use self::copies::Offer;
use self::disk::Disk;
use self::files::FilesRequest;
use self::gateways::Gateways;
use self::heap_trim::HeapTrim;
use self::large_files::LargeFiles;
pub use self::links::Header;
use self::links::{Links, Own, Sockets};
use self::program::Program;
use self::reporting::Reporting;
use self::sharing::Sharing;

const WAKER: Token = Token(0);
const DAEMON: Token = Token(1);
const TUNNEL: Token = Token(2);
const LINKS: Token = Token(3);

/// Who has the image.
enum Part {
    Backup(Box<Image>),
    Primary(Box<Program>, Term),
    /// Only within a promotion or a demotion.
    Changing,
}

impl Part {
    fn program(&mut self) -> Option<&mut Program> {
        if let Part::Primary(program, _) = self { Some(program) } else { None }
    }

    fn image(&self) -> &Image {
        match self {
            Part::Backup(image) => image,
            Part::Primary(program, _) => program.image(),
            Part::Changing => unreachable!("nothing looks at the image while it changes hands"),
        }
    }
}

struct Process {
    name: NodeId,
    assignment: Assignment,
    clock: Clock,
    assignment_file: std::path::PathBuf,
    /// Whether the assignment's spec names files that have yet to come.
    lacks_files: bool,
    poll: Poll,
    daemon: Arc<Channel>,
    orders_waiting: bool,

    replica: Replica,
    part: Part,

    links: Links,
    gateways: Gateways,
    disk: Disk,
    /// Whether files wait for a disk that takes no writes, or takes them too slowly.
    is_hampered: bool,
    backlogged_since: Option<Instant>,
    blobs: BlobStore,
    blob_gate: BlobGate,
    large_files: LargeFiles,
    copies: Copies,

    files_requests: Vec<FilesRequest>,
    reporting: Reporting,
    sharing: Sharing,
    heap_trim: HeapTrim,
    counters: Counters,
    trace: Trace,
}

/// The body of a replica process. The daemon tells it everything through its standard input.
pub fn run_replica(device: Option<store::Device>) -> Result<()> {
    rustix::thread::set_name(c"replica")?;
    let daemon = Arc::new(Channel::from_standard_input()?);
    live(daemon.clone(), device).inspect_err(|error| {
        // The daemon may be what has failed.
        let _ = daemon.send(&Notice::Failed(format!("{error:#}")));
    })
}

fn live(daemon: Arc<Channel>, device: Option<store::Device>) -> Result<()> {
    sandbox::prepare()?;
    daemon.wait(Duration::MAX);
    let first = daemon.try_receive().context("only a node starts replicas: run `understudy node`")?;
    let mut process = match first {
        Some((Order::Start { config, service, incarnation, jail, credentials }, Some(shared_times))) => {
            let credentials =
                credentials.into_credentials(Revoked::in_folder(&config.credentials).opened()?)?;
            daemon.wait(Duration::MAX);
            let Some((Order::Marker, Some(marker))) = daemon.try_receive()? else { bail!("no marker") };
            let (shared_times, marker) =
                (SharedTimes::open(shared_times.as_fd())?, MarkerFile::map(marker.into())?);
            Process::new(
                daemon,
                &config,
                service,
                incarnation,
                shared_times,
                (marker, device),
                (&jail, credentials),
            )?
        }
        Some((Order::TryJail(jail), _)) => {
            jail.enter()?;
            return Ok(daemon
                .send(&Notice::JailWorks { tracks_without_traps: sandbox::can_track_without_traps()? })?);
        }
        _ => bail!("no order to start"),
    };
    let _span = tracing::info_span!("replica", service = %process.assignment.name).entered();
    process.obey_daemon(Instant::now())?;
    let mut events = Events::with_capacity(64);
    loop {
        let outcome = process.turn().and_then(|()| process.wait(&mut events));
        if let Err(error) = outcome.or_else(|error| process.outlive_sandbox(error)) {
            let error = process.disk.set_aside_if_damaged(error);
            process.trace.write(|| Event::Failed { error: format!("{error:#}") })?;
            // Peers take over when this process is gone, and cleaning up would wait for the disk.
            std::mem::forget(process);
            return Err(error);
        }
    }
}

impl Process {
    fn new(
        daemon: Arc<Channel>,
        config: &Config,
        service: ServiceId,
        incarnation: Incarnation,
        shared_times: SharedTimes,
        (marker, device): (MarkerFile, Option<store::Device>),
        (jail, credentials): (&Jail, Credentials),
    ) -> Result<Self> {
        // The last process has let go of the marker, so its leases run out while the image is loaded.
        let origin = Instant::now();
        let name = credentials.identity().node().context("these are not a node's credentials")?;
        let assignment: Assignment = folder::load(&Folder(config.data.clone()).assignment(service))?;
        let (id, durability) = (ReplicaId::new(rand::random()), assignment.spec.durability);
        let mut trace =
            Trace::open(config.commit_traces.as_deref(), assignment.name, name, sandbox::host_wall_clock)?;
        trace.write(|| Event::Started { service: assignment.name, node: name, durability })?;
        let uplink = Uplink::new(shared_times, config.link_mbit);
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        poll.registry().register(&mut SourceFd(&daemon.as_fd().as_raw_fd()), DAEMON, Interest::READABLE)?;
        // Large socket buffers take privilege.
        let sockets = Sockets::bind(config, poll.registry(), LINKS)?;
        let gateways = Gateways::bind(config, poll.registry(), TUNNEL)?;

        // So far only the daemon has been heard.
        jail.enter().context("can't enter the jail")?;
        let folder = Folder::in_jail();
        let blobs = BlobStore::written_by(&folder.blobs(), Arc::new(ThroughDaemon(daemon.clone())))?;
        let sharing = Sharing::new(shared_times);
        let options =
            store::Options { blobs: Some(blobs.clone()), next_turn: Some(sharing.disk_turns()), device };
        let (disk, image, saved) =
            Disk::open(&folder.store(service), marker, options, &blobs, waker.clone())?;
        let replica_config =
            replica::Config { service, node: name, id, durability, limits: Limits::default() };
        let replica = Replica::new(Moment(0), replica_config, saved)
            .map_err(|damage| set_aside(&folder.store(service), damage.into()))?;
        Ok(Self {
            name,
            clock: Clock { zero: origin },
            daemon,
            orders_waiting: true,
            replica,
            part: Part::Backup(Box::new(image)),
            links: Links::new(
                Own { node: name, incarnation, service, credentials: credentials.clone(), uplink },
                sockets,
                poll.registry(),
            )?,
            gateways,
            disk,
            is_hampered: false,
            backlogged_since: None,
            large_files: LargeFiles::new(blobs.clone(), waker.clone()),
            blob_gate: BlobGate::new(blobs.clone()),
            blobs,
            copies: Copies::new(credentials, service, uplink, (shared_times, config.rebuild_rate), waker),
            files_requests: Vec::new(),
            reporting: Reporting::default(),
            sharing,
            heap_trim: HeapTrim::new(Instant::now()),
            counters: Counters::default(),
            trace,
            assignment,
            assignment_file: folder.assignment(service),
            lacks_files: false,
            poll,
        })
    }

    /// Takes in what has arrived, a bounded amount from each source, and sends what follows from it.
    fn turn(&mut self) -> Result<()> {
        let now = Instant::now();
        self.obey_daemon(now)?;
        self.hear_peers(now)?;
        self.hear_disk(now)?;
        self.act()?;
        // What a commit has just released need not wait for the next cut.
        self.gateways.flush();
        self.serve_operators(now)?;
        self.cut_if_due()?;
        self.take_input()?;
        self.advance_import()?;
        self.announce_large_files();
        let standing = self.part.program().map(|program| program.review(now, || self.sharing.take_queued()));
        if self.sharing.review(now, standing.unwrap_or_default())? {
            self.links.send_to_all(Header::Heavy);
        }
        self.links.heavy = self.sharing.gets_fewer_turns();
        self.checkpoint_if_due(now);
        self.gateways.flush();
        self.links.finish_turn(Instant::now());
        self.fetch_blobs()?;
        self.serve_files()?;
        self.trim_heap_if_quiet(now);
        self.report()
    }

    fn hear_disk(&mut self, now: Instant) -> Result<()> {
        /// The program is paused meanwhile, and a handover must still fit in the promised stall.
        const LONGEST_BACKLOG: std::time::Duration = std::time::Duration::from_secs(1);
        self.backlogged_since =
            self.backlogged_since.or(Some(now)).filter(|_| self.part.image().is_backlogged());
        let is_hampered = self
            .backlogged_since
            .is_some_and(|since| now >= since + LONGEST_BACKLOG || self.disk.trouble().is_some());
        if std::mem::replace(&mut self.is_hampered, is_hampered) != is_hampered {
            self.tell(Input::Hampered(is_hampered));
        }
        if let Some((sync, Position { term, index })) = self.disk.synced()? {
            self.trace.write(|| Event::Saved { term, index })?;
            self.tell(Input::Synced(sync));
        }
        Ok(())
    }

    /// What the budget says to do now, on a primary.
    fn plan(&mut self) -> Option<Plan> {
        let group = Group {
            takes_epochs: self.replica.next_epoch().is_some(),
            interval: self.replica.epoch_spacing(),
        };
        let (path, program) = (self.path(), self.part.program()?);
        program.budget.path = path;
        Some(program.plan(Instant::now(), group))
    }

    fn path(&self) -> Path {
        Path {
            round_trip: self.links.round_trip(),
            bottleneck: self.sharing.bottleneck(self.links.is_contended()),
        }
    }

    /// Hands the replica all that the gateways have sent, unless that is to gather for longer.
    fn take_input(&mut self) -> Result<()> {
        if self.plan().is_some_and(|plan| !plan.takes_input) {
            return Ok(());
        }
        let messages = self.gateways.receive();
        for master in self.gateways.stale.drain(..) {
            // If the daemon is gone, this process is about to be.
            let _ = self.daemon.send(&Notice::Stale(master));
        }
        let arrived = Instant::now();
        for (from, message) in messages {
            self.replica.handle(self.clock.moment(arrived), Input::Gateway { from, message });
        }
        self.part.program().into_iter().for_each(|program| program.note_intake(arrived));
        self.act()
    }

    fn cut_if_due(&mut self) -> Result<()> {
        let index = self.plan().filter(|plan| plan.cuts).and(self.replica.next_epoch());
        let (Some(index), Part::Primary(program, term)) = (index, &mut self.part) else { return Ok(()) };
        if !program.prepare_cut() {
            return Ok(());
        }
        let epoch = program.cut(index, &mut self.counters)?;
        if !epoch.output.is_empty() {
            self.sharing.note_work(Instant::now());
        }
        self.trace.write(|| {
            let packets = epoch.output.iter().map(|packet| packet_hash(packet)).collect();
            Event::Cut { term: *term, index, synced: epoch.synced, packets }
        })?;
        self.replica.propose(epoch);
        self.act()?;
        self.links.flush(Instant::now());
        Ok(())
    }

    fn checkpoint_if_due(&mut self, now: Instant) {
        if self.disk.is_due_a_checkpoint(
            now,
            self.part.image(),
            self.links.is_a_peer_checkpointing(),
            self.links.rank(),
        ) && let Some(mark) = self.replica.checkpoint_mark()
        {
            self.disk.checkpoint(mark, self.part.image());
        }
        self.links.announce_checkpointing(self.disk.is_checkpointing());
    }

    fn flush(&mut self) {
        self.gateways.flush();
        self.links.flush(Instant::now());
    }

    /// Sleeps, or runs the program, until there is something for the next turn.
    fn wait(&mut self, events: &mut Events) -> Result<()> {
        let has_synced = self.disk.wake_for_syncs(self.replica.awaits_disk());
        let plan = self.plan();
        let takes_input = plan.is_none_or(|plan| plan.takes_input);
        self.gateways.wake_for_input(self.poll.registry(), takes_input)?;
        let busy = has_synced
            || plan.is_some_and(|plan| plan.cuts) && !self.part.program().is_some_and(|it| it.is_stopping())
            || (takes_input && self.gateways.readable)
            || self.links.is_readable()
            || self.copies.is_busy();
        let replica = self.replica.deadline().map(|at| self.clock.instant(at));
        let primary = self.part.program().zip(plan);
        let review = primary.as_ref().and_then(|(program, plan)| program.review_at(*plan));
        let deadline =
            [busy.then(Instant::now), replica, self.links.deadline(), review].into_iter().flatten().min();
        let attention = match primary {
            Some((program, plan)) => {
                program.run(plan, deadline, self.poll.registry().as_fd(), &mut self.counters)?
            }
            None => None,
        };
        let timeout = match attention {
            None => deadline.map(|at| at.saturating_duration_since(Instant::now())),
            Some(Attention::Interrupt | Attention::Deadline) => Some(Duration::ZERO),
            Some(Attention::Output | Attention::Idle | Attention::Dirty | Attention::Input) => return Ok(()),
        };
        match self.poll.poll(events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            polled => polled?,
        }
        for event in events.iter() {
            match event.token() {
                WAKER => {}
                DAEMON => self.orders_waiting = true,
                TUNNEL => self.gateways.readable = true,
                link => self.links.mark_readable(link),
            }
        }
        Ok(())
    }

    /// Leases are measured from when a message is handled, so the clock is read after it has arrived.
    fn tell(&mut self, input: Input) {
        self.replica.handle(self.clock.now(), input);
    }
}
