//! Which of the machine's cores a replica and its program may use.
//!
//! A heavy one keeps to half of them. Priorities would not do. A program and its supervisor wake each other on one
//! core, idle cores or not, so a light service needs cores that heavy ones stay off. And the lowest priority can
//! starve a replica into a failover, while half of the cores only slows it.

use std::io;

use hosting::family;
use hosting::topology::{heavy_half, light_half, set_of};
use rustix::process::Pid;
use rustix::thread::{sched_getaffinity, sched_setaffinity};

use super::claims::Claims;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Place {
    #[default]
    Anywhere,
    Half,
    /// Only for the replica's own thread, from its first claim on.
    Home,
}

#[derive(Default)]
pub(super) struct Cores {
    pub place: Place,
    /// Whether heavy replicas are keeping to their half. The other is then claimed first.
    pub is_beside_heavy: bool,
    /// A thread that we never move. Its cores are those that the operator allows, also after a `taskset -a`.
    bystander: Option<Pid>,
    pub claims: Option<Claims>,
}

impl Cores {
    pub fn home(&self) -> Option<usize> {
        self.claims.as_ref()?.home
    }

    pub fn move_to(&mut self, place: Place) -> io::Result<()> {
        let bystander = *self.bystander.insert(self.bystander.map_or_else(start_bystander, Ok)?);
        let usual = sched_getaffinity(Some(bystander))?;
        let moves_program = [self.place, place].contains(&Place::Half);
        self.place = place;
        let homes = if self.is_beside_heavy { light_half(&usual) } else { usual };
        self.claims.take_if(|claims| place != Place::Home || !claims.are_among(usual, homes));
        if place == Place::Home {
            self.claims.get_or_insert_with(|| Claims::among(usual, homes));
        }
        let others = if place == Place::Half { heavy_half(&usual) } else { usual };
        let home = self.home().map_or(others, |core| set_of(&[core]));
        image::set_spare_cores(others);
        let own = rustix::process::getpid();
        // Threads and processes that start later inherit these.
        for member in family::members(own).take(if moves_program { usize::MAX } else { 1 }) {
            for thread in member.threads.into_iter().filter(|it| *it != bystander) {
                let cores = if thread == own { &home } else { &others };
                // It may have ended.
                let _ = sched_setaffinity(Some(thread), cores);
            }
        }
        Ok(())
    }
}

fn start_bystander() -> io::Result<Pid> {
    let (tell, told) = std::sync::mpsc::channel();
    shortage::spawn("bystander", move || {
        // The receiver is waiting.
        let _ = tell.send(rustix::thread::gettid());
        loop {
            std::thread::park();
        }
    })?;
    told.recv().map_err(io::Error::other)
}
