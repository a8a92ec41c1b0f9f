//! `understudy etcd`

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use control::home::{Home, second_port};
use futures::FutureExt;
use wire::{Credentials, Role};

use crate::daemon::{DaemonOptions, Setup};

/// Run this machine's member of etcd, with the cluster's addresses and mutual TLS
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  understudy etcd --home /etc/understudy/etcd --data /var/lib/understudy/etcd"
)]
pub struct Arguments {
    #[command(flatten)]
    daemon: DaemonOptions,
    /// If this member's disk is empty, have the other members forget its earlier life and take it in anew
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
    let rejoins = arguments.rejoin && !data.join("member").exists();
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
        .arg(data)
        .arg(format!("--initial-cluster={}", members.join(",")))
        .arg(format!("--initial-cluster-state={}", if rejoins { "existing" } else { "new" }))
        .args(["listen-client", "advertise-client"].map(|kind| format!("--{kind}-urls={}", url(own))))
        .args(
            ["listen-peer", "initial-advertise-peer"]
                .map(|kind| format!("--{kind}-urls={}", url(second_port(own)))),
        )
        .arg(format!("--peer-cert-allowed-hostname={}", Role::Etcd.dns_name()))
        // Peers are known by that name, so a machine may send from another address than it listens on.
        .arg("--experimental-peer-skip-client-san-verification")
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
    Err(etcd.args(arguments.flags).exec()).context("can't run etcd: install the package etcd-server")
}
