//! The local cluster itself, since every fault test relies on its faults being what they are said to be.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::path::Path;
use std::time::Duration;

use control::fleet::NodeState;
use lab::dev::{Action, Lab, Layout, Machine, Target};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{TestCluster, UNDERSTUDY, await_value, uninterrupted};

fn small() -> TestCluster {
    TestCluster::with(Layout { nodes: 4, ..Layout::default() })
}

/// Whether a datagram gets from one machine to another.
fn reaches(lab: &Lab, from: Machine, to: Machine) -> bool {
    let socket = |machine: Machine| {
        lab.network(machine).unwrap().within(|| Ok(UdpSocket::bind((machine.address(), 0))?)).unwrap()
    };
    let (sender, receiver) = (socket(from), socket(to));
    receiver.set_read_timeout(Some(Duration::from_millis(1500))).unwrap();
    sender.send_to(b"hello", receiver.local_addr().unwrap()).unwrap();
    uninterrupted(|| receiver.recv(&mut [0; 8])).is_ok()
}

#[test]
fn no_machine_has_a_way_out_and_down_leaves_nothing() {
    let routes = || fs::read_to_string("/proc/thread-self/net/route").unwrap();
    let routes_before = routes();
    let cluster = small();
    assert_eq!(routes(), routes_before);
    let machines = [cluster.lab.layout().machines(), vec![Machine::Clients]].concat();
    for machine in &machines {
        let table = cluster.lab.network(*machine).unwrap().within(|| Ok(routes())).unwrap();
        assert!(
            table.lines().all(|route| route.split('\t').nth(1) != Some("00000000")),
            "{machine}: {table}"
        );
    }
    cluster.refused("dev up", "already has a local cluster");
    cluster.refused("dev fault kill n5", "n1..n4");

    let processes: Vec<_> = machines.iter().flat_map(|machine| cluster.lab.processes(*machine)).collect();
    assert!(processes.len() >= machines.len());
    cluster.ok("dev fault pause r1");
    cluster.ok("dev down");
    assert!(processes.iter().all(|pid| !Path::new(&format!("/proc/{pid}/exe")).exists()));
    assert_eq!(fs::read_dir(cluster.lab.home().path()).unwrap().count(), 0);
}

#[test]
fn down_ends_what_exec_has_started_but_not_its_own_caller() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let pid = cluster.ok("dev exec --on n1 -- sh -c 'sleep 60 >/dev/null 2>&1 & echo $!'");
    let said = cluster.ok(&format!("dev exec -- sh -c '{UNDERSTUDY} dev down; echo $?'"));
    assert!(!Path::new(&format!("/proc/{}/exe", pid.trim())).exists());
    assert_eq!(said, "0\n");
}

