//! Taking a program to a cluster that has other system files: what its export must hold, and its import.

use std::io;

use image::{BlobStore, Image};
use kernel::Kernel;
pub use kernel::fs::Claimed;
use model::ProgramSpec;
use state::{ContentHash, Format, StateVersion};

use crate::archive::load_files;
use crate::base::{BaseFiles, system_changes};
use crate::rehearsal::Source;
use crate::{Error, Sandbox, Setup};

/// How the remark on such a file ends. Only an earlier release's export can lack one.
pub const CONTENTS_LOST: &str =
    " can't be opened, since neither the export nor this cluster has its contents";
/// How the remark ends on a link that is not the new tree's.
pub const LINK_KEPT: &str = " stays the link that it was, since it leads to the program's files";

/// The system files that the program has made its own, and that the image doesn't need yet. They are put in `blobs`.
pub fn claimed_system_files(program: &ProgramSpec, blobs: &BlobStore, image: &Image) -> io::Result<Claimed> {
    let Some(tree) = tree_of(program, image) else { return Ok(Claimed::default()) };
    let program = image::listing::unstow(program, blobs).map_err(io::Error::other)?;
    claim(&program, tree, blobs, image).map(|(.., claimed)| claimed)
}

/// Has an image that was just imported show `tree`, before its program goes on. `version` is the cluster's.
/// Gives what the operator should know.
pub fn change_tree(
    setup: &mut Setup,
    tree: ContentHash,
    version: StateVersion,
    image: &mut Image,
) -> Result<Vec<String>, Error> {
    let Some(old) = tree_of(&setup.program, image).filter(|old| *old != tree) else { return Ok(Vec::new()) };
    let (mut kernel, mut source, claimed) =
        claim(&setup.program, old, &setup.blobs, image).map_err(Error::SystemFile)?;
    setup.program.tree = Some(tree);
    let mut new =
        BaseFiles::new(&setup.program, setup.blobs.clone()).beginning_with(source.base.first_files());
    let differences = system_changes(&mut source.base, &mut new).map_err(Error::SystemFile)?;
    let (outdated, links) = kernel.change_tree(&mut source, &claimed, &mut new, &differences);
    new.take_failure().map_or(Ok(()), |cause| Err(Error::SystemFile(cause)))?;
    let pinned = source.base.take_pinned();

    // An older format may have no place for the list of outdated files.
    let found = Format::to_go_on_with(image)?;
    let format = Format::numbered(version).filter(|_| version > found.version);
    let format = format.inspect(|newer| found.convert(image, *newer)).unwrap_or(found);
    format.write(image, |sink| kernel.save_files(sink));
    pinned.into_iter().for_each(|blob| image.need_blob(blob));

    let lost = claimed.lost.iter().map(|path| format!("{path}{CONTENTS_LOST}"));
    let kept = format!(
        "system files that the program had opened, and that stay as they were until it starts again: {outdated}"
    );
    let links = links.iter().map(|path| format!("{path}{LINK_KEPT}"));
    Ok(lost.chain(links).chain((outdated > 0).then_some(kept)).collect())
}

fn tree_of(program: &ProgramSpec, image: &Image) -> Option<ContentHash> {
    program.tree.or_else(|| Sandbox::first_tree_of(image)).filter(|_| Sandbox::can_restore(image))
}

fn claim<'a>(
    program: &ProgramSpec,
    tree: ContentHash,
    blobs: &BlobStore,
    image: &'a Image,
) -> io::Result<(Kernel, Source<'a>, Claimed)> {
    let (mut kernel, base) = load_files(program, blobs, image)?;
    let mut source = Source { image, base, failure: None };
    let mut system =
        BaseFiles::new(&ProgramSpec { tree: Some(tree), ..ProgramSpec::default() }, blobs.clone());
    let claimed = kernel.claim_system_files(&mut source, &mut system);
    system.take_failure().map_or(Ok((kernel, source, claimed)), Err)
}
