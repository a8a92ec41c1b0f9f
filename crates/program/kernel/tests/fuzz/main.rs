//! Hostile programs get errors, and never a panic. `FUZZ_SEEDS=A..B` runs other seeds, or one again.

mod arguments;
mod caller;
mod clock_steps;
mod epoll_order;
mod fake_host;
mod guided;
mod operator;
mod owed;
mod placement;
mod reports;
mod structured;
mod takers;
mod turns;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use abi::{GuestAddr, Registers, Signal};
use fuzzing::Dice;
use kernel::calls::Support;
use kernel::{Backing, Kernel, Next, Objects, Tid, Trap};
use rand::Rng;
use rand::seq::IndexedRandom;
use state::{MemoryRecords, Saved};
use syscalls::x86_64::Sysno;

use crate::caller::{SCRATCH, launch, program, program_of_i386};
use crate::fake_host::FakeHost;

/// The calls that have worked at least once, which shows how deep the fuzzing gets.
static SUCCEEDED: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());

/// Runs each seed, and reports all that panic.
fn for_each_seed(usual: Range<u64>, run: fn(Dice)) {
    let chosen = std::env::var("FUZZ_SEEDS").ok();
    let chosen = chosen.as_ref().and_then(|text| text.split_once(".."));
    let seeds = chosen.map_or(usual, |(from, to)| from.parse().unwrap()..to.parse().unwrap());
    let failed: Vec<u64> =
        seeds.filter(|&seed| std::panic::catch_unwind(|| run(Dice::seeded(seed))).is_err()).collect();
    assert_eq!(failed, [], "these seeds failed");
}

fn supported_calls() -> Vec<Sysno> {
    let supported = kernel::calls::support().filter(|(_, support)| *support != Support::Refused);
    supported.map(|(name, _)| name.parse().unwrap()).collect()
}

struct Run {
    kernel: Kernel,
    host: FakeHost,
    records: MemoryRecords,
    random: Dice,
}

impl Run {
    fn start(program: Vec<u8>, random: Dice) -> Run {
        let mut host = FakeHost::new(program);
        let kernel = Kernel::start(&mut host, &launch()).expect("the program starts");
        Run { kernel, host, records: MemoryRecords::default(), random }
    }

    fn trap(&mut self, tid: Tid, registers: Registers, trap: Trap) {
        self.kernel.add_run_time(tid, Duration::from_micros(100));
        if self.kernel.trap(&mut self.host, tid, &registers, trap) == Next::Leave {
            self.host.running.retain(|&other| other != tid);
        }
    }

    /// Hands out threads until the kernel has no more to say.
    fn schedule(&mut self) {
        self.kernel.advance(&mut self.host);
        loop {
            if let Some(tid) = self.kernel.poll_runnable(&mut self.host) {
                assert!(!self.host.running.contains(&tid), "{tid:?} was handed out twice");
                self.host.running.push(tid);
            } else if let Some(tid) = self.kernel.poll_interrupt() {
                assert!(self.host.running.contains(&tid), "{tid:?} is not running");
                self.trap(tid, *self.kernel.registers(tid), Trap::Interrupted);
            } else {
                return;
            }
        }
    }

    fn call(&mut self, tid: Tid, supported: &[Sysno]) {
        let space = self.kernel.space_of(tid);
        match self
            .kernel
            .mapping_at(space, GuestAddr(arguments::number(&mut self.random)))
            .map(|mapping| mapping.backing)
        {
            Some(Backing::Object(object)) => {
                assert!(self.host.has_object(object), "a dropped object is mapped")
            }
            Some(Backing::Blob(_)) | None => {}
        }
        let has_scratch = |addr| {
            self.kernel
                .mapping_at(space, GuestAddr(addr))
                .is_some_and(|mapping| mapping.backing == Backing::Object(space.object()))
        };
        let has_room_for_structures = has_scratch(SCRATCH + 3 * 4096);
        if self.random.random_ratio(1, 20) && (0..3).all(|page| has_scratch(SCRATCH + page * 4096)) {
            let scratch =
                arguments::scratch(&mut self.random, self.kernel.registers(tid).dialect().word_size());
            let _ = self.host.write_object(space.object(), SCRATCH, &scratch);
        }
        let (number, arguments @ [rdi, rsi, rdx, r10, r8, r9]) = if self.random.random_ratio(1, 4) {
            arguments::useful_call(&mut self.random)
        } else if has_room_for_structures && self.random.random_ratio(1, 12) {
            self.structured_call(space)
        } else {
            (
                *supported.choose(&mut self.random).unwrap(),
                [(); 6].map(|()| arguments::number(&mut self.random)),
            )
        };
        if self.kernel.registers(tid).is_i386() {
            return self.call_as_i386(tid, number, arguments);
        }
        let registers =
            Registers { rax: number.id() as u64, rdi, rsi, rdx, r10, r8, r9, ..*self.kernel.registers(tid) };
        self.trap(tid, registers, Trap::Call);
        if self.host.running.contains(&tid) && self.kernel.registers(tid).rax as i64 >= 0 {
            SUCCEEDED.lock().unwrap().insert(number.name());
        }
    }

