//! What `--files` calls a program's image and copies, in a fleet file.

use anyhow::Result;
use control::client::Cluster;
use control::fleet::{Fleet, Service};
use image::{BlobStore, listing};
use model::{ProgramSpec, SecretFile};
use state::ContentHash;

/// It leaves the secrets out, so that a saved line outlasts their rotations.
pub async fn lasting(
    cluster: &Cluster,
    (fleet, service): (&Fleet, &Service),
    program: &ProgramSpec,
    blobs: &BlobStore,
) -> Result<Option<String>> {
    let Some(held) = program.listing.filter(|_| !program.secrets.is_empty()) else {
        return Ok(exact(program));
    };
    cluster.fetch_blob(fleet, service, held, blobs).await?;
    let mut rest = ProgramSpec { listing: None, secrets: Vec::new(), ..listing::unstow(program, blobs)? };
    rest.copies.retain(|file| program.secrets.iter().all(|it| it.path != file.path));
    // A program with nothing but secrets still has files to name.
    Ok(Some(shortened(listing::stow(rest, blobs)?.listing.unwrap_or(ContentHash([0; 32])))))
}

/// It needs no node, and is what release 0.4 has printed.
pub fn exact(program: &ProgramSpec) -> Option<String> {
    // It must confirm no guess of a secret.
    let salted = |id: ContentHash, it: &SecretFile| {
        ContentHash(blake3::keyed_hash(&id.0, &it.version.salt.to_le_bytes()).into())
    };
    program.listing.map(|listing| shortened(program.secrets.iter().fold(listing, salted)))
}

fn shortened(hash: ContentHash) -> String {
    format!("{:.16}", hash.to_string())
}
