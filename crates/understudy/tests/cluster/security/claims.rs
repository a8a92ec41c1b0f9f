//! What programs, replicas and nodes say of themselves harms no daemon, no other service and no operator.

use std::fs;
use std::time::Duration;

use control::fleet::Reports;
use control::health::State;
use control::store::keys;
use hosting::channel::{Channel, Notice};
use hosting::folder::Folder;
use lab::dev::{Layout, Machine};
use node::{Counters, Report};
use rustix::process::{PidfdFlags, PidfdGetfdFlags};

use super::doors::credentials_of;
use super::rights::etcd_as;
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, machine};

fn three_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, ..Layout::default() })
}

#[test]
fn a_replicas_false_figures_and_texts_harm_nobody_else() {
    let cluster = three_nodes();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    cluster.ok("run mole --memory 16M --disk 16M -- sleep 600");
    let node = cluster.status("mole").backups[0];
    let process = rustix::process::pidfd_open(cluster.supervisor("mole", node), PidfdFlags::empty()).unwrap();
    let channel = Channel::from(rustix::process::pidfd_getfd(process, 0, PidfdGetfdFlags::empty()).unwrap());
    let (most, age) = (u64::MAX, Duration::from_secs(1000));
    let counters =
        Counters { age, memory_bytes: most, file_bytes: most, packets_in: most, ..Counters::default() };
    let report = Report { disk_error: Some("\x1b[2Jforged".repeat(5000)), ..Report::default() };
    let lie = || {
        channel.send(&Notice::Pong(Counters { packets_out: most, ..counters.clone() })).unwrap();
        channel.send(&Notice::Report(report.clone())).unwrap();
        let published = cluster.fleet().reports.into_values().flatten();
        published.map(|(_, it)| it).find(|it| it.disk > 1 << 40 && it.replica.disk_error.is_some())
    };
    let published = await_value(lie, Option::is_some).unwrap();
    assert!(serde_json::to_string(&published).unwrap().len() < 2000, "{published:?}");
    assert!(!cluster.ok("status").contains('\x1b'));
    cluster.ok("run late -- sh -c 'sleep 600' '\x1b[2J'");
    assert!(!cluster.ok("status late").contains('\x1b'));
    cluster.ok("rm mole");
    assert_unharmed(load);
}

#[test]
fn false_figures_that_are_in_etcd_already_stop_no_control_daemon() {
    let cluster = three_nodes();
    cluster.ok("run kv -- sleep 600");
    let (fleet, liar) = (cluster.fleet(), cluster.status("kv").backups[0]);
    cluster.ok(&format!("dev fault kill {liar} c1 c2 c3"));
    let record =
        control::fleet::Node { memory: u64::MAX, rack: "\x1b[2J".into(), ..fleet.nodes[&liar].clone() };
    let report = control::health::Report { memory: u64::MAX, disk: u64::MAX, ..Default::default() };
    let reports = Reports::from_iter(fleet.services.keys().map(|id| (*id, report.clone())));
    let key = credentials_of(&cluster, Machine::Control(1));
    cluster.as_operator(async |_| {
        let mut etcd = etcd_as(&key).await;
        etcd.put(keys::NODES.key(liar), serde_json::to_vec(&record)?, None).await?;
        etcd.put(keys::REPORTS.key(liar), serde_json::to_vec(&reports)?, None).await?;
        Ok(())
    });
    cluster.ok("dev fault restart c1 c2 c3");
    await_value(|| cluster.node(liar).memory_offered, |offered| *offered > 1 << 40);
    assert!(!cluster.ok("nodes").contains('\x1b'));
    cluster.ok("rm kv");
    assert!((1..=3).all(|number| cluster.lab.is_running(Machine::Control(number))));
}

#[test]
fn only_recover_has_a_daemon_read_what_its_replica_has_set_aside() {
    let cluster = three_nodes();
    cluster.ok("run mole -- sleep 600");
    cluster.ok("exec mole -- sh -c 'echo text > /tmp/file'");
    let (status, id) = (cluster.status("mole"), cluster.fleet().services.pop_first().unwrap().0);
    let node = machine(status.primary.unwrap());
    cluster.ok(&format!("dev fault kill {} {}", status.backups[0], status.backups[1]));
    cluster.await_state("mole", State::Holding);
    fs::write(Folder(cluster.lab.disk(node)).store(id).with_extension("damaged"), "nonsense").unwrap();
    let was_read = || fs::read_to_string(cluster.lab.log(node)).unwrap().contains("can be salvaged");

    cluster.ok("cp --accept-loss mole:/tmp/file file");
    assert!(!was_read());
    cluster.command("recover mole").output().unwrap();
    assert!(was_read());
}

#[test]
fn a_programs_links_lead_a_copy_to_none_of_the_operators_files() {
    let cluster = three_nodes();
    let private = cluster.scratch("home/private");
    fs::create_dir_all(&private).unwrap();
    cluster.ok("run web --workdir /tmp -- sleep 600");
    cluster.ok("exec web -- sh -c 'mkdir logs; ln -s ../private logs/old; echo text > logs/new'");
    cluster.ok("cp web:logs home");
    cluster.ok("cp web:. whole");
    for copy in ["home", "whole"] {
        assert_eq!(fs::read_to_string(cluster.scratch(copy).join("logs/new")).unwrap(), "text\n");
    }
    cluster.ok("exec web -- sh -c 'rm logs/old; mkdir logs/old; echo mine > logs/old/keys'");
    cluster.command("cp web:logs home").output().unwrap();
    assert_eq!(fs::read_dir(private).unwrap().count(), 0);
    cluster.refused("cp web:logs home", "is a link here");
}

#[test]
fn no_folder_passes_for_a_core_and_no_error_quotes_a_whole_command_line() {
    let cluster = three_nodes();
    cluster.ok("run app --user 0 -- sleep 600");
    cluster.ok("exec app -- mkdir /dev/last-core");
    let core = cluster.scratch("core");
    cluster.refused(&format!("dump app {} --crashed", core.display()), "kept no core");
    cluster.refused("exec app -- 'redis-cli -a sesame ping'", "can't run \"redis-cli ...\"");
}
