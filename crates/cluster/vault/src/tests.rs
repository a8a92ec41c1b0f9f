use std::fs;
use std::path::PathBuf;

use image::Image;
use model::ServiceSpec;
use state::{Kind, RecordKey, RecordSink, StateVersion};

use super::*;

const RECORD: usize = 4000;

struct Rig {
    scratch: tempfile::TempDir,
    blobs: BlobStore,
    key: Option<Key>,
}

impl Rig {
    fn new(key: Option<&str>) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let mut rig =
            Self { blobs: BlobStore::open(&scratch.path().join("blobs")).unwrap(), scratch, key: None };
        rig.key = key.map(|text| rig.key(text).unwrap());
        rig
    }

    fn key(&self, text: &str) -> Result<Key> {
        fs::write(self.scratch.path().join("key"), text)?;
        Key::read(&self.scratch.path().join("key"))
    }

    fn path(&self) -> PathBuf {
        self.scratch.path().join("deep/vault")
    }

    fn open(&self) -> Vault {
        Vault::open_or_create(&self.path(), self.key.as_ref()).unwrap()
    }

    fn export(&self, image: &Image) -> Vec<u8> {
        let mut bytes = Vec::new();
        bundle::write(
            &mut bytes,
            ServiceSpec::default(),
            None,
            StateVersion(1),
            image.export(0),
            &self.blobs,
        )
        .unwrap();
        bytes
    }

    fn save(&self, image: &Image) -> Saved {
        self.open().save(name(), "a secret", &mut &self.export(image)[..]).unwrap()
    }

    fn restore(&self, time: SystemTime) -> Result<Vec<u8>> {
        let (vault, mut bytes) = (Vault::open(&self.path(), self.key.as_ref())?, Vec::new());
        vault.check::<String>(name(), time, &self.blobs)?.2.read().read_to_end(&mut bytes).unwrap();
        Ok(bytes)
    }

    fn files(&self) -> Vec<PathBuf> {
        fn beneath(path: PathBuf) -> Vec<PathBuf> {
            let Ok(entries) = fs::read_dir(&path) else { return vec![path] };
            entries.flat_map(|entry| beneath(entry.unwrap().path())).collect()
        }
        beneath(self.path()).into_iter().filter(|file| !file.ends_with("lock")).collect()
    }
}

fn name() -> ServiceName {
    "kv".parse().unwrap()
}

/// Gives some records contents that depend on the epoch, and that compress to half.
fn change(image: &mut Image, records: impl IntoIterator<Item = u64>) {
    let index = image.index() + 1;
    for id in records {
        let mut value = b"a secret".repeat(RECORD / 8);
        blake3::Hasher::new()
            .update(format!("{index} {id}").as_bytes())
            .finalize_xof()
            .fill(&mut value[RECORD / 2..]);
        image.put(RecordKey { kind: Kind(1), id, part: 0 }, &value);
    }
    image.cut(index);
    image.settle(index);
}

fn image_of(records: u64) -> Image {
    let mut image = Image::new().unwrap();
    change(&mut image, 1..=records);
    image
}

fn snapshot_of(image: &Image) -> Vec<u8> {
    let mut bytes = Vec::new();
    image::snapshot::write_to(&mut bytes, image.export(0)).unwrap();
    bytes
}

#[test]
fn a_backup_stores_little_more_than_what_has_changed_and_each_comes_back_exactly() {
    let (rig, mut image) = (Rig::new(None), image_of(5000));
    let (first, before) = (rig.save(&image), snapshot_of(&image));
    assert!(first.stored < first.size * 6 / 10);
    // It moves all the others.
    change(&mut image, [0]);
    let second = rig.save(&image);
    assert!(second.stored < first.stored / 30, "{} after {}", second.stored, first.stored);
    let depth = rig.open().backup::<String>(name(), second.time).unwrap().state.depth;
    assert!(depth > 1 && rig.open().sweep().unwrap());
    assert!(rig.restore(first.time).unwrap() == before);
    assert!(rig.restore(second.time).unwrap() == snapshot_of(&image));
}

#[test]
fn only_the_right_key_opens_a_folder_however_an_editor_has_saved_it() {
    let rig = Rig::new(Some("first line\nsecond line\n"));
    rig.save(&image_of(50));
    let open = |text| Vault::open(&rig.path(), Some(&rig.key(text)?)).map(drop);
    open("first line\nsecond line").and(open("\u{feff}first line\r\nsecond line\r\n")).unwrap();
    assert!(format!("{:#}", open("first line").unwrap_err()).contains("wrong key"));
    assert!(open("\n").is_err() && Vault::open_or_create(&rig.path(), None).is_err());
    let can_be_unpacked = |file: &PathBuf| {
        zstd::Decoder::new(fs::File::open(file).unwrap()).unwrap().read_exact(&mut [0]).is_ok()
    };
    let plain = Rig::new(None);
    plain.save(&image_of(50));
    assert!(plain.files().iter().all(can_be_unpacked));
    assert!(rig.files().iter().all(|file| can_be_unpacked(file) == file.ends_with("format")));
    assert!(Vault::open_or_create(&plain.path(), rig.key.as_ref()).is_err());
}

