//! `understudy web`

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};
use control::home::Home;

use crate::operator::with_view;

/// Open the cluster's web page to a browser on this machine, until interrupted
#[derive(clap::Args)]
#[command(after_help = "\
The address that it prints has a secret in it, which lets its holder look and change nothing.

From another machine:
  ssh -L 7480:127.0.0.1:7480 HOST understudy web")]
pub struct Arguments {
    /// The port on 127.0.0.1; 0 takes any that is free
    #[arg(long, default_value_t = 7480)]
    port: u16,
}

pub fn main(home: &Home, Arguments { port }: Arguments) -> Result<()> {
    // Before `with_view`, which may leave the browser's network.
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .with_context(|| format!("can't listen on port {port}: choose another with --port"))?;
    listener.set_nonblocking(true)?;
    let token = format!("{:032x}", rand::random::<u128>());
    with_view(home, async |cluster| {
        say!("http://{}/{token}/", listener.local_addr()?);
        Ok(cluster.relay_page(listener.try_into()?, &token).await?)
    })
}
