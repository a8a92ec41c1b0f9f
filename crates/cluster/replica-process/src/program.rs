//! The real image and sandbox, as a [`Primary`] sees them.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use anyhow::Result;
use budget::{Open, Reading};
use image::listing::unstow;
use image::{Encoding, Image};
use ingress::Judged;
use model::{Exit, ServiceSpec};
use operations::health::Finding;
use operations::{FileUpdate, Listing};
use primary::{Cut, DiskUse, Launch, Order, Output, Purpose, Run, Woken};
use sandbox::{Attention, EmptySandbox, ExitStatus, NotStarted, Round, Sandbox, Setup};
use state::{ContentHash, Format, Moment, Progress, RequestNumber, StateVersion};

use crate::clock::Clock;

pub(crate) type Primary = primary::Primary<Program>;

pub(crate) struct Program {
    owner: Owner,
    /// For the restore, if the backup has kept one ready.
    warm: Option<EmptySandbox>,
    clock: Clock,
    /// Other services of this machine have clients, whose commits would wait behind a large epoch.
    pub has_busy_neighbours: bool,
}

/// Who has the image.
enum Owner {
    Sandbox(Box<Sandbox>),
    /// The program has yet to start, or could not.
    Nobody(Box<Image>),
    /// Only within a restore or a launch.
    Changing,
}

const CHANGING: &str = "nothing looks at the image while it changes hands";

impl Program {
    pub fn new(mut image: Box<Image>, warm: Option<EmptySandbox>, clock: Clock) -> Self {
        image.set_encoding(Encoding::PackedDeltas);
        Self { owner: Owner::Nobody(image), warm, clock, has_busy_neighbours: true }
    }

    /// Ends the program, and returns the image as of the last committed epoch.
    pub fn into_image(self) -> Box<Image> {
        let mut image = match self.owner {
            Owner::Sandbox(sandbox) => Box::new(sandbox.into_image()),
            Owner::Nobody(image) => image,
            Owner::Changing => unreachable!("{CHANGING}"),
        };
        image.roll_back();
        image
    }

    pub fn image(&self) -> &Image {
        match &self.owner {
            Owner::Sandbox(sandbox) => sandbox.image(),
            Owner::Nobody(image) => image,
            Owner::Changing => unreachable!("{CHANGING}"),
        }
    }

    fn image_mut(&mut self) -> &mut Image {
        match &mut self.owner {
            Owner::Sandbox(sandbox) => sandbox.image_mut(),
            Owner::Nobody(image) => image,
            Owner::Changing => unreachable!("{CHANGING}"),
        }
    }

    pub fn running(&self) -> Option<&Sandbox> {
        if let Owner::Sandbox(sandbox) = &self.owner { Some(sandbox) } else { None }
    }

    pub fn running_mut(&mut self) -> Option<&mut Sandbox> {
        if let Owner::Sandbox(sandbox) = &mut self.owner { Some(sandbox) } else { None }
    }

    fn expect_running(&mut self) -> &mut Sandbox {
        self.running_mut().expect("the primary asks this only of a sandbox that has a program")
    }

    pub fn memory_bytes(&self) -> u64 {
        self.running().map_or_else(|| self.image().touched_bytes(), Sandbox::memory_bytes)
    }

    /// Drops a warm sandbox that no restore has used.
    pub fn end_promotion(&mut self) {
        self.warm = None;
    }

    fn start(
        &mut self,
        start: impl FnOnce(Image) -> Result<Sandbox, NotStarted>,
    ) -> Result<(), sandbox::Error> {
        let Owner::Nobody(image) = std::mem::replace(&mut self.owner, Owner::Changing) else {
            unreachable!("a sandbox is started once");
        };
        let outcome;
        (self.owner, outcome) = match start(*image) {
            Ok(sandbox) => (Owner::Sandbox(Box::new(sandbox)), Ok(())),
            Err(NotStarted { error, image }) => (Owner::Nobody(image), Err(error)),
        };
        outcome
    }
}

