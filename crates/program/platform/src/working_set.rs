//! Fetching, all at once, the lines of memory that a round of work is about to need.
//!
//! A few milliseconds of sleep empty the processor's caches. A round then runs once through thousands of lines of code
//! and data, and would wait for each in turn, where many could be on their way together. Which lines those are depends
//! on the build, the role and the program. So a busy thread is sampled for a *lesson*: it is mostly found where it waits.

use std::ops::Range;

use perf_event_open_sys::bindings::{PERF_COUNT_SW_TASK_CLOCK, PERF_SAMPLE_REGS_USER};
use rustc_hash::FxHashSet;
use rustix::process::Pid;
use zerocopy::IntoBytes;

use crate::fault_log::{SMALL_RING, SampleLog, open_event};
use crate::layout::HEAP;
use crate::loader::{Executable, executable_base};
use crate::{Heap, Platform, host_clock};

const LINE: u64 = 64;
/// In nanoseconds. Work this long after a round began is another round, and one that is not soon shows an idle thread.
const COLD_AFTER: u64 = 3_000_000;
const SOON: u64 = 100_000_000;
/// Only rounds that follow this many in a row count.
const BUSY_AFTER: u32 = 32;
/// In rounds: how long a lesson lasts, when the second begins, and how far apart all later ones are.
const LESSON: u32 = 768;
const SECOND_LESSON: u32 = 1 << 14;
const BETWEEN_LESSONS: u32 = 1 << 17;
/// In nanoseconds of the thread's own time.
const BETWEEN_SAMPLES: u64 = 150_000;
/// More would push each other out of a core's own cache.
const MOST_LINES: usize = 8192;
/// Of `perf_event_x86_regs`: `ax` to `bp`, `ip`, `r8`, `r9`, and `r12` to `r15`.
const REGISTERS: u64 = 0xf3_017f;
const PLACE_OF_IP: usize = 8;

/// Their layout, and their values.
type Registers = [u64; 1 + REGISTERS.count_ones() as usize];

#[derive(Default)]
pub struct WorkingSet {
    /// Rising addresses.
    lines: Vec<u64>,
    data: Vec<u64>,
    lesson: Option<Lesson>,
    last_round: u64,
    in_a_row: u32,
    rounds: u32,
}

struct Lesson {
    samples: SampleLog<Registers>,
    /// Memory that stays readable, whatever it is used for.
    readable: Vec<Range<u64>>,
    /// Lines that a register has pointed to. Most of those are never used again.
    seen: FxHashSet<u64>,
}

impl WorkingSet {
    /// For a supervisor's own thread, whenever it wakes.
    pub fn fetch_if_cold(&mut self) {
        let own = || {
            let parts = Executable::loaded()?.parts_at(executable_base()).chain(Heap::first_part());
            Some((rustix::thread::gettid(), parts.collect()))
        };
        if self.begins_round(own) {
            // SAFETY: they are in our executable, or in a part of the heap that is never unmapped.
            if crate::knobs::knob(15) & 1 != 0 { unsafe { fetch_lines(self.lines.as_bytes()) } }
            if crate::knobs::knob(15) & 2 != 0 { unsafe { fetch_lines(self.data.as_bytes()) } }
        }
    }

    fn begins_round(&mut self, subject: impl FnOnce() -> Option<(Pid, Vec<Range<u64>>)>) -> bool {
        let now = host_clock();
        if now < self.last_round + COLD_AFTER {
            return false;
        }
        let is_soon = now < std::mem::replace(&mut self.last_round, now) + SOON;
        self.in_a_row = if is_soon { self.in_a_row.saturating_add(1) } else { 0 };
        if self.in_a_row < BUSY_AFTER {
            self.lesson = None;
            return is_soon;
        }
        let into_lesson = match self.rounds {
            later @ SECOND_LESSON.. => (later - SECOND_LESSON) % BETWEEN_LESSONS,
            first => first,
        };
        self.rounds = self.rounds.wrapping_add(1);
        if into_lesson == 0 {
            self.lines.clear();
        }
        match &mut self.lesson {
            _ if into_lesson >= LESSON => self.lesson = None,
            Some(lesson) => lesson.add_to(&mut self.lines, &mut self.data),
            none => *none = subject().and_then(Lesson::begin),
        }
        true
    }
}

impl Lesson {
    /// A host that allows no sampling only makes rounds slower.
    fn begin((thread, readable): (Pid, Vec<Range<u64>>)) -> Option<Self> {
        let event = open_event(thread, BETWEEN_SAMPLES, |event| {
            event.config = PERF_COUNT_SW_TASK_CLOCK.into();
            (event.sample_type, event.sample_regs_user) = (PERF_SAMPLE_REGS_USER.into(), REGISTERS);
        });
        let samples = event.and_then(|event| SampleLog::of_event(event, SMALL_RING)).ok()?;
        Some(Self { samples, readable, seen: FxHashSet::default() })
    }

    fn add_to(&mut self, lines: &mut Vec<u64>, data: &mut Vec<u64>) {
        let mut samples = Vec::new();
        _ = self.samples.read(|registers| samples.push(registers.map(|value| value - value % LINE)));
        let is_readable = |line: &u64| self.readable.iter().any(|part| part.contains(line));
        let pointed = samples.iter().flat_map(|it| it.iter().enumerate().filter(|x| x.0 != PLACE_OF_IP).map(|x| *x.1)).filter(is_readable);
        let code = Vec::from_iter(samples.iter().map(|it| it[PLACE_OF_IP]));
        let again = Vec::from_iter(pointed.clone().filter(|line| self.seen.contains(line)));
        for (lines, new, n) in [(lines, code, 3), (data, again, 2)] {
            for line in new.into_iter().flat_map(|line| (line..).step_by(LINE as usize).take(n)).filter(is_readable) {
                if let Err(place) = lines.binary_search(&line)
                    && lines.len() < MOST_LINES
                {
                    lines.insert(place, line);
                }
            }
        }
        self.seen.extend(pointed);
    }
}

impl Platform {
    /// For a kernel that is about to be woken: what it should give to [`fetch_lines`].
    pub fn cold_lines(&mut self) -> &[u8] {
        let carrier = || {
            let heap = self.base + HEAP.start..self.base + HEAP.end;
            Some((self.channel.asker()?, self.executable.parts_at(self.base).chain([heap]).collect()))
        };
        let mut all = Vec::new();
        if self.working_set.begins_round(carrier) {
            if crate::knobs::knob(15) & 1 != 0 { all.extend_from_slice(self.working_set.lines.as_bytes()) }
            if crate::knobs::knob(15) & 2 != 0 { all.extend_from_slice(self.working_set.data.as_bytes()) }
        }
        self.trial = all;
        &self.trial
    }
}

/// These are loads, since a processor drops most of a long run of prefetches.
///
/// # Safety
/// Each word of the list must be an address that can be read.
pub unsafe fn fetch_lines(list: &[u8]) {
    for address in list.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)) {
        // SAFETY: it can be read, and what is there is not looked at.
        unsafe { std::arch::asm!("cmp byte ptr [{}], 0", in(reg) address, options(nostack, readonly)) };
    }
}
