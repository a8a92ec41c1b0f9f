//! `understudy sandbox`: one program in the sandbox, with no cluster.
//!
//! It is a primary with no backups, so output waits for no epoch.

mod chain;
mod life;
mod outside;

use std::net::Ipv4Addr;
use std::process::ExitCode;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use image::{BlobStore, Image};
use sandbox::{Attention, ExitStatus, Output, Sandbox, Setup, Signal};
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use self::chain::Chain;
use self::life::Life;
use self::outside::{MTU, Outside};
use crate::program::ProgramOptions;

/// How long output may wait for the program to go idle.
const LONGEST_HOLD: Duration = Duration::from_millis(1);
/// Pages count against the memory limit once they are in the image, so they go there at least this often.
const DIRTY_MARK: u64 = 32 << 20;

#[derive(clap::Args, Debug)]
pub struct Arguments {
    /// Destroy the program this often, and go on from a snapshot; `call` does so at every system call
    ///
    /// A program that is still faulting its memory in is given the time to get somewhere.
    // Shows with no cluster whether a program survives a failover. Off because the restores can take most of
    // its time; no gain was measured. Turn it on to try a new program or call. See
    // journal/bugs/restores-outrun-the-program.md.
    #[arg(long, value_name = "DURATION")]
    restore_every: Option<Restores>,
    /// Make a TUN device, through which this network namespace reaches the program
    // Lets clients reach the program; its cost was not measured. Off because making a device takes
    // privileges. Turn it on to try a server. See journal/decisions/defaults.md.
    #[arg(long, value_name = "NAME")]
    tun: Option<String>,
    /// The program's own address
    #[arg(long, value_name = "IP", default_value = "10.200.0.1")]
    address: Ipv4Addr,
    /// Print each system call
    // Shows which call a program fails at. Off because each call then costs a line of output; that was not
    // measured. Turn it on to debug a program. See journal/decisions/defaults.md.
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
    let folder = files::temporary_folder().context("can't make a temporary folder")?;
    let blobs = BlobStore::open(&folder.path().join("blobs"))?;
    let mut program = arguments.program.into_spec(&mut Default::default(), &blobs)?;
    program.stdin.get_or_insert(model::Stdin::Open);
    let setup = Setup {
        program,
        blobs,
        hostname: "sandbox".into(),
        address: arguments.address,
        mtu: MTU,
        known_time: None,
    };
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
    let interval = if let Some(Restores::Every(interval)) = restores { Some(interval) } else { None };
    let mut life = interval.map(|interval| Life::new(Instant::now(), interval));
    let mut release_at = None;
    loop {
        outside.feed(sandbox);
        if sandbox.has_output() {
            release_at.get_or_insert_with(|| Instant::now() + LONGEST_HOLD);
        }
        let deadline = [life.as_ref().and_then(Life::next_look), release_at].into_iter().flatten().min();
        let attention = match restores {
            Some(Restores::AtEveryCall) => sandbox.step(deadline, outside.descriptor())?,
            _ => Some(sandbox.run(deadline, outside.descriptor())?),
        };
        if attention == Some(Attention::Interrupt) {
            outside.receive(sandbox)?;
        }

        let is_due = |moment: Option<Instant>| moment.is_some_and(|moment| moment <= Instant::now());
        let is_over = |life: &mut Life| life.is_over(Instant::now(), sandbox.page_ins(), sandbox.is_asleep());
        let restore_is_due = attention.is_none() || life.as_mut().is_some_and(is_over);
        let output = if restore_is_due || attention == Some(Attention::Dirty) {
            cut(sandbox, restore_is_due)?
        } else if is_due(release_at) || sandbox.has_output() && sandbox.is_idle() {
            sandbox.take_output()?
        } else {
            continue;
        };
        release_at = None;
        sandbox.take_remarks().iter().for_each(|text| tell!("understudy: {text}"));
        let anyone_reads = outside.release(&output, sandbox)?;
        sandbox.released(output.mark);
        let exit = if anyone_reads { output.exit } else { Some(ExitStatus::Killed(Signal::SIGPIPE)) };
        if exit.is_some() || restore_is_due {
            return Ok(exit);
        }
    }
}

fn cut(sandbox: &mut Sandbox, checks_everything: bool) -> Result<Output> {
    if checks_everything {
        sandbox.scrub(u64::MAX);
    }
    let index = sandbox.image().index() + 1;
    let cut = sandbox.cut(index)?;
    ensure!(cut.differences == 0, "{} pages or records changed unnoticed, which is a bug", cut.differences);
    sandbox.image_mut().settle(index);
    sandbox.image().await_disk()?;
    Ok(cut.output)
}

fn start_logging(trace: bool) {
    let calls = if trace { Level::TRACE } else { Level::WARN };
    let format = tracing_subscriber::fmt::layer().without_time().with_target(false).with_level(false);
    let filter = Targets::new().with_default(Level::WARN).with_target("calls", calls);
    tracing_subscriber::registry().with(format.with_writer(std::io::stderr)).with(filter).init();
}
