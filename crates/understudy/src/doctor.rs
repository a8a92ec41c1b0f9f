//! `understudy doctor`: tries what the daemons will need of this machine.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use control::home::Home;
use routing::path_mtu;
use rustix::process::{Resource, getrlimit};
use wire::tunnel::LEAST_MTU;
use wire::{Credentials, Role};

use crate::operator::{enter_its_network, print_json};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const RENEW_WITHIN: Duration = DAY.saturating_mul(30);
/// The tunnel has no use for more.
const FULL_MTU: u16 = 1500;
const SLOW_SYNC: Duration = Duration::from_millis(10);

/// Check this machine's kernel, processor and limits, and say how to mend what is wrong
#[derive(clap::Args)]
#[command(after_help = "\
It fails if a daemon could not work here, and only warns of what would slow it or limit its size.

Example:
  understudy doctor --home /etc/understudy/node --data /var/lib/understudy/node")]
pub struct Arguments {
    /// The daemon's disk folder, if it is given one with --data
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Print an array of objects
    #[arg(long)]
    json: bool,
}

struct Folders<'a> {
    home: &'a Home,
    data: PathBuf,
}

struct Check {
    name: &'static str,
    /// What it found, or what is wrong.
    attempt: fn(&Folders) -> Result<String>,
    is_vital: bool,
    remedy: &'static str,
}

const CHECKS: &[Check] = &[
    Check {
        name: "sandbox",
        attempt: |_| run_a_program(),
        is_vital: true,
        remedy: "use Linux 6.7 or later on x86-64, as root; a container must allow seccomp, userfaultfd and namespaces",
    },
    Check {
        name: "jail",
        attempt: |_| node::try_jail().map(|_| "a sandbox starts in it".into()),
        is_vital: true,
        remedy: "run as root, with the memory controller of cgroups (under version 2, in a group of its own: \
            `systemd-run --scope -p Delegate=yes understudy ...`), and let users make user namespaces \
            (sysctl user.max_user_namespaces, kernel.unprivileged_userns_clone, \
            kernel.apparmor_restrict_unprivileged_userns)",
    },
    Check {
        name: "write tracking",
        attempt: |_| match node::try_jail().or_else(|_| sandbox::can_track_without_traps())? {
            true => Ok("needs no traps".into()),
            false => anyhow::bail!("every first write to a page traps, which is slower"),
        },
        is_vital: false,
        remedy: "use Linux 6.7 or later, with sysctl kernel.perf_event_paranoid=2 and kernel.yama.ptrace_scope=1 \
            or lower; a container must allow perf_event_open and process_vm_readv",
    },
    Check {
        name: "processor",
        attempt: |_| hide_cpu_features(),
        is_vital: false,
        remedy: "keep this machine in a fleet whose processors all have the same features",
    },
    Check {
        name: "protection keys",
        attempt: |_| match node::cpu_features().contains(control::fleet::PROTECTION_KEYS) {
            true => Ok("guard each sandbox's kernel against stray writes".into()),
            false => {
                anyhow::bail!("there are none, so a program's stray write can reach its sandbox's kernel")
            }
        },
        is_vital: false,
        remedy: "use a processor with `ospke` in /proc/cpuinfo; a hypervisor must pass that on, and a container \
            must allow the pkey calls",
    },
    Check {
        name: "32-bit programs",
        attempt: |_| match node::cpu_features().contains(model::ProgramSpec::I386_FEATURE) {
            true => Ok("can run".into()),
            false => anyhow::bail!(
                "this Linux takes no 32-bit calls, so no service that may make them is placed here"
            ),
        },
        is_vital: false,
        remedy: "use a Linux with CONFIG_IA32_EMULATION, and boot it with ia32_emulation=1",
    },
    Check {
        name: "tun device",
        attempt: |_| Ok(tun_rs::DeviceBuilder::new().build_sync().map(|_| "can be made".to_owned())?),
        is_vital: false,
        remedy: "for a gateway: run as root, after `modprobe tun`",
    },
    Check {
        name: "AF_XDP",
        attempt: |_| gateway::check_xdp().map(|()| "can be used".into()),
        is_vital: false,
        remedy: "a gateway for other machines takes more CPU without it: run as root, on Linux 6.6 or later",
    },
    Check {
        name: "namespaces",
        attempt: |_| {
            output_of("unshare", &["--net", "ip", "link", "add", "type", "veth"])
                .map(|_| "can be made".into())
        },
        is_vital: false,
        remedy: "for `dev up`: run as root, with iproute2 installed",
    },
    Check {
        name: "etcd",
        attempt: |_| output_of("etcd", &["--version"]),
        is_vital: false,
        remedy: "for an etcd member, or `dev up`: apt install etcd-server",
    },
    Check {
        name: "open files",
        attempt: |_| at_least(getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX), 16_384),
        is_vital: false,
        remedy: "raise the hard limit: `ulimit -Hn 524288`, or LimitNOFILE in the unit",
    },
    Check {
        name: "memory mappings",
        attempt: |_| at_least(setting("vm/max_map_count")?, 65_530),
        is_vital: false,
        remedy: "sysctl vm.max_map_count=1048576",
    },
    Check {
        name: "process ids",
        attempt: |_| at_least(setting("kernel/pid_max")?, 32_768),
        is_vital: false,
        remedy: "sysctl kernel.pid_max=4194304",
    },
    Check {
        name: "disk",
        attempt: |folders| time_syncs(&folders.data),
        is_vital: false,
        remedy: "put the node's data on a faster disk, or run services with `--durability memory`",
    },
    Check {
        name: "settings",
        attempt: |folders| read_settings(folders.home),
        is_vital: true,
        remedy: "correct the folder, or make it again with `understudy issue`",
    },
    Check {
        name: "forwarding",
        attempt: |folders| check_forwarding(folders.home),
        is_vital: false,
        remedy: "sysctl net.ipv4.ip_forward=1, or for clients on this machine only, `clients = []` in machine.toml",
    },
    Check {
        name: "network",
        attempt: |folders| check_mtu(folders.home),
        is_vital: false,
        remedy: "give the machines' cards or routes that MTU, or else set `mtu` to it in each machine's cluster.toml, \
            and restart the nodes and gateways one by one. A cluster needs 1280",
    },
    Check {
        name: "certificate",
        attempt: |folders| check_expiry(folders.home),
        is_vital: false,
        remedy: "run `understudy renew` where the cluster's authority is, and copy the new credentials here",
    },
];

