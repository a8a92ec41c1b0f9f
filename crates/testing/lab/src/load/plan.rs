//! Where the load goes, and what it is. The defaults are the reference load.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protocol {
    Dispatch,
    Redis,
}

impl Protocol {
    /// Where its servers listen unless they are told otherwise.
    pub fn port(self) -> u16 {
        match self {
            Self::Dispatch => 7000,
            Self::Redis => 6379,
        }
    }

    pub fn at(self, address: Ipv4Addr) -> Target {
        Target { protocol: self, address: (address, self.port()).into(), rate: None }
    }
}

/// Written `dispatch://ADDRESS:PORT` or `redis://ADDRESS:PORT`, with `?rate=N` for a rate of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Target {
    pub protocol: Protocol,
    pub address: SocketAddr,
    pub rate: Option<u32>,
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (protocol, rest) = match text.split_once("://") {
            Some(("dispatch", rest)) => (Protocol::Dispatch, rest),
            Some(("redis", rest)) => (Protocol::Redis, rest),
            _ => bail!("write {text:?} as dispatch://ADDRESS:PORT or redis://ADDRESS:PORT"),
        };
        let (address, rate) =
            rest.split_once("?rate=").map_or((rest, None), |(address, rate)| (address, Some(rate)));
        Ok(Self {
            protocol,
            address: address.parse().with_context(|| format!("{address:?} is not an address with a port"))?,
            rate: rate.map(str::parse).transpose().context("the rate must be a whole number")?,
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let scheme = match self.protocol {
            Protocol::Dispatch => "dispatch",
            Protocol::Redis => "redis",
        };
        write!(out, "{scheme}://{}", self.address)?;
        self.rate.map_or(Ok(()), |rate| write!(out, "?rate={rate}"))
    }
}

impl From<Target> for String {
    fn from(target: Target) -> String {
        target.to_string()
    }
}

impl TryFrom<String> for Target {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Impatience {
    /// Reset a main connection when a request has waited this long, and open another [default: 1s]
    // Breeds the load that follows a real stall. Off because the answers that are given up go unchecked. Turn it on
    // beside faults. See journal/decisions/impatient-clients.md.
    #[arg(long = "impatient", value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "1s")]
    pub timeout: Option<Duration>,
}

/// Every number is for each target.
#[derive(Clone, Debug, Parser)]
pub struct Plan {
    /// Requests a second, each timed from when it should have been sent
    #[arg(long, default_value_t = 4000)]
    pub rate: u32,
    /// Send at random times, and twice as fast for 200 ms about every 2 s, with the same mean rate
    #[arg(long)]
    pub bursty: bool,
    /// Ignore the rate, and keep this many requests in flight on each connection
    #[arg(long, value_name = "DEPTH")]
    pub closed_loop: Option<usize>,
    /// The main connections, which are long-lived and pipelined
    #[arg(long, default_value_t = 64)]
    pub connections: usize,
    #[command(flatten)]
    pub impatience: Impatience,
    /// The skew of the keys' popularity; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    pub zipf: f64,
    /// The share of requests that are writes
    #[arg(long, default_value_t = 0.5)]
    pub writes: f64,
    /// The share of requests that append to dispatch's journal and sync it
    #[arg(long, default_value_t = 0.0)]
    pub saves: f64,
    /// Follow each write to Redis with `WAIT 1`, and time both together
    #[arg(long)]
    pub redis_wait: bool,
    /// Fill Redis to about this much memory first [default: as an earlier run left it, or 16M].
    /// dispatch fills itself
    #[arg(long, value_parser = dispatch::parse_size)]
    pub heap: Option<u64>,

    /// Further connections that are used only at the start and at the end
    #[arg(long, default_value_t = 0)]
    pub idle: usize,
    /// Further clients that keep connecting, asking once and closing
    #[arg(long, default_value_t = 0)]
    pub opening: usize,
    /// Further clients that keep connecting, asking, shutting their side and reading slowly
    #[arg(long, default_value_t = 0)]
    pub half_closed: usize,
    /// Further connections that are always in the middle of a large transfer
    #[arg(long, default_value_t = 0)]
    pub transfers: usize,

    /// Leave this much of the start out of the latency figures; it is still checked
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub warm_up: Duration,
    /// Count it as a violation if a timed request waits longer, or any connection hears nothing for longer
    // Checks the promise on stalls; its cost was not measured. Off because an overload or a lost majority may
    // rightly take longer. Set it to 3 s where neither is expected. See
    // journal/bugs/stall-measured-as-silence.md.
    #[arg(long, value_parser = humantime::parse_duration)]
    pub max_stall: Option<Duration>,
    /// How long to wait for a silent service at the start and at the end
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub patience: Duration,
    /// Record every answer in this file, as lines of JSON
    // Lets `--check-saved` and the campaign judge afterwards. Off because it writes a line for each answer;
    // that cost was not measured. Turn it on before a fault that may end connections. See
    // journal/decisions/campaign.md.
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Give each second of the timeline a histogram, so that any stretch's percentiles can be worked out
    #[arg(long)]
    pub histograms: bool,
    /// Decides the order of keys and operations
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Threads for all targets together [default: a quarter of the cores]
    #[arg(long)]
    pub threads: Option<usize>,
    /// Whether the report has each request's [`Wait`](super::Wait).
    #[arg(skip)]
    pub keep_waits: bool,
}

impl Default for Plan {
    fn default() -> Self {
        Self::parse_from(["load"])
    }
}

impl Plan {
    pub(super) fn check(&self, targets: &[Target]) -> Result<()> {
        ensure!(
            self.connections > 0 && self.closed_loop != Some(0),
            "--connections and --closed-loop start at 1"
        );
        ensure!(self.impatience.timeout != Some(Duration::ZERO), "--impatient needs a time above 0");
        ensure!(self.zipf >= 0.0, "--zipf can't be negative");
        let shares = [self.writes, self.saves, self.writes + self.saves];
        ensure!(
            shares.iter().all(|share| (0.0..=1.0).contains(share)),
            "--writes and --saves must add up to at most 1"
        );
        let mut addresses = std::collections::BTreeSet::new();
        for target in targets {
            ensure!(target.rate.unwrap_or(self.rate) > 0, "the rate for {target} must be at least 1");
            ensure!(addresses.insert(target.address), "{target} is named twice");
        }
        Ok(())
    }
}
