//! One name's folder, and adding to it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{ErrorKind, Read};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use control::archiving::{Listing, Occasion};
use control::client::Particulars;
use control::time::Time;
use hosting::points::{Cover, Incoming, Last, Needs, encode_list};
use model::{ProgramState, ServiceId, ServiceName};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use state::ContentHash;
use vault::{SealedFiles, Unnamed};
use wire::witness::Position;

use crate::entry::{Entry, Kind};
use crate::shared::lock;
use crate::timeline::{Timeline, covered};

const HISTORIES: &str = "histories";
const BLOBS: &str = "blobs";
pub const IS_TAKEN: &str = "it has taken the service over";
const BLOB_PIECE: u64 = 1 << 20;
/// Each takes a descriptor and a thread meanwhile.
const SYNCED_TOGETHER: usize = 32;

/// Is given the contents of each base file that was asked for.
pub type TakeBlob<'a> = &'a mut dyn FnMut(ContentHash, &mut dyn Read) -> Result<()>;

/// The first piece of a point's file. An export's chunks follow it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub time: Time,
    /// A step's: the time of the point before it.
    pub follows: Option<Time>,
    pub position: Position,
    pub digest: Option<u64>,
    /// The blobs that hold its [`Needs`], and the latest list of [claimed](Cover::claimed) files.
    pub needs: ContentHash,
    pub claimed: Option<ContentHash>,
    /// The `--archive` that the service had then.
    pub asked: Duration,
    /// How much history to keep. It comes down to a shorter `--archive` only as time passes, so that a slip can be undone.
    pub keep: Duration,
    pub revision: u64,
    pub program: ProgramState,
    /// The latest point, up to this one, in which the program ran and was not crashing.
    pub last_alive: Option<Time>,
    pub particulars: Particulars,
}

/// What the archive itself knows of a point that is coming.
pub struct Arrival {
    pub time: Time,
    pub lag: Duration,
    pub particulars: Particulars,
}

pub struct History {
    pub files: Arc<SealedFiles>,
    pub folder: PathBuf,
    timeline: Mutex<Timeline>,
    /// With what is wrong. The next point brings these again, which mends the earlier ones too.
    damaged_blobs: Mutex<BTreeMap<ContentHash, String>>,
    /// Whether any has been found since a point last listed all its needs, as only one with a digest does.
    wants_needs: AtomicBool,
    gate: Mutex<bool>,
    gist: Mutex<Option<(Entry, Gist)>>,
}

/// What a standby must know of a copy's last point at all times.
#[derive(Clone, Copy)]
pub struct Gist {
    pub address: Ipv4Addr,
    pub revision: u64,
}

impl Label {
    fn gist(&self) -> Gist {
        Gist { address: self.particulars.address, revision: self.revision }
    }
}

pub fn names_in(files: &SealedFiles) -> Result<Vec<ServiceName>> {
    vault::names_in(&files.path().join(HISTORIES), |name| name.parse().ok())
}

impl History {
    /// It is empty until it has been [scanned](Self::scan).
    pub fn new(files: Arc<SealedFiles>, name: ServiceName) -> Self {
        let folder = files.path().join(HISTORIES).join(name.as_str());
        Self {
            files,
            folder,
            timeline: Mutex::default(),
            damaged_blobs: Mutex::default(),
            wants_needs: false.into(),
            gate: Mutex::default(),
            gist: Mutex::default(),
        }
    }