pub fn main(home: &Home, Arguments { data, json }: Arguments) -> Result<()> {
    let usual = || home.data_folder(home.machine().ok().as_ref());
    let folders = Folders { home, data: std::path::absolute(data.unwrap_or_else(usual))? };
    let (mut failed, mut objects) = (Vec::new(), Vec::new());
    for Check { name, attempt, is_vital, remedy } in CHECKS {
        let (verdict, finding, remedy) = match attempt(&folders) {
            Ok(finding) => ("ok", finding, None),
            Err(fault) => (if *is_vital { "FAILED" } else { "warn" }, format!("{fault:#}"), Some(remedy)),
        };
        failed.extend((*is_vital && remedy.is_some()).then_some(*name));
        if json {
            objects.push(serde_json::json!({"check": name, "verdict": verdict.to_lowercase(), "finding": finding, "remedy": remedy}));
        } else {
            say!("{verdict:6} {name:16} {finding}");
            remedy.iter().for_each(|remedy| say!("{:23} to mend it: {remedy}", ""));
        }
    }
    if json {
        print_json(&objects)?;
    }
    ensure!(failed.is_empty(), "this machine is not ready: mend the {}, as above", failed.join(" and the "));
    Ok(())
}

/// This uses all that a replica needs of the kernel: traps, write protection, and empty processes.
fn run_a_program() -> Result<String> {
    let itself = std::env::current_exe()?;
    // Restored by the clock, a program on a slow machine would never get any further.
    let arguments = ["sandbox", "--restore-every", "call", "--", "sh", "-c", "echo $(echo restored)"];
    let said = output_of(itself.to_str().context("this command's path is not text")?, &arguments)?;
    ensure!(said == "restored", "a program said {said:?}");
    Ok(format!(
        "ran and restored a program, on Linux {}",
        rustix::system::uname().release().to_string_lossy()
    ))
}

fn hide_cpu_features() -> Result<String> {
    ensure!(node::can_hide_cpu_features(), "it can't trap cpuid, so programs will see all its features");
    Ok(format!("{} features, which can be hidden from programs", node::cpu_features().len()))
}