#[test]
fn damage_to_any_file_is_noticed_and_the_next_backup_mends_a_chunk() {
    for rig in [None, Some("key")].map(Rig::new) {
        let image = image_of(150);
        let (time, files) = (rig.save(&image).time, rig.files());
        for (file, other) in files.iter().zip(files.iter().cycle().skip(1)) {
            let whole = fs::read(file).unwrap();
            let mut flipped = whole.clone();
            flipped[whole.len() / 2] ^= 1;
            for damaged in [&flipped[..], &whole[..whole.len() - 1], &[], &fs::read(other).unwrap()] {
                fs::remove_file(file).and_then(|()| fs::write(file, damaged)).unwrap();
                assert!(rig.restore(time).is_err(), "{file:?}");
            }
            fs::remove_file(file).unwrap();
            assert!(format!("{:#}", rig.restore(time).unwrap_err()).contains("missing"), "{file:?}");
            fs::write(file, whole).unwrap();
        }
        let chunks = files.iter().filter(|file| file.starts_with(rig.path().join("chunks")));
        chunks.for_each(|file| fs::write(file, "damaged").unwrap());
        rig.save(&image);
        assert!(rig.restore(time).unwrap() == snapshot_of(&image));
    }
}

#[test]
fn an_export_that_is_damaged_or_breaks_off_makes_no_backup() {
    let rig = Rig::new(None);
    let whole = rig.export(&image_of(100));
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for mut export in [&flipped[..], &whole[..whole.len() - 1], &whole[..whole.len() / 2], &[]] {
        assert!(rig.open().save(name(), (), &mut export).is_err());
    }
    assert_eq!(rig.open().services().unwrap(), []);
}

#[test]
fn a_sweep_takes_only_what_no_backup_has_and_nobody_may_be_using() {
    let (rig, mut image) = (Rig::new(None), image_of(200));
    rig.save(&image);
    change(&mut image, 1..100);
    let (second, alone) = (rig.save(&image).time, Rig::new(None));
    alone.save(&image);
    rig.open().forget_all_but(name(), 1).unwrap();
    fs::write(rig.path().join("incoming/understudy-left"), "").unwrap();

    let (before, other_command) = (rig.files().len(), rig.open());
    assert!(!rig.open().sweep().unwrap());
    drop(other_command);
    let unreadable = rig.open().file_of(name(), SystemTime::UNIX_EPOCH);
    fs::write(&unreadable, "").unwrap();
    assert!(rig.open().sweep().is_err());
    fs::remove_file(unreadable).unwrap();
    assert!(rig.files().len() == before && before > alone.files().len() + 1);

    assert!(rig.open().sweep().unwrap());
    assert_eq!(rig.files().len(), alone.files().len());
    assert!(rig.restore(second).unwrap() == snapshot_of(&image));
}

#[test]
fn commands_that_save_and_prune_at_once_leave_every_listed_backup_whole() {
    let rig = Rig::new(Some("key"));
    let work = |records| {
        let mut image = image_of(records);
        for _ in 0..3 {
            change(&mut image, 0..records / 2);
            rig.save(&image);
            rig.open().forget_all_but(name(), 2).and_then(|()| rig.open().sweep()).unwrap();
        }
    };
    std::thread::scope(|scope| drop([40, 60, 80].map(|records| scope.spawn(move || work(records)))));
    let times = rig.open().times(name()).unwrap();
    assert!(times.len() == 2 && times.into_iter().all(|time| rig.restore(time).is_ok()));
}

#[test]
fn a_new_backup_is_the_latest_though_the_clock_was_ahead() {
    let rig = Rig::new(None);
    let first = rig.save(&image_of(1)).time;
    let (vault, tomorrow) = (rig.open(), first + std::time::Duration::from_secs(86_400));
    fs::rename(vault.file_of(name(), first), vault.file_of(name(), tomorrow)).unwrap();
    let second = rig.save(&image_of(2)).time;
    vault.forget_all_but(name(), 1).unwrap();
    assert_eq!(vault.times(name()).unwrap(), [second]);
    assert!((first..=SystemTime::now()).contains(&vault.date_of(name(), second)));
}

#[test]
fn a_copy_of_the_folder_that_lacks_a_services_last_backup_is_not_whole() {
    let (rig, image) = (Rig::new(None), image_of(1));
    let (_, vault) = (rig.save(&image), rig.open());
    vault.note_latest().unwrap();
    let [_, last] = [(); 2].map(|()| rig.save(&image).time);
    vault.forget_all_but(name(), 2).and_then(|()| vault.require_latest(|_, _, _| true)).unwrap();
    vault.note_latest().unwrap();
    fs::remove_file(vault.file_of(name(), last)).unwrap();
    assert!(
        vault.require_latest(|_, _, _| true).is_err()
            && vault.require_latest(|_, _, time| time < last).is_ok()
    );
}