/// Tells the program's own failure to start from this machine's.
fn as_launch(outcome: Result<(), sandbox::Error>) -> Result<Launch> {
    match outcome {
        Ok(()) => Ok(Ok(())),
        Err(sandbox::Error::Launch(cause)) => Ok(Err(cause.to_string())),
        Err(error) => Err(error.into()),
    }
}

fn exit_of(status: ExitStatus) -> Exit {
    let reason = match status {
        ExitStatus::Exited(code) => format!("exited with status {code}"),
        ExitStatus::Killed(signal) => format!("was killed by {signal:?}"),
        ExitStatus::OutOfMemory => "was killed for passing its memory limit (raise --memory)".to_owned(),
    };
    Exit { status: status.code().into(), reason }
}

impl primary::Sandbox for Program {
    type Records = Image;
    type Setup = Setup;
    /// A run ends when this is readable.
    type Interrupt<'a> = BorrowedFd<'a>;

    fn records(&self) -> &Image {
        self.image()
    }

    fn records_mut(&mut self) -> &mut Image {
        self.image_mut()
    }

    fn wall_clock() -> Duration {
        sandbox::wall_clock()
    }

    fn can_restore(&self) -> bool {
        Sandbox::can_restore(self.image())
    }

    fn restore(&mut self, setup: Setup, purpose: Purpose) -> Result<()> {
        let purpose = match purpose {
            Purpose::GoOn => sandbox::Purpose::GoOn,
            Purpose::End => sandbox::Purpose::End,
            Purpose::Recover => sandbox::Purpose::Recover,
        };
        let warm = self.warm.take();
        Ok(self.start(|image| Sandbox::restore_in(warm, purpose, setup, image))?)
    }

    fn launch(&mut self, setup: Setup, version: StateVersion) -> Result<Launch> {
        // Every replica needs the copied files, also those that the program has yet to open.
        setup.program.blobs().for_each(|blob| self.image_mut().need_blob(blob));
        let tree = match (!setup.program.whole_base).then(|| setup.blobs.take_tree()).transpose() {
            Ok(tree) => tree,
            // The daemon's own words are for what only an operator can mend, such as a machine with too many files.
            Err(cause) if cause.kind() == io::ErrorKind::Other => return Ok(Err(cause.to_string())),
            Err(cause) => return Err(sandbox::Error::SystemFile(cause).into()),
        };
        let started =
            self.start(|image| Sandbox::start_on(tree, Format::to_begin_with(version), setup, image));
        Ok(as_launch(started)?.inspect_err(|_| self.image_mut().roll_back()))
    }

    fn has_program(&self) -> bool {
        self.running().is_some()
    }

    fn restart(&mut self) -> Result<Launch> {
        as_launch(self.expect_running().restart())
    }

    fn reconfigure(&mut self, setup: Setup) {
        self.expect_running().reconfigure(setup);
    }

    fn deliver(&mut self, now: Moment, input: Judged) {
        if let Owner::Sandbox(sandbox) = &mut self.owner {
            sandbox.deliver_after(self.clock.instant(now), input.packet(), *input.journey());
        }
    }

    #[inline]
    fn tell(&mut self, order: Order) {
        let Some(sandbox) = self.running_mut() else { return };
        match order {
            Order::Operate(request) => sandbox.operate(request),
            Order::Examine(examination) => sandbox.examine(examination),
            Order::Look(look) => sandbox.look(look),
            Order::Released(mark) => sandbox.released(sandbox::Mark(mark)),
            Order::CutOff(is_cut_off) => sandbox.set_cut_off(is_cut_off),
            Order::InputDelayed(is_delayed) => sandbox.set_input_delayed(is_delayed),
            Order::ResetConnections => sandbox.reset_connections(),
            Order::DropUnreadInput => sandbox.drop_unread_input(),
            Order::ForgetStop => sandbox.forget_stop(),
            Order::SendOwedResets => sandbox.send_owed_resets(),
        }
    }