    pub fn timeline(&self) -> MutexGuard<'_, Timeline> {
        lock(&self.timeline)
    }

    /// Whether it takes no more points, since its name is taken. None gets its name while this is held.
    pub fn gate(&self) -> MutexGuard<'_, bool> {
        lock(&self.gate)
    }

    /// An operator may have deleted files, or put some back.
    pub fn scan(&self) -> Result<()> {
        let mut timeline = self.timeline();
        let with_size = |entry| {
            let size = timeline.files.get(&entry).copied();
            (entry, size.unwrap_or_else(|| fs::metadata(self.path(entry)).map_or(0, |it| it.len())))
        };
        timeline.files = vault::names_in(&self.folder, Entry::named)?.into_iter().map(with_size).collect();
        let Timeline { files, damaged } = &mut *timeline;
        damaged.retain(|entry, _| files.contains_key(entry));
        Ok(())
    }

    pub fn path(&self, entry: Entry) -> PathBuf {
        self.folder.join(entry.file_name())
    }

    pub fn path_of_blob(&self, blob: ContentHash) -> PathBuf {
        self.folder.join(BLOBS).join(self.files.name_for(blob).to_string())
    }

    /// The latest point's label, if a step of the service may follow that.
    pub fn tip(&self, service: ServiceId) -> Result<Option<Label>> {
        let ends = || {
            let timeline = self.timeline();
            timeline.footing(service).zip(timeline.points().next_back())
        };
        if ends().is_some_and(|(base, last)| !self.path(base).exists() || !self.path(last).exists()) {
            self.scan()?;
        }
        let Some((_, last)) = ends() else { return Ok(None) };
        match self.label(last) {
            Err(_) if !self.timeline().is_sound(last) => Ok(None),
            label => label.map(Some),
        }
    }

    pub fn listing(&self) -> Listing {
        let mut listing = self.timeline().listing();
        listing.damaged.extend(lock(&self.damaged_blobs).values().cloned());
        listing
    }

    pub fn wants_needs(&self) -> bool {
        self.wants_needs.load(Relaxed)
    }

    /// What to ask a replica with.
    pub fn last(&self, tip: &Label) -> Last {
        let (needs, claimed) = if self.wants_needs() { (None, None) } else { (Some(tip.needs), tip.claimed) };
        Last { position: tip.position, needs, claimed }
    }

    /// Unless its label can't be read. That of the latest point is remembered.
    pub fn gist(&self, point: Entry) -> Option<Gist> {
        let mut known = lock(&self.gist);
        if known.is_none_or(|(entry, _)| entry.time != point.time) {
            *known = self.any_label(point).ok().map(|label| (point, label.gist()));
        }
        known.map(|(_, gist)| gist)
    }

    /// `fetch` gets the base files that the point needs, and that are not here.
    pub fn add(
        &self,
        (mut point, tip): (Incoming<impl Read>, Option<&Label>),
        Arrival { time: now, lag, mut particulars }: Arrival,
        fetch: impl FnOnce(&[ContentHash], TakeBlob) -> Result<()>,
    ) -> Result<(Entry, Label)> {
        let Cover {
            position, is_whole, needs, digest, ref claimed, revision, ref program, is_ending, ..
        } = point.cover;
        let claimed = claimed.as_ref().map(|blobs| (encode_list(blobs).1, blobs.clone()));
        let new_needs = point.needs.as_deref().map(serde_json::from_slice::<Needs>).transpose()?;
        let asked = new_needs
            .as_ref()
            .map_or(tip.map(|it| it.asked), |it| it.spec.history_kept())
            .context("the point has no --archive")?;
        // After a clock has been set back, the newest point must not pass for the oldest.
        let time =
            self.timeline().files.keys().next_back().map_or(now, |last| now.max(Time(last.time.0 + 1)));
        let lag = u32::try_from((lag + time.since(now)).as_millis()).unwrap_or(u32::MAX);
        let kind = if is_whole { Kind::Base } else { Kind::Step };
        let entry = Entry { time, kind, service: particulars.id, lag };
        particulars.has_ended = Some(is_ending);
        let label = Label {
            time,
            follows: tip.filter(|_| !is_whole).map(|it| it.time),
            position,
            digest,
            needs,
            claimed: claimed.as_ref().map(|(list, _)| hash(list)).or(tip.and_then(|it| it.claimed)),
            asked,
            keep: tip.map_or(asked, |it| it.keep.saturating_sub(covered(it.time, time)).max(asked)),
            revision,
            program: program.clone(),
            last_alive: if is_ending { tip.and_then(|it| it.last_alive) } else { Some(time) },
            particulars,
        };

        // The replica holds a view until all of it has been read, so the base files come afterwards.
        let mut file = self.begin(&label)?;
        while let Some(chunk) = point.next_chunk()? {
            file.push(&chunk)?;
        }
        let has_needs = point.needs.is_some() && digest.is_some();
        let (lists, blobs): (Vec<_>, Vec<_>) =
            point.needs.zip(new_needs.map(|it| it.blobs)).into_iter().chain(claimed).unzip();
        self.keep_blobs(blobs.concat(), fetch)?;
        for list in lists {
            self.keep_blobs([hash(&list)], |blob, take| take(blob[0], &mut &list[..]))?;
        }
        let is_closed = self.gate();
        ensure!(!*is_closed, IS_TAKEN);
        self.finish(file, entry)?;
        *lock(&self.gist) = Some((entry, label.gist()));
        self.wants_needs.fetch_and(!has_needs, Relaxed);
        Ok((entry, label))
    }

    pub fn begin(&self, label: &Label) -> Result<Unnamed<'_>> {
        let mut file = self.files.create()?;
        file.push(&serde_json::to_vec(label)?).map(|()| file)
    }

    pub fn finish(&self, mut file: Unnamed, entry: Entry) -> Result<()> {
        let size = file.sync()?;
        file.name(&self.path(entry))?;
        self.timeline().files.insert(entry, size);
        Ok(())
    }

    pub fn mark(&self, entry: Entry) -> Result<()> {
        self.finish(self.files.create()?, entry)
    }

    /// Marks the last point in which the program ran, if it has ended or been changed between two that follow each other.
    pub fn mark_between(&self, earlier: &Label, later: &Label) -> Result<()> {
        let occasion = match (&earlier.program, &later.program) {
            (ProgramState::Starting | ProgramState::Exited(_), _) => return Ok(()),
            (_, ProgramState::Exited(_)) if earlier.revision != later.revision => Occasion::Stop,
            _ if earlier.revision != later.revision => Occasion::Update,
            (before, now) if before != now => Occasion::Crash,
            _ => return Ok(()),
        };
        let point = earlier.last_alive.and_then(|time| self.timeline().choose(Some(time)));
        point.map_or(Ok(()), |point| self.mark(point.of_kind(Kind::Mark(occasion))))
    }

    /// A control daemon has said so.
    pub fn end(&self, service: ServiceId, now: Time) -> Result<()> {
        let last = self.timeline().points_of(service).next_back();
        let end = |last: Entry| Entry {
            time: now.max(last.time),
            kind: Kind::Mark(Occasion::End),
            service,
            lag: 0,
        };
        last.map_or(Ok(()), |last| self.mark(end(last)))
    }

    /// What has come stays, though the rest fail.
    fn keep_blobs(
        &self,
        blobs: impl IntoIterator<Item = ContentHash>,
        fetch: impl FnOnce(&[ContentHash], TakeBlob) -> Result<()>,
    ) -> Result<()> {
        let is_missing = |blob: &ContentHash| {
            !self.path_of_blob(*blob).exists() || lock(&self.damaged_blobs).contains_key(blob)
        };
        let missing = Vec::from_iter(BTreeSet::from_iter(blobs).into_iter().filter(is_missing));
        if missing.is_empty() {
            return Ok(());
        }
        let mut come = BTreeMap::new();
        let fetched = fetch(&missing, &mut |blob, contents| {
            come.insert(blob, self.receive_blob(blob, contents)?);
            if come.len() < SYNCED_TOGETHER { Ok(()) } else { self.name_blobs(std::mem::take(&mut come)) }
        });
        fetched.and(self.name_blobs(come))
    }

    fn receive_blob(&self, blob: ContentHash, contents: &mut dyn Read) -> Result<Unnamed<'_>> {
        let (mut file, mut hasher, mut piece) = (self.files.create()?, blake3::Hasher::new(), Vec::new());
        while contents.take(BLOB_PIECE).read_to_end(&mut piece)? > 0 {
            hasher.update(&piece);
            file.push(&std::mem::take(&mut piece))?;
        }
        ensure!(hasher.finalize() == blob.0, "the base file {blob} came damaged");
        Ok(file)
    }

    fn name_blobs(&self, files: BTreeMap<ContentHash, Unnamed>) -> Result<()> {
        let blobs = Vec::from_iter(files.keys().copied());
        Unnamed::name_all(files.into_iter().map(|(blob, file)| (file, self.path_of_blob(blob))).collect())?;
        lock(&self.damaged_blobs).retain(|blob, _| !blobs.contains(blob));
        Ok(())
    }

    /// Gives each piece of a blob to `take`, and fails unless they add up to it.
    pub fn read_blob(&self, blob: ContentHash, mut take: impl FnMut(&[u8])) -> Result<()> {
        let (path, mut hasher) = (self.path_of_blob(blob), blake3::Hasher::new());
        let mut read = || {
            for piece in self.files.read(path.clone())? {
                let piece = piece?;
                hasher.update(&piece);
                take(&piece);
            }
            ensure!(hasher.finalize() == blob.0, "{} is damaged or cut off", path.display());
            anyhow::Ok(())
        };
        read().map(|()| _ = lock(&self.damaged_blobs).remove(&blob)).inspect_err(|error| {
            lock(&self.damaged_blobs).insert(blob, format!("{error:#}"));
            self.wants_needs.store(true, Relaxed);
        })
    }

    pub fn remove_blob(&self, blob: ContentHash) -> Result<()> {
        lock(&self.damaged_blobs).remove(&blob);
        self.remove(self.path_of_blob(blob))
    }

    pub fn read_list<T: DeserializeOwned>(&self, blob: ContentHash) -> Result<T> {
        let mut bytes = Vec::new();
        self.read_blob(blob, |piece| bytes.extend_from_slice(piece))?;
        serde_json::from_slice(&bytes).context("it is from a later release")
    }

    pub fn remove(&self, path: PathBuf) -> Result<()> {
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome.with_context(|| format!("can't delete {}", path.display())),
        }
    }

    /// Only its keeper may, so that no point is on its way in.
    pub fn remove_if_empty(&self) -> Result<bool> {
        self.scan()?;
        let is_empty = self.timeline().points().next().is_none();
        if is_empty && self.folder.try_exists()? {
            fs::remove_dir_all(&self.folder)?;
        }
        Ok(is_empty)
    }
}

fn hash(bytes: &[u8]) -> ContentHash {
    ContentHash(blake3::hash(bytes).into())
}
