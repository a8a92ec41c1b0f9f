//! Committed output of an old term that turns up late gets to no client.
//!
//! Such output is told from the new primary's by its place in its connection: it lies before what the
//! client had received a second earlier. So would the new primary's, if it were what a test holds up. On a busy
//! machine the tracing alone can get a primary replaced, so a test makes sure that it has caught the latest.

use std::fs;
use std::net::SocketAddrV4;

use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Layout, Machine};
use lab::load::{Load, Plan, Target};
use nix::sys::ptrace::{self, Options};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use wire::{NodeId, Term};

use crate::capture::{Capture, Packet, endpoint, furthest, sent_by};
use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed, await_flow, await_value, machine};

/// Only a datagram with an answer in it is this long.
const WITH_AN_ANSWER: usize = 400;

/// A primary that is stopped on the threshold of the system call that sends committed answers to a
/// gateway. Every check that it could make on itself is behind it. Dropping this lets it go on.
#[derive(Debug)]
struct AboutToSend(Pid);

impl AboutToSend {
    /// Also returns the status that names it.
    fn catch(cluster: &TestCluster) -> (Self, ServiceStatus) {
        let attempt = || {
            let status = cluster.await_state("service", State::Protected);
            let supervisor = cluster.supervisor("service", status.primary.unwrap());
            Self::trace(supervisor, || has_successor(cluster, status.term)).map(|caught| (caught, status))
        };
        await_value(attempt, Option::is_some).unwrap()
    }

    fn trace(supervisor: rustix::process::Pid, is_too_late: impl Fn() -> bool) -> Option<Self> {
        let pid = Pid::from_raw(supervisor.as_raw_pid());
        ptrace::seize(pid, Options::PTRACE_O_TRACESYSGOOD).and_then(|()| ptrace::interrupt(pid)).unwrap();
        let traced = Self(pid);
        loop {
            let signal = match waitpid(pid, Some(WaitPidFlag::__WALL)).unwrap() {
                WaitStatus::PtraceSyscall(_) if is_too_late() => return None,
                WaitStatus::PtraceSyscall(_) if Self::enters_sending(pid) => return Some(traced),
                WaitStatus::Stopped(_, signal) => Some(signal),
                _ => None,
            };
            ptrace::syscall(pid, signal).unwrap();
        }
    }

    fn enters_sending(pid: Pid) -> bool {
        let call = ptrace::getregs(pid).unwrap();
        let read = |address: u64| ptrace::read(pid, address as ptrace::AddressType).unwrap() as u64;
        let length = match call.orig_rax as i64 {
            _ if call.rax as i64 != -i64::from(nix::libc::ENOSYS) => return false,
            nix::libc::SYS_sendto => call.rdx,
            // The length of the first message's first buffer.
            nix::libc::SYS_sendmsg | nix::libc::SYS_sendmmsg => read(read(call.rsi + 16) + 8),
            _ => return false,
        };
        let socket = fs::read_link(format!("/proc/{pid}/fd/{}", call.rdi)).unwrap();
        let inode = socket.to_str().unwrap().trim_matches(|letter: char| !letter.is_ascii_digit());
        let is_tunnel = || {
            let table = fs::read_to_string(format!("/proc/{pid}/net/udp")).unwrap();
            let row = table.lines().find(|row| row.contains(&format!(" {inode} ")));
            let port = row.and_then(|row| row.split_whitespace().nth(1)?.split_once(':'));
            // Links to other replicas have odd ports.
            port.is_some_and(|(_, port)| u16::from_str_radix(port, 16).unwrap().is_multiple_of(2))
        };
        length as usize > WITH_AN_ANSWER && is_tunnel()
    }
}

impl Drop for AboutToSend {
    fn drop(&mut self) {
        // It may have been killed.
        let _ = ptrace::detach(self.0, None);
    }
}

/// Asks the logs, since `status` would tell too late.
fn has_successor(cluster: &TestCluster, term: Term) -> bool {
    let nodes = cluster.lab.layout().machines().into_iter().filter(|it| matches!(it, Machine::Node(_)));
    let logs: String = nodes.map(|node| fs::read_to_string(cluster.lab.log(node)).unwrap()).collect();
    let mut promotions = logs.split("promoted term=").skip(1).filter_map(|rest| rest.split_once(' '));
    promotions.any(|(number, _)| Term(number.parse().unwrap()) > term)
}

/// The reference load alone, so that every connection with output keeps moving.
fn start_load(cluster: &TestCluster, target: Target) -> Load {
    let load = cluster.load(&[target], Plan { max_stall: Some(PROMISED_STALL), ..Plan::default() });
    await_flow(&load, 1);
    load
}

