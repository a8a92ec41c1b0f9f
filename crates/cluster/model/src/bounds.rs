//! What may cross a wall: from a replica to its daemon, and from a node to the control plane or an operator.
//!
//! Whoever takes a value across cuts it to size first, so that the code behind can add figures, store texts and
//! print them without a thought. Each implementation names every field, so a new one can't be forgotten.

use std::collections::BTreeMap;

use crate::{Condition, Counters, Details, Exit, Logs, ProgramState, Report, ServiceId, Usage};

/// More than any machine has or counts, and small enough to add up tens of thousands.
pub const MOST_FIGURE: u64 = 1 << 48;
pub const MOST_LETTERS: usize = 600;
/// A node has ports for fewer.
pub const MOST_REPLICAS: usize = 4096;
const MOST_MEMBERS: usize = 32;
const MOST_FILES: usize = 8;
pub const MOST_CALLS: usize = 64;
pub const MOST_LETTERS_OF_A_CALL: usize = 80;
/// In milliseconds since 1970. The year 10000 can't be printed.
const LATEST_TIME: u64 = 250_000_000_000_000;

pub trait Bounded {
    fn bound(&mut self, cuts: &mut Cuts);

    /// Also says whether anything had to be cut.
    fn bounded(mut self) -> (Self, bool)
    where
        Self: Sized,
    {
        let mut cuts = Cuts(false);
        self.bound(&mut cuts);
        (self, cuts.0)
    }
}

/// The ways to cut, which remember whether they had to.
pub struct Cuts(bool);

impl Cuts {
    pub fn figure(&mut self, figure: &mut u64) {
        self.at_most(figure, MOST_FIGURE);
    }

    pub fn at_most<T: Ord + Copy>(&mut self, figure: &mut T, most: T) {
        self.note(*figure > most);
        *figure = most.min(*figure);
    }

    pub fn text(&mut self, text: &mut String, most_letters: usize) {
        let cut = printable(text, most_letters);
        self.note(cut != *text);
        *text = cut;
    }

    pub fn list<T>(&mut self, list: &mut Vec<T>, most: usize) {
        self.note(list.len() > most);
        list.truncate(most);
    }

    pub fn note(&mut self, has_cut: bool) {
        self.0 |= has_cut;
    }
}

/// The start of a text, on one line and with nothing that a terminal would obey.
pub fn printable(text: &str, most_letters: usize) -> String {
    text.chars().take(most_letters).map(|letter| if letter.is_control() { ' ' } else { letter }).collect()
}

impl Bounded for String {
    fn bound(&mut self, cuts: &mut Cuts) {
        cuts.text(self, MOST_LETTERS);
    }
}

impl<T: Bounded> Bounded for Option<T> {
    fn bound(&mut self, cuts: &mut Cuts) {
        self.iter_mut().for_each(|value| value.bound(cuts));
    }
}

/// Of one node's replicas.
impl<T: Bounded> Bounded for BTreeMap<ServiceId, T> {
    fn bound(&mut self, cuts: &mut Cuts) {
        if let Some(first_too_many) = self.keys().nth(MOST_REPLICAS).copied() {
            cuts.note(!self.split_off(&first_too_many).is_empty());
        }
        self.values_mut().for_each(|value| value.bound(cuts));
    }
}

impl Bounded for std::net::SocketAddr {
    fn bound(&mut self, _: &mut Cuts) {}
}

impl Bounded for crate::Unmet {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self { missed_paths, ineffective_settings } = self;
        for list in [missed_paths, ineffective_settings] {
            cuts.list(list, Self::MOST);
            list.iter_mut().for_each(|text| cuts.text(text, MOST_LETTERS_OF_A_CALL));
        }
    }
}

