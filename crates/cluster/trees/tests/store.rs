//! Taking trees of a small system, and keeping them.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use image::BlobStore;
use state::ContentHash;
use tempfile::TempDir;
use trees::{Contents, Manifest, Store, SystemFolders};

struct Machine {
    folder: TempDir,
    store: Store,
    blobs: BlobStore,
}

impl Machine {
    fn with(files: &[(&str, &str)]) -> Self {
        let folder = TempDir::new().unwrap();
        let blobs = BlobStore::open(&folder.path().join("blobs")).unwrap();
        let machine = Self { store: Store::at(folder.path().join("store")), blobs, folder };
        files.iter().for_each(|(path, text)| machine.write(path, text));
        machine
    }

    fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(path)
    }

    fn write(&self, path: impl AsRef<Path>, text: &str) {
        fs::create_dir_all(self.path(&path).parent().unwrap()).unwrap();
        fs::write(self.path(path), text).unwrap();
    }

    fn capture(&self) -> ContentHash {
        self.capture_since(Instant::now())
    }

    fn capture_since(&self, since: Instant) -> ContentHash {
        self.store.capture(&SystemFolders::new(self.folder.path()), since, |_| {}).unwrap()
    }

    fn manifest(&self, tree: ContentHash) -> Manifest {
        self.blobs.ingest(self.store.open(tree).unwrap(), Some(tree)).unwrap();
        Manifest::open(tree, &self.blobs).unwrap()
    }

    fn read(&self, tree: ContentHash, path: &[u8]) -> Option<String> {
        let mut manifest = self.manifest(tree);
        let entry = manifest.entry(path).unwrap()?;
        match manifest.contents(&entry).unwrap()? {
            Contents::Inline(bytes) => String::from_utf8(bytes).ok(),
            Contents::Stored(hash) => std::io::read_to_string(self.store.open(hash).unwrap()).ok(),
        }
    }

    fn has(&self, text: &str) -> bool {
        self.store.has(hash(text))
    }
}

fn hash(text: &str) -> ContentHash {
    ContentHash(blake3::hash(text.as_bytes()).into())
}

#[test]
fn a_tree_outlasts_every_kind_of_patch_and_the_next_one_shows_it() {
    let large = "x".repeat(3 << 20);
    let machine = Machine::with(&[
        ("usr/lib/same", "same"),
        ("usr/lib/touched", "same"),
        ("usr/lib/patched", "one"),
        ("usr/gone/file", "gone"),
        ("usr/secret", "public at first"),
        ("etc/large", &large),
        ("etc/setting", "one"),
    ]);
    machine.write(OsStr::from_bytes(b"opt/caf\xe9"), "latin");
    let old = machine.capture();

    let time = fs::metadata(machine.path("usr/lib/patched")).unwrap().modified().unwrap();
    for (path, text) in [("usr/lib/patched", "two"), ("etc/setting", "two"), ("usr/lib/touched", "same")] {
        machine.write(path, text);
    }
    File::open(machine.path("usr/lib/patched")).unwrap().set_modified(time).unwrap();
    fs::remove_dir_all(machine.path("usr/gone")).unwrap();
    symlink("lib", machine.path("usr/gone")).unwrap();
    fs::set_permissions(machine.path("usr/secret"), Permissions::from_mode(0o600)).unwrap();
    let new = machine.capture();

    for path in [&b"/usr/lib/patched"[..], b"/etc/setting"] {
        assert_eq!([old, new].map(|tree| machine.read(tree, path).unwrap()), ["one", "two"]);
    }
    assert_eq!([old, new].map(|tree| machine.read(tree, b"/usr/gone/file")), [Some("gone".into()), None]);
    assert_eq!(machine.read(old, b"/opt/caf\xe9").unwrap(), "latin");
    assert!(machine.read(old, b"/etc/large").unwrap() == large);
    let differences = machine.manifest(old).differences(&mut machine.manifest(new)).unwrap();
    let expected = ["/etc/setting", "/usr/gone", "/usr/gone/file", "/usr/lib/patched", "/usr/secret"];
    assert_eq!(differences, expected.map(str::as_bytes));
}

