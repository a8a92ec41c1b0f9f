use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use control::archiving::{Mark, Occasion};
use control::time::Time;
use hosting::points::{self, Cover, Incoming, Needs};
use image::{BlobStore, Image, PAGE, bundle, snapshot};
use model::{ProgramState, ServiceId, ServiceSpec};
use rand::prelude::*;
use state::{ContentHash, Kind as RecordKind, ObjectId, RecordKey, RecordSink, StateVersion};
use tempfile::TempDir;
use vault::{Key, SealedFiles};
use wire::Term;
use wire::witness::Position;

use crate::entry::{Entry, Kind};
use crate::history::{Arrival, History};

const HEAP: ObjectId = ObjectId(1);
const FILE: ObjectId = ObjectId(2);
const SIZE: usize = 64 * PAGE as usize;
const KEEP: Duration = Duration::from_secs(60);
const SECRET: &[u8] = b"a line that the program keeps in its memory";

/// What a service holds: its heap, its file, a record, and the contents of its one base file.
#[derive(Clone, Debug, PartialEq)]
struct State([Vec<u8>; 4]);

/// A service, and its history.
struct Rig {
    folder: TempDir,
    key: Option<Key>,
    history: History,
    service: ServiceId,
    image: Image,
    state: State,
    program: (u64, ProgramState),
    is_ending: bool,
    keep: Duration,
    now: Time,
    /// By the time of each point.
    states: BTreeMap<Time, State>,
    random: StdRng,
}

fn hash(bytes: &[u8]) -> ContentHash {
    ContentHash(blake3::hash(bytes).into())
}

fn open(folder: &Path, key: Option<&Key>) -> Result<History> {
    let files = SealedFiles::open_or_create(&folder.join("data"), key)?;
    let history = History::new(Arc::new(files), "kv".parse()?);
    history.scan().map(|()| history)
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect()
}

