//! Images as tools write them and registries serve them.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use libtest_mimic::Trial;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tar::EntryType::{self, Link, Regular, Symlink};
use tempfile::TempDir;

use crate::programs::{Finished, Running, sandbox};

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_tag_is_named_or_latest_and_never_guessed,
        the_build_that_asks_least_of_the_processor_is_run,
        hard_links_are_one_file_until_a_layer_replaces_a_name,
        hard_links_in_a_copy_are_one_file_until_another_copy_replaces_a_name,
        fifos_are_there_unless_a_later_layer_takes_them_away,
        the_user_has_its_home_its_groups_and_its_volumes,
        a_whiteout_does_not_follow_a_link_that_its_layer_replaces,
        names_need_not_be_utf_8,
        a_packed_archive_is_read_and_a_broken_one_is_refused_in_words,
        an_archive_of_an_older_docker_is_read_and_verified,
        a_pull_uses_a_credential_helper_and_outlasts_a_busy_registry
    ]
}

type Member<'a> = (EntryType, &'a [u8], &'a [u8]);

/// Each member has a kind, a name, and its contents or its target.
fn tar(members: &[Member]) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    for &(kind, name, bytes) in members {
        let (mut header, name) = (tar::Header::new_gnu(), OsStr::from_bytes(name));
        header.set_entry_type(kind);
        header.set_mode(0o755);
        header.set_size(if kind == Regular { bytes.len() as u64 } else { 0 });
        match kind {
            Regular | EntryType::Fifo => archive.append_data(&mut header, name, bytes).unwrap(),
            _ => archive.append_link(&mut header, name, OsStr::from_bytes(bytes)).unwrap(),
        }
    }
    archive.into_inner().unwrap()
}

fn first_layer() -> Vec<u8> {
    tar(&[
        (Regular, b"bin/sh", &fs::read("/bin/busybox").unwrap()),
        (Link, b"bin/busybox", b"bin/sh"),
        (Regular, b"etc/passwd", b"root:x:0:0::/root:/bin/sh\napp:x:1000:1000:Ren\xe9:/home/app:/bin/sh\n"),
        (Regular, b"etc/group", b"app:x:1000:\nkeys:x:101:other,app\napple:x:102:apple\n"),
    ])
}

fn digest(bytes: &[u8]) -> String {
    format!("sha256:{:x}", Sha256::digest(bytes))
}

fn configuration(script: &str, mut defaults: Value, layers: &[&[u8]]) -> Vec<u8> {
    defaults["Cmd"] = json!(["/bin/sh", "-c", script]);
    let rootfs = json!({"diff_ids": Vec::from_iter(layers.iter().map(|it| digest(it)))});
    json!({"os": "linux", "architecture": "amd64", "config": defaults, "rootfs": rootfs}).to_string().into()
}

fn with(mut descriptor: Value, key: &str, value: Value) -> Value {
    descriptor[key] = value;
    descriptor
}

struct Studio {
    folder: TempDir,
    blobs: BTreeMap<String, Vec<u8>>,
}

impl Studio {
    fn new() -> Self {
        Self { folder: TempDir::new().unwrap(), blobs: BTreeMap::new() }
    }

    fn blob(&mut self, kind: &str, bytes: Vec<u8>) -> Value {
        let (kind, digest, size) = (format!("application/vnd.oci.image.{kind}"), digest(&bytes), bytes.len());
        self.blobs.insert(digest.clone(), bytes);
        json!({"mediaType": kind, "digest": digest, "size": size})
    }

    fn document(&mut self, kind: &str, document: Value) -> Value {
        let document = with(document, "mediaType", format!("application/vnd.oci.image.{kind}").into());
        self.blob(kind, with(document, "schemaVersion", 2.into()).to_string().into())
    }

    fn image(&mut self, script: &str, defaults: Value, upper: &[&[Member]]) -> Value {
        let layers = [first_layer()].into_iter().chain(upper.iter().map(|members| tar(members)));
        let layers = Vec::from_iter(layers.map(|layer| self.blob("layer.v1.tar", layer)));
        let config = self.blob("config.v1+json", configuration(script, defaults, &[]));
        self.document("manifest.v1+json", json!({"config": config, "layers": layers}))
    }

    fn echoing(&mut self, word: &str) -> Value {
        self.image(&format!("echo {word}"), json!({}), &[])
    }

