//! What a primary needs of the image, and of the program that runs in it.

use std::time::Duration;

use anyhow::Result;
use budget::{Open, Plan};
use bytes::Bytes;
use ingress::Judged;
use model::{Exit, ServiceSpec};
use operations::health::{Examination, Finding};
use operations::{Event, Listing, Request};
use state::{ContentHash, Moment, Progress, RecordSink, RecordSource, RequestNumber, StateVersion};

/// Whether the program has started. An error is its own fault, such as a missing executable, and is recorded.
pub type Launch = Result<(), String>;

/// An image, and the program in it once that has been restored or launched.
///
/// An `Err` means that this machine has failed the program, as by killing one of its processes. The replica then steps
/// down, and nothing of the failure is committed. Methods with a default body are about files and host processes, which
/// a simulated program does without.
pub trait Sandbox {
    /// The image, in which the primary keeps [its own records](crate::records) beside the kernel's.
    type Records: RecordSource + RecordSink;
    /// What one revision needs in order to run, with all of its files on this node.
    type Setup;
    /// By which the host ends a [`run`](Self::run) early.
    type Interrupt<'a>;

    fn records(&self) -> &Self::Records;
    fn records_mut(&mut self) -> &mut Self::Records;

    /// The machine's time since 1970. It dates what operators read, and decides nothing.
    fn wall_clock() -> Duration;

    /// Whether a program has ever been started in the image.
    fn can_restore(&self) -> bool;
    fn restore(&mut self, setup: Self::Setup, purpose: Purpose) -> Result<()>;
    /// The first start. If the program fails to start, what it has changed in the image is rolled back.
    fn launch(&mut self, setup: Self::Setup, version: StateVersion) -> Result<Launch>;
    /// Whether it has been restored or launched, even if it has ended since. If not, there is only the image:
    /// packets and orders are ignored, and a cut has no output.
    fn has_program(&self) -> bool;
    /// Starts a program that has ended, with the files that it left.
    fn restart(&mut self) -> Result<Launch>;
    /// Limits change at once, and the command at the next restart.
    fn reconfigure(&mut self, setup: Self::Setup);

    fn deliver(&mut self, now: Moment, input: Judged);
    fn tell(&mut self, order: Order);
    /// Lets the program run until something needs attention.
    fn run(&mut self, now: Moment, run: Run, interrupt: Self::Interrupt<'_>) -> Result<Woken>;
    /// The program's part of the open epoch.
    fn open(&self) -> Open;
    fn is_asleep(&self) -> bool;
    /// How long ago the image's last epoch was cut, on whichever machine.
    fn since_last_cut(&self) -> Duration;
    /// Once the program has ended: whether clients may still be reading what it wrote.
    fn may_have_last_readers(&self) -> bool;
    /// Once the program has ended: whether TCP may have yet to tell some client so.
    fn may_have_untold_peers(&self) -> bool;

    /// Ends the epoch. `finish` sees its output, and may put records of that in the same epoch.
    fn cut(
        &mut self,
        now: Moment,
        index: u64,
        finish: impl FnOnce(&mut Self::Records, Output),
    ) -> Result<Cut>;
    /// Every epoch up to `index` is committed.
    fn settle(&mut self, index: u64);

    /// Has the threads stop, and says whether they have. If not, `run` returns when they have.
    fn prepare_cut(&mut self) -> bool {
        true
    }

    /// Whether the threads are still stopping for a cut.
    fn is_preparing_cut(&self) -> bool {
        false
    }

    /// Whether the program rewrites much of its memory, and neither a client nor a neighbour would feel a large epoch.
    fn gains_from_merging(&self) -> bool {
        false
    }

    /// Whether so much is uncommitted that the program must wait.
    fn is_backlogged(&self) -> bool {
        false
    }

    /// The CPU time that the program had used at about the last call.
    fn poll_run_time(&mut self) -> Duration {
        Duration::ZERO
    }

    /// What the program's wall clock reads.
    fn time_of_day(&self) -> Duration {
        Self::wall_clock()
    }

    /// The answers to [`Order::Examine`].
    fn take_findings(&mut self) -> impl Iterator<Item = Finding> + use<Self> {
        std::iter::empty()
    }

    /// Whether it tells of the packets that are [timed](state::Journey::timed).
    fn times_requests(&self) -> bool {
        false
    }

    /// What has become of those, and when. Once a cut is prepared, that includes each write in its epoch.
    fn take_progress(&mut self, _hear: impl FnMut(RequestNumber, Progress, Moment)) {}

    fn take_awaited(&mut self) -> Option<model::Awaited> {
        None
    }

    /// The bytes that one pass of the scrub compares, if there is anything to scrub.
    fn scrub_cost(&self) -> Option<u64> {
        None
    }

    /// Has the next cut compare so many of them.
    fn scrub(&mut self, _bytes: u64) {}

    /// Makes the open epoch name these files, so that every replica fetches them.
    fn require_files(&mut self, _setup: &Self::Setup) {}

    /// Stores the list of changes from the files of `old` to those of `new` and its `setup`, for [`operations::Operation::Rebase`].
    fn prepare_rebase(
        &mut self,
        old: &ServiceSpec,
        new: &ServiceSpec,
        setup: &Self::Setup,
    ) -> Result<Listing>;

    /// Has an imported image show other system files, before it is restored. Returns lines for the log.
    fn change_tree(&mut self, _: &mut Self::Setup, _: ContentHash, _: StateVersion) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// The same, after it is restored. What the program has seen already stays as it is.
    fn go_on_with_tree(&mut self, _tree: ContentHash) {}

    /// Lines for the log, about files that the program can't see.
    fn take_remarks(&mut self) -> Vec<String> {
        Vec::new()
    }

    /// The last few files that the program has opened in this machine's system folders since the last call.
    fn take_system_files(&mut self) -> Vec<String> {
        Vec::new()
    }
}

/// What an image is restored for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    GoOn,
    /// The program has ended, or its operator has told it to.
    End,
    /// The image may lack the last answers, and its operator has accepted that.
    Recover,
}

