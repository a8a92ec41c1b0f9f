//! Which of several images is meant: by its tag, and by its platform.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::ImageError;

#[derive(Clone, Deserialize)]
pub struct Platform {
    pub os: String,
    pub architecture: String,
    pub variant: Option<String>,
}

impl Platform {
    /// Of two builds, the lower runs on more machines. `None` if this one runs on none of ours.
    pub fn level(&self) -> Option<u32> {
        let level = match self.variant.as_deref() {
            None | Some("") => 1,
            Some(variant) => variant.trim_start_matches('v').parse().unwrap_or(u32::MAX),
        };
        (self.os == "linux" && matches!(&*self.architecture, "amd64" | "x86_64")).then_some(level)
    }
}

/// An entry in the table of contents of a layout or an archive.
pub(super) trait Named {
    /// Each is a tag, or a whole reference.
    fn names(&self) -> Vec<&str>;
    /// The same for the same image.
    fn id(&self) -> &str;
}

/// The entries that `tag` names, which may be for several platforms. Without a tag there must be no doubt: all
/// entries are one image, or have one name, or one name is `latest`.
pub(super) fn by_tag<T: Named>(mut entries: Vec<T>, tag: Option<&str>) -> Result<Vec<T>, ImageError> {
    let name_of = |entry: &T| entry.names().first().map_or(String::new(), |name| (*name).to_owned());
    let is_one = |entries: &[T]| {
        let mut by_name = BTreeMap::<_, BTreeSet<_>>::new();
        entries.iter().for_each(|it| _ = by_name.entry(name_of(it)).or_default().insert(it.id().to_owned()));
        BTreeSet::from_iter(by_name.into_values()).len() == 1
    };
    if tag.is_none() && is_one(&entries) {
        return Ok(entries);
    }
    let all = BTreeSet::from_iter(entries.iter().map(name_of).filter(|name| !name.is_empty()));
    let wanted = tag.unwrap_or("latest");
    let fits =
        |name: &&str| name.strip_suffix(wanted).is_some_and(|it| it.is_empty() || it.ends_with([':', '/']));
    entries.retain(|entry| entry.names().iter().any(fits));
    let all = if all.is_empty() { "none".to_owned() } else { Vec::from_iter(all).join(", ") };
    match tag {
        _ if is_one(&entries) => Ok(entries),
        Some(tag) if entries.is_empty() => Err(ImageError::NoSuchTag { tag: tag.to_owned(), all }),
        _ => Err(ImageError::SeveralImages(all)),
    }
}