    /// An index in which the plain build is neither first nor last.
    fn builds(&mut self) -> Value {
        let builds = [("arm64", "v8"), ("amd64", "v4"), ("amd64", ""), ("amd64", "v2"), ("unknown", "")];
        let builds = builds.map(|(architecture, variant)| {
            let platform = json!({"os": "linux", "architecture": architecture, "variant": variant});
            with(self.echoing(&format!("{architecture}{variant}")), "platform", platform)
        });
        self.document("index.v1+json", json!({"manifests": builds}))
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.folder.path().join(name), bytes).unwrap();
    }

    /// Writes `image.tar`.
    fn save(&self, images: &[Value]) {
        let index = json!({"manifests": images}).to_string();
        let names = Vec::from_iter(self.blobs.keys().map(|it| format!("blobs/{}", it.replace(':', "/"))));
        let blobs =
            names.iter().zip(self.blobs.values()).map(|(name, it)| (Regular, name.as_bytes(), &it[..]));
        let members = Vec::from_iter(blobs.chain([(Regular, &b"index.json"[..], index.as_bytes())]));
        self.write("image.tar", tar(&members));
    }

    fn run(&self, options: &str) -> Finished {
        let (mut command, folder) = (sandbox(&["--image"]), self.folder.path());
        command.args(options.split(' ')).current_dir(folder).env("DOCKER_CONFIG", folder).env("PATH", folder);
        Running::start(command.env("NO_PROXY", "127.0.0.1")).finish()
    }

    #[track_caller]
    fn assert_prints(&self, options: &str, expected: &str) {
        assert_eq!(self.run(options).expect_success().trim(), expected);
    }

    #[track_caller]
    fn assert_refused(&self, options: &str, expected: &str) {
        let Finished { status, stderr, .. } = self.run(options);
        assert!(!status.success() && stderr.contains(expected), "{status}: {stderr}");
    }
}

