//! A threaded, stateful server that stands in for the legacy one. It is an ordinary Linux program.
//!
//! Every answer is a link in one hash chain, with a random number and two clock readings in it. So
//! no answer can be made twice, and clients can prove from their records that the server never
//! forgot, repeated or forked anything. [`protocol`] has the details.

mod churn;
mod ledger;
mod legacy;
pub mod protocol;
mod serve;
mod values;

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;

pub use churn::Pattern;
pub use serve::Mode;

#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// Resident, incompressible data, all of it values of keys
    #[arg(long, default_value = "16M", value_parser = parse_size)]
    pub heap: u64,
    /// Bytes of pages that a background thread dirties each second, apart from the heap
    #[arg(long, default_value = "0", value_parser = parse_size)]
    pub dirty_rate: u64,
    /// What it writes to each page
    #[arg(long, default_value = "sparse")]
    pub dirty_pattern: Pattern,
    /// The memory that it goes round
    #[arg(long, default_value = "64M", value_parser = parse_size)]
    pub dirty_region: u64,
    /// The file to which `save` requests are appended and synced
    #[arg(long)]
    pub journal: Option<PathBuf>,
    /// Where the old ways of serving note each request
    #[arg(long, default_value = "/tmp/access.log")]
    pub access_log: PathBuf,
    #[arg(long, default_value = "pool")]
    pub mode: Mode,
    /// Threads in the pool
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u16).range(1..))]
    pub workers: u16,
}

/// Fills the heap, and then serves until accepting fails. Clients that come early wait in the backlog.
pub fn run(listener: &TcpListener, settings: &Settings) -> io::Result<()> {
    let ledger = Arc::new(ledger::Ledger::new(
        settings.heap,
        settings.journal.as_deref(),
        settings.mode == Mode::Forks,
    )?);
    if settings.dirty_rate > 0 {
        churn::start(settings.dirty_rate, settings.dirty_region, settings.dirty_pattern);
    }
    println!("dispatch: serving {} keys on {}", ledger.keys(), listener.local_addr()?);
    let clerk = || legacy::Clerk::new(ledger.clone(), &settings.access_log);
    match settings.mode {
        Mode::Pool => serve::with_pool(listener, &ledger, settings.workers.into()),
        Mode::Threads => serve::with_threads(listener, &ledger),
        Mode::Workers => legacy::with_workers(listener, &clerk()?, settings.workers.into()),
        Mode::Forks => legacy::with_forks(listener, &*clerk()?),
        Mode::Select => legacy::with_select(listener, &*clerk()?),
    }
}

/// A number of bytes, such as `4096`, `200M` or `2GB`. The units are powers of 1,024.
pub fn parse_size(text: &str) -> Result<u64, parse_size::Error> {
    parse_size::Config::new().with_binary().parse_size(text)
}
