//! `understudy bench gateways`
//!
//! One machine can't run enough programs to keep several gateways busy with requests. Pings go the same
//! way, through an epoch and the fence, but the sandbox's kernel answers them with no call of the program's.

use std::net::{Ipv4Addr, UdpSocket};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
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

/// Answers a second through each number of gateways, and for each core that they use
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "1,2,4", value_delimiter = ',')]
    gateways: Vec<u16>,
    #[arg(long, default_value_t = 24)]
    services: u32,
    /// Requests a second for each service [default: each connection's next follows its last answer]
    #[arg(long)]
    rate: Option<u32>,
    /// How long each measurement takes
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Spread each service's connections over all gateways, as `dev up --no-blocks` does
    #[arg(long)]
    no_blocks: bool,
    /// Another build of this release to measure [default: the one beside this]
    #[arg(long, value_name = "FILE")]
    understudy: Option<PathBuf>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let understudy = arguments.understudy.as_ref().map(std::path::absolute).transpose()?;
    let understudy = understudy.map_or_else(|| crate::executable("understudy"), Ok)?;
    for &gateways in &arguments.gateways {
        let fleet = Fleet::of(
            &understudy,
            Layout { gateways, blocks: !arguments.no_blocks, volatile_disks: false, ..Layout::default() },
        )?;
        fleet.apply(arguments.services, HEAP)?;

        let plan = Plan { closed_loop: arguments.rate.is_none().then_some(1), ..Plan::default() };
        let load = fleet.load_at(|_| arguments.rate.unwrap_or(1), &plan)?;
        let throughput = measure(&fleet, arguments.duration, || load.answers().iter().sum())?;
        checked(load)?;
        println!("gateways: {gateways}, requests: {throughput}");

        let pings = AtomicU64::new(0);
        let count = || measure(&fleet, arguments.duration, || pings.load(Ordering::Relaxed));
        println!("gateways: {gateways}, pings:    {}", while_pinging(&fleet, &pings, count)?);
    }
    Ok(())
}

/// A gateway's time includes the kernel's, up to the receiver's socket.
fn measure(fleet: &Fleet, span: Duration, answers: impl Fn() -> u64) -> Result<String> {
    let totals = || {
        let times =
            fleet.layout().resolve(Target::Gateways)?.into_iter().map(|gateway| fleet.cpu_time(gateway));
        anyhow::Ok((times.sum::<Result<Duration>>()?, answers(), Instant::now()))
    };
    thread::sleep(WARM_UP);
    let (time_before, answers_before, start) = totals()?;
    thread::sleep(span);
    let (time, answers, end) = totals()?;
    let rate = (answers - answers_before) as f64 / (end - start).as_secs_f64();
    let cores = (time - time_before).div_duration_f64(end - start);
    Ok(format!("{rate:.0} answers a second on {cores:.2} cores, {:.0} for each core", rate / cores))
}

fn while_pinging<T: Send>(
    fleet: &Fleet,
    answers: &AtomicU64,
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let (services, stop) = (fleet.services()?, AtomicBool::new(false));
    fleet.network(Machine::Clients)?.within(|| {
        fs::write("/proc/sys/net/ipv4/ping_group_range", "0 0")?;
        thread::scope(|scope| {
            let start = |address| {
                let stop = &stop;
                scope.spawn(move || ping(address, stop, answers))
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
fn ping(address: Ipv4Addr, stop: &AtomicBool, answers: &AtomicU64) -> Result<()> {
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
            answers.fetch_add(1, Ordering::Relaxed);
            socket.send(&request)?;
        }
    }
    Ok(())
}
