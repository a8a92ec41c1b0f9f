//! `understudy dump`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use control::home::Home;
use wire::ServiceName;

use crate::cp::copy_out;
use crate::operator::{Trust, with_cluster};

/// Write a core file for gdb: of a process as it is now, or of the service's last crash
#[derive(clap::Args)]
#[command(after_help = "\
The service goes on meanwhile. The file has all of the process's secrets.

Examples:
  understudy dump kv kv.core
  understudy dump kv kv.core --crashed
  gdb redis-server kv.core -ex 'thread apply all backtrace'")]
pub struct Arguments {
    name: ServiceName,
    /// It appears only once it is whole
    file: PathBuf,
    /// The process that a signal such as SIGSEGV or SIGABRT ended last, though the service has restarted since
    #[arg(long)]
    crashed: bool,
    /// The process, as `understudy exec NAME -- ps` shows it [default: the main one]
    #[arg(long, conflicts_with = "crashed")]
    pid: Option<u32>,
    #[command(flatten)]
    trust: Trust,
}

pub fn main(home: &Home, Arguments { name, file, crashed, pid, trust }: Arguments) -> Result<()> {
    ensure!(!file.is_dir() && file != *"-", "can't write {}: name a regular file", file.display());
    let path = if crashed { sandbox::LAST_CORE.into() } else { sandbox::path_of_core(pid) };
    with_cluster(home, async |cluster| copy_out(&trust.apply_to(cluster), name, &path, &file, false).await)
        .with_context(|| format!("can't dump {name}"))?;
    println!("{name} is dumped to {} ({})", file.display(), bytesize::ByteSize(file.metadata()?.len()));
    Ok(())
}
