//! `understudy cp`

use std::collections::BTreeSet;
use std::io::ErrorKind::BrokenPipe;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, bail};
use control::client::{ChangedMeanwhile, Cluster, Source};
use control::home::Home;
use model::{CopiedContent, CopiedFile, path_text};
use operations::{Change, Content, File, Listing, Operation, OperationId};
use sandbox::base::{Original, Owners, list_files};
use wire::ServiceName;

use crate::operator::{Trust, with_cluster};
use crate::program::scratch_blobs;
use crate::unpack::unpack;

/// Copy a file or folder into a service or out of it, also one that has exited
#[derive(clap::Args)]
#[command(after_help = "\
A destination that is a folder gets the source inside it; end the source with /. for only its contents.
In a staged service, end such a destination with / to get a folder inside it.
A copy into a service appears all at once or not at all. On the way out, - writes a tar archive.

Examples:
  understudy cp nginx.conf web:/etc/nginx/
  understudy cp kv:/data/dump.rdb .")]
pub struct Arguments {
    /// Leave the copies to their owners' numbers
    // Keeps who may use each file; there is nothing to measure. Off because a number may mean another account
    // on the other side. Turn it on for a tree with several owners whose numbers agree. See
    // journal/decisions/defaults.md.
    #[arg(long, short = 'a', visible_alias = "archive")]
    keep_owners: bool,
    /// Replace a service's files though they are open for writing, or only a part of the program's data
    #[arg(long)]
    overwrite: bool,
    /// Copy out of a service that has no majority, though the best copy that answers may lack its last changes
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    trust: Trust,
    #[arg(value_name = "[NAME:]PATH", value_parser = parse_place)]
    source: Place,
    #[arg(value_name = "[NAME:]PATH", value_parser = parse_place)]
    destination: Place,
}

#[derive(Clone)]
enum Place {
    Here(PathBuf),
    Inside(ServiceName, String),
}

pub fn main(
    home: &Home,
    Arguments { keep_owners, overwrite, accept_loss, trust, source, destination }: Arguments,
) -> Result<()> {
    with_cluster(home, async |cluster| match (source, destination) {
        (Place::Inside(name, path), Place::Here(to)) => {
            let mut cluster = trust.apply_to(cluster);
            cluster.accepts_loss = accept_loss;
            let read = async |mut into: &mut dyn Write| cluster.read_files(name, &path, &mut into).await;
            copy_out(read, name, &path, &to, keep_owners).await
        }
        (Place::Here(from), Place::Inside(name, path)) => {
            copy_in(cluster, &from, name, &path, keep_owners, overwrite).await
        }
        _ => bail!("write one side as NAME:PATH, and the other as a path on this machine"),
    })
}

async fn copy_in(
    cluster: &Cluster,
    source: &Path,
    name: ServiceName,
    path: &str,
    keep_owners: bool,
    overwrite: bool,
) -> Result<()> {
    let survey = cluster.survey_to_read(name).await?;
    let (fleet, service) = (&survey.fleet, survey.service(name)?);
    let ((spec, _), (blobs, _folder)) = (cluster.details(fleet, service).await?, scratch_blobs()?);
    let (rules, program) = (model::FileRules::new(&spec.saved_paths(), &Default::default()), spec.program);
    let owners = if keep_owners { Owners::Kept } else { Owners::Program };
    let Original { files, names, fifos } = list_files(owners, &program, source, &blobs)?;
    let wants_contents = source.to_string_lossy().ends_with("/.");
    let name = source
        .file_name()
        .filter(|_| !wants_contents)
        .map(|name| path_text::from_bytes(name.as_encoded_bytes()));
    let mut paths = files.iter().map(|it| &it.path).chain(&name);
    let odd = fifos.first().or_else(|| paths.find(|it| path_text::to_bytes(it) != it.as_bytes()));
    let is_old = |node: &_| fleet.nodes.get(node).is_some_and(|it| !it.versions.knows_all_options());
    if let Some((path, node)) = odd.zip(service.holders().find(is_old)) {
        bail!(
            "nothing is copied, since {path:?} is a FIFO or not UTF-8, which the release of {node} can't take: upgrade it"
        );
    }
    let changes = Vec::from_iter(files.into_iter().map(|file| addition(file, &fifos, overwrite)));
    let hard_links = Vec::from_iter(names.into_values());
    let (hash, size) = blobs.ingest(&postcard::to_stdvec(&(&changes, hard_links, rules))?[..], None)?;
    let needed = BTreeSet::from_iter(operations::blobs_of(&changes).chain([hash]));
    let stock = cluster.stock(fleet, service, &needed, &blobs).await?;

    let destination =
        Path::new("/").join(program.workdir.unwrap_or_default()).join(path).display().to_string();
    let copy = Operation::CopyIn { listing: Listing { hash, size }, name, destination };
    cluster
        .primary(fleet, service)
        .operate_with(OperationId(rand::random()), &copy, Some(stock))
        .await
        .map(drop)
}

