//! Asking a replica whether an update could be made, before anything is recorded or stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use axum::http::Method;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use image::BlobStore;
use image::listing::unstow;
use model::ServiceSpec;
use operations::{
    IS_BEING_WRITTEN, Outcome, RELEASE_HOLDS, TAKES_KEEP, TAKES_RELEASE, WAS_WRITTEN, WOULD_BE_DELETED,
};
use state::ContentHash;
use tokio::time::sleep;

use super::replicas::{SLOW_TIMEOUT, best_first};
use super::{Cluster, within};
use crate::fleet::{Fleet, Service};
use crate::https::{Failure, cut_to_size};

/// How long one replica has before the next is asked beside it. A backup may have to copy its whole image for this.
const HEAD_START: Duration = Duration::from_secs(2);

impl Cluster {
    /// What speaks against an update to `spec`, whose new files are in `blobs`. Those are sent to the service's nodes.
    pub async fn rehearse(
        &self,
        fleet: &Fleet,
        service: &Service,
        (old, spec): (&ServiceSpec, &ServiceSpec),
        blobs: &BlobStore,
    ) -> Result<Option<String>> {
        let are_new = old.program.files() != spec.program.files();
        let needed =
            if are_new { files_to_send(fleet, service, (old, spec), blobs)? } else { BTreeSet::new() };
        if !needed.is_empty() {
            self.spread_tree(fleet, service, old, spec).await?;
            self.stock(fleet, service, &needed, blobs).await?;
        }
        self.objections(fleet, service, spec).await
    }

    /// The files that such an update may not change because the program has written them, as far as a refusal names them.
    pub async fn written_in_the_way(
        &self,
        fleet: &Fleet,
        service: &Service,
        specs: (&ServiceSpec, &ServiceSpec),
        blobs: &BlobStore,
    ) -> Result<Vec<String>> {
        let refusal = self.rehearse(fleet, service, specs, blobs).await?.unwrap_or_default();
        let paths = refusal
            .lines()
            .map(str::trim_start)
            .filter_map(|line| line.strip_suffix(WAS_WRITTEN)?.strip_suffix(": "));
        Ok(paths.map(str::to_owned).collect())
    }

    /// As [`Cluster::rehearse`], once its nodes have the files.
    pub(super) async fn objections(
        &self,
        fleet: &Fleet,
        service: &Service,
        spec: &ServiceSpec,
    ) -> Result<Option<String>> {
        if !service.started && !fleet.health(service).is_serving() {
            return Ok(None);
        }
        let (name, path) = (service.name, format!("/v1/replicas/{}/rehearsal", service.id));
        let ask = async |node| {
            let mut agent = self.agent(fleet, node).await?;
            match cut_to_size(node, within(SLOW_TIMEOUT, agent.call(Method::POST, &path, spec)).await?) {
                Outcome::Objections(lines) => Ok(lines),
                _ => Err(Failure::from(anyhow!("{node} answered another question"))),
            }
        };
        let (mut nodes, mut asks, mut failure) =
            (best_first(fleet, service).into_iter(), FuturesUnordered::new(), None);
        loop {
            asks.extend(nodes.next().map(ask));
            tokio::select! {
                () = sleep(HEAD_START) => {}
                answer = asks.next() => match answer {
                    Some(Ok(lines)) => return Ok(explain(&lines)),
                    Some(Err(cause)) => failure = failure.or(Some(cause)),
                    None => break,
                },
            }
        }
        // Its files are judged again before any is changed.
        if !fleet.may_be_running(service) {
            return Ok(None);
        }
        let cause = failure.map_or("none of its nodes is up".to_owned(), |cause| cause.to_string());
        bail!(
            "nothing is changed, since no copy of {name} could try the update ({cause}): see `understudy status {name}`"
        )
    }
}

impl Fleet {
    /// Whether a service's program may have memory to lose.
    pub fn may_be_running(&self, service: &Service) -> bool {
        let health = self.health(service);
        let has_exited = matches!(health.program(), model::ProgramState::Exited(_));
        !(service.is_idle() || has_exited && health.revision() >= service.intent.revision)
    }
}

/// A node checks each of them. A program that goes on has its old ones, which may be a whole machine's for one new key.
pub(super) fn files_to_send(
    fleet: &Fleet,
    service: &Service,
    (old, new): (&ServiceSpec, &ServiceSpec),
    blobs: &BlobStore,
) -> Result<BTreeSet<ContentHash>> {
    let files_of =
        |spec: &ServiceSpec| anyhow::Ok(BTreeSet::from_iter(unstow(&spec.program, blobs)?.blobs_and_tree()));
    let health = fleet.health(service);
    let runs_old = health.revision() == service.intent.revision
        && matches!(health.program(), model::ProgramState::Running { .. })
        && health.refused_files().is_none();
    let held =
        if runs_old && old.same_program(new) { files_of(old).unwrap_or_default() } else { BTreeSet::new() };
    Ok(&files_of(new)? - &held)
}

/// A line that is about a file begins with its path.
fn explain(lines: &[String]) -> Option<String> {
    let advice = |line: &String| match line.starts_with('/') {
        false => None,
        true if line.ends_with(WOULD_BE_DELETED) => Some(
            "\nNo option deletes the program's files to make way: move them with `understudy exec`, or leave the \
             path as it is with --keep. To copy a file into a folder, end the folder's path with /.",
        ),
        true if line.ends_with(WAS_WRITTEN) => Some(
            "\nName a written file, or a folder above it, with --keep to leave it as it is. --overwrite with the \
             file's own path deletes for good all that the program has written to it.",
        ),
        true if line.ends_with(IS_BEING_WRITTEN) => Some(
            "\nNo option changes such a file under a running program: `understudy stop` the service first, or have the \
             update restart it, with --reload-path none and --allow-restart.",
        ),
        true if [TAKES_RELEASE, TAKES_KEEP, RELEASE_HOLDS].iter().any(|it| line.contains(it)) => None,
        true => Some(
            "\nName a path that the program has not written, or a folder above it, with --keep to leave it as it \
             is, or with --overwrite to change it all the same. A file that --overwrite names by its own path is \
             replaced even if the program writes it meanwhile, or as it stops.",
        ),
    };
    let advice = String::from_iter(BTreeSet::from_iter(lines.iter().filter_map(advice)));
    let release = options(lines, TAKES_RELEASE, "--release").map(|it| {
        format!(
            "\nGive --keep for each of those paths that is a part of the program's data, and --release for the others, \
             or for a folder above them. Both are saved, and a folder stands for all that is in it, \
             also for files that only a later update will change. If none of these is or holds data, add{it}"
        )
    });
    let keep = options(lines, TAKES_KEEP, "--keep").map(|it| {
        format!("\nGive --keep for what the program has changed, and for all that belongs with it. At least, add{it}")
    });
    let advice = String::from_iter([advice].into_iter().chain(release).chain(keep));
    (!lines.is_empty()).then(|| format!("\n  {}{advice}", lines.join("\n  ")))
}

/// The options that lines ask for after `marker`, as a shell takes them.
fn options(lines: &[String], marker: &str, option: &str) -> Option<String> {
    let paths = BTreeSet::from_iter(lines.iter().filter_map(|line| Some(line.rsplit_once(marker)?.1)));
    let words =
        paths.into_iter().filter_map(|path| Some(format!(" {option} {}", shlex::try_quote(path).ok()?)));
    Some(String::from_iter(words)).filter(|it| !it.is_empty())
}