impl Rig {
    fn new(passphrase: Option<&str>) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let key = passphrase.map(|text| {
            fs::write(folder.path().join("key"), text).unwrap();
            Key::read(&folder.path().join("key")).unwrap()
        });
        let (mut image, mut random) = (Image::new().unwrap(), StdRng::seed_from_u64(1));
        image.create(HEAP).unwrap();
        image.create_file(FILE, None).unwrap();
        let mut state = State([vec![0; SIZE], vec![0; SIZE], Vec::new(), Vec::new()]);
        state.0[..2].iter_mut().for_each(|bytes| random.fill_bytes(bytes));
        state.0[0][..SECRET.len()].copy_from_slice(SECRET);
        [HEAP, FILE]
            .into_iter()
            .zip(&state.0)
            .for_each(|(object, bytes)| image.write(object, 0, bytes).unwrap());
        let (history, program) =
            (open(folder.path(), key.as_ref()).unwrap(), (1, ProgramState::Running { restarts: 0 }));
        let (service, now, states) = (ServiceId(7), Time(2_000_000_000_000), BTreeMap::new());
        let mut rig = Self {
            folder,
            key,
            history,
            service,
            image,
            state,
            program,
            is_ending: false,
            keep: KEEP,
            now,
            states,
            random,
        };
        rig.use_base_file(b"the first");
        rig
    }

    fn use_base_file(&mut self, contents: &[u8]) {
        let kind = |kind| state::RecordSource::records(&self.image, RecordKind(kind)).map(|it| it.0);
        Vec::from_iter((0..=u8::MAX).flat_map(kind)).into_iter().for_each(|key| self.image.delete(key));
        self.image.need_blob(hash(contents));
        self.state.0[3] = contents.into();
    }

    fn restart(mut self) -> Self {
        drop(self.history);
        self.history = open(self.folder.path(), self.key.as_ref()).unwrap();
        self
    }

    fn change(&mut self) {
        for (object, bytes) in [HEAP, HEAP, HEAP, FILE].map(|it| (it, it.0 as usize - 1)) {
            let (bytes, at) = (&mut self.state.0[bytes], self.random.random_range(1..SIZE / 256) * 256);
            self.random.fill_bytes(&mut bytes[at..at + 256]);
            self.image
                .ship(object, at as u64 / PAGE * PAGE, &bytes.as_chunks().0[at / PAGE as usize])
                .unwrap();
        }
        self.state.0[2] = self.random.random::<[u8; 8]>().into();
        self.image.put(RecordKey::first(RecordKind(40)), &self.state.0[2]);
        self.image.cut(self.image.index() + 1);
        self.image.settle(u64::MAX);
    }

    /// Five seconds later, as a keeper and a backup would.
    fn point(&mut self, has_digest: bool) -> Entry {
        self.change();
        self.now.0 += 5000;
        let tip = self.history.tip(self.service).unwrap();
        let last = tip.as_ref().map(|it| self.history.last(it));
        let mut export = self.image.export_for_archive(last.map_or(0, |it| it.position.index));
        let spec = ServiceSpec { archive: Some(self.keep), ..ServiceSpec::default() };
        let (needs, encoded) =
            Needs { spec, state_version: StateVersion(4), tree: None, blobs: export.take_blobs() }.encode();
        let cover = Cover {
            position: Position { term: Term(1), index: export.index() },
            is_whole: last.is_none(),
            needs,
            digest: (has_digest || last.is_none()).then(|| export.view().digest()),
            claimed: None,
            lacks: None,
            revision: self.program.0,
            program: self.program.1.clone(),
            is_ending: self.is_ending,
        };
        let (mut sent, is_known) = (Vec::new(), last.is_some_and(|it| it.needs == Some(needs)));
        points::write(&mut sent, &cover, (!is_known).then_some(&encoded), export).unwrap();
        let particulars =
            serde_json::json!({"id": self.service, "address": "10.0.0.1", "reserve": 0, "is_stopped": false});
        let particulars = serde_json::from_value(particulars).unwrap();
        let arrival = Arrival { time: self.now, lag: Duration::from_millis(20), particulars };
        let incoming = Incoming::begin(&sent[..], last).unwrap();
        let (entry, label) = self
            .history
            .add((incoming, tip.as_ref()), arrival, |blobs, take| take(blobs[0], &mut &self.state.0[3][..]))
            .unwrap();
        tip.into_iter().for_each(|tip| self.history.mark_between(&tip, &label).unwrap());
        self.states.insert(entry.time, self.state.clone());
        entry
    }

    /// So many points, of which the last is checked. Says whether that was folded.
    fn run(&mut self, points: usize) -> bool {
        (1..points).for_each(|_| _ = self.point(false));
        let last = self.point(true);
        self.history.check_and_fold(last).unwrap()
    }

    fn restore(&self, at: Time) -> Result<State> {
        let point = self.history.timeline().choose(Some(at));
        let loaded = self.history.load_to_export(point.ok_or(anyhow::anyhow!("no point"))?)?;
        let (scratch, mut file) = (tempfile::tempdir()?, tempfile::tempfile()?);
        self.history.export(loaded, &mut file)?;
        let blobs = BlobStore::open(scratch.path())?;
        let (header, mut rest) = bundle::open(file, &blobs)?;
        std::io::copy(&mut rest, &mut fs::File::create(scratch.path().join("snapshot"))?)?;
        let image = snapshot::load(&[scratch.path().join("snapshot")])?;
        let mut state = State([vec![0; SIZE], vec![0; SIZE], Vec::new(), Vec::new()]);
        [HEAP, FILE]
            .into_iter()
            .zip(&mut state.0)
            .try_for_each(|(object, bytes)| image.read(object, 0, bytes))?;
        state.0[2] = image.record(RecordKey::first(RecordKind(40))).unwrap().into();
        header
            .blobs
            .iter()
            .try_for_each(|(blob, _)| blobs.open_blob(*blob)?.read_to_end(&mut state.0[3]).map(drop))?;
        Ok(state)
    }

    /// Returns how many points that was.
    #[track_caller]
    fn assert_spans_restore(&self) -> usize {
        let spans = self.history.timeline().listing().spans;
        let listed = Vec::from_iter(spans.iter().flat_map(|span| self.states.range(span.from..=span.to)));
        listed.iter().for_each(|(time, state)| assert!(self.restore(**time).unwrap() == **state, "{time}"));
        assert_eq!(listed.len(), spans.iter().map(|it| it.points).sum::<usize>());
        listed.len()
    }
}

#[test]
fn each_point_restores_to_its_state_through_folds_and_restarts_and_a_key_hides_all() {
    let mut rig = Rig::new(Some("right"));
    assert!(!rig.run(5) && rig.run(8));
    let step = rig.point(false);
    assert!(
        rig.history.timeline().files[&step] < 2 * PAGE,
        "a step has more than its lines and a page of a file"
    );
    rig.use_base_file(SECRET);
    let mut rig = rig.restart();
    assert_eq!(rig.point(false).kind, Kind::Step);
    assert_eq!(rig.assert_spans_restore(), 15);

    for file in files_in(&rig.folder.path().join("data")) {
        assert!(!fs::read(&file).unwrap().windows(SECRET.len()).any(|it| it == SECRET), "{file:?}");
    }
    let refusal = |key| format!("{:#}", open(rig.folder.path(), key).err().unwrap());
    assert!(refusal(None).contains("--key") && refusal(rig.key.as_ref()).contains("another process"));
}

