//! Making a point's state from a base and steps, to check it, fold it or hand it out.

use std::collections::BTreeSet;
use std::io::{self, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hosting::points::Needs;
use image::bundle::{self, Header};
use image::snapshot::{self, Pieces};
use image::{Export, Image};
use state::ContentHash;

use crate::entry::{Entry, Kind};
use crate::history::{History, Label};
use crate::timeline::difference;

/// A point of which every byte has been checked.
pub struct Loaded {
    header: Header,
    export: Export,
}

impl History {
    pub fn label(&self, point: Entry) -> Result<Label> {
        self.noting_damage(point, || self.open(point).map(|(label, _)| label))
    }

    /// A base that was folded has the same label as its last step.
    pub fn any_label(&self, point: Entry) -> Result<Label> {
        self.label(point).or_else(|error| self.label(point.of_kind(Kind::Step)).or(Err(error)))
    }

    fn open(&self, point: Entry) -> Result<(Label, impl Iterator<Item = Result<Vec<u8>>> + Send)> {
        let path = self.path(point);
        let mut pieces = self.files.read(path.clone())?;
        let label = pieces.next().with_context(|| format!("{} is empty", path.display()))??;
        let label: Label =
            serde_json::from_slice(&label).with_context(|| format!("can't read {}", path.display()))?;
        let is_own = (label.time, label.particulars.id) == (point.time, point.service);
        ensure!(is_own, "{} is another point's file", path.display());
        Ok((label, pieces))
    }

    fn noting_damage<T>(&self, point: Entry, read: impl FnOnce() -> Result<T>) -> Result<T> {
        read().inspect_err(|error| {
            let mut timeline = self.timeline();
            if timeline.files.contains_key(&point) && !is_own_shortage(error) {
                timeline.damaged.insert(point, format!("{error:#}"));
            }
        })
    }

    /// Reads all of one file, without making an image of it.
    pub fn verify(&self, point: Entry) -> Result<()> {
        self.noting_damage(point, || {
            let (_, mut chunks) = self.open(point)?;
            let ends = chunks.try_fold(false, |_, chunk| anyhow::Ok(snapshot::span_of(&chunk?)?.is_last))?;
            ensure!(ends, "{} is cut off", self.path(point).display());
            Ok(())
        })
    }

    /// `image` has the point before it, unless it is a base.
    fn apply(&self, point: Entry, before: Option<&Label>, image: &mut Image) -> Result<Label> {
        ensure!(!self.timeline().differs(point), difference(&point));
        let label = self.noting_damage(point, || {
            let ((label, chunks), path) = (self.open(point)?, self.path(point));
            if let Some(follows) = label.follows.filter(|it| before.is_none_or(|before| before.time != *it)) {
                bail!("{} follows a point of {follows}, which is missing", path.display());
            }
            let mut failure = None;
            let chunks = chunks.map_while(|chunk| chunk.map_err(|error| failure = Some(error)).ok());
            let outcome =
                snapshot::advance(image, chunks).with_context(|| format!("can't load {}", path.display()));
            failure.map_or(outcome, Err).map(|()| label)
        })?;
        self.timeline().damaged.remove(&point);
        Ok(label)
    }

    /// If a base is damaged, an earlier one will do, with more steps.
    fn load(&self, point: Entry) -> Result<(Label, Image)> {
        let (bases, mut failure) = (Vec::from_iter(self.timeline().bases_for(point)), None);
        for base in bases {
            let mut image = Image::new()?;
            match self.apply(base, None, &mut image) {
                Ok(label) => return self.follow((base, label), point, image),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        Err(failure.unwrap_or_else(|| anyhow!("the base before {} is missing", self.path(point).display())))
    }

    /// Compares the state with the last digest on the way: a difference that matters would have lasted until then.
    fn follow(
        &self,
        (base, mut label): (Entry, Label),
        point: Entry,
        mut image: Image,
    ) -> Result<(Label, Image)> {
        let steps = Vec::from_iter(self.timeline().steps(base, point));
        let mut with_digests = vec![base];
        for &step in &steps {
            with_digests.extend(self.label(step)?.digest.map(|_| step));
        }
        let last = with_digests.pop();
        for entry in [base].into_iter().chain(steps.iter().copied()) {
            if entry != base {
                label = self.apply(entry, Some(&label), &mut image)?;
            }
            if Some(entry) == last && label.digest.is_some_and(|digest| digest != image.digest()) {
                // Any step since the digest before may be the wrong one.
                let first =
                    with_digests.last().and_then(|sound| steps.iter().find(|it| it.time > sound.time));
                let first = *first.unwrap_or(&base);
                self.mark(first.of_kind(Kind::Differs))?;
                bail!(difference(&first));
            }
        }
        Ok((label, image))
    }

    /// All that a point needs besides its image, with the lists that name them.
    pub fn blobs_of(&self, label: &Label) -> Result<BTreeSet<ContentHash>> {
        let (needs, claimed) = self.needs_of(label)?;
        Ok(needs.blobs.into_iter().chain(claimed).chain([label.needs]).chain(label.claimed).collect())
    }

    fn needs_of(&self, label: &Label) -> Result<(Needs, Vec<ContentHash>)> {
        let claimed = label.claimed.map(|list| self.read_list(list)).transpose()?;
        Ok((self.read_list(label.needs)?, claimed.unwrap_or_default()))
    }

    /// Loads a point that has a digest, and makes it a base if that is due. Says whether it has.
    pub fn check_and_fold(&self, point: Entry) -> Result<bool> {
        let (label, image) = self.load(point)?;
        let is_due = {
            let timeline = self.timeline();
            let base = timeline.bases_for(point).next();
            base.is_some_and(|it| {
                it.time < point.time
                    && (!timeline.is_sound(it) || timeline.is_fold_due(it, point, label.keep))
            })
        };
        if is_due {
            let (mut file, mut export) =
                (self.begin(&Label { follows: None, ..label.clone() })?, image.export(0));
            export.try_for_each(|chunk| file.push(&chunk))?;
            export.finish()?;
            drop(image);
            self.finish(file, point.of_kind(Kind::Base))?;
            self.load(point)?;
        }
        // Each is read, so that all the damaged ones are fetched again.
        let outcomes =
            Vec::from_iter(self.blobs_of(&label)?.into_iter().map(|blob| self.read_blob(blob, |_| {})));
        outcomes.into_iter().collect::<Result<()>>().map(|()| is_due)
    }

    pub fn load_to_export(&self, point: Entry) -> Result<Loaded> {
        let (label, image) = self.load(point)?;
        let ((Needs { spec, state_version, tree, blobs }, claimed), mut export) =
            (self.needs_of(&label)?, image.export(0));
        blobs.into_iter().chain(claimed).for_each(|blob| export.need_blob(blob));
        let with_length = |blob| {
            let mut length = 0;
            self.read_blob(blob, |piece| length += piece.len() as u64).map(|()| (blob, length))
        };
        let blobs = export.blobs().into_iter().map(with_length).collect::<Result<_>>()?;
        Ok(Loaded { header: Header { spec, state_version, blobs, tree }, export })
    }

    /// Writes what `understudy export` would have, at the point's instant.
    pub fn export(&self, Loaded { header, export }: Loaded, into: impl Write) -> Result<()> {
        bundle::write_as(into, header, export, |blob| {
            let mut pieces = self.files.read(self.path_of_blob(blob))?;
            Ok(Pieces::new(move || pieces.next().transpose().map_err(io::Error::other)))
        })
    }
}

/// Want of memory, descriptors or scratch space says nothing of a file.
fn is_own_shortage(error: &anyhow::Error) -> bool {
    let of_io = |it: &io::Error| it.kind() != io::ErrorKind::NotFound && !image::is_unreadable(it);
    match error.downcast_ref() {
        Some(image::Error::Io(cause)) => of_io(cause),
        Some(image::Error::Disk(_) | image::Error::Unread(_) | image::Error::Full) => true,
        _ => error.downcast_ref().is_some_and(of_io),
    }
}
