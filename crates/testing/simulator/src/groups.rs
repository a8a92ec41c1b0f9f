//! A service has several ids during a recovery, each with a group of its own on the same machines.
//!
//! The machines always show the replicas of one id, [`World::service`]. Those of the others wait here, and change places
//! with them for as long as something happens to them.

use std::mem::swap;

use replica::Marker;
use wire::ServiceId;

use crate::daemon::Daemon;
use crate::disk::Disk;
use crate::machine::{MACHINES, Machine, Process};
use crate::world::World;

/// What a machine has for one id.
#[derive(Default)]
pub struct Seat {
    disk: Disk,
    marker: Option<Marker>,
    process: Option<Box<Process>>,
    is_assigned: bool,
    is_unloaded: bool,
    daemon: Daemon,
    incarnation: u32,
}

pub type Group = Box<[Seat; MACHINES]>;

impl Seat {
    fn change_places(&mut self, machine: &mut Machine) {
        (self.disk.slowness, self.disk.is_full) = (machine.disk.slowness, machine.disk.is_full);
        self.daemon.hang = machine.daemon.hang;
        swap(&mut self.disk, &mut machine.disk);
        swap(&mut self.marker, &mut machine.marker);
        swap(&mut self.process, &mut machine.process);
        swap(&mut self.is_assigned, &mut machine.is_assigned);
        swap(&mut self.is_unloaded, &mut machine.is_unloaded);
        swap(&mut self.daemon, &mut machine.daemon);
        swap(&mut self.incarnation, &mut machine.incarnation);
    }
}

impl World {
    pub fn turn_to(&mut self, service: ServiceId) {
        if service != self.service {
            let mut group = self.other_groups.remove(&service).unwrap_or_default();
            group.iter_mut().zip(&mut self.machines).for_each(|(seat, machine)| seat.change_places(machine));
            self.other_groups.insert(std::mem::replace(&mut self.service, service), group);
        }
    }

    pub fn in_group<T>(&mut self, service: ServiceId, work: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.service;
        self.turn_to(service);
        let outcome = work(self);
        self.turn_to(before);
        outcome
    }

    pub fn in_each_group(&mut self, mut work: impl FnMut(&mut Self)) {
        work(self);
        for service in Vec::from_iter(self.other_groups.keys().copied()) {
            self.in_group(service, &mut work);
        }
    }

    /// A group with no process left needs no heartbeats.
    pub fn tick_groups(&mut self) {
        self.tick_daemons();
        let running =
            self.other_groups.iter().filter(|(_, group)| group.iter().any(|it| it.process.is_some()));
        for service in Vec::from_iter(running.map(|(service, _)| *service)) {
            self.in_group(service, Self::tick_daemons);
        }
    }
}
