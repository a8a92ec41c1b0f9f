//! A backup's part in the archive: it sends [`points`] when it is asked, and remembers nothing of them.

use std::fs::File;

use anyhow::{Context, Result, ensure};
use hosting::impatient::Impatient;
use hosting::points::{self, Cover, Needs, Request};
use primary::records;
use replica::{Mark, Position, Replica};
use sandbox::{Claimed, Sandbox};

use super::Service;
use super::exports::has_settled;

const NICENESS: i32 = 10;

impl Service {
    /// Only begins it, on a copy-on-write view. If it fails later, the reader finds it cut off.
    pub(super) fn send_point(&self, request: Request, into: File, replica: &Replica) -> Result<()> {
        let (image, node) = (self.image(), self.node);
        ensure!(self.primary().is_none(), "{node} is the primary");
        let mark = replica.mark().filter(|_| has_settled(replica, Some(request.at_least)));
        let mark = mark.with_context(|| format!("{node} is behind"))?;
        let revision = records::record(image).revision_for(records::identity(image, self.assignment.service));
        // The last point of a removed service must have its program alive.
        ensure!(!self.assignment.intent.is_removal, "it is being removed");
        ensure!(revision <= self.assignment.intent.revision, "{node} has yet to hear of its last change");
        let spec =
            records::spec(image).filter(|it| it.is_given_to(request.site) && !records::is_stopping(image));
        let spec = spec.context("it is starting, stopping or being updated")?;

        let position = Position { term: mark.term, index: image.settled_index() };
        let leads_here = |last: &Position| {
            (1..=position.index).contains(&last.index)
                && last.term <= position.term
                && mark.shares_history_with(&Mark { term: last.term, ..Mark::default() })
        };
        let last = request.last.map(|it| it.position).filter(leads_here);
        ensure!(
            !request.is_choosy || last.is_none_or(|it| image.knows_changes_since(it.index)),
            "{node} is new"
        );
        let mut export = image.export_for_archive(last.map_or(0, |it| it.index));
        let (tree, state_version) =
            (spec.program.tree.or(Sandbox::first_tree_of(image)), self.assignment.placement.state_version);
        let (program, is_ending, blobs) =
            (records::program_state(image), Sandbox::is_ending(image), self.blobs.clone());
        let send = move || {
            // The rest of a point is still worth having.
            let (claimed, lacks) = match sandbox::claimed_system_files(&spec.program, &blobs, &export.view())
            {
                Ok(Claimed { blobs, lost, .. }) => (Some(Vec::from_iter(blobs)), lost.into_iter().next()),
                Err(error) => (None, Some(format!("some of its system files ({error})"))),
            };
            let is_news =
                |list: &Vec<_>| request.last.and_then(|it| it.claimed) != Some(points::encode_list(list).0);
            let (hash, encoded) = Needs { spec, state_version, tree, blobs: export.take_blobs() }.encode();
            // Until it has been sent, each page that changes costs this replica a copy.
            let (mut into, view) = (Impatient::new(into)?, request.wants_digest.then(|| export.view()));
            let digest = view.map(|view| match request.takes_signs_of_life {
                true => points::with_signs_of_life(&mut into, move || view.digest()),
                false => Ok(view.digest()),
            });
            let cover = Cover {
                position,
                is_whole: last.is_none(),
                needs: hash,
                claimed: claimed.filter(is_news),
                lacks,
                digest: digest.transpose()?,
                revision,
                program,
                is_ending,
            };
            let is_known = request.last.is_some_and(|it| it.needs == Some(hash));
            points::write(into, &cover, (!is_known).then_some(&encoded), export)
        };
        image::spawn_on_spare_cores("point", move || {
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
            if let Err(error) = send() {
                tracing::info!("a point for the archive ended early: {error:#}");
            }
        })?;
        Ok(())
    }
}
