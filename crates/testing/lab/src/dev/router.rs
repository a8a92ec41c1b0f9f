//! The clients' route to the services. `understudy route` keeps it, or else BIRD, to which the gateways announce themselves.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, SocketAddrV4, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use control::home::{DEFAULT_SERVICE_NETWORK, default_port, second_port};
use routing::{Rank, tools};
use rustix::process::{Pid, Signal, kill_process};
use wire::Role;

use super::namespace::{Namespace, Tool};
use super::{Lab, Machine, Target};

const CHECK_TIMEOUT: Duration = Duration::from_millis(300);
const ROUTERS_AS: u32 = 65_000;
const GATEWAYS_AS: u32 = 65_001;

impl Lab {
    /// Prepares the clients' network, and returns the command that keeps its route.
    pub(super) fn router(&self, network: &Namespace) -> Result<Command> {
        let (gateways, services) = (self.listeners(Target::Gateways)?, DEFAULT_SERVICE_NETWORK);
        // Hashing on ports as well spreads one client's connections over the gateways.
        network.tune(&[("ipv4/fib_multipath_hash_policy", "1")])?;
        if self.layout().bgp {
            network.run(Tool::Ip, &format!("route add blackhole {services} metric 1000"))?;
            return self.bird(&gateways);
        }
        let hops = Vec::from_iter(gateways.iter().map(SocketAddr::ip));
        network.run(Tool::Ip, &routing::kernel::route(services, &hops))?;
        let [mut router, mut question] = [(); 2].map(|()| Command::new(&self.settings.program));
        if question.args(["route", "--help"]).stdout(Stdio::null()).stderr(Stdio::null()).status()?.success()
        {
            router.args(["route", &services.to_string(), "--follow"]);
            router.args(gateways.iter().map(|gateway| format!("--via={gateway}")));
        } else {
            // Benchmarks run release 0.1 too, whose lab has its own router.
            router.args(["dev", "router", &services.to_string()]);
            router.args(gateways.into_iter().map(|gateway| second_port(gateway).to_string()));
        }
        Ok(router)
    }

    /// With the settings that the package gives a router, as they are.
    fn bird(&self, gateways: &[SocketAddr]) -> Result<Command> {
        let (example, folder) =
            (include_str!("../../../../../deploy/bird/router.conf"), self.markers(Machine::Clients));
        let common =
            example.lines().filter(|line| !line.starts_with("protocol bgp")).map(|line| format!("{line}\n"));
        let session = |(number, gateway): (usize, &SocketAddr)| {
            format!(
                "protocol bgp g{number} from understudy {{ neighbor {} as {GATEWAYS_AS}; }}\n",
                gateway.ip()
            )
        };
        fs::create_dir_all(&folder)?;
        fs::write(
            folder.join("bird.conf"),
            String::from_iter(common.chain((1..).zip(gateways).map(session))),
        )?;
        let mut bird = tools::command("bird");
        bird.arg("-f").arg("-c").arg(folder.join("bird.conf")).arg("-s").arg(folder.join("bird.ctl"));
        Ok(bird)
    }

    pub(super) fn announce(&self, gateway: Machine) -> Result<()> {
        let (mut announce, peer) =
            (Command::new(&self.settings.program), self.layout().address(Machine::Clients));
        announce.arg("announce").arg(self.layout().address(gateway).to_string());
        announce.args([format!("--as={GATEWAYS_AS}"), format!("--peer={peer},{ROUTERS_AS}")]);
        fs::create_dir_all(self.markers(gateway))?;
        self.spawn(gateway, announce.env("TMPDIR", self.markers(gateway)))
    }

    /// The gateways that the clients' route goes through.
    pub fn route(&self) -> Result<Vec<Machine>> {
        let show = || {
            Ok(tools::command("ip").args(["route", "show", &DEFAULT_SERVICE_NETWORK.to_string()]).output()?)
        };
        let route = String::from_utf8(self.network(Machine::Clients)?.within(show)?.stdout)?;
        let mut gateways = self.layout().resolve(Target::Gateways)?;
        gateways.retain(|gateway| route.contains(&format!("via {} ", self.layout().address(*gateway))));
        Ok(gateways)
    }

    /// What a gateway tells routers, if it answers.
    pub fn rank_of(&self, gateway: Machine) -> Result<Option<Rank>> {
        let check = SocketAddrV4::new(self.layout().address(gateway), default_port(Role::Gateway) + 1);
        self.network(Machine::Clients)?.within(|| Ok(routing::ask(&[check])?[0]))
    }

    /// Sends a signal to the gateway's process alone. The rest of its machine goes on.
    pub fn signal_gateway(&self, gateway: Machine, signal: Signal) -> Result<()> {
        let words = |pid: &u32| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let pid =
            self.processes(gateway).into_iter().find(|pid| words(pid).split('\0').nth(1) == Some("gateway"));
        let pid = pid
            .and_then(|pid| Pid::from_raw(pid as i32))
            .with_context(|| format!("{gateway} is not running"))?;
        Ok(kill_process(pid, signal)?)
    }
}

pub(super) fn is_healthy(gateway: SocketAddr) -> bool {
    check(gateway).unwrap_or(false)
}

fn check(gateway: SocketAddr) -> std::io::Result<bool> {
    let mut stream = TcpStream::connect_timeout(&gateway, CHECK_TIMEOUT)?;
    stream.set_read_timeout(Some(CHECK_TIMEOUT))?;
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer)?;
    Ok(answer.split(' ').nth(1) == Some("200"))
}