#[test]
fn a_file_that_was_noted_is_read_again_though_its_size_and_time_are_the_same() {
    let machine = Machine::with(&[("usr/file", "one")]);
    let time = fs::metadata(machine.path("usr/file")).unwrap().modified().unwrap();
    // Nothing is noted of a file until it is this old.
    std::thread::sleep(Duration::from_millis(3100));
    assert_eq!(machine.capture(), machine.capture());
    machine.write("usr/file", "two");
    File::open(machine.path("usr/file")).unwrap().set_modified(time).unwrap();
    assert_eq!(machine.read(machine.capture(), b"/usr/file").unwrap(), "two");
}

#[test]
fn services_share_a_tree_until_something_changes_that_they_can_see() {
    let (machine, asked) = (Machine::with(&[("usr/file", "one"), ("var/log/old", "")]), Instant::now());
    let first = machine.capture();
    machine.write("var/log/new", "");
    File::open(machine.path("var/log")).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    assert_eq!(machine.capture(), first);
    machine.write("usr/file", "two");
    assert_eq!(machine.capture_since(asked), first);
    assert_ne!(machine.capture(), first);
}

#[test]
fn a_daemon_that_is_paused_in_its_turn_holds_up_no_other() {
    let machine = Machine::with(&[("usr/file", "one")]);
    let first = machine.capture();
    let turn = File::open(machine.path("store/notes/turn")).unwrap();
    turn.lock().unwrap();
    assert_eq!(machine.capture(), first);
}

#[test]
fn only_what_no_wanted_tree_has_is_collected() {
    let machine = Machine::with(&[("usr/same", "same")]);
    let [wanted, unwanted, latest] = ["wanted", "unwanted", "latest"].map(|text| {
        machine.write("usr/file", text);
        machine.capture()
    });
    let collect = |since| machine.store.collect_garbage(since, &BTreeSet::from([wanted])).unwrap();
    let (earlier, later) = (SystemTime::UNIX_EPOCH, SystemTime::now() + Duration::from_secs(1));
    assert_eq!(collect(earlier), 0);
    let batch = machine.store.batch().unwrap();
    assert_eq!(collect(later), 0);
    drop(batch);
    assert!(collect(later) > 0);
    assert_eq!(["same", "wanted", "unwanted", "latest"].map(|it| machine.has(it)), [true, true, false, true]);
    assert_eq!([wanted, unwanted, latest].map(|tree| machine.store.is_whole(tree)), [true, false, true]);
}

#[test]
fn a_copy_that_has_gone_bad_is_found_and_made_again() {
    let machine = Machine::with(&[("usr/file", "sound")]);
    let (tree, name) = (machine.capture(), hash("sound").to_string());
    machine.write(format!("store/files/{}/{name}", &name[..2]), "spoilt");
    assert_eq!(machine.store.scrub(|_| {}).unwrap(), 1);
    assert!(!machine.store.is_whole(tree) && !machine.has("sound"));
    assert_eq!(machine.read(machine.capture(), b"/usr/file").unwrap(), "sound");
    assert!(machine.store.is_whole(tree));
}

#[test]
fn no_damage_to_a_manifest_causes_a_panic() {
    let machine = Machine::with(&[("usr/lib/file", "one"), ("etc/setting", "two")]);
    let mut sound = Vec::new();
    std::io::copy(&mut machine.store.open(machine.capture()).unwrap(), &mut sound).unwrap();
    for (place, flip) in (0..sound.len()).flat_map(|place| [(place, 1), (place, 0xff)]) {
        let mut bytes = sound.clone();
        bytes[place] ^= flip;
        let (tree, _) = machine.blobs.ingest(&bytes[..], None).unwrap();
        let _ = Manifest::open(tree, &machine.blobs).and_then(|mut manifest| manifest.paths_of(|_| true));
    }
}
