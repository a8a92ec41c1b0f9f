//! `understudy dump`

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use control::client::Cluster;
use control::home::Home;
use wire::ServiceName;

use crate::cp::copy_out;
use crate::operator::{Trust, cell, with_cluster};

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
    let dump = async |cluster: &Cluster| {
        let mut from = None;
        let read = async |mut into: &mut dyn Write| {
            // Nothing goes on from a core file.
            let mut cluster = trust.apply_to(cluster);
            cluster.accepts_loss = true;
            let (node, source) = cluster.export_files(name, &path, &mut into).await?;
            from = Some(node);
            Ok(source)
        };
        copy_out(read, name, &path, &file, false).await.map(|()| cell(from))
    };
    let node = with_cluster(home, dump).with_context(|| format!("can't dump {name}"))?;
    let size = bytesize::ByteSize(file.metadata()?.len());
    say!("{name} is dumped to {} ({size}, from {node})", file.display());
    Ok(())
}
