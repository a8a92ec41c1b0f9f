//! What the real `Primary` takes for a sandbox: an image in memory, and the [program](crate::program) in it.

use std::time::Duration;

use anyhow::Result;
use budget::{Open, Reading};
use bytes::Bytes;
use ingress::Judged;
use model::{Exit, ServiceSpec};
use operations::Listing;
use primary::{Cut, Launch, Order, Output, Purpose, Run, Woken};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use state::{
    ContentHash, Kind, MemoryRecords, Moment, RecordKey, RecordSink, RecordSource, Saved, StateVersion,
};
use tcp::Mark;

use crate::oracle::EpochId;
use crate::packets::{Shown, ShownJourney, payload};
use crate::program::{Deeds, Heap, Program, Release, Temper};

/// Records that were put or deleted, in order.
#[derive(Default)]
pub struct ChangedRecords(Vec<(RecordKey, Option<Box<[u8]>>)>);

impl ChangedRecords {
    pub fn apply_to(&self, records: &mut MemoryRecords) {
        for (key, value) in &self.0 {
            match value {
                Some(value) => records.put(*key, value),
                None => records.delete(*key),
            }
        }
    }
}

impl RecordSink for ChangedRecords {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        self.0.push((key, Some(value.into())));
    }

    fn delete(&mut self, key: RecordKey) {
        self.0.push((key, None));
    }
}

/// What an epoch holds. Only its id is replicated, and the oracle keeps this.
#[derive(Default)]
pub struct Changes {
    /// The epoch that they are changes to.
    pub basis: EpochId,
    pub heap: Heap,
    pub deeds: Deeds,
    pub records: ChangedRecords,
}

/// The state as of the epoch `basis`, and the primary's own changes since.
pub struct Image {
    pub basis: EpochId,
    pub heap: Heap,
    pub records: MemoryRecords,
    pub changed: ChangedRecords,
}

impl RecordSource for Image {
    fn records(&self, kind: Kind) -> Box<dyn Iterator<Item = (RecordKey, &[u8])> + '_> {
        self.records.records(kind)
    }
}

impl RecordSink for Image {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        self.records.put(key, value);
        self.changed.put(key, value);
    }

    fn delete(&mut self, key: RecordKey) {
        self.records.delete(key);
        self.changed.delete(key);
    }
}

/// What a sandbox knows of the world, as of the present turn.
#[derive(Clone, Copy)]
pub struct Outside {
    /// The true time. The primary's moments are by its machine's clock.
    pub now: Moment,
    pub temper: Temper,
    pub pushes: bool,
    pub is_traced: bool,
}

pub struct Sandbox {
    pub outside: Outside,
    pub image: Image,
    pub program: Option<Program>,
    /// Of the last cut, until the host has given it an id.
    pub cut: Option<Changes>,
    next_release: Release,
    /// Whether the program has done anything since its last run.
    has_news: bool,
    is_paused: bool,
    is_kept_from_input: bool,
    seed: u64,
}

impl Sandbox {
    pub fn new(outside: Outside, image: Image, seed: u64) -> Self {
        let (program, cut, next_release, has_news, is_paused, is_kept_from_input) = Default::default();
        Self { outside, image, program, cut, next_release, has_news, is_paused, is_kept_from_input, seed }
    }

    /// By the true clock.
    pub fn deadline(&self) -> Option<Moment> {
        self.program.as_ref()?.deadline(self.outside.pushes && !self.is_paused)
    }

    fn ended_program(&self) -> Option<&Program> {
        self.program.as_ref().filter(|it| !it.heap.is_running())
    }
}

impl primary::Sandbox for Sandbox {
    type Records = Image;
    type Setup = Release;
    type Interrupt<'a> = ();

    fn records(&self) -> &Image {
        &self.image
    }

    fn records_mut(&mut self) -> &mut Image {
        &mut self.image
    }

    fn wall_clock() -> Duration {
        Duration::ZERO
    }

    fn can_restore(&self) -> bool {
        self.image.heap.phase > 0
    }

    fn restore(&mut self, release: Release, _: Purpose) -> Result<()> {
        let (heap, random) = (self.image.heap.clone(), SmallRng::seed_from_u64(self.seed));
        self.program = Some(Program::restore(self.outside.now, heap, &self.image, random));
        self.next_release = release;
        Ok(())
    }

    fn launch(&mut self, release: Release, _: StateVersion) -> Result<Launch> {
        (self.program, self.next_release) = (Some(Program::new(SmallRng::seed_from_u64(self.seed))), release);
        self.restart()
    }

    fn has_program(&self) -> bool {
        self.program.is_some()
    }

    fn restart(&mut self) -> Result<Launch> {
        self.program.as_mut().expect("only a program restarts").start(self.next_release);
        Ok(Ok(()))
    }

