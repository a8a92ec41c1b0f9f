//! Whether the fleet could lose any one rack, and still carry its load.

use std::collections::BTreeMap;
use std::fmt;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::Planner;
use super::load::Load;
use crate::fleet::{FEWEST_COPIES, Fleet};

/// About the rack whose loss would be worst, which is usually the largest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Headroom {
    pub rack: String,
    /// Why the fleet could not do without it, if it could not.
    pub shortfall: Option<String>,
    /// The share of the other racks' memory, and of their cores, that would be in use once all was rebuilt.
    pub memory: f64,
    pub cpu: f64,
}

impl Headroom {
    /// `None` while there is no service, or no node.
    pub fn of(fleet: &Fleet) -> Option<Self> {
        let planner = Planner::new(fleet);
        let mut racks = BTreeMap::<&str, Vec<&Load>>::new();
        for load in planner.loads.values().filter(|load| load.is_open() && !fleet.services.is_empty()) {
            racks.entry(&load.node.rack).or_default().push(load);
        }
        let sum = |loads: &mut dyn Iterator<Item = &Load>, part: fn(&Load) -> u64| {
            loads.map(part).fold(0, u64::saturating_add)
        };
        let memory_used = sum(&mut planner.loads.values(), |it| it.memory);
        let cpu_used = sum(&mut planner.loads.values(), |it| it.millicores);
        let without = |rack: &&str| {
            let rest = || {
                racks.iter().filter(|(other, _)| *other != rack).flat_map(|(_, loads)| loads.iter().copied())
            };
            let (room, millicores) =
                (sum(&mut rest(), |it| it.node.memory), sum(&mut rest(), |it| it.capacity()));
            let survives =
                |node| planner.loads.get(&node).is_some_and(|it| it.alive && it.node.rack != *rack);
            let stopped =
                fleet.services.values().filter(|it| !it.placement.members.are_most(survives)).count();
            let shortfall = if stopped > 0 {
                Some(format!("{stopped} of {} services would have no majority", fleet.services.len()))
            } else if cpu_used > millicores {
                Some(format!(
                    "the services use {:.1} cores, and {} would be left",
                    cpu_used as f64 / 1e3,
                    millicores / 1000
                ))
            } else if memory_used > room && rest().count() >= FEWEST_COPIES {
                Some(format!(
                    "three copies take {}, and {} would be left",
                    ByteSize(memory_used),
                    ByteSize(room)
                ))
            } else {
                None
            };
            let share = |used: u64, all: u64| used as f64 / all.max(1) as f64;
            Self {
                rack: rack.to_string(),
                shortfall,
                memory: share(memory_used, room),
                cpu: share(cpu_used, millicores),
            }
        };
        let badness = |it: &Self| (it.shortfall.is_some(), (it.memory.max(it.cpu) * 1e6) as u64);
        racks.keys().rev().map(without).max_by_key(badness)
    }
}

impl fmt::Display for Headroom {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (rack, memory, cpu) = (&self.rack, self.memory * 100.0, self.cpu * 100.0);
        match &self.shortfall {
            Some(why) => write!(out, "The fleet could not lose rack {rack}: {why}."),
            None => write!(
                out,
                "The fleet could lose any rack: without {rack}, it would use {memory:.0}% of its memory and {cpu:.0}% of its cores."
            ),
        }
    }
}
