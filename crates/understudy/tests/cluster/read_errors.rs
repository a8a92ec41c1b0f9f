//! All of a service's disks give errors for a while, as shared storage may.

use std::{fs, thread};

use control::health::State;
use lab::dev::Machine;

use crate::files::Log;
use crate::harness::await_value;
use crate::power::three_nodes;

#[test]
fn a_program_whose_file_no_disk_gives_goes_on_from_memory_once_they_are_back() {
    let (cluster, nodes) = (three_nodes(), [1, 2, 3].map(Machine::Node));
    let mut log = Log::start(&cluster, "--durability memory");
    log.each("append", 0..40);
    let members = cluster.await_state("log", State::Protected).members;
    let processes = || Vec::from_iter(members.iter().map(|node| cluster.supervisor("log", *node)));
    let before = processes();

    let set = |fault| nodes.iter().for_each(|it| fs::write(cluster.lab.disk_fault_file(*it), fault).unwrap());
    let has_tried =
        |node: &Machine| fs::read_to_string(cluster.lab.log(*node)).unwrap().contains("stepping down");
    set("down");
    thread::scope(|scope| {
        scope.spawn(|| log.each("check", 0..40));
        await_value(|| nodes.iter().any(has_tried), |has_failed| *has_failed);
        let reason = || cluster.status("log").reason.unwrap_or_default();
        await_value(reason, |why| why.contains("the disk failed"));
        set("");
    });
    cluster.await_state("log", State::Protected);
    assert_eq!(processes(), before);
}
