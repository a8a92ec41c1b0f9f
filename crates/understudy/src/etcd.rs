//! `understudy etcd`

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use control::front::founding::{Founding, has_log};
use control::home::{Home, second_port};
use futures::FutureExt;
use rustix::process::{Pid, Signal};
use tokio::signal::unix::{SignalKind, signal};
use wire::{Credentials, Role};

use crate::daemon::{DaemonOptions, Setup};

/// In the data folder. etcd takes it only in the form of a host and a port, and so as a relative path.
const SOCKET: &str = "socket:0";
/// Between two compactions, a thousand nodes that each write 20 kB of reports every two seconds take 3 GB.
const QUOTA: u64 = 8 << 30;

/// Run this machine's member of etcd, with the cluster's addresses and mutual TLS
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  understudy etcd --home /etc/understudy/etcd --data /var/lib/understudy/etcd"
)]
pub struct Arguments {
    #[command(flatten)]
    daemon: DaemonOptions,
    /// If this member's disk is empty, have the other members forget its earlier life and take it in anew
    // Brings back a member that has lost its disk; how long that takes was not measured. Off because a new
    // cluster's disks are empty too, and it would wait for a majority that has yet to form. Turn it on for
    // one start after such a loss. See journal/decisions/defaults.md.
    #[arg(long)]
    rejoin: bool,
    /// More flags for etcd
    #[arg(last = true)]
    flags: Vec<String>,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let Setup { cluster, credentials, machine, data } = arguments.daemon.set_up(home, Role::Etcd)?;
    let own = machine.listen;
    ensure!(cluster.etcd.contains(&own), "{own} is not among the etcd members in cluster.toml: add it there");
    let url = |address: SocketAddr| format!("https://{address}");
    // A start that the others have refused leaves the rest of that folder.
    let rejoins = arguments.rejoin && !has_log(&data);
    if rejoins {
        control::block_on(
            control::readmit_etcd_member(&cluster, &credentials, &url(second_port(own))).map(Ok),
        )?;
    }

    let members: Vec<_> =
        cluster.etcd.iter().map(|member| format!("{member}={}", url(second_port(*member)))).collect();
    let mut etcd = Command::new("etcd");
    etcd.arg(format!("--name={own}"))
        .arg("--data-dir")
        .arg(&data)
        .arg(format!("--initial-cluster={}", members.join(",")))
        .arg(format!("--initial-cluster-state={}", if rejoins { "existing" } else { "new" }))
        .arg(format!("--advertise-client-urls={}", url(own)))
        // Its one client is the front.
        .arg(format!("--listen-client-urls=unixs://{SOCKET}"))
        .arg(format!("--client-cert-allowed-hostname={}", Role::Etcd.dns_name()))
        .args(
            ["listen-peer", "initial-advertise-peer"]
                .map(|kind| format!("--{kind}-urls={}", url(second_port(own)))),
        )
        .arg(format!("--peer-cert-allowed-hostname={}", Role::Etcd.dns_name()))
        // Peers are known by that name, so a machine may send from another address than it listens on.
        .arg(flag_to_skip_addresses(&etcd_version()))
        .arg(format!("--max-request-bytes={}", control::LARGEST_VALUE))
        .args(["--auto-compaction-mode=revision", "--auto-compaction-retention=1000"])
        .args(["--pre-vote", "--enable-grpc-gateway=false", "--logger=zap", "--log-level=warn"]);
    let folder = home.credentials_folder();
    for side in ["", "peer-"] {
        etcd.arg(format!("--{side}client-cert-auth"));
        etcd.arg(format!("--{side}trusted-ca-file")).arg(folder.join(Credentials::AUTHORITY_FILE));
        etcd.arg(format!("--{side}cert-file")).arg(folder.join(Credentials::CERTIFICATE_FILE));
        etcd.arg(format!("--{side}key-file")).arg(folder.join(Credentials::KEY_FILE));
    }
    // etcd refuses a setting that is both a flag and a variable. Of two flags, the later counts.
    if std::env::var_os("ETCD_QUOTA_BACKEND_BYTES").is_none() {
        etcd.arg(format!("--quota-backend-bytes={QUOTA}"));
    }

    std::env::set_current_dir(&data).with_context(|| format!("can't enter {}", data.display()))?;
    control::block_on(async {
        let listener = control::https::bind(own).await?;
        // One that was killed leaves it behind. With the port taken, none can still be using it.
        let _ = std::fs::remove_file(SOCKET);
        let founding = Arc::new(Founding::new(&cluster.etcd, own, std::env::current_dir()?, rejoins));
        let front =
            control::front::serve(listener, own, credentials.clone(), SOCKET.into(), founding.clone());
        let start = async {
            etcd.args(founding.agree(&credentials).await?.map(|it| format!("--initial-cluster-token={it}")));
            etcd.args(arguments.flags);
            run(etcd).await
        };
        tokio::select! {
            outcome = start => outcome,
            Err(error) = front => Err(error),
        }
    })
}

/// Empty if there is no etcd, which its start then reports.
fn etcd_version() -> String {
    let said = Command::new("etcd").arg("--version").output().map(|it| it.stdout).unwrap_or_default();
    String::from_utf8_lossy(&said).into_owned()
}

/// 3.6 renamed it, and 3.7 lacks the old name.
fn flag_to_skip_addresses(version: &str) -> &'static str {
    let numbers = version.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse::<u32>().ok());
    match Vec::from_iter(numbers.take(2))[..] >= [3, 6][..] {
        true => "--peer-skip-client-san-verification",
        false => "--experimental-peer-skip-client-san-verification",
    }
}

/// Ends when etcd does, and passes on a request to stop, so that a leader hands over first.
async fn run(etcd: Command) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut children = signal(SignalKind::child())?;
    let mut etcd = spawn_dependent(etcd).context("can't run etcd: install the package etcd-server")?;
    let mut is_stopping = false;
    loop {
        if let Some(status) = etcd.try_wait()? {
            ensure!(is_stopping || status.success(), "etcd has ended ({status})");
            return Ok(());
        }
        tokio::select! {
            _ = children.recv() => continue,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        is_stopping = true;
        rustix::process::kill_process(Pid::from_child(&etcd), Signal::TERM)?;
    }
}

/// The process dies with this thread: left behind, it would keep its data and its port from a successor.
fn spawn_dependent(mut command: Command) -> std::io::Result<Child> {
    let parent = rustix::process::getpid();
    let tie = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if rustix::process::getppid() == Some(parent) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: between `fork` and `exec` it makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(tie) }.spawn()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_release_of_etcd_gets_the_flag_that_it_knows() {
        for (version, is_old) in
            [("3.4.23", true), ("3.5.16", true), ("3.6.0-rc.1", false), ("3.10.1", false)]
        {
            let flag = flag_to_skip_addresses(&format!("etcd Version: {version}\nGit SHA: 9f0\n"));
            assert_eq!(flag.starts_with("--experimental"), is_old, "{version}");
        }
    }
}