    fn reconfigure(&mut self, release: Release) {
        self.next_release = release;
    }

    fn deliver(&mut self, _: Moment, input: Judged) {
        let (packet, journey) = (input.packet(), *input.journey());
        let (Outside { now, temper, is_traced, .. }, Some(program)) = (self.outside, &mut self.program)
        else {
            return;
        };
        if is_traced {
            crate::world::trace(now, format_args!("TCP gets {}: {}", Shown(packet), ShownJourney(journey)));
        }
        program.stack.receive_after(now, packet, journey);
        program.deeds.has_request |= !payload(packet).is_empty();
        if temper != Temper::Polling {
            program.serve(now);
        }
        self.has_news = true;
    }

    fn tell(&mut self, order: Order) {
        let (now, Some(program)) = (self.outside.now, &mut self.program) else { return };
        match order {
            Order::Operate(request) => program.operate(now, request),
            Order::Released(mark) => program.stack.released(Mark(mark), now),
            Order::CutOff(is_cut_off) => program.stack.set_cut_off(now, is_cut_off),
            Order::InputDelayed(is_delayed) => program.stack.set_input_delayed(is_delayed),
            Order::ResetConnections => program.stack.abort_all(now),
            Order::DropUnreadInput => program.stack.drop_unread_input(),
            Order::SendOwedResets => program.stack.send_owed_resets(now),
            Order::Examine(_) | Order::Look(_) | Order::ForgetStop => {}
        }
    }

    /// The program takes no time. Only one that polls reads nothing in a pause, and so has to be given steps.
    fn run(&mut self, _: Moment, run: Run, (): ()) -> Result<Woken> {
        self.is_paused = run.is_paused;
        let (had_output, now) = (self.open().has_output, self.outside.now);
        let is_due = self.deadline().is_some_and(|at| at <= now);
        let program = self.program.as_mut().expect("only a program runs");
        if is_due {
            program.advance(now, self.outside.pushes && !run.is_paused);
        }
        self.is_kept_from_input =
            run.is_paused && self.outside.temper == Temper::Polling && program.has_work();
        if !self.is_kept_from_input {
            program.serve(now);
        }
        let has_news = std::mem::take(&mut self.has_news) || !had_output && self.open().has_output;
        Ok(if has_news { Woken::ByProgram } else { Woken::Sleep(run.until) })
    }

    fn open(&self) -> Open {
        let has_output = |it: &Program| it.stack.wants_cut() || it.owes_exit || !it.events.is_empty();
        let reading = Reading { is_awake: !self.is_asleep(), ..Reading::default() };
        Open { has_output: self.program.as_ref().is_some_and(has_output), reading, ..Open::default() }
    }

    fn is_asleep(&self) -> bool {
        self.outside.temper != Temper::Restless && !self.is_kept_from_input
    }

    /// A restless program always has a core.
    fn poll_run_time(&mut self) -> Duration {
        if self.outside.temper == Temper::Restless { self.outside.now - Moment(0) } else { Duration::ZERO }
    }

    fn since_last_cut(&self) -> Duration {
        self.outside.now - self.image.heap.cut_at
    }

    fn may_have_last_readers(&self) -> bool {
        self.ended_program().is_some_and(|it| it.stack.has_readers())
    }

    fn may_have_untold_peers(&self) -> bool {
        self.ended_program().is_some_and(|it| it.stack.has_untold_peers())
    }

    fn cut(&mut self, ended: Moment, _: u64, finish: impl FnOnce(&mut Image, Output)) -> Result<Cut> {
        let (now, program) =
            (self.outside.now, self.program.as_mut().expect("each of these programs starts"));
        let mut packets = Vec::new();
        let Mark(mark) =
            program.stack.transmit(now, &mut |packet| packets.push(Bytes::copy_from_slice(packet)));
        program.stack.save_changes(&mut self.image.changed);
        let exit = |status| Exit { status, reason: format!("exited with status {status}") };
        let exit = std::mem::take(&mut program.owes_exit).then(|| exit(program.heap.status));
        let (console, events) = (&mut std::iter::empty(), &std::mem::take(&mut program.events));
        finish(&mut self.image, Output { packets: &packets, console, events, exit });
        program.heap.cut_at = now;
        self.cut = Some(Changes {
            basis: self.image.basis,
            heap: program.heap.clone(),
            deeds: std::mem::take(&mut program.deeds),
            records: std::mem::take(&mut self.image.changed),
        });
        Ok(Cut { payload: vec![0; size_of::<EpochId>()], packets, mark, ended, ..Cut::default() })
    }

    fn settle(&mut self, _: u64) {}

    fn prepare_rebase(&mut self, _: &ServiceSpec, _: &ServiceSpec, new: &Release) -> Result<Listing> {
        Ok(Listing { hash: ContentHash([new.number; 32]), size: 0 })
    }
}
