//! What a node does about the processes that it hosts: their failures, restarts, files and visitors.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::os::unix::fs::FileExt;
use std::time::Instant;

use control::health::State;
use control::home::Home;
use control::status::ServiceStatus;
use lab::dev::{DiskFault, Lag, Layout, Target};
use rand::{Rng, RngCore, SeedableRng};
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::process::{Signal, kill_process};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use wire::NodeId;
use wire::tls::Route;

use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load, machine};

#[test]
fn a_process_that_is_killed_or_stopped_from_outside_costs_only_a_failover() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    for (name, signal) in
        [("replica", Signal::KILL), ("replica", Signal::STOP), ("understudy-stub", Signal::KILL)]
    {
        let before = cluster.await_state("kv", State::Protected);
        let victims = cluster.processes(machine(before.primary.unwrap()), name);
        assert!(victims.iter().filter(|pid| kill_process(**pid, signal).is_ok()).count() > 0);
        await_value(|| cluster.status("kv"), |now| now.term > before.term && now.primary.is_some());
        load.wait_for_answers(50).unwrap();
        if signal == Signal::STOP {
            victims.iter().for_each(|pid| kill_process(*pid, Signal::CONT).unwrap());
        }
    }
    assert_eq!(cluster.await_state("kv", State::Protected).restarts, 0);
    assert_unharmed(load);
}

#[test]
fn a_primary_whose_machine_loses_many_packets_is_replaced() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let before = cluster.await_state("kv", State::Protected);
    let (primary, others) = ([machine(before.primary.unwrap()).into()], [Target::Nodes, Target::Gateways]);
    cluster.lab.drop_packets(&primary, &others, 30).unwrap();
    cluster.lab.drop_packets(&others, &primary, 30).unwrap();
    await_value(|| cluster.status("kv"), |now| now.primary.is_some() && now.primary != before.primary);
    assert_unharmed(load);
}

#[test]
fn a_primary_whose_link_turns_slow_or_jittery_is_replaced() {
    for (delay_ms, jitter_ms) in [(40, 0), (0, 30)] {
        let cluster = TestCluster::start();
        let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
        let before = cluster.await_state("kv", State::Protected);
        load.wait_for_answers(50).unwrap();
        let backups: Vec<_> = before.backups.iter().copied().map(machine).collect();
        let lag = Lag { delay_ms, jitter_ms, duplicate_percent: 0 };
        let _lagging = cluster.lab.lag(machine(before.primary.unwrap()), &backups, lag).unwrap();
        await_value(|| cluster.status("kv"), |now| now.primary.is_some() && now.primary != before.primary);
        assert_unharmed(load);
    }
}

#[test]
fn a_primary_is_replaced_when_only_what_is_sent_to_it_is_delayed() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let before = cluster.await_state("kv", State::Protected);
    load.wait_for_answers(50).unwrap();
    let lag = Lag { delay_ms: 300, jitter_ms: 0, duplicate_percent: 0 };
    let primary = [machine(before.primary.unwrap())];
    let delay = |backup: &NodeId| cluster.lab.lag(machine(*backup), &primary, lag).unwrap();
    let _lagging: Vec<_> = before.backups.iter().map(delay).collect();
    await_value(|| cluster.status("kv"), |now| now.primary.is_some() && now.primary != before.primary);
    assert_unharmed(load);
}

#[test]
fn a_clock_that_jumps_and_returns_deposes_nobody() {
    let cluster = TestCluster::with(Layout { nodes: 3, instrumented: true, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let before = cluster.await_state("kv", State::Protected);
    for error_ms in [300, 0, -300, 0] {
        cluster.lab.set_clock_error(machine(before.primary.unwrap()), error_ms).unwrap();
        load.wait_for_answers(2 * u64::from(light_load().rate)).unwrap();
    }
    assert_eq!(cluster.status("kv").term, before.term);
    assert_unharmed(load);
}

#[test]
fn a_replica_that_fails_does_not_wait_for_its_disk() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let before = cluster.await_state("kv", State::Protected);
    let primary = machine(before.primary.unwrap());
    cluster.lab.set_disk_fault(primary, Some(DiskFault::Slow(600_000))).unwrap();
    load.wait_for_answers(50).unwrap();

    let killed = Instant::now();
    kill_process(cluster.lab.program_processes(primary, before.name)[0], Signal::KILL).unwrap();
    await_value(|| cluster.status("kv"), |now| now.term > before.term && now.primary.is_some());
    assert!(killed.elapsed() < PROMISED_STALL);
    assert_unharmed(load);
}

#[test]
fn a_supervisor_that_crashes_touches_no_other_service() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let names = ["a", "b", "c", "d"];
    let load = cluster.load(&names.map(|name| cluster.run_redis(name, "")), light_load());
    // Of four services on three nodes, two have their primaries on the same one.
    let before = names.map(|name| cluster.await_state(name, State::Protected));
    let has_neighbour =
        |one: &&ServiceStatus| before.iter().filter(|it| it.primary == one.primary).count() > 1;
    let victim = before.iter().find(has_neighbour).unwrap();
    let (name, node) = (victim.name.as_str(), victim.primary.unwrap());
    let others = || before.iter().filter(|service| service.name != victim.name).map(|it| it.name.as_str());
    let look =
        || Vec::from_iter(others().map(|name| (cluster.status(name).term, cluster.supervisor(name, node))));
    let others_before = look();

    kill_process(cluster.supervisor(name, node), Signal::ABORT).unwrap();
    await_value(|| cluster.status(name), |now| now.term > victim.term && now.state == State::Protected);
    assert_eq!(look(), others_before);
    assert_unharmed(load);
}