fn addition(
    CopiedFile { path, mode, uid, gid, modified, content, .. }: CopiedFile,
    fifos: &BTreeSet<String>,
    overwrite: bool,
) -> Change {
    let content = match content {
        _ if fifos.contains(&path) => Content::Fifo,
        CopiedContent::Directory => Content::Directory,
        CopiedContent::File { hash, size } => Content::File { hash, size },
        CopiedContent::Symlink { target } => Content::Symlink { target },
    };
    Change { path, existed: overwrite, file: Some(File { mode, uid, gid, modified, content }) }
}

/// `read` writes a tar archive of `path`.
pub async fn copy_out(
    mut read: impl AsyncFnMut(&mut dyn Write) -> Result<Source>,
    name: ServiceName,
    path: &str,
    to: &Path,
    keep_owners: bool,
) -> Result<()> {
    match copy_out_once(&mut read, name, path, to, keep_owners).await {
        // Nothing has been put in place yet.
        Err(error) if error.is::<ChangedMeanwhile>() && to != Path::new("-") => {
            copy_out_once(&mut read, name, path, to, keep_owners).await
        }
        outcome => outcome,
    }
}

async fn copy_out_once(
    mut read: impl AsyncFnMut(&mut dyn Write) -> Result<Source>,
    name: ServiceName,
    path: &str,
    to: &Path,
    keep_owners: bool,
) -> Result<()> {
    let warn = |source: Source| drop(source.warning(name).inspect(|warning| tell!("warning: {warning}")));
    if to == Path::new("-") {
        let outcome = read(&mut io::stdout().lock()).await.map(warn);
        return outcome
            .map_err(|error| if is_broken_pipe(&error) { crate::output::ReaderLeft.into() } else { error });
    }
    let top = sandbox::top_of_archive(path).map(ToOwned::to_owned);
    let ((reader, mut writer), destination) = (io::pipe()?, to.to_owned());
    let (verdict, is_whole) = mpsc::channel();
    let archive = reader.chain(Verdict(is_whole));
    let unpacker = thread::spawn(move || unpack(archive, top.as_deref(), &destination, keep_owners));
    let read = tokio::select! {
        outcome = read(&mut writer) => outcome.map(warn),
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
    };
    // The unpacker may have given up.
    let _ = verdict.send(read.is_ok());
    drop((writer, verdict));
    let unpacked = unpacker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    match read {
        Err(error) if unpacked.is_ok() || !is_broken_pipe(&error) => Err(error),
        _ => unpacked.with_context(|| format!("can't write {}", to.display())),
    }
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == BrokenPipe)
}

/// Follows an archive, and fails if that broke off: between two members it would look whole.
struct Verdict(mpsc::Receiver<bool>);

impl Read for Verdict {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        if self.0.recv() == Ok(false) { Err(io::Error::other("the copy broke off")) } else { Ok(0) }
    }
}

/// A path on this machine that has a colon in it starts with a slash or a dot.
fn parse_place(text: &str) -> Result<Place, wire::BadName> {
    match text.split_once(':').filter(|_| !text.starts_with(['/', '.'])) {
        Some((name, path)) => Ok(Place::Inside(name.parse()?, path.to_owned())),
        None => Ok(Place::Here(text.into())),
    }
}
