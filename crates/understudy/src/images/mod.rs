//! What `--image` names: a layout, a machine's root, an archive of either, or an image in a registry.

mod login;
mod registry;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use image::BlobStore;
use sandbox::base::OciImage;

/// Those that a command has unpacked into one store. A fleet file names the same few on thousands of lines.
#[derive(Default)]
pub struct Images(BTreeMap<PathBuf, OciImage>);

impl Images {
    pub fn read(&mut self, name: &Path, blobs: &BlobStore) -> Result<OciImage> {
        if !self.0.contains_key(name) {
            let mut image = unpack(name, blobs)?;
            for (what, paths) in std::mem::take(&mut image.omissions) {
                let paths =
                    Vec::from_iter(paths.iter().map(|path| model::bounds::printable(path, usize::MAX)));
                tell!("warning: {} is taken without {what}: {}", name.display(), paths.join(", "));
            }
            self.0.insert(name.to_owned(), image);
        }
        Ok(self.0[name].clone())
    }
}

/// What means the same image in any folder.
pub fn lasting_name(name: &Path) -> String {
    let absolute = std::path::absolute(name).ok().filter(|_| split_tag(name).0.exists());
    absolute.as_deref().unwrap_or(name).display().to_string()
}

fn split_tag(name: &Path) -> (&Path, Option<&str>) {
    let text = name.to_str().unwrap_or_default();
    // A folder that is called `redis` must not get in the way of `redis:7`.
    let is_an_image = |path: &Path| {
        path.join("index.json").exists()
            || path.is_file() && (text.contains('/') || path.extension().is_some())
    };
    let mut splits = text.match_indices(':').map(|(at, _)| (Path::new(&text[..at]), Some(&text[at + 1..])));
    splits.find(|(path, _)| !name.exists() && is_an_image(path)).unwrap_or((name, None))
}

fn unpack(name: &Path, blobs: &BlobStore) -> Result<OciImage> {
    let text = name.to_string_lossy();
    let refusal = || format!("can't use the image {text}");
    let (path, tag) = split_tag(name);
    let is_a_path = path.exists()
        || text.starts_with(['/', '.'])
        || [".tar", ".tar.gz", ".tgz", ".tar.xz", ".tar.zst"].iter().any(|suffix| text.ends_with(suffix));
    if let (false, Ok(reference)) = (is_a_path, text.parse()) {
        let layout = crate::scratch::ScratchFolder::new()?;
        let advice = || format!("there is no file {text}, and {reference} can't be pulled");
        registry::pull(&reference, layout.path()).with_context(advice)?;
        return OciImage::read(layout.path(), None, blobs).with_context(refusal);
    }
    OciImage::read(path, tag, blobs).with_context(refusal)
}