/// For the program's kernel, which gets orders and packets in the order in which they were given.
#[derive(Debug)]
pub enum Order {
    /// Its answer is an [`Event`] of a later cut. The kernel carries out each operation's id only once.
    Operate(Request),
    Examine(Examination),
    /// May be answered in [`Sandbox::take_awaited`].
    Look(state::Look),
    /// The packets of the cut with this [`Cut::mark`], and of every earlier one, have left.
    Released(u64),
    /// Whether no output can reach the outside. Peers' silence doesn't count against them meanwhile.
    CutOff(bool),
    /// Whether packets wait in the primary's queue. No connection ends for its peer's silence meanwhile.
    InputDelayed(bool),
    /// Every connection with the outside is reset. Listeners stay.
    ResetConnections,
    DropUnreadInput,
    /// No stop is under way, whatever the kernel has saved.
    ForgetStop,
    /// The service is about to go, so clients that would wait for more are reset.
    SendOwedResets,
}

/// How the program is to run.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    /// The earliest deadline of the host and the primary.
    pub until: Option<Moment>,
    /// No thread may run. Packets and timers are still served.
    pub is_paused: bool,
    /// Input is kept back until the program has finished, so that must end the run even if there is no output.
    pub awaits_end: bool,
    pub plan: Plan,
}

/// What the host does between a run and the next turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Woken {
    /// Nothing: the program has output, or has finished.
    ByProgram,
    /// It polls for its own events, without sleeping.
    ByHost,
    /// It sleeps until then, or until it has an event. No time has passed.
    Sleep(Option<Moment>),
}

/// What the program has said in the epoch that is being cut. The sandbox may have made all of it up.
pub struct Output<'a> {
    pub packets: &'a [Bytes],
    pub console: &'a mut dyn Iterator<Item = &'a [u8]>,
    pub events: &'a [Event],
    /// Given in the first cut after the program has ended, and again after each restore.
    pub exit: Option<Exit>,
}

/// An epoch, and the packets that must be held until it commits.
#[derive(Default)]
pub struct Cut {
    pub payload: Vec<u8>,
    pub packets: Vec<Bytes>,
    /// For [`Order::Released`].
    pub mark: u64,
    /// The program was told during this epoch that data is on disk.
    pub follows_fsync: bool,
    pub disk: DiskUse,
    /// The pages and records that the scrub has found to differ from the image.
    pub differences: u64,
    /// When the cut was complete.
    pub ended: Moment,
}

/// What the program's files take of their limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    pub bytes: u64,
    /// How often space has become low.
    pub warnings: u32,
}