#[test]
fn down_leaves_nothing_of_a_cluster_that_crashed() {
    let cluster = small();
    cluster.run_redis("kv", "");
    let processes = processes_of(cluster.lab.home().path());
    assert!(processes.len() > cluster.lab.layout().machines().len());
    // The switch and the daemons die, in no order, and their children are left to themselves.
    assert!(processes.iter().step_by(2).filter(|pid| kill_process(**pid, Signal::KILL).is_ok()).count() > 0);
    cluster.ok("dev down");
    assert_nothing_is_left(cluster.lab.home().path());

    let mut starting = cluster.command("dev up").spawn().unwrap();
    await_value(|| cluster.lab.is_running(Machine::Etcd(1)), |running| *running);
    starting.kill().and_then(|()| starting.wait()).unwrap();
    cluster.ok("dev down");
    assert_nothing_is_left(cluster.lab.home().path());

    cluster.ok("dev up --nodes 3 --racks 1 --gateways 1 --link-mbit 1000");
    assert_eq!(cluster.ok("nodes --json").matches(r#""r1""#).count(), 3);
}

/// Those that were given the home of one of the cluster's machines, and all in its control groups.
fn processes_of(home: &Path) -> Vec<Pid> {
    let home = fs::canonicalize(home).unwrap();
    let variable = format!("UNDERSTUDY_HOME={}/dev/", home.display());
    let group =
        format!("/understudy-{:016x}/", xxhash_rust::xxh3::xxh3_64(home.as_os_str().as_encoded_bytes()));
    let says = |pid, file, text: &str| {
        fs::read(format!("/proc/{pid}/{file}"))
            .is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(text))
    };
    let all = fs::read_dir("/proc").unwrap().flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
    let alive = all.filter(|pid| Path::new(&format!("/proc/{pid}/exe")).exists());
    let ours = alive.filter(|pid| says(*pid, "environ", &variable) || says(*pid, "cgroup", &group));
    ours.filter_map(Pid::from_raw).collect()
}

#[track_caller]
fn assert_nothing_is_left(home: &Path) {
    assert_eq!(processes_of(home), []);
    assert_eq!(fs::read_dir(home).unwrap().count(), 0);
    assert!(!fs::read_to_string("/proc/self/mounts").unwrap().contains(home.to_str().unwrap()));
}

#[test]
fn a_killed_machine_says_no_goodbye() {
    let cluster = small();
    let clients = cluster.lab.network(Machine::Clients).unwrap();
    let mut stream =
        clients.within(|| Ok(TcpStream::connect((Machine::Gateway(1).address(), 7411))?)).unwrap();
    cluster.ok("dev fault kill g1");
    assert_eq!(cluster.lab.processes(Machine::Gateway(1)), [0; 0]);
    cluster.ok("dev fault restart g1");
    stream.set_nonblocking(true).unwrap();
    assert_eq!(uninterrupted(|| stream.read(&mut [0])).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn the_clients_route_leaves_out_a_gateway_that_is_paused_cut_off_or_dead() {
    let cluster = small();
    for (fault, cure) in [("pause", "resume"), ("isolate", "heal"), ("kill", "restart")] {
        cluster.await_route_via(&[1, 2]);
        cluster.ok(&format!("dev fault {fault} g1"));
        cluster.await_route_via(&[2]);
        cluster.ok(&format!("dev fault {cure} g1"));
    }
}

#[test]
fn cuts_drop_what_they_say_and_nothing_else() {
    let cluster = small();
    let (lab, [n1, n2, n3, n4]) = (&cluster.lab, [1, 2, 3, 4].map(Machine::Node));
    lab.drop_packets(&[n1.into()], &[n2.into()], 100).unwrap();
    assert!(!reaches(lab, n1, n2) && reaches(lab, n2, n1) && reaches(lab, n1, n3));
    lab.heal_all().unwrap();

    lab.fault(Action::Isolate, &[Target::Rack(1), n3.into()]).unwrap();
    assert!(reaches(lab, n1, n4) && !reaches(lab, n2, n1));
    lab.fault(Action::Heal, &[Target::Rack(1)]).unwrap();
    assert!(reaches(lab, n1, n2) && !reaches(lab, n1, n3));
}

#[test]
fn a_wiped_rack_rejoins_with_its_etcd_member() {
    let cluster = small();
    cluster.ok("dev fault wipe r1");
    await_value(|| cluster.lab.disk(Machine::Etcd(1)).join("member/wal").exists(), |joined| *joined);
    // From here on etcd has a majority only with the member that was wiped.
    cluster.ok("dev fault kill e2");
    await_value(|| cluster.command("drain n1").output().unwrap(), |drain| drain.status.success());
    await_value(|| cluster.node("n1".parse().unwrap()), |node| node.state == NodeState::Drained);
}

#[test]
fn an_etcd_member_rejoins_though_it_was_first_started_on_its_empty_disk() {
    let cluster = small();
    cluster.ok("run app -- sleep 600");
    start_e1_empty_and_then_rejoin(&cluster);
}

#[test]
fn an_etcd_member_rejoins_after_another_has() {
    let cluster = small();
    cluster.ok("run app -- sleep 600");
    cluster.ok("dev fault wipe e2");
    await_value(|| cluster.lab.disk(Machine::Etcd(2)).join("member/wal").exists(), |joined| *joined);
    let token = |member| fs::read_to_string(cluster.lab.disk(Machine::Etcd(member)).join("token")).ok();
    assert_eq!(token(2), token(3));
    start_e1_empty_and_then_rejoin(&cluster);
}

fn start_e1_empty_and_then_rejoin(cluster: &TestCluster) {
    let (member, disk) = (Machine::Etcd(1), cluster.lab.disk(Machine::Etcd(1)));
    cluster.ok("dev fault kill e1");
    fs::remove_dir_all(&disk).unwrap();
    let _ = cluster.lab.fault(Action::Restart, &[member.into()]);
    await_value(|| fs::read_to_string(cluster.lab.log(member)).unwrap(), |log| log.contains("bootstrapped"));
    fs::write(disk.with_file_name("rejoin"), "").unwrap();
    cluster.ok("dev fault restart e1");
    await_value(|| disk.join("member/wal").exists(), |joined| *joined);
}

#[test]
fn two_empty_etcd_members_begin_an_etcd_that_the_third_does_not_take_for_its_own() {
    let cluster = small();
    cluster.ok("run app -- sleep 600");
    cluster.ok("dev fault kill etcd");
    (1..=2).for_each(|it| fs::remove_dir_all(cluster.lab.disk(Machine::Etcd(it))).unwrap());
    cluster.ok("dev fault restart e1 e2");
    crate::lost_etcd::reclaim(&cluster);
    cluster.ok("dev fault restart e3");
    let log = || fs::read_to_string(cluster.lab.log(Machine::Etcd(3))).unwrap();
    await_value(|| log().contains("cluster ID mismatch"), |is_a_stranger| *is_a_stranger);
    cluster.ok("stop app");

    cluster.ok("dev fault wipe e3");
    await_value(|| cluster.lab.disk(Machine::Etcd(3)).join("member/wal").exists(), |joined| *joined);
    cluster.ok("dev fault kill e1");
    await_value(|| cluster.command("start app").output().unwrap(), |start| start.status.success());
}

#[test]
#[should_panic(expected = "c2: thread 'helper' panicked at")]
fn a_panic_in_any_log_fails_the_test() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let mut log = fs::File::options().append(true).open(cluster.lab.log(Machine::Control(2))).unwrap();
    writeln!(log, "thread 'helper' panicked at src/helper.rs:1:1:").unwrap();
}
