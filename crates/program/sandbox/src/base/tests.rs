//! What a program sees of the machine, of its copies and of an image.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use serde_json::json;
use sha2::{Digest, Sha256};
use tar::EntryType;
use tempfile::TempDir;

use super::*;

struct Fixture {
    folder: TempDir,
    blobs: BlobStore,
    program: ProgramSpec,
}

impl Fixture {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let blobs = BlobStore::open(&folder.path().join("store")).unwrap();
        Self { folder, blobs, program: ProgramSpec::default() }
    }

    fn write(&self, path: &str, contents: impl AsRef<[u8]>) {
        let path = self.folder.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }

    fn copy(&mut self, host: &str, guest: &str) {
        let copy = CopySpec { host: self.folder.path().join(host), guest: guest.to_owned() };
        add_copy(&mut self.program, &copy, &self.blobs).unwrap();
    }

    fn base(&self) -> BaseFiles {
        BaseFiles::new(&self.program, self.blobs.clone())
    }

    fn text(&self, path: &str) -> String {
        let mut base = self.base();
        let blob = base.pin(path.as_bytes()).unwrap();
        assert_eq!(base.take_pinned(), [blob.hash]);
        let mut bytes = vec![0; blob.size as usize];
        base.read(blob.hash, 0, &mut bytes).unwrap();
        String::from_utf8(bytes).unwrap()
    }

    /// Writes a layout, and returns the path of its last layer.
    fn write_image(&self, layers: &[&[(EntryType, &str, &str)]]) -> String {
        let path = |bytes: &[u8]| format!("image/blobs/sha256/{:x}", Sha256::digest(bytes));
        let store = |bytes: &[u8]| {
            self.write(&path(bytes), bytes);
            json!({"digest": format!("sha256:{:x}", Sha256::digest(bytes))})
        };
        let defaults = json!({"Entrypoint": ["server"], "Cmd": ["-v"], "Env": ["A=1", "B=1"], "User": "7:8"});
        let config = json!({"os": "linux", "architecture": "amd64", "config": defaults});
        let layers: Vec<_> = layers.iter().map(|members| layer(members)).collect();
        let descriptors: Vec<_> = layers.iter().map(|layer| store(layer)).collect();
        let image = json!({"config": store(config.to_string().as_bytes()), "layers": descriptors});
        self.write(
            "image/index.json",
            json!({"manifests": [store(image.to_string().as_bytes())]}).to_string(),
        );
        path(layers.last().unwrap())
    }

    fn use_image(&mut self, name: &str) -> Result<(), ImageError> {
        OciImage::read(&self.folder.path().join(name), None, &self.blobs)
            .map(|it| it.lay_under(&mut self.program))
    }
}

/// A compressed tar of (type, name, contents or target), with the names unchecked.
pub(super) fn layer(members: &[(EntryType, &str, &str)]) -> Vec<u8> {
    let mut archive = tar::Builder::new(flate2::write::GzEncoder::new(Vec::new(), Default::default()));
    for &(kind, name, text) in members {
        let (contents, target) = if kind == EntryType::Regular { (text, "") } else { ("", text) };
        let mut header = tar::Header::new_gnu();
        header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
        header.as_old_mut().linkname[..target.len()].copy_from_slice(target.as_bytes());
        header.set_entry_type(kind);
        header.set_mode(0o755);
        header.set_size(contents.len() as u64);
        header.set_cksum();
        archive.append(&header, contents.as_bytes()).unwrap();
    }
    archive.into_inner().unwrap().finish().unwrap()
}

fn names<T>(entries: io::Result<Vec<(Vec<u8>, T)>>) -> Vec<String> {
    let mut names: Vec<_> =
        entries.unwrap().into_iter().map(|(name, _)| String::from_utf8(name).unwrap()).collect();
    names.sort();
    names
}

/// `/etc` as a service took it along before there were trees. A folder has no text, and `/etc/large` did not fit.
fn settings(fixture: &Fixture, files: &[(&str, Option<&str>)]) -> ContentHash {
    let (mut index, mut bytes) = (Vec::new(), String::new());
    for &(path, text) in files {
        let start = bytes.len();
        bytes += text.unwrap_or_default();
        let kind = text.map_or(BaseKind::Directory, |text| BaseKind::File { size: text.len() as u64 });
        index.push((
            path,
            (kind, 0o755u32, 0u32, 0u32, 0i64),
            (path != "/etc/large").then_some(start..bytes.len()),
        ));
    }
    let index = postcard::to_stdvec(&index).unwrap();
    let whole = [&(index.len() as u64).to_le_bytes()[..], &index, bytes.as_bytes()].concat();
    fixture.blobs.ingest(&whole[..], None).unwrap().0
}