impl Bounded for Report {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self {
            generation,
            revision,
            differences,
            holding,
            disk_error,
            obstacle,
            throttled,
            members,
            unsupported_calls,
            unmet,
            foreign_files,
            system_files_percent,
            program,
            condition,
            service: _,
            role: _,
            term: _,
            primary: _,
            presses_machine: _,
            stopped_process: _,
            killed_by: _,
            failed_stop,
            refused_files,
            owes_restart: _,
            lacks_memory: _,
            warming_up: _,
            is_excused: _,
            handed_over: _,
            flight: _,
            awaits_upload: _,
            first_files: _,
            awaits_gateway: _,
            could_serve: _,
            keeps_ending: _,
            has_left: _,
            is_empty: _,
            stopped: _,
            standby_hold: _,
            forked: _,
            changing: _,
            disk_warnings: _,
        } = self;
        refused_files.bound(cuts);
        failed_stop.iter_mut().for_each(|it| it.what.bound(cuts));
        [generation, revision, differences].into_iter().for_each(|figure| cuts.figure(figure));
        [holding, disk_error, obstacle, throttled].into_iter().for_each(|text| text.bound(cuts));
        cuts.list(members, MOST_MEMBERS);
        members.iter_mut().flat_map(|it| &mut it.copied_percent).for_each(|it| cuts.at_most(it, 100));
        cuts.list(unsupported_calls, MOST_CALLS);
        unsupported_calls.iter_mut().for_each(|call| cuts.text(call, MOST_LETTERS_OF_A_CALL));
        unmet.bound(cuts);
        system_files_percent.iter_mut().for_each(|it| cuts.at_most(it, 100));
        cuts.list(foreign_files, MOST_FILES);
        foreign_files.iter_mut().for_each(|path| cuts.text(path, MOST_LETTERS_OF_A_CALL));
        if let Condition::Unproven(why) | Condition::Unhealthy(why) = condition {
            why.bound(cuts);
        }
        match program {
            ProgramState::Starting | ProgramState::Running { restarts: _ } => {}
            ProgramState::Exited(Exit { reason, status: _ }) => reason.bound(cuts),
        }
    }
}

impl Bounded for Counters {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self {
            memory_bytes,
            memory_limit,
            duplicate_bytes,
            needed_duplicate_bytes,
            connections,
            file_bytes,
            file_limit,
            uncommitted_bytes,
            epochs,
            follow_ups,
            lag,
            failovers,
            handovers,
            copies,
            differences,
            packets_in,
            packets_out,
            rejected,
            epoch_bytes,
            copied_bytes,
            pause,
            hold,
            waits,
            age: _,
            cpu: _,
        } = self;
        let sizes = [
            memory_bytes,
            duplicate_bytes,
            needed_duplicate_bytes,
            connections,
            file_bytes,
            uncommitted_bytes,
        ];
        let counts =
            [epochs, lag, failovers, handovers, copies, differences, packets_in, packets_out, rejected];
        sizes.into_iter().chain(counts).chain([follow_ups]).for_each(|figure| cuts.figure(figure));
        // A busy replica ships more than a figure's worth in some weeks, and a limit is the operator's choice.
        [epoch_bytes, copied_bytes].into_iter().for_each(|total| cuts.at_most(total, MOST_FIGURE << 12));
        [memory_limit, file_limit].into_iter().for_each(|limit| *limit = MOST_FIGURE.min(*limit));
        [pause, hold].into_iter().for_each(|timings| timings.bound(cuts));
        waits.iter_mut().for_each(|waits| waits.bound(cuts));
    }
}

impl Bounded for Usage {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self { memory_bytes, rejected, replicas, cores: _, times_requests: _ } = self;
        [memory_bytes, rejected].into_iter().for_each(|figure| cuts.figure(figure));
        cuts.list(replicas, MOST_REPLICAS);
        replicas.iter_mut().for_each(|(_, counters)| counters.bound(cuts));
    }
}

impl Bounded for Details {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self {
            started,
            ports,
            has_spoken: _,
            is_silent: _,
            has_just_ended: _,
            first_tree: _,
            ends_in_broken_write: _,
        } = self;
        started.iter_mut().for_each(|seconds| cuts.at_most(seconds, LATEST_TIME / 1000));
        cuts.list(ports, u16::MAX.into());
    }
}

/// The bytes are the program's, and are passed on as it wrote them.
impl Bounded for Logs {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self { next, end, times, bytes: _ } = self;
        [next, end].into_iter().for_each(|offset| cuts.at_most(offset, MOST_FIGURE << 12));
        times.iter_mut().for_each(|(_, time)| cuts.at_most(time, LATEST_TIME));
    }
}
