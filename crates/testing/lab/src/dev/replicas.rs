//! The host processes of one replica, for faults that strike less than a whole machine.

use std::fs;

use rustix::process::Pid;
use wire::ServiceName;

use super::{Lab, Machine};

impl Lab {
    /// The replica process of a service on a node, which is also its program's supervisor.
    pub fn supervisor(&self, machine: Machine, service: ServiceName) -> Option<Pid> {
        let wanted = format!("{}\0{service}\0", node::REPLICA_EXECUTABLE);
        let is_wanted =
            |pid: &u32| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it == wanted.as_bytes());
        Pid::from_raw(self.processes(machine).into_iter().find(is_wanted)? as i32)
    }

    /// The processes that hold the program's address spaces, oldest first. On a backup they are only ready to.
    pub fn program_processes(&self, machine: Machine, service: ServiceName) -> Vec<Pid> {
        let threads =
            self.supervisor(machine, service).and_then(|it| fs::read_dir(format!("/proc/{it}/task")).ok());
        let threads = threads.into_iter().flatten().flatten();
        let children = Vec::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("children"))));
        // The others are the template, and processes that wait for a space. They map only the kernel.
        let holds_a_space = |pid: &&str| {
            let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
            ["/blobs/", "/memfd:understudy-image", "/memfd:live pages"].iter().any(|it| maps.contains(it))
        };
        let pids = children.iter().flat_map(|children| children.split_whitespace()).filter(holds_a_space);
        pids.filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
    }
}
