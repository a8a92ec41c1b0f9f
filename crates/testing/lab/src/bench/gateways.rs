//! `understudy bench gateways`
//!
//! One machine can't run enough programs to keep several gateways busy with requests. Pings go the same
//! way, through an epoch and the fence, but the sandbox's kernel answers them with no call of the program's.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use socket2::{Domain, Protocol, Socket, Type};

use super::fleet::Fleet;
use super::service::checked;
use crate::dev::{Layout, Machine, Target};
use crate::load::Plan;

const HEAP: u64 = 4 << 20;
const WARM_UP: Duration = Duration::from_secs(1);
const ECHO_REQUEST: u8 = 8;
const ICMP_HEADER: usize = 8;
/// About as much as a request of the reference load.
const PING_BYTES: usize = 300;
const PINGS_IN_FLIGHT: usize = 64;
const PING_PATIENCE: Duration = Duration::from_millis(100);

/// Packets a second through each number of gateways, and for each core that they use
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "1,2,4", value_delimiter = ',')]
    gateways: Vec<u16>,
    #[arg(long, default_value_t = 24)]
    services: u32,
    /// How long each measurement takes
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    for &gateways in &arguments.gateways {
        let fleet = Fleet::up(Layout { gateways, volatile_disks: false, ..Layout::default() })?;
        fleet.apply(arguments.services, HEAP)?;

        let load = fleet.load(1, &Plan { closed_loop: Some(1), ..Plan::default() })?;
        let throughput = measure(&fleet, arguments.duration)?;
        checked(load)?;
        println!("gateways: {gateways}, requests: {throughput}");

        let throughput = while_pinging(&fleet, || measure(&fleet, arguments.duration))?;
        println!("gateways: {gateways}, pings:    {throughput}");
    }
    Ok(())
}

/// Both directions count. A gateway's time includes the kernel's, up to the receiver's socket.
fn measure(fleet: &Fleet, span: Duration) -> Result<String> {
    let totals = || {
        let (mut packets, mut time) = (0, Duration::ZERO);
        for gateway in fleet.layout().resolve(Target::Gateways)? {
            packets += forwarded_packets(fleet, gateway)?;
            time += fleet.cpu_time(gateway)?;
        }
        anyhow::Ok((packets, time, Instant::now()))
    };
    thread::sleep(WARM_UP);
    let (packets_before, time_before, start) = totals()?;
    thread::sleep(span);
    let (packets, time, end) = totals()?;
    let rate = (packets - packets_before) as f64 / (end - start).as_secs_f64();
    let cores = (time - time_before).div_duration_f64(end - start);
    Ok(format!("{rate:.0} packets a second on {cores:.2} cores, {:.0} for each core", rate / cores))
}

/// What the gateway has read from its TUN device and written to it, as the host's kernel counts.
fn forwarded_packets(fleet: &Fleet, gateway: Machine) -> Result<u64> {
    let device = fleet.network(gateway)?.devices()?.remove("understudy0").context("no TUN device")?;
    Ok(device.received_packets + device.sent_packets)
}

fn while_pinging<T: Send>(fleet: &Fleet, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let (services, stop) = (fleet.services()?, AtomicBool::new(false));
    fleet.network(Machine::Clients)?.within(|| {
        fs::write("/proc/sys/net/ipv4/ping_group_range", "0 0")?;
        thread::scope(|scope| {
            let start = |address| {
                let stop = &stop;
                scope.spawn(move || ping(address, stop))
            };
            let pingers: Vec<_> = services.iter().map(|service| start(service.address)).collect();
            let outcome = work();
            stop.store(true, Ordering::Relaxed);
            pingers.into_iter().try_for_each(|pinger| pinger.join().expect("pinging doesn't panic"))?;
            outcome
        })
    })
}

/// Sends a ping for each answer, and a new lot if they stop.
fn ping(address: Ipv4Addr, stop: &AtomicBool) -> Result<()> {
    let socket = UdpSocket::from(Socket::new(Domain::IPV4, Type::DGRAM, Some(Protocol::ICMPV4))?);
    socket.connect((address, 0))?;
    socket.set_read_timeout(Some(PING_PATIENCE))?;
    let (mut request, mut answer) = (rand::random::<[u8; PING_BYTES]>(), [0; PING_BYTES]);
    request[..ICMP_HEADER].copy_from_slice(&[ECHO_REQUEST, 0, 0, 0, 0, 0, 0, 0]);
    while !stop.load(Ordering::Relaxed) {
        (0..PINGS_IN_FLIGHT).try_for_each(|_| socket.send(&request).map(drop))?;
        while let Ok(length) = socket.recv(&mut answer)
            && !stop.load(Ordering::Relaxed)
        {
            ensure!(
                answer.get(ICMP_HEADER..length) == request.get(ICMP_HEADER..),
                "{address} garbled a ping"
            );
            socket.send(&request)?;
        }
    }
    Ok(())
}
