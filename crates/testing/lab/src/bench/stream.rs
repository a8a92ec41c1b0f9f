//! `understudy bench stream`

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::{Result, ensure};
use serde::Serialize;

use super::program::CommandLine;
use super::rig::{self, PATIENCE, Rig, Setup};

const PORT: u16 = 7000;
/// Random, and of no round length, so that neither compression nor a buffer's old contents can help.
const BLOCK: usize = 1_000_003;
const MEMORY: u64 = 1 << 30;

/// What one connection carries in each direction, with every byte checked
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "native,sandbox,protected", value_delimiter = ',')]
    setup: Vec<Setup>,
    /// How long each direction is measured
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    rig: rig::Options,
}

#[derive(Serialize)]
struct Case {
    setup: Setup,
    bytes_per_second_down: f64,
    bytes_per_second_up: f64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    for &setup in &arguments.setup {
        let rig = Rig::up(setup, &arguments.rig, 3)?;
        let script = rig.scratch().join("stream.py");
        fs::write(&script, include_str!("stream.py"))?;
        let line = CommandLine::new(
            &["/usr/bin/python3", &script.to_string_lossy(), &BLOCK.to_string()],
            Some(&script),
        );
        let server = SocketAddr::from((rig.start("stream", &line, MEMORY)?, PORT));
        rig.await_that("stream", || Ok(rig.as_client(|| Ok(TcpStream::connect(server)?)).is_ok()))?;
        arguments.rig.print(&Case {
            setup,
            bytes_per_second_down: rig.as_client(|| download(server, arguments.duration))?,
            bytes_per_second_up: rig.as_client(|| upload(server, arguments.duration))?,
        })?;
    }
    Ok(())
}

fn open(server: SocketAddr, way: &[u8]) -> Result<(TcpStream, Vec<u8>)> {
    let (mut stream, mut block) = (TcpStream::connect(server)?, vec![0; BLOCK]);
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    rand::fill(&mut block[..]);
    stream.write_all(&[way, &block].concat())?;
    Ok((stream, block))
}

fn download(server: SocketAddr, duration: Duration) -> Result<f64> {
    let ((mut stream, block), mut received) = (open(server, b"d")?, vec![0; BLOCK]);
    let (start, mut blocks) = (Instant::now(), 0);
    while start.elapsed() < duration {
        stream.read_exact(&mut received)?;
        ensure!(received == block, "block {blocks} came with other bytes");
        blocks += 1;
    }
    Ok((blocks * BLOCK) as f64 / start.elapsed().as_secs_f64())
}

/// Until the server has confirmed the last block.
fn upload(server: SocketAddr, duration: Duration) -> Result<f64> {
    let ((mut stream, block), mut confirmed) = (open(server, b"u")?, [0; 8]);
    let (start, mut blocks) = (Instant::now(), 0);
    while start.elapsed() < duration {
        stream.write_all(&block)?;
        blocks += 1;
    }
    stream.shutdown(Shutdown::Write)?;
    stream.read_exact(&mut confirmed)?;
    let confirmed = usize::from_le_bytes(confirmed);
    ensure!(confirmed == blocks, "only {confirmed} of {blocks} blocks arrived as they were sent");
    Ok((blocks * BLOCK) as f64 / start.elapsed().as_secs_f64())
}

impl fmt::Display for Case {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [down, up] = [self.bytes_per_second_down, self.bytes_per_second_up].map(|rate| rate / 1e6);
        write!(out, "{}: {down:.0} MB/s down, {up:.0} MB/s up", self.setup)
    }
}
