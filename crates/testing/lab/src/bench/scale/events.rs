//! What happens to the fleet. The rack that is struck is always the one with etcd's leader.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};

use super::unix_seconds;
use crate::bench::fleet::Fleet;
use crate::dev::{Action, Machine, Target};
use crate::load::Load;

const PAUSE: Duration = Duration::from_secs(10);
const FLAPS: usize = 3;
/// Long enough for the nodes' leases to run out.
const FLAP_DOWN: Duration = Duration::from_secs(7);
const FLAP_UP: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Event {
    /// A rack loses power until every service is protected without it. Then it returns, and takes its share
    Kill,
    /// A rack is frozen for 10 s
    Pause,
    /// A rack loses power three times, for 7 s in every 10
    Flap,
    /// Many nodes are drained at once
    Drain,
}

/// From a cause until all is well again, in seconds since 1970.
pub struct Phase {
    pub name: &'static str,
    pub start: f64,
    pub end: f64,
    /// From the moment of the cause. A quick repair may fall between two of the observer's looks.
    pub most_unprotected: usize,
}

pub struct Stage<'a> {
    fleet: &'a Fleet,
    load: &'a Load,
    drained: u16,
    pub phases: Vec<Phase>,
}

impl<'a> Stage<'a> {
    pub fn new(fleet: &'a Fleet, load: &'a Load, drained: u16) -> Self {
        Self { fleet, load, drained, phases: Vec::new() }
    }

    pub fn play(&mut self, event: Event) -> Result<()> {
        let fleet = self.fleet;
        let rack = Target::Rack(
            fleet.layout().rack_of(fleet.etcds_leader()?).context("etcd's leader is in no rack")?,
        );
        let strike = |action| fleet.fault(action, &[rack]);
        let strike_for = |action, span| strike(action).map(|()| thread::sleep(span));
        match event {
            Event::Kill => {
                self.phase("kill", || strike(Action::Kill))?;
                self.phase("return", || strike(Action::Restart).and_then(|()| fleet.await_balance()))
            }
            Event::Pause => {
                self.phase("pause", || strike_for(Action::Pause, PAUSE).and_then(|()| strike(Action::Resume)))
            }
            Event::Flap => {
                let flap = |_| {
                    strike_for(Action::Kill, FLAP_DOWN).and_then(|()| strike_for(Action::Restart, FLAP_UP))
                };
                self.phase("flap", || (0..FLAPS).try_for_each(flap))
            }
            Event::Drain => {
                let nodes: Vec<_> =
                    (1..=self.drained).map(|number| Machine::Node(number).to_string()).collect();
                let order = |command| {
                    fleet
                        .order(&Vec::from_iter([command].into_iter().chain(nodes.iter().map(String::as_str))))
                };
                self.phase("drain", || order("drain"))?;
                order("undrain")
            }
        }
    }

    /// Does `act`, and then waits until every service is protected and answers.
    pub fn phase(&mut self, name: &'static str, act: impl FnOnce() -> Result<()>) -> Result<()> {
        let (before, start) = (self.fleet.services()?, unix_seconds());
        let outcome = act().and_then(|()| {
            // The next `status` waits for etcd's election, as the repairs do, and may find them all done.
            let (struck, _) = self.fleet.split_off_unprotected(before);
            Ok(self.fleet.await_protection()?.max(struck.len()))
        });
        let end = unix_seconds();
        eprintln!("{name}: {:.1} s", end - start);
        self.phases.push(Phase { name, start, end, most_unprotected: *outcome.as_ref().unwrap_or(&0) });
        outcome.and_then(|_| self.load.wait_for_answers(2)).context(name)
    }
}