    fn call_as_i386(&mut self, tid: Tid, call: Sysno, arguments: [u64; 6]) {
        let (call, [rbx, rcx, rdx, rsi, rdi, rbp]) = arguments::for_i386(&mut self.random, call, arguments);
        let rax = call.id() as u64;
        let mut registers = Registers { rax, rbx, rcx, rdx, rsi, rdi, rbp, ..*self.kernel.registers(tid) };
        // What a signal's return finds there is anything but a frame.
        if self.random.random_ratio(1, 4) {
            registers.rsp = arguments::number(&mut self.random);
        }
        registers.keep_32_bits();
        self.trap(tid, registers, Trap::Call);
        if self.host.running.contains(&tid) {
            let (left, mut narrow) = (*self.kernel.registers(tid), *self.kernel.registers(tid));
            narrow.keep_32_bits();
            assert_eq!(left, narrow, "{call} left more than 32 bits in a register");
        }
    }

    fn restore(&mut self) {
        let mark = self.kernel.transmit(self.host.now, &mut |_| {});
        self.kernel.released(mark, self.host.now);
        self.kernel.save_changes(&mut self.records);
        let page_limit = self.kernel.page_limit(u64::MAX);
        self.kernel = Kernel::restore(&self.records).expect("what was saved loads");
        assert_eq!(
            self.kernel.page_limit(u64::MAX),
            page_limit,
            "a restore changed what the objects count for"
        );
        self.host.running.clear();
    }
}

fn make_random_calls(program: Vec<u8>, random: Dice) {
    let (supported, mut run) = (supported_calls(), Run::start(program, random));
    for step in 0..2000 {
        run.host.now = run.host.now + Duration::from_micros(300);
        if step % 199 == 0 {
            run.restore();
        }
        run.schedule();
        match run.host.running.choose(&mut run.random) {
            Some(&tid) => run.call(tid, &supported),
            None if run.kernel.exit_status().is_some() => drop(run.kernel.restart(&mut run.host, &launch())),
            None => run.kernel.signal_program(&mut run.host, Signal::SIGKILL),
        }
    }
}

#[test]
fn random_calls_of_i386_never_panic() {
    for_each_seed(0..300, |random| make_random_calls(program_of_i386(), random));
}

#[test]
fn random_calls_never_panic() {
    for_each_seed(0..600, |random| make_random_calls(program(), random));
    let succeeded = SUCCEEDED.lock().unwrap();
    let missed: Vec<_> =
        supported_calls().iter().map(Sysno::name).filter(|name| !succeeded.contains(name)).collect();
    assert!(succeeded.len() > 4 * missed.len(), "the arguments are too wild: these never worked: {missed:?}");
}

#[test]
fn damaged_programs_never_panic() {
    for_each_seed(0..20_000, |random| start_damaged(program(), 64, random));
    for_each_seed(0..10_000, |random| start_damaged(program_of_i386(), 52, random));
}

fn start_damaged(mut program: Vec<u8>, header_size: usize, mut random: Dice) {
    program.extend_from_within(header_size..);
    program[header_size - 8] = 2;
    for _ in 0..random.random_range(1..5) {
        let at = random.random_range(0..program.len() - 8);
        match random.random_range(0..8) {
            0 => program.truncate(at + 9),
            1..4 => program[at] = random.random_range(0..8),
            _ => program[at / 8 * 8..][..8].copy_from_slice(&arguments::number(&mut random).to_le_bytes()),
        }
    }
    let _ = Kernel::start(&mut FakeHost::new(program), &launch());
}