#[test]
fn the_kill_of_one_process_of_many_is_never_shown_to_the_program() {
    let cluster = TestCluster::start();
    cluster.ok("run family -- sh -c 'sleep 600 & echo waiting; wait $!; echo \"the child ended: $?\"'");
    await_value(|| cluster.ok("logs family"), |logs| logs == "waiting\n");
    let before = cluster.status("family");
    let family = || cluster.program_processes("family", before.primary.unwrap());
    let child = await_value(family, |family| family.len() == 2)[1];

    kill_process(child, Signal::KILL).unwrap();
    await_value(|| cluster.status("family"), |now| now.term > before.term && now.state == State::Protected);
    assert_eq!(cluster.ok("logs family"), "waiting\n");
}

#[test]
fn the_first_open_of_a_huge_system_file_holds_up_nothing_else() {
    // On a thread with mounts of its own, which the cluster inherits, so that the real folder is left alone.
    let test = || {
        // SAFETY: only `FILES` can invalidate descriptors that other threads hold, and it is not set.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
        mount("none", "/usr/games", "tmpfs", MountFlags::empty(), c"mode=755").unwrap();
        // Zeros would be stored as holes, and cost the disks nothing.
        let (mut file, mut noise) = (fs::File::create("/usr/games/huge").unwrap(), vec![0; 1 << 20]);
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut noise);
        (0..2 << 10).for_each(|_| file.write_all(&noise).unwrap());
        file.write_all_at(b"the end", 2 << 30).unwrap();

        let cluster = TestCluster::start();
        let script = "redis-server --protected-mode no --save \"\" >/dev/null & \
                      until redis-cli get go 2>&1 | grep -q yes; do sleep 0.2; done; tail -c 7 /usr/games/huge; wait";
        cluster.ok(&format!("run kv -- sh -c '{script}'"));
        let before = cluster.status("kv");
        let load = cluster.load(&[format!("redis://{}:6379", before.address).parse().unwrap()], light_load());
        cluster.ok(&format!("dev exec -- redis-cli -h {} set go yes", before.address));
        await_value(|| cluster.ok("logs kv"), |logs| logs == "the end");
        assert_unharmed(load);
        assert_eq!(cluster.status("kv").term, before.term);
    };
    std::thread::spawn(test).join().unwrap();
}

#[test]
fn a_program_restarts_with_its_files_until_it_succeeds() {
    let cluster = TestCluster::start();
    let script = "echo try >> /tmp/tries; sleep 1; [ $(wc -l < /tmp/tries) = 3 ] && exec sleep 600; exit 1";
    cluster.ok(&format!("run flaky --restart on-failure -- sh -c '{script}'"));
    await_value(|| cluster.status("flaky"), |status| status.restarts == 2);
    await_value(|| cluster.ok("cp flaky:/tmp/tries -"), |archive| archive.contains("try\ntry\ntry\n"));
    assert_eq!(cluster.ok("logs flaky").matches("exited with status 1").count(), 2);
}

#[test]
fn files_that_a_silent_program_wrote_can_be_copied_out() {
    let cluster = TestCluster::start();
    cluster.ok("run quiet -- bash -c 'echo old > /tmp/note; sleep 1; echo new > /tmp/note; sleep 600'");
    await_value(|| cluster.ok("cp quiet:/tmp/note -"), |archive| archive.contains("new\n"));
}

#[test]
fn garbage_at_a_nodes_ports_disturbs_no_service() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let before = cluster.status("kv");
    let node = machine(before.primary.unwrap());
    let address = Home::new(cluster.lab.folder(node)).unwrap().machine().unwrap().listen;
    let replica = fs::read_dir(cluster.lab.disk(node).join("replicas")).unwrap().next().unwrap().unwrap();
    let service = replica.file_name().to_str().unwrap().parse().unwrap();

    let attack = || {
        let (mut random, udp) = (rand::rngs::StdRng::seed_from_u64(3), UdpSocket::bind("0.0.0.0:0")?);
        let mut silent = Vec::new();
        for round in 0..300 {
            let mut garbage = vec![0; random.random_range(32..2000)];
            random.fill_bytes(&mut garbage);
            garbage[0] %= 8;
            udp.send_to(&garbage, address)?;

            let route =
                [&[][..], &Route::Daemon.encode(), &Route::Replica(service).encode()][round % 3].to_vec();
            silent.push(TcpStream::connect(address)?);
            silent[round].write_all(&route)?;
            let mut rude = TcpStream::connect(address)?;
            rude.write_all(&[route, garbage].concat())?;
            // It ends with a close or a reset. At most a TLS alert comes first.
            assert!(rude.read_to_end(&mut Vec::new()).unwrap_or(0) <= 7);
        }
        Ok(silent)
    };
    let _silent = cluster.lab.network(node).unwrap().within(attack).unwrap();

    // A restarted backup must get a new link past the silent connections.
    cluster.ok(&format!("dev fault restart {}", before.backups[0]));
    assert_eq!(cluster.await_state("kv", State::Protected).term, before.term);
    assert_unharmed(load);
}

#[test]
fn a_paused_primary_is_replaced_and_wakes_as_a_backup() {
    let cluster = TestCluster::start();
    let load = cluster.load(&[cluster.run_dispatch("depot", "", "--heap 8M")], light_load());
    let paused = cluster.status("depot").primary.unwrap();
    cluster.ok(&format!("dev fault pause {paused}"));
    load.wait_for_answers(50).unwrap();
    cluster.ok(&format!("dev fault resume {paused}"));
    assert_ne!(cluster.await_state("depot", State::Protected).primary, Some(paused));
    assert_unharmed(load);
}