#[test]
fn a_time_gets_the_last_point_before_it_unless_that_may_lack_answers_of_ten_seconds_before() {
    let mut rig = Rig::new(None);
    let [first, second] = [(); 2].map(|()| rig.point(false));
    rig.now.0 += 60_000;
    let third = rig.point(false);
    let timeline = rig.history.timeline();
    let chosen =
        |point: Entry, later: i64| timeline.choose(Some(Time(point.time.0.strict_add_signed(later))));
    assert_eq!(
        [-1, 0, 4999, 5000].map(|it| chosen(first, it)),
        [None, Some(first), Some(first), Some(second)]
    );
    assert_eq!([9980, 9981].map(|it| chosen(second, it)), [Some(second), None]);
    assert_eq!(timeline.choose(None), Some(third));
    assert_eq!(Vec::from_iter(timeline.listing().spans.iter().map(|it| it.points)), [2, 1]);
}

#[test]
fn any_damaged_cut_or_missing_file_is_named_and_gives_no_wrong_state() {
    let mut rig = Rig::new(None);
    rig.run(3);
    let spoilers: [fn(&Path); 4] = [
        |file| {
            let mut bytes = fs::read(file).unwrap();
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
            fs::write(file, bytes).unwrap();
        },
        |file| {
            fs::File::options()
                .write(true)
                .open(file)
                .unwrap()
                .set_len(file.metadata().unwrap().len() - 1)
                .unwrap()
        },
        |file| fs::write(file, "").unwrap(),
        |file| fs::remove_file(file).unwrap(),
    ];
    for file in files_in(&rig.history.folder) {
        for spoil in spoilers {
            let sound = fs::read(&file).unwrap();
            spoil(&file);
            let error = format!("{:#}", rig.restore(rig.now).unwrap_err());
            assert!(error.contains(file.to_str().unwrap()), "{file:?}: {error}");
            assert!(
                rig.states.iter().all(|(time, state)| rig.restore(*time).ok().is_none_or(|it| it == *state))
            );
            fs::write(&file, sound).unwrap();
            assert!(rig.restore(rig.now).unwrap() == rig.state);
        }
    }
    assert_eq!(rig.assert_spans_restore(), 3);
}

#[test]
fn after_damage_is_found_the_next_point_is_a_base_or_brings_the_base_file_again() {
    let mut rig = Rig::new(None);
    let [_, lost, _] = [(); 3].map(|()| rig.point(false));
    fs::remove_file(rig.history.path(lost)).unwrap();
    let mut rig = rig.restart();
    let last = rig.point(true);
    assert!(rig.history.check_and_fold(last).unwrap_err().to_string().contains(&lost.time.to_string()));
    assert_eq!(rig.point(false).kind, Kind::Base);
    assert_eq!((rig.assert_spans_restore(), rig.history.timeline().listing().damaged.len()), (2, 1));

    fs::write(rig.history.path_of_blob(hash(&rig.state.0[3])), "").unwrap();
    let last = rig.point(true);
    assert!(rig.history.check_and_fold(last).is_err());
    assert_eq!(rig.point(false).kind, Kind::Step);
    assert_eq!(rig.assert_spans_restore(), 4);
}

#[test]
fn a_lost_base_file_is_listed_and_all_needs_are_asked_for_until_a_point_with_a_digest_has_come() {
    let mut rig = Rig::new(None);
    rig.run(2);
    let lost = rig.history.path_of_blob(hash(&rig.state.0[3]));
    fs::remove_file(&lost).unwrap();
    assert!(rig.restore(rig.now).is_err());
    assert!(rig.history.listing().damaged.concat().contains(lost.to_str().unwrap()));
    rig.point(false);
    assert!(rig.history.wants_needs(), "only a point with a digest lists the claimed files");
    rig.point(true);
    assert!(!rig.history.wants_needs() && rig.history.listing().damaged.is_empty());
}

#[test]
fn a_damaged_base_is_made_up_for_by_the_one_before_and_keeps_that_from_expiring() {
    let mut rig = Rig::new(None);
    assert!(rig.run(13));
    let base = rig.history.timeline().footing(rig.service).unwrap();
    (0..13).for_each(|_| _ = rig.point(false));
    fs::File::options().write(true).open(rig.history.path(base)).unwrap().set_len(1000).unwrap();
    assert!(rig.history.expire(rig.now).is_err());
    rig.history.expire(rig.now).unwrap();
    assert_eq!(rig.assert_spans_restore(), 26);
}