#[test]
fn a_later_backup_of_another_cluster_does_not_make_a_copy_of_the_folder_whole() {
    let (rig, image) = (Rig::new(None), image_of(1));
    let vault = rig.open();
    let save = |cluster| {
        let about = serde_json::json!({"id": 1, "cluster": cluster});
        vault.save(name(), about, &mut &rig.export(&image)[..]).unwrap().time
    };
    let [_, last, _] = ["east", "east", "west"].map(save);
    vault.note_latest().and_then(|()| vault.forget(name(), last)).unwrap();
    assert!(vault.require_latest(|_, _, _| true).is_err());
    vault.require_latest(|_, cluster, _| cluster == Some("west")).unwrap();
    save("east");
    vault.require_latest(|_, _, _| true).unwrap();
}

#[test]
fn two_saves_that_pick_one_time_are_both_kept() {
    /// Gives no bytes, and does something when it is asked for them.
    struct Meanwhile<F>(F);
    impl<F: FnMut()> Read for Meanwhile<F> {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            self.0();
            Ok(0)
        }
    }
    let (rig, mut quick) = (Rig::new(None), None);
    // After a clock that was ahead, each takes the millisecond that follows the last name.
    let folder = rig.open().folder_of(name());
    fs::create_dir_all(&folder)
        .and_then(|()| fs::write(folder.join("2999-01-01T00_00_00.000Z.removed"), ""))
        .unwrap();
    let export = rig.export(&image_of(1));
    let mut overtaken = Meanwhile(|| quick = Some(rig.save(&image_of(2)).time)).chain(&export[..]);
    let slow = rig.open().save(name(), "another cluster's", &mut overtaken).unwrap().time;
    let abouts = [quick.unwrap(), slow].map(|time| rig.open().about::<String>(name(), time).unwrap());
    assert_eq!(abouts, ["a secret", "another cluster's"]);
}

#[test]
fn a_removal_is_of_one_service_and_not_of_its_namesakes() {
    let (rig, [kept, removed]) = (Rig::new(None), [1, 2].map(model::ServiceId));
    let ([first, second], vault) = ([1, 2].map(|seed| rig.save(&image_of(seed)).time), rig.open());
    let is_removed = |id, time| vault.removal_after(name(), id, time).unwrap().is_some();
    vault.note_removal(name(), removed).unwrap();
    assert!(is_removed(removed, second) && !is_removed(kept, first) && !is_removed(kept, second));

    // As 0.3 wrote it.
    let files = fs::read_dir(vault.folder_of(name())).unwrap().map(|it| it.unwrap().path());
    vault.0.write(&files.max().unwrap(), &[]).unwrap();
    assert!(is_removed(removed, second) && !is_removed(kept, first));
}

impl Vault {
    fn forget_all_but(&self, name: ServiceName, latest: usize) -> anyhow::Result<()> {
        self.times(name)?.into_iter().rev().skip(latest).try_for_each(|time| self.forget(name, time))
    }
}

#[test]
fn no_other_user_can_hold_the_lock_even_if_the_last_release_made_it() {
    use std::os::unix::fs::PermissionsExt;
    let rig = Rig::new(None);
    let lock = rig.path().join("lock");
    for _ in 0..2 {
        rig.open();
        assert_eq!(lock.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        fs::set_permissions(&lock, PermissionsExt::from_mode(0o644)).unwrap();
    }
}

/// Does something once all else has been read.
struct AtTheEnd<F>(Option<F>);

impl<F: FnOnce()> Read for AtTheEnd<F> {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        self.0.take().into_iter().for_each(|act| act());
        Ok(0)
    }
}

#[test]
fn a_machine_that_shares_no_locks_sweeps_nothing_from_under_a_save() {
    // With this machine's name, it takes the save for dead.
    for (machine, is_saved) in [("other".to_owned(), true), (turns::this_machine(), false)] {
        let (rig, image) = (Rig::new(None), image_of(5000));
        let (export, here) = (rig.export(&image), rig.open());
        let sweep_elsewhere = || {
            let folder = Folder::open(&rig.path(), None).unwrap();
            Vault(Folder { lock: tempfile::tempfile(), machine, ..folder }.into()).sweep().unwrap();
        };
        let (most, rest) = export.split_at(export.len() - 1);
        let saved = here.save(name(), "", &mut most.chain(AtTheEnd(Some(sweep_elsewhere))).chain(rest));
        let listed = here.times(name()).unwrap();
        assert!(listed.iter().all(|time| rig.restore(*time).is_ok()));
        assert_eq!((saved.is_ok(), !listed.is_empty()), (is_saved, is_saved));
    }
}

#[test]
fn a_save_stops_a_sweep_that_is_under_way() {
    let rig = Rig::new(None);
    let sweep = Turn::to_sweep(&rig.open().0).unwrap().unwrap();
    let time = rig.save(&image_of(50)).time;
    assert!(rig.files().iter().all(|file| !sweep.delete(file).unwrap()));
    rig.restore(time).unwrap();
}