fn answers_in_tunnel(packets: &[Packet], from: NodeId, to: Machine) -> usize {
    let ends = (machine(from).address(), to.address());
    let datagrams =
        packets.iter().filter(|packet| packet.headers.tcp.is_none() && packet.length > WITH_AN_ANSWER);
    datagrams.filter(|it| (*it.headers.source.ip(), *it.headers.destination.ip()) == ends).count()
}

/// Checks that no old packet reaches a client after `wake`, which returns when the old output has had its chance.
fn assert_only_fresh_output(cluster: &TestCluster, service: SocketAddrV4, load: &Load, wake: impl FnOnce()) {
    await_flow(load, 1);
    let at_clients = Capture::start(&cluster.lab, Machine::Clients);
    await_flow(load, 2);
    // A backlog's answers may all come before some connection has had any.
    let mut packets = Vec::new();
    let look = || {
        packets.extend(at_clients.take());
        furthest(sent_by(service, &packets))
    };
    let received = await_value(look, |received| received.len() >= Plan::default().connections);
    await_flow(load, 1);
    at_clients.take();

    wake();
    await_flow(load, 1);
    let afterwards = at_clients.take();
    assert!(sent_by(service, &afterwards).count() > 1000);
    for (client, segment) in sent_by(service, &afterwards) {
        assert!(
            segment.end >= received[&client].end,
            "{client} got {segment:?} after {:?}",
            received[&client]
        );
    }
}

/// If `cut_off`, the zombie's peers can't tell it that it has been replaced, and only the gateway stops it.
fn fences_a_woken_primary(cluster: &TestCluster, target: Target, cut_off: bool) {
    let load = start_load(cluster, target);
    let (caught, before) = AboutToSend::catch(cluster);
    let (zombie, gateway) = (before.primary.unwrap(), Machine::Gateway(1));
    cluster.ok(&format!("dev fault pause {zombie}"));
    if cut_off {
        let peers: Vec<_> = before.backups.iter().map(|backup| machine(*backup).into()).collect();
        cluster.lab.partition(&[machine(zombie).into()], &peers).unwrap();
    }

    assert_only_fresh_output(cluster, endpoint(target), &load, || {
        assert!(cluster.status("service").term > before.term);
        let at_gateway = Capture::start(&cluster.lab, gateway);
        cluster.ok(&format!("dev fault resume {zombie}"));
        drop(caught);
        await_value(|| answers_in_tunnel(&at_gateway.take(), zombie, gateway), |tries| *tries > 0);
    });
    cluster.lab.heal_all().unwrap();
    cluster.await_state("service", State::Protected);
    assert_unharmed(load);
}

fn one_gateway() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() })
}

#[test]
fn a_woken_redis_gets_its_committed_answers_to_no_client() {
    let cluster = one_gateway();
    let target = cluster.run_redis("service", "");
    [false, true].into_iter().for_each(|cut_off| fences_a_woken_primary(&cluster, target, cut_off));
}

#[test]
fn a_woken_dispatch_gets_its_committed_answers_to_no_client() {
    let cluster = one_gateway();
    let target = cluster.run_dispatch("service", "", "");
    [false, true].into_iter().for_each(|cut_off| fences_a_woken_primary(&cluster, target, cut_off));
}

/// This gateway never heard of the new term, so only the end of its lease stops it.
#[test]
fn a_woken_gateway_drops_the_answers_of_a_primary_that_has_been_replaced() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let target = cluster.run_dispatch("service", "", "");
    cluster.ok("dev fault pause g2");
    cluster.await_route_via(&[1]);
    let load = start_load(&cluster, target);

    let pause_in_time = || {
        let (caught, before) = AboutToSend::catch(&cluster);
        cluster.ok("dev fault pause g1");
        if has_successor(&cluster, before.term) {
            cluster.ok("dev fault resume g1");
            return None;
        }
        Some((caught, before.primary.unwrap()))
    };
    let (caught, primary) = await_value(pause_in_time, Option::is_some).unwrap();
    let gateway = Machine::Gateway(1);
    let at_gateway = Capture::start(&cluster.lab, gateway);
    drop(caught);
    await_value(|| answers_in_tunnel(&at_gateway.take(), primary, gateway), |queued| *queued > 0);
    drop(at_gateway);
    cluster.ok(&format!("dev fault kill {primary}"));
    cluster.ok("dev fault resume g2");

    assert_only_fresh_output(&cluster, endpoint(target), &load, || {
        cluster.ok("dev fault resume g1");
        cluster.await_route_via(&[1, 2]);
    });
    assert_unharmed(load);
}