fn time_syncs(data: &Path) -> Result<String> {
    let folder = data.ancestors().find(|folder| folder.is_dir()).context("there is no folder")?;
    let mut file =
        tempfile::tempfile_in(folder).with_context(|| format!("can't write in {}", folder.display()))?;
    let mut spans = [Duration::ZERO; 15];
    for span in &mut spans {
        let began = Instant::now();
        file.write_all(&[1; 4096]).and_then(|()| file.sync_data())?;
        *span = began.elapsed();
    }
    spans.sort();
    let median = spans[spans.len() / 2];
    let finding = format!("a sync takes {median:.1?} in {}", folder.display());
    ensure!(median < SLOW_SYNC, "{finding}, and answers wait for one");
    Ok(finding)
}

fn read_settings(home: &Home) -> Result<String> {
    if !home.holds_a_cluster() {
        return Ok(format!("none in {}", home.path().display()));
    }
    home.cluster()?;
    let holder = Credentials::load(&home.credentials_folder())?.identity();
    if holder.role().is_daemon() {
        let address = home.machine()?.listen.ip();
        std::net::UdpSocket::bind((address, 0))
            .with_context(|| format!("{address} is not this machine's address"))?;
    }
    Ok(format!("those of {} ({})", holder.name(), holder.role()))
}

fn check_forwarding(home: &Home) -> Result<String> {
    let has_clients = home.machine().is_ok_and(|it| it.clients.is_none_or(|clients| !clients.is_empty()));
    if !has_clients || home.credentials(Role::Gateway).is_err() {
        return Ok("not needed".into());
    }
    ensure!(setting("net/ipv4/ip_forward")? == 1, "it is off, so clients on other machines get no answer");
    Ok("on".into())
}

/// The control daemons' machines stand for all, since they are in different racks.
fn check_mtu(home: &Home) -> Result<String> {
    if !home.holds_a_cluster() {
        return Ok("no cluster to try".into());
    }
    read_settings(home).ok().context("not tried, since the settings are wrong")?;
    let cluster = home.cluster()?;
    let try_ways = || {
        enter_its_network(home)?;
        let (mut least, mut was_tried) = (FULL_MTU.min(cluster.mtu.unwrap_or(u16::MAX)), false);
        for to in &cluster.control {
            let of_route =
                path_mtu::of_route(*to).with_context(|| format!("there is no way to {}", to.ip()))?;
            least = least.min(of_route);
            ensure!(least >= LEAST_MTU, "the route to {} takes only {least} bytes", to.ip());
            let Some(carried) = path_mtu::by_pings(*to, LEAST_MTU..=least) else { continue };
            ensure!(carried > 0, "the path to {} carries less than {LEAST_MTU} bytes", to.ip());
            ensure!(
                carried == least,
                "the path to {} carries only {carried} bytes, and not {least}",
                to.ip()
            );
            was_tried = true;
        }
        let how = if was_tried { "carries" } else { "answers no ping, and is taken to carry" };
        let cost = if least < FULL_MTU { ", so full packets travel as two" } else { "" };
        Ok(format!("{how} {least} bytes{cost}"))
    };
    // The other checks are of this machine's own network.
    std::thread::scope(|scope| scope.spawn(try_ways).join().expect("it does not panic"))
}

fn check_expiry(home: &Home) -> Result<String> {
    if !home.holds_a_cluster() {
        return Ok("none".into());
    }
    let expiry = Credentials::load(&home.credentials_folder())?.expiry();
    let left = expiry.duration_since(SystemTime::now()).unwrap_or_default();
    let finding = format!("valid for {} more days", left.as_secs() / DAY.as_secs());
    ensure!(left > RENEW_WITHIN, finding);
    Ok(finding)
}

/// The first line that a command prints.
fn output_of(program: &str, arguments: &[&str]) -> Result<String> {
    let output =
        Command::new(program).args(arguments).output().with_context(|| format!("can't run {program}"))?;
    let [said, complaints] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    // Warnings come before the cause.
    ensure!(output.status.success(), "{} ({})", complaints.lines().last().unwrap_or_default(), output.status);
    Ok(said.lines().next().unwrap_or_default().to_owned())
}

fn setting(name: &str) -> Result<u64> {
    Ok(fs::read_to_string(format!("/proc/sys/{name}"))?.trim().parse()?)
}

fn at_least(limit: u64, wanted: u64) -> Result<String> {
    ensure!(limit >= wanted, "only {limit}");
    Ok(limit.to_string())
}
