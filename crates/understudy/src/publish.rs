//! The forwarder behind `run --publish`: a process that joins connections on 127.0.0.1 to the service,
//! until the service or its cluster is removed. It is an ordinary client, and nothing protects it.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use control::fleet::Scope;
use control::home::Home;
use tokio::net::TcpStream;
use wire::ServiceName;

use crate::operator::with_cluster;

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub struct Ports {
    local: u16,
    service: u16,
}

impl Ports {
    pub fn listen(&self) -> Result<TcpListener> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, self.local));
        listener.with_context(|| {
            format!("can't publish on port {}: try --publish OTHER:{}", self.local, self.service)
        })
    }
}

impl FromStr for Ports {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (local, service) = text.split_once(':').unwrap_or((text, text));
        Ok(Self { local: local.parse()?, service: service.parse()? })
    }
}

/// Starts the forwarder, with `listener` as its standard input.
pub fn spawn(home: &Home, name: ServiceName, ports: Ports, listener: TcpListener) -> Result<()> {
    let local = listener.local_addr()?;
    Command::new(std::env::current_exe()?)
        .args(["publish", name.as_str(), &ports.service.to_string()])
        .env("UNDERSTUDY_HOME", home.path())
        .stdin(OwnedFd::from(listener))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()?;
    say!("{local} leads to its port {}", ports.service);
    Ok(())
}

#[derive(clap::Args)]
pub struct Arguments {
    name: ServiceName,
    port: u16,
}

pub fn main(home: &Home, Arguments { name, port }: Arguments) -> Result<()> {
    let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    listener.set_nonblocking(true)?;
    with_cluster(home, async |cluster| {
        let service = cluster.survey(Scope::Service(name)).await?.service(name)?.clone();
        tokio::spawn(forward(tokio::net::TcpListener::from_std(listener)?, (service.address, port).into()));
        let is_kept = async || {
            let fleet = tokio::time::timeout(LOOK_EVERY, cluster.fleet(Scope::Service(name))).await;
            fleet
                .ok()
                .and_then(Result::ok)
                .is_none_or(|it| it.services.values().any(|it| it.is_same_to_users(&service)))
        };
        while home.holds_a_cluster() && is_kept().await {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(())
    })
}

async fn forward(listener: tokio::net::TcpListener, service: SocketAddr) {
    while let Ok((mut near, _)) = listener.accept().await {
        tokio::spawn(async move {
            let mut far = TcpStream::connect(service).await?;
            near.set_nodelay(true).and(far.set_nodelay(true))?;
            tokio::io::copy_bidirectional(&mut near, &mut far).await
        });
    }
}
