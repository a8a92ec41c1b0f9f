//! `understudy export` and `import`

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use control::client::{Cluster, Import, OpenSnapshot, Source};
use control::fleet::Scope;
use control::home::Home;
use image::{BlobStore, bundle};
use state::StateVersion;
use wire::{NodeId, ServiceName};

use crate::operator::{Trust, cell, with_cluster};
use crate::program::scratch_blobs;
use crate::run::say_if_staged;
use crate::system_files::{OtherSystem, settle_import, warn_of_lost_files};

const TRIES: usize = 3;

/// Write a whole service to a file, as it was at one instant: its memory, processes and files
#[derive(clap::Args)]
#[command(after_help = "\
A backup writes it, so clients don't wait. The file has all of the program's secrets.

Example:
  understudy export kv kv-monday.export")]
pub struct ExportArguments {
    name: ServiceName,
    /// It appears only once it is whole and on disk
    file: PathBuf,
    /// Export a service that has no majority, though the best copy that answers may lack its last answers
    // Saves what is left of a service that holds. Off because the file would pass for a whole one. Turn it on once
    // you have seen `recover`. See journal/bugs/losses-with-a-warning.md.
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    trust: Trust,
}

/// Make a new service that goes on from an export, with none of its connections
#[derive(clap::Args)]
#[command(after_help = "\
The program goes on with what it was doing, and may connect to whatever the original did, unless
--connect-to says otherwise.

Example:
  understudy import kv-copy kv-monday.export")]
pub struct ImportArguments {
    name: ServiceName,
    file: PathBuf,
    /// The service's address, in the cluster's service network or an added one [default: the next that is free]
    #[arg(long, value_name = "IPV4")]
    address: Option<Ipv4Addr>,
    #[command(flatten)]
    system: OtherSystem,
    #[command(flatten)]
    policies: crate::run::Policies,
}

/// Syncs as it goes. The disk may be a node's too, whose log would wait for one sync of gigabytes.
struct Gently<'a> {
    file: &'a File,
    unsynced: usize,
}

impl Write for Gently<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        const STEP: usize = 4 << 20;
        if self.unsynced >= STEP {
            self.flush()?;
        }
        self.file.write(bytes).inspect(|count| self.unsynced += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsynced = 0;
        self.file.sync_data()
    }
}

pub fn export(
    home: &Home,
    ExportArguments { name, file, accept_loss, trust }: ExportArguments,
) -> Result<()> {
    let cant_write = || format!("can't write {}", file.display());
    ensure!(!file.exists() || file.is_file(), "{}: name a regular file", cant_write());
    let folder = std::path::absolute(&file)?.with_file_name("");
    let temporary = tempfile::NamedTempFile::new_in(&folder).with_context(cant_write)?;
    let (node, source, length) = with_cluster(home, async |cluster| {
        let mut cluster = trust.apply_to(cluster);
        cluster.accepts_loss = accept_loss;
        tokio::select! {
            outcome = write_whole(&cluster, name, temporary.as_file()) => outcome,
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted, and nothing is written"),
        }
    })?;
    temporary.as_file().sync_all().with_context(cant_write)?;
    temporary.persist(&file).with_context(cant_write)?;
    File::open(folder)?.sync_all()?;
    source.warning(name).inspect(|warning| tell!("warning: {warning}"));
    say!("{name} is exported to {} ({}, from {node})", file.display(), ByteSize(length));
    Ok(())
}

/// The copy that is being sent may be moved or lost meanwhile, and then another is asked.
async fn write_whole(cluster: &Cluster, name: ServiceName, mut file: &File) -> Result<(NodeId, Source, u64)> {
    let mut tries_left = TRIES;
    loop {
        let outcome =
            cluster.export(name, &mut Gently { file, unsynced: 0 }).await.and_then(|(node, source)| {
                let length = bundle::check(file)
                    .with_context(|| format!("the export from {node} failed, so try again"))?;
                Ok((node, source, length))
            });
        tries_left -= 1;
        if outcome.is_ok() || tries_left == 0 || file.metadata()?.len() == 0 {
            return outcome;
        }
        file.set_len(0)?;
        file.rewind()?;
    }
}

pub fn import(
    home: &Home,
    ImportArguments { name, file, address, system, policies }: ImportArguments,
) -> Result<()> {
    ensure!(
        policies.secret.is_empty(),
        "an import goes on with the files of its export, and so with its secrets: import it without --secret, and then \
         give that to `understudy update {name}`"
    );
    let (blobs, _folder) = scratch_blobs()?;
    let refusal = || format!("can't import {}", file.display());
    let mut import =
        File::open(&file).map_err(Into::into).and_then(|it| open(name, it, &blobs)).with_context(refusal)?;
    policies.apply_to(&mut import.header.spec)?;
    (import.address, import.reserve) = (address, policies.reserve.unwrap_or(0));
    with_cluster(home, async |cluster| start(cluster, import, system, &blobs).await.with_context(refusal))
}

/// Checks an export, whose base files go into `blobs`.
pub fn open(name: ServiceName, export: File, blobs: &BlobStore) -> Result<Import> {
    let (header, snapshot) = bundle::open(export, blobs)?;
    let (start, length) = (snapshot.get_ref().stream_position()?, snapshot.limit());
    let snapshot = Box::new(move || -> io::Result<Box<dyn Read + Send>> {
        let mut file = snapshot.get_ref().try_clone()?;
        file.seek(SeekFrom::Start(start))?;
        Ok(Box::new(file.take(length)))
    });
    Ok(import_of(name, header, snapshot, length))
}

/// It is to be a new service, until the caller says otherwise.
pub fn import_of(name: ServiceName, header: bundle::Header, snapshot: OpenSnapshot, length: u64) -> Import {
    let (address, original, restoration) = (None, None, None);
    let has_claimed_files = header.state_version >= StateVersion(4);
    Import { name, address, original, reserve: 0, header, snapshot, length, has_claimed_files, restoration }
}

/// Makes a new service of it, and says so.
pub async fn start(
    cluster: &Cluster,
    mut import: Import,
    system: OtherSystem,
    blobs: &BlobStore,
) -> Result<()> {
    let name = import.name;
    let (fleet, mut outcome) = (cluster.fleet(Scope::Service(name)).await?, None);
    import.require_fit_for(&fleet)?;
    settle_import(cluster, &fleet, &mut import, (system, Instant::now()), blobs).await?;
    cluster.import(&[import], blobs, |(_, status)| outcome = Some(status)).await?;
    let status = outcome.context("nothing was started")??;
    if system.refresh_system {
        warn_of_lost_files(cluster, name).await;
    }
    say!(
        "{name} is {} at {}: primary {}, backups {}",
        status.state,
        status.address,
        cell(status.primary),
        cell(&status.backups)
    );
    say_if_staged(&status);
    Ok(())
}
