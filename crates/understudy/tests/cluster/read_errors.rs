//! Several of a service's disks give errors for a while, as shared storage may.

use std::os::unix::fs::MetadataExt;
use std::{fs, thread};

use control::health::State;
use lab::dev::{Action, Machine, Target};

use crate::disks::files;
use crate::files::Log;
use crate::harness::{TestCluster, await_value};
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

#[test]
fn stores_that_could_not_be_read_after_a_power_cut_are_used_once_they_can() {
    let (cluster, victims) = (three_nodes(), [1, 2].map(Machine::Node));
    let mut log = Log::start(&cluster, "--durability disk");
    log.each("append_plain", 0..4);
    cluster.await_state("log", State::Protected);
    cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
    let aside = victims.map(|node| {
        let replica = files(&cluster.lab.disk(node).join("replicas"), "").remove(0);
        let segment = fs::metadata(&files(&replica.join("store"), "segment-")[0]).unwrap();
        fs::write(cluster.lab.disk_fault_file(node), format!("unopenable {}", segment.ino())).unwrap();
        replica.join("store.damaged")
    });
    cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
    await_value(|| aside.iter().all(|it| it.exists()), |are_set_aside| *are_set_aside);

    victims.into_iter().for_each(|node| cluster.lab.set_disk_fault(node, None).unwrap());
    log.each("check_plain", 0..4);
    cluster.await_state("log", State::Protected);
}

#[test]
fn stores_with_a_page_that_could_not_be_read_for_long_are_used_once_it_can() {
    outlast_an_unreadable_page([1, 2].map(Machine::Node), |_| {});
}

/// The first node leads the rally.
#[test]
fn stores_with_a_page_that_for_long_only_the_primary_could_read_are_used_once_they_can() {
    outlast_an_unreadable_page([2, 3].map(Machine::Node), |_| {});
}

#[test]
fn stores_that_were_set_aside_are_used_though_their_replicas_have_restarted_with_new_copies() {
    let victims = [2, 3].map(Machine::Node);
    outlast_an_unreadable_page(victims, |cluster| {
        // Unless the power cut has torn its last write. Then another has led, and nobody is left to give copies.
        let has_first_led =
            fs::read_to_string(cluster.lab.log(Machine::Node(1))).unwrap().contains("start=Resume");
        for node in victims.into_iter().filter(|_| has_first_led) {
            let store = files(&cluster.lab.disk(node).join("replicas"), "").remove(0).join("store");
            let saved = || image::store::read_if_sound(&store, hosting::damage::epoch_in);
            let last = || saved().map(|it| it.entries.last().map_or(it.mark.index, |entry| entry.index)).ok();
            await_value(last, |index| *index > Some(0));
        }
        let faults = victims.map(|node| fs::read(cluster.lab.disk_fault_file(node)).unwrap());
        cluster.lab.fault(Action::Kill, &victims.map(Target::from)).unwrap();
        for (node, fault) in victims.into_iter().zip(faults) {
            fs::write(cluster.lab.disk_fault_file(node), fault).unwrap();
        }
        cluster.lab.fault(Action::Restart, &victims.map(Target::from)).unwrap();
    });
}

fn outlast_an_unreadable_page(victims: [Machine; 2], meanwhile: impl FnOnce(&TestCluster)) {
    let cluster = three_nodes();
    let mut log = Log::start(&cluster, "--durability disk");
    // So little is written to the page file only for a checkpoint. A start then reads it.
    log.each("append", 0..12);
    cluster.await_state("log", State::Protected);
    let stores =
        victims.map(|node| files(&cluster.lab.disk(node).join("replicas"), "").remove(0).join("store"));
    let inodes = stores.each_ref().map(|store| {
        let in_checkpoint = || {
            // Mere growth makes no checkpoint due. Reading these changes the program's memory.
            (0..2).for_each(|number| assert_eq!(log.ask(&format!("check {number}")), "True"));
            let pages = fs::metadata(store.join("pages")).ok().filter(|it| it.len() > 8 << 20)?;
            let chain = files(store, "increment-").into_iter().chain([store.join("checkpoint")]);
            let latest = chain.filter_map(|it| fs::metadata(it).ok()?.modified().ok()).max()?;
            (latest >= pages.modified().unwrap()).then(|| pages.ino())
        };
        await_value(in_checkpoint, Option::is_some).unwrap()
    });
    cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
    for (node, inode) in victims.into_iter().zip(inodes) {
        fs::write(cluster.lab.disk_fault_file(node), format!("unreadable {inode} {}", 1 << 19)).unwrap();
    }
    cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
    await_value(|| stores.iter().all(|it| it.with_extension("damaged").exists()), |are_aside| *are_aside);
    cluster.await_state("log", State::Holding);
    meanwhile(&cluster);

    victims.into_iter().for_each(|node| cluster.lab.set_disk_fault(node, None).unwrap());
    cluster.await_state("log", State::Protected);
    log.each("check", 0..12);
}
