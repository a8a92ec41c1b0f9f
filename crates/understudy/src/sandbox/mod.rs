//! `understudy sandbox`: one program in the sandbox, with no cluster.
//!
//! It is a primary whose epochs commit as soon as they are cut.

mod chain;
mod outside;

use std::net::Ipv4Addr;
use std::process::ExitCode;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use image::{BlobStore, Image};
use sandbox::{Attention, ExitStatus, Sandbox, Setup, Signal};
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use self::chain::Chain;
use self::outside::{MTU, Outside};
use crate::program::ProgramOptions;

/// How long output may wait for the program to go idle.
const LONGEST_HOLD: Duration = Duration::from_millis(1);
/// After a cut, the next waits this many times as long as it took, so that cuts don't crowd out the program.
const REST: u32 = 3;
/// A cut frees the twins of the pages that were written, so they never take more than this.
const DIRTY_MARK: u64 = 32 << 20;

#[derive(clap::Args, Debug)]
pub struct Arguments {
    /// Destroy the program this often, and go on from a snapshot; `call` does so at every system call
    #[arg(long, value_name = "DURATION")]
    restore_every: Option<Restores>,
    /// Make a TUN device, through which this network namespace reaches the program
    #[arg(long, value_name = "NAME")]
    tun: Option<String>,
    /// The program's own address
    #[arg(long, value_name = "IP", default_value = "10.200.0.1")]
    address: Ipv4Addr,
    /// Print each system call
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    program: ProgramOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Restores {
    Every(Duration),
    AtEveryCall,
}

impl FromStr for Restores {
    type Err = humantime::DurationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "call" { Ok(Self::AtEveryCall) } else { humantime::parse_duration(text).map(Self::Every) }
    }
}

pub fn main(arguments: Arguments) -> Result<ExitCode> {
    start_logging(arguments.trace);
    let folder =
        tempfile::Builder::new().prefix("understudy-").tempdir().context("can't make a temporary folder")?;
    let blobs = BlobStore::open(&folder.path().join("blobs"))?;
    let program = arguments.program.into_spec(&blobs)?;
    let setup = Setup { program, blobs, hostname: "sandbox".into(), address: arguments.address, mtu: MTU };
    let mut outside = Outside::new(arguments.tun.as_deref(), arguments.address)?;
    let mut chain = Chain::new(folder.path());

    let mut sandbox = Sandbox::start(setup, Image::new()?).map_err(|failure| failure.error)?;
    let status = loop {
        if let Some(status) = serve(&mut sandbox, &mut outside, arguments.restore_every)? {
            break status;
        }
        sandbox = sandbox.replace_image(|image| chain.pass_through(image))?;
    };
    Ok(ExitCode::from(status.code()))
}

/// Runs the program until it ends, or until a restore is due and everything is in the image.
fn serve(
    sandbox: &mut Sandbox,
    outside: &mut Outside,
    restores: Option<Restores>,
) -> Result<Option<ExitStatus>> {
    sandbox.set_dirty_mark(DIRTY_MARK);
    let mut restore_at = None;
    let mut cut_at = None;
    let mut rested_at = Instant::now();
    loop {
        outside.feed(sandbox);
        // The interval starts once the program runs, so that it gets on however short that is.
        if let Some(Restores::Every(interval)) = restores.filter(|_| restore_at.is_none()) {
            sandbox.run(Some(Instant::now()), outside.descriptor())?;
            restore_at = Instant::now().checked_add(interval.max(Duration::from_micros(500)));
        }
        if sandbox.has_output() {
            cut_at.get_or_insert_with(|| Instant::now() + LONGEST_HOLD);
        }
        if sandbox.has_output() && sandbox.is_idle() {
            cut_at = Some(rested_at);
        }
        let deadline = [restore_at, cut_at].into_iter().flatten().min();
        let attention = match restores {
            Some(Restores::AtEveryCall) => sandbox.step(deadline, outside.descriptor())?,
            _ => Some(sandbox.run(deadline, outside.descriptor())?),
        };

        let is_due = |moment: Option<Instant>| moment.is_some_and(|moment| moment <= Instant::now());
        let restore_is_due = attention.is_none() || is_due(restore_at);
        if restore_is_due || is_due(cut_at) || attention == Some(Attention::Dirty) {
            cut_at = None;
            let began = Instant::now();
            if restore_is_due {
                sandbox.scrub(u64::MAX);
            }
            let exit = cut_and_release(sandbox, outside)?;
            rested_at = Instant::now() + (REST * began.elapsed()).min(LONGEST_HOLD);
            if exit.is_some() || restore_is_due {
                return Ok(exit);
            }
        }
        if attention == Some(Attention::Interrupt) {
            outside.receive(sandbox)?;
        }
    }
}

fn cut_and_release(sandbox: &mut Sandbox, outside: &mut Outside) -> Result<Option<ExitStatus>> {
    let index = sandbox.image().index() + 1;
    let cut = sandbox.cut(index)?;
    ensure!(cut.differences == 0, "{} pages or records changed unnoticed, which is a bug", cut.differences);
    sandbox.image_mut().settle(index);
    sandbox.image().await_disk()?;
    sandbox.take_remarks().iter().for_each(|text| eprintln!("understudy: {text}"));
    let anyone_reads = outside.release(&cut, sandbox)?;
    sandbox.released(cut.mark);
    Ok(if anyone_reads { cut.exit } else { Some(ExitStatus::Killed(Signal::SIGPIPE)) })
}

fn start_logging(trace: bool) {
    let calls = if trace { Level::TRACE } else { Level::WARN };
    let format = tracing_subscriber::fmt::layer().without_time().with_target(false).with_level(false);
    let filter = Targets::new().with_default(Level::WARN).with_target("calls", calls);
    tracing_subscriber::registry().with(format.with_writer(std::io::stderr)).with(filter).init();
}