    fn run(&mut self, _: Moment, run: Run, interrupt: BorrowedFd) -> Result<Woken> {
        let Run { until, is_paused, awaits_end, plan } = run;
        let (until, sandbox) = (until.map(|at| self.clock.instant(at)), self.expect_running());
        sandbox.set_dirty_mark(plan.dirty_mark);
        sandbox.set_round(Round { awaits_end, has_more_input: plan.expects_more_input });
        sandbox.set_most_unwatched(plan.most_unwatched);
        sandbox.set_paused(is_paused);
        Ok(match sandbox.run(until, interrupt)? {
            Attention::Interrupt | Attention::Deadline => Woken::ByHost,
            Attention::Output | Attention::Idle | Attention::Dirty | Attention::Input => Woken::ByProgram,
        })
    }

    fn open(&self) -> Open {
        let Some(sandbox) = self.running() else { return Open::default() };
        let input = sandbox.input_progress();
        Open {
            has_output: sandbox.has_output(),
            dirty_bytes: sandbox.dirty_bytes(),
            is_busy: sandbox.is_serving(),
            is_behind: sandbox.is_behind(),
            reading: Reading { is_awake: !sandbox.is_asleep(), read: input.start, received: input.end },
        }
    }

    fn is_asleep(&self) -> bool {
        self.running().is_none_or(Sandbox::is_asleep)
    }

    fn since_last_cut(&self) -> Duration {
        self.running().map(Sandbox::since_last_cut).unwrap_or_default()
    }

    fn may_have_last_readers(&self) -> bool {
        self.running().is_some_and(Sandbox::may_have_last_readers)
    }

    fn may_have_untold_peers(&self) -> bool {
        self.running().is_some_and(Sandbox::may_have_untold_peers)
    }

    fn cut(&mut self, _: Moment, index: u64, finish: impl FnOnce(&mut Image, Output)) -> Result<Cut> {
        let finish = |image: &mut Image, output: &sandbox::Output| {
            let console = &mut output.console.iter().map(|(_, text)| &text[..]);
            let exit = output.exit.map(exit_of);
            finish(image, Output { packets: &output.packets, console, events: &output.events, exit })
        };
        let sandbox::Cut { epoch: payload, output, differences } = match self.running_mut() {
            Some(sandbox) => sandbox.cut_with(index, finish)?,
            None => {
                let (image, output) = (self.image_mut(), Default::default());
                finish(image, &output);
                sandbox::Cut { epoch: image.cut(index), output, differences: 0 }
            }
        };
        let sandbox::Output { packets, mark, follows_fsync, disk, .. } = output;
        let disk = DiskUse { bytes: disk.bytes, warnings: disk.warnings };
        Ok(Cut { payload, packets, mark: mark.0, follows_fsync, disk, differences, ended: self.clock.now() })
    }

    fn settle(&mut self, index: u64) {
        self.image_mut().settle(index);
    }

    fn prepare_cut(&mut self) -> bool {
        self.running_mut().is_none_or(Sandbox::prepare_cut)
    }

    fn is_preparing_cut(&self) -> bool {
        self.running().is_some_and(Sandbox::is_stopping)
    }

    fn gains_from_merging(&self) -> bool {
        !self.has_busy_neighbours && self.running().is_some_and(Sandbox::is_churning_alone)
    }

    fn is_backlogged(&self) -> bool {
        self.image().is_backlogged()
    }

    fn poll_run_time(&mut self) -> Duration {
        self.expect_running().poll_run_time()
    }

    fn time_of_day(&self) -> Duration {
        self.running().map_or_else(sandbox::wall_clock, Sandbox::time_of_day)
    }

    fn take_findings(&mut self) -> impl Iterator<Item = Finding> + use<> {
        self.expect_running().take_findings()
    }

    fn times_requests(&self) -> bool {
        self.has_program()
    }