#[test]
fn a_service_without_a_tree_sees_its_first_machines_settings_on_every_other() {
    let fixture = Fixture::new();
    ["two/etc/a/same", "two/etc/a/extra", "two/etc/c/extra"]
        .iter()
        .for_each(|path| fixture.write(path, "second"));
    fixture.write("two/etc/large", vec![b'x'; 2 << 20]);
    let first = [
        ("/etc", None),
        ("/etc/a", None),
        ("/etc/a-b", Some("")),
        ("/etc/a/b", None),
        ("/etc/a/b/only", Some("here")),
        ("/etc/a/same", Some("first")),
        ("/etc/large", Some("")),
    ];
    let first = FirstFiles { tree: None, settings: Some(settings(&fixture, &first)) };
    let system = Some(SystemFolders::new(fixture.folder.path().join("two")));
    let mut base = BaseFiles { system, ..fixture.base() }.beginning_with(first);

    assert_eq!(names(base.list(b"/etc")), ["a", "a-b", "large"]);
    assert_eq!(names(base.list(b"/etc/a")), ["b", "same"]);
    assert!(names(base.list(b"/etc/c")).is_empty());
    for path in ["/etc/a/extra", "/etc/c/extra", "/etc/secret"] {
        assert_eq!(base.entry(path.as_bytes()).unwrap(), None);
    }
    for (path, text) in [("/etc/a/same", "first"), ("/etc/a/b/only", "here"), ("/etc/a-b", "")] {
        let blob = base.pin(path.as_bytes()).unwrap();
        let mut bytes = vec![0; blob.size as usize];
        base.read(blob.hash, 0, &mut bytes).unwrap();
        assert_eq!(bytes, text.as_bytes());
    }
    base.pin(b"/etc/large").unwrap();
    assert_eq!(base.take_system_files(), ["/etc/large"]);
    assert!(base.take_remarks().is_empty());
}

#[test]
fn only_what_anyone_can_read_in_the_system_folders_is_visible() {
    let fixture = Fixture::new();
    let root = fixture.folder.path();
    let files = ["etc/public", "etc/secret", "etc/closed/inner", "home/notes"];
    files.iter().for_each(|path| fixture.write(path, "text"));
    let modes = [("etc", 0o755), ("etc/public", 0o644), ("etc/secret", 0o640), ("etc/closed", 0o750)];
    for (path, mode) in modes {
        fs::set_permissions(root.join(path), Permissions::from_mode(mode)).unwrap();
    }
    symlink("../home", root.join("etc/way-out")).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, root.join("etc/fifo"), 0o666.into()).unwrap();

    let system = SystemFolders::new(root);
    assert_eq!(names(system.list(b"/")), ["etc"]);
    assert_eq!(names(system.list(b"/etc")), ["public", "way-out"]);
    assert!(system.open(b"/etc/public").is_ok());
    for hidden in [
        "/etc/secret",
        "/etc/closed/inner",
        "/etc/fifo",
        "/home/notes",
        "/etc/../home/notes",
        "/etc/way-out/notes",
    ] {
        assert_eq!(system.entry(hidden.as_bytes()).unwrap(), None, "{hidden}");
        assert!(system.open(hidden.as_bytes()).is_err(), "{hidden}");
    }
}

#[test]
fn copies_lie_over_the_system_folders() {
    let mut fixture = Fixture::new();
    fixture.program.workdir = Some("/srv/app".to_owned());
    fixture.write("site/css/main", "style");
    fixture.write("settings", "tuned");
    fixture.copy("site", "./www");
    fixture.copy("settings", "/etc");
    fixture.copy("settings", "/etc/passwd");

    assert_eq!(fixture.text("/srv/app/www/css/main"), "style");
    assert_eq!(fixture.text("/etc/settings"), "tuned");
    assert_eq!(fixture.text("/etc/passwd"), "tuned");
    assert_eq!(names(fixture.base().list(b"/srv")), ["app"]);
    let etc = names(fixture.base().list(b"/etc"));
    assert!(etc.contains(&"group".to_owned()) && etc.contains(&"settings".to_owned()));
}

#[test]
fn an_archived_image_is_its_layers_in_order_and_nothing_of_the_machine() {
    use EntryType::{Link, Regular, Symlink};
    let mut fixture = Fixture::new();
    fixture.program.env = vec!["B=2".to_owned()];
    fixture.write_image(&[
        &[(Regular, "usr/bin/old", "1"), (Regular, "./data/a", "a"), (Symlink, "bin", "/../usr/bin")],
        &[
            (Regular, "bin/new", "2"),
            (Regular, "usr/bin/.wh.old", ""),
            (Link, "data/b", "bin/new"),
            (Regular, "data/.wh..wh..opq", ""),
        ],
    ]);
    let mut archive = tar::Builder::new(Vec::new());
    archive.append_dir_all(Path::new("."), fixture.folder.path().join("image")).unwrap();
    fixture.write("image.tar", archive.into_inner().unwrap());
    fixture.use_image("image.tar").unwrap();

    assert_eq!(names(fixture.base().list(b"/")), ["bin", "data", "usr"]);
    assert_eq!(names(fixture.base().list(b"/usr/bin")), ["new"]);
    assert_eq!(names(fixture.base().list(b"/data")), ["b"]);
    assert_eq!(fixture.text("/data/b"), "2");
    assert_eq!(fixture.program.command, ["server", "-v"]);
    assert_eq!(fixture.program.env, ["A=1", "B=2"]);
    assert_eq!(fixture.program.user, model::User { uid: 7, gid: 8 });
}

#[test]
fn an_image_with_a_wrong_digest_or_an_escaping_path_is_refused() {
    let mut fixture = Fixture::new();
    let last_layer = fixture.write_image(&[&[(EntryType::Regular, "a/../../outside", "")]]);
    assert!(matches!(fixture.use_image("image"), Err(ImageError::BadPath(_))));
    fixture.write(&last_layer, layer(&[]));
    assert!(matches!(fixture.use_image("image"), Err(ImageError::WrongDigest(_))));
}