#[test]
fn steps_that_do_not_add_up_to_the_replicas_digest_are_refused_for_good() {
    let mut rig = Rig::new(None);
    rig.run(3);
    let (sound, other) = (rig.now, rig.image.export(0).into_image().unwrap());
    rig.point(false);
    // A replica that has gone back reaches the same index by another way.
    rig.image = other;
    rig.state = rig.states[&sound].clone();
    rig.change();
    let forked = rig.point(true);
    assert!(rig.restore(forked.time).unwrap_err().to_string().contains("did not add up"));
    let mut rig = rig.restart();
    assert!(rig.restore(Time(sound.0 + 5000)).is_err());
    assert_eq!(rig.point(false).kind, Kind::Base);
    assert_eq!(rig.assert_spans_restore(), 4);
}

#[test]
fn history_expires_only_behind_enough_later_points_and_takes_its_base_files_along() {
    let mut rig = Rig::new(None);
    assert!(rig.run(13));
    let first_file = rig.history.path_of_blob(hash(&rig.state.0[3]));
    rig.use_base_file(b"the second");
    let expire =
        |rig: &Rig| rig.history.expire(Time(rig.now.0 + 1_000_000_000)).map(|()| rig.assert_spans_restore());
    // An outage, or a clock that jumps, counts for no more than two points.
    rig.now.0 += 1_000_000_000;
    rig.run(10);
    assert_eq!(expire(&rig).unwrap(), 23);
    assert!(rig.run(1));
    assert_eq!((expire(&rig).unwrap(), first_file.exists()), (12, true));
    rig.run(12);
    assert_eq!((expire(&rig).unwrap(), first_file.exists()), (13, false));
}

#[test]
fn a_shorter_archive_takes_effect_only_as_time_passes() {
    let mut rig = Rig::new(None);
    assert!(rig.run(13));
    rig.keep = Duration::from_secs(5);
    for (more, left) in [(4, 17), (4, 9), (6, 7)] {
        rig.run(more);
        rig.history.expire(rig.now).unwrap();
        assert_eq!(rig.assert_spans_restore(), left);
    }
}

#[test]
fn an_ended_service_stays_for_its_own_time_beside_a_namesake_and_not_once_it_has_points_again() {
    let mut rig = Rig::new(None);
    rig.run(2);
    rig.history.end(rig.service, rig.now).unwrap();
    rig.run(1);
    assert_eq!(rig.history.timeline().open(), [rig.service].into());
    rig.history.expire(Time(u64::MAX)).unwrap();
    let (removed, end) = (std::mem::replace(&mut rig.service, ServiceId(3)), Time(rig.now.0 + 700));
    rig.history.end(removed, end).unwrap();
    assert_eq!(rig.point(false).kind, Kind::Base);
    rig.history.count_since_ends(Duration::from_secs(60)).unwrap();
    let rig = rig.restart();
    for (later, points) in [(59_999, 4), (60_000, 1)] {
        rig.history.expire(Time(end.0 + later)).unwrap();
        assert_eq!(rig.assert_spans_restore(), points);
    }
    assert!(!rig.history.remove_if_empty().unwrap());
    rig.history.end(rig.service, rig.now).unwrap();
    rig.history.count_since_ends(Duration::from_secs(60)).unwrap();
    rig.history.expire(Time(u64::MAX)).unwrap();
    assert!(rig.history.remove_if_empty().unwrap() && !rig.history.folder.exists());
}

#[test]
fn an_ended_service_stays_until_the_archive_has_run_for_its_time_whatever_the_clocks_say() {
    let mut rig = Rig::new(None);
    rig.run(2);
    rig.history.end(rig.service, rig.now).unwrap();
    for (seconds, stays) in [(0, true), (20, true), (39, true), (1, false)] {
        rig.history.count_since_ends(Duration::from_secs(seconds)).unwrap();
        rig = rig.restart();
        rig.history.expire(Time(u64::MAX)).unwrap();
        assert_eq!(rig.history.timeline().points().next().is_some(), stays, "{seconds}");
    }
}

#[test]
fn the_last_point_before_a_crash_an_update_or_an_end_is_marked_though_the_clock_goes_back() {
    let mut rig = Rig::new(None);
    let mut marks = Vec::new();
    for (before, revision, restarts) in [(Occasion::Crash, 1, 1), (Occasion::Update, 2, 0)] {
        marks.push(Mark { time: rig.point(false).time, before });
        rig.is_ending = true;
        rig.point(false);
        rig.is_ending = false;
        rig.program = (revision, ProgramState::Running { restarts });
    }
    rig.now.0 -= 3_600_000;
    marks.push(Mark { time: rig.point(false).time, before: Occasion::End });
    rig.history.end(rig.service, rig.now).unwrap();
    assert_eq!((rig.assert_spans_restore(), rig.history.timeline().listing().marks), (5, marks));
}