    fn take_progress(&mut self, mut hear: impl FnMut(RequestNumber, Progress, Moment)) {
        if let Owner::Sandbox(sandbox) = &mut self.owner {
            sandbox.take_progress(|number, progress, at| hear(number, progress, self.clock.moment(at)));
        }
    }

    fn take_awaited(&mut self) -> Option<model::Awaited> {
        self.running_mut()?.take_awaited()
    }

    fn scrub_cost(&self) -> Option<u64> {
        Some(self.running()?.image().scrub_cost())
    }

    fn scrub(&mut self, bytes: u64) {
        self.expect_running().scrub(bytes);
        self.image_mut().scrub(bytes);
    }

    fn require_files(&mut self, setup: &Setup) {
        setup.program.blobs_and_tree().for_each(|blob| self.image_mut().need_blob(blob));
    }

    fn prepare_rebase(&mut self, old: &ServiceSpec, new: &ServiceSpec, setup: &Setup) -> Result<Listing> {
        let (sandbox, blobs) = (self.expect_running(), &setup.blobs);
        let mut old = Setup { program: unstow(&old.program, blobs)?, ..setup.clone() };
        // The new files may need the new limit.
        old.program.memory = old.program.memory.max(new.program.memory);
        let changes = sandbox::base::changes(&old.program, &setup.program, sandbox.first_files(), blobs)?;
        let files = FileUpdate { rules: new.file_rules(), ..changes };
        let (hash, size) = blobs.ingest(&postcard::to_stdvec(&files)?[..], None)?;
        setup.program.blobs_and_tree().chain([hash]).for_each(|blob| sandbox.image_mut().need_blob(blob));
        crate::freeing::note_update(sandbox.image_mut(), [&old.program, &setup.program], hash);
        sandbox.expect_update(&files);
        // A rebase for an earlier revision may have ended with no restart after it.
        sandbox.reconfigure(old);
        Ok(Listing { hash, size })
    }

    fn change_tree(
        &mut self,
        setup: &mut Setup,
        tree: ContentHash,
        version: StateVersion,
    ) -> Result<Vec<String>> {
        Ok(sandbox::change_tree(setup, tree, version, self.image_mut())?)
    }

    fn go_on_with_tree(&mut self, tree: ContentHash) {
        self.running_mut().into_iter().for_each(|sandbox| sandbox.go_on_with_tree(tree));
    }

    fn take_remarks(&mut self) -> Vec<String> {
        self.running_mut().map(Sandbox::take_remarks).unwrap_or_default()
    }

    fn take_system_files(&mut self) -> Vec<String> {
        self.running_mut().map(Sandbox::take_system_files).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::time::Instant;

    use image::BlobStore;
    use model::ProgramSpec;
    use primary::Sandbox as _;

    use super::*;

    /// Launches a command on a machine that has lost the copied file `/lost`.
    fn launch_command(command: &str) -> Result<Launch> {
        let (here, elsewhere) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let mut program = ProgramSpec::default();
        (program.command, program.memory, program.whole_base) = (vec![command.into()], 64 << 20, true);
        let copy = "/usr/bin/true:/lost".parse().unwrap();
        sandbox::base::add_copy(&mut program, &copy, &BlobStore::open(elsewhere.path())?)?;
        let (hostname, address, blobs) =
            ("test".into(), Ipv4Addr::new(10, 0, 0, 1), BlobStore::open(here.path())?);
        let setup = Setup { program, blobs, hostname, address, mtu: 1500, known_time: None };
        let mut program = Program::new(Box::new(Image::new()?), None, Clock { zero: Instant::now() });
        program.launch(setup, Format::newest().version)
    }

    #[test]
    fn only_the_programs_own_failure_to_start_is_recorded() {
        assert!(launch_command("/no/such/program").unwrap().is_err());
        let fault = launch_command("/lost").expect_err("the machine's fault was recorded as the program's");
        assert!(matches!(fault.downcast_ref(), Some(sandbox::Error::Blob(..))), "{fault}");
    }
}