fn a_tag_is_named_or_latest_and_never_guessed() {
    let mut studio = Studio::new();
    let tagged = |image, tag| with(image, "annotations", json!({"org.opencontainers.image.ref.name": tag}));
    let images = ["v1", "v2", "latest"].map(|tag| tagged(studio.echoing(tag), tag));
    studio.save(&images);
    studio.assert_prints("image.tar", "latest");
    studio.assert_prints("image.tar:v2", "v2");
    studio.assert_refused("./image.tar:v3", r#"it has no tag "v3" (it has latest, v1, v2)"#);
    studio.save(&images[..2]);
    studio.assert_refused("image.tar", "it holds several images (v1, v2): name one");
    studio.save(&[images[0].clone(), tagged(images[0].clone(), "stable")]);
    studio.assert_prints("image.tar", "v1");
}

fn the_build_that_asks_least_of_the_processor_is_run() {
    let mut studio = Studio::new();
    let index = studio.builds();
    studio.save(&[index]);
    studio.assert_prints("image.tar", "amd64");
}

fn hard_links_are_one_file_until_a_layer_replaces_a_name() {
    let mut studio = Studio::new();
    let lower: &[Member] = &[(Regular, b"a", b"old "), (Link, b"x/b", b"a"), (Link, b"c", b"x/b")];
    let script = "echo -n 'new ' > /c; busybox cat /a /x/b; busybox stat -c %h /a /c";
    let image = studio.image(script, json!({}), &[lower, &[(Regular, b"a", b"old ")]]);
    studio.save(&[image]);
    studio.assert_prints("image.tar --restore-every call", "old new 1\n2");
}

fn hard_links_in_a_copy_are_one_file_until_another_copy_replaces_a_name() {
    let (mut studio, folder) = (Studio::new(), TempDir::new().unwrap());
    let at = |name| folder.path().join(name);
    fs::write(at("a"), "old ").unwrap();
    ["b", "c"].into_iter().for_each(|name| fs::hard_link(at("a"), at(name)).unwrap());
    let image = studio.image("echo -n 'new ' > /x/a; busybox cat /x/b /x/c; echo .", json!({}), &[]);
    studio.save(&[image]);
    let options = format!("image.tar --copy {0}:/x --copy {0}/a:/x/c", folder.path().display());
    studio.assert_prints(&options, "new old .");
}

fn fifos_are_there_unless_a_later_layer_takes_them_away() {
    let mut studio = Studio::new();
    let lower = [b"x/a", b"x/b", b"x/c"].map(|name| (EntryType::Fifo, &name[..], &b""[..]));
    let upper: &[Member] = &[(Regular, b"x/.wh.b", b""), (Regular, b"x/c", b"text")];
    let image = studio.image("busybox stat -c '%n %F %a' /x/*", json!({}), &[&lower, upper]);
    studio.save(&[image]);
    studio.assert_prints("image.tar", "/x/a fifo 755\n/x/c regular file 755");
}

fn the_user_has_its_home_its_groups_and_its_volumes() {
    let mut studio = Studio::new();
    let script = "echo $HOME $(busybox id -G) > /srv/data/file; busybox cat /srv/data/file";
    let image = studio.image(script, json!({"User": "app", "Volumes": {"/srv/data/": {}}}), &[]);
    studio.save(&[image]);
    studio.assert_prints("image.tar", "/home/app 1000 101");
    studio.assert_prints("image.tar --user 1000 --env HOME=/tmp", "/tmp 1000 101");
    studio.assert_prints("image.tar --user app:apple", "/home/app 102");
    studio.assert_prints("image.tar --user root", "/root 0");
    studio.assert_prints("image.tar --user 7", "/ 0");
}

fn a_whiteout_does_not_follow_a_link_that_its_layer_replaces() {
    let mut studio = Studio::new();
    let lower: &[Member] = &[(Regular, b"store/db", b"kept"), (Symlink, b"data", b"store")];
    let upper: &[Member] = &[(Regular, b"data/", b""), (Regular, b"data/.wh..wh..opq", b"")];
    let image = studio.image("busybox ls /data; busybox cat /store/db", json!({}), &[lower, upper]);
    studio.save(&[image]);
    studio.assert_prints("image.tar", "kept");
}

fn names_need_not_be_utf_8() {
    let mut studio = Studio::new();
    let layer: &[Member] = &[(Regular, b"x/\xe9/caf\xe9", b"found"), (Symlink, b"link", b"x/\xe9/caf\xe9")];
    let image =
        studio.image(r#"busybox cat /link /x/*/* "$(printf '/x/\351/caf\351')""#, json!({}), &[layer]);
    studio.save(&[image]);
    studio.assert_prints("image.tar", "foundfoundfound");
}

fn a_packed_archive_is_read_and_a_broken_one_is_refused_in_words() {
    let mut studio = Studio::new();
    let (image, path) = (studio.echoing("ok"), studio.folder.path().join("image.tar"));
    studio.save(&[image]);
    assert!(Command::new("gzip").args(["-1", "--keep"]).arg(&path).status().unwrap().success());
    studio.assert_prints("image.tar.gz", "ok");
    studio.write("cut.tar", &fs::read(path).unwrap()[..100_000]);
    studio.assert_refused("cut.tar", "the archive is damaged or cut off");
    studio.assert_refused("/bin/busybox", "it is neither an OCI layout, nor a tar");
}

fn an_archive_of_an_older_docker_is_read_and_verified() {
    let (studio, first, second) = (Studio::new(), first_layer(), tar(&[(Regular, b"word", b"ok")]));
    let config = configuration("busybox cat /word", json!({}), &[&first, &second, &second]);
    let layers = ["1/layer.tar", "2/layer.tar", "3/layer.tar"];
    let contents = json!([{"Config": "c.json", "RepoTags": ["site/app:1"], "Layers": layers}]).to_string();
    let save = |second: &[u8]| {
        let members: [Member; _] = [
            (Regular, b"c.json", &config),
            (Regular, b"1/layer.tar", &first),
            (Regular, b"2/layer.tar", second),
            (Symlink, b"3/layer.tar", b"../2/layer.tar"),
            (Regular, b"manifest.json", contents.as_bytes()),
        ];
        studio.write("image.tar", tar(&members));
    };
    save(&second);
    studio.assert_prints("image.tar", "ok");
    studio.assert_prints("image.tar:app:1", "ok");
    save(&tar(&[(Regular, b"word", b"no")]));
    studio.assert_refused("image.tar", "do not match the SHA-256 digest");
}

/// Serves `top` under the tag `1`, to `me` with the password `pw`. The first request for a manifest or a blob gets a 503.
fn serve_registry(listener: TcpListener, blobs: BTreeMap<String, Vec<u8>>, top: String) {
    let mut asked = std::collections::BTreeSet::new();
    for mut client in listener.incoming().flatten() {
        let lines = BufReader::new(&client).lines().map_while(Result::ok);
        let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let Some((route, name)) = request.first().and_then(|it| it.split(' ').nth(1)?.rsplit_once('/'))
        else {
            continue;
        };
        let (status, body) = match blobs.get(if name == "1" { top.as_str() } else { name }) {
            _ if !request.iter().any(|line| line.ends_with("Basic bWU6cHc=")) => (401, &[][..]),
            _ if asked.insert(route.to_owned()) => (503, &[][..]),
            Some(blob) => (200, &blob[..]),
            None => (404, &[][..]),
        };
        let headers = format!("WWW-Authenticate: Basic realm=\"mock\"\r\nContent-Length: {}", body.len());
        let head = format!("HTTP/1.1 {status} So\r\n{headers}\r\nConnection: close\r\n\r\n");
        let _ = client.write_all(&[head.as_bytes(), body].concat());
    }
}

fn a_pull_uses_a_credential_helper_and_outlasts_a_busy_registry() {
    let (mut studio, listener) = (Studio::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (host, top) = (listener.local_addr().unwrap().to_string(), studio.builds()["digest"].clone());
    let blobs = studio.blobs.clone();
    std::thread::spawn(move || serve_registry(listener, blobs, top.as_str().unwrap().to_owned()));

    studio.write("config.json", json!({"credHelpers": {&host: "mock"}}).to_string());
    studio.assert_refused(&format!("{host}/app:1"), "docker-credential-mock has failed");
    let answer = r#"{"Username": "me", "Secret": "pw"}"#;
    studio.write(
        "docker-credential-mock",
        format!("#!/bin/sh\nread host; [ $1$host = get{host} ] && echo '{answer}'"),
    );
    let helper = studio.folder.path().join("docker-credential-mock");
    fs::set_permissions(helper, PermissionsExt::from_mode(0o755)).unwrap();
    studio.assert_prints(&format!("{host}/app:1"), "amd64");
}
