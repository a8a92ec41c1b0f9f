//! A service sees one tree of system files, on machines that each have their own, and are patched.

use std::fs;
use std::path::PathBuf;

use control::health::State;
use image::{BlobStore, Image};
use lab::dev::{Layout, Machine, Oddity};
use model::{ProgramSpec, ServiceSpec};
use rand::RngCore;
use sandbox::{Sandbox, Setup};
use tempfile::TempDir;

use crate::harness::{TestCluster, await_value, machine, seeded_random};

/// The size of `/opt/common`, which all machines have.
const COMMON_BYTES: usize = 24 << 20;
/// Prints `/opt/NAME` and lists `/opt/only`, both of which tell the machine and its release.
const LOOK: &str = "exec reader -- busybox sh -c 'busybox cat /opt/$0; busybox ls /opt/only'";
const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

/// Each node has a small system of its own, and its own store.
struct Machines {
    cluster: TestCluster,
    roots: TempDir,
}

impl Machines {
    fn new(nodes: u16, flags: &[&str]) -> Self {
        let (roots, mut common) = (TempDir::new().unwrap(), vec![0; COMMON_BYTES]);
        seeded_random().fill_bytes(&mut common);
        fs::write(roots.path().join("common"), common).unwrap();
        let oddity = |node: Machine| {
            let root = roots.path().join(node.to_string());
            ["bin", "etc", "opt/only"].iter().for_each(|it| fs::create_dir_all(root.join(it)).unwrap());
            fs::copy("/bin/busybox", root.join("bin/busybox")).unwrap();
            fs::hard_link(roots.path().join("common"), root.join("opt/common")).unwrap();
            (node, Oddity { system_root: Some(root), ..Oddity::default() })
        };
        let oddities = (1..=nodes).map(Machine::Node).map(oddity).collect();
        let node_flags = flags.iter().map(ToString::to_string).collect();
        let cluster = TestCluster::with(Layout { nodes, oddities, node_flags, ..Layout::default() });
        let machines = Self { cluster, roots };
        machines.patch_all("old");
        machines
    }

    fn path(&self, node: Machine, path: &str) -> PathBuf {
        self.roots.path().join(format!("{node}/{path}"))
    }

    /// Files are overwritten in place, removed and added.
    fn patch(&self, node: Machine, release: &str) {
        for name in NAMES {
            fs::write(self.path(node, "opt").join(name), format!("{name} of {node}-{release}\n")).unwrap();
        }
        fs::write(self.path(node, "etc/release"), format!("{node}-{release}")).unwrap();
        fs::remove_dir_all(self.path(node, "opt/only")).unwrap();
        fs::create_dir_all(self.path(node, &format!("opt/only/{node}-{release}"))).unwrap();
    }

    fn patch_all(&self, release: &str) {
        (1..=self.cluster.lab.layout().nodes).for_each(|number| self.patch(Machine::Node(number), release));
    }

    /// Returns the machine on which it began.
    fn run_reader(&self) -> Machine {
        self.cluster.ok("run reader -- busybox sleep 600");
        self.primary()
    }

    fn primary(&self) -> Machine {
        machine(self.cluster.await_state("reader", State::Protected).primary.unwrap())
    }

    #[track_caller]
    fn assert_sees(&self, name: &str, node: Machine, release: &str) {
        let expected = format!("{name} of {node}-{release}\n{node}-{release}");
        assert_eq!(self.cluster.ok(&format!("{LOOK} {name}")).trim(), expected);
    }

    /// As in another cluster.
    fn forget_stores(&self) {
        for node in (1..=3).map(Machine::Node) {
            fs::remove_dir_all(self.cluster.lab.disk(node).join("system")).unwrap();
        }
    }

    fn stored(&self, node: Machine, text: &str) -> PathBuf {
        let hash = blake3::hash(text.as_bytes()).to_string();
        self.cluster.lab.disk(node).join(format!("system/files/{}/{hash}", &hash[..2]))
    }
}

#[test]
fn a_service_keeps_its_tree_when_its_first_machine_is_gone_and_only_what_differs_is_sent() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &[]);
    let first = machines.run_reader();
    let backups = cluster.status("reader").backups;
    machines.patch_all("new");
    machines.assert_sees("a", first, "old");
    cluster.ok(&format!("dev fault kill {first}"));
    machines.assert_sees("b", first, "old");
    assert_eq!(
        cluster.ok("exec reader -- busybox wc -c /opt/common").trim(),
        format!("{COMMON_BYTES} /opt/common")
    );
    for backup in backups {
        let received = cluster.bytes_received(machine(backup));
        assert!(received < COMMON_BYTES as u64 / 2, "{backup} was sent {received} bytes");
    }
}

#[test]
fn a_service_keeps_its_tree_while_every_machine_is_drained_wiped_and_patched_in_turn() {
    let machines @ Machines { cluster, .. } = &Machines::new(4, &[]);
    let first = machines.run_reader();
    for (number, name) in (1..=4).zip(NAMES) {
        let node = Machine::Node(number);
        cluster.ok(&format!("drain {node}"));
        machines.patch(node, "new");
        cluster.ok(&format!("dev fault wipe {node}"));
        cluster.ok(&format!("undrain {node}"));
        await_value(
            || cluster.command("nodes").output().unwrap().stdout,
            |table| String::from_utf8_lossy(table).matches(" up ").count() == 4,
        );
        machines.assert_sees(name, first, "old");
    }
    cluster.ok("rm reader");
    let first = machines.run_reader();
    machines.assert_sees("a", first, "new");
}

#[test]
fn a_damaged_copy_is_never_shown_and_is_fetched_again() {
    let machines = Machines::new(3, &[]);
    let first = machines.run_reader();
    machines.patch_all("new");
    let text = format!("a of {first}-old\n");
    let copy = machines.stored(first, &text);
    fs::write(&copy, fs::read(&copy).unwrap().to_ascii_uppercase()).unwrap();
    machines.assert_sees("a", first, "old");
    await_value(|| fs::read_to_string(&copy).ok(), |now| now.as_ref() == Some(&text));
}

#[test]
fn a_tree_is_kept_until_its_last_service_has_left() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &["--blob-grace=1s"]);
    let first = machines.run_reader();
    machines.patch_all("middle");
    cluster.ok("run passing -- busybox sleep 600");
    let status = cluster.await_state("passing", State::Protected);
    let text = format!("a of {}-middle\n", status.primary.unwrap());
    let copies = Vec::from_iter(status.backups.iter().map(|node| machines.stored(machine(*node), &text)));
    assert!(copies.iter().all(|copy| copy.exists()));
    cluster.ok("rm passing");
    await_value(|| copies.iter().any(|copy| copy.exists()), |is_left| !is_left);
    cluster.ok(&format!("dev fault kill {first}"));
    machines.assert_sees("a", first, "old");
}

#[test]
fn an_import_goes_on_with_its_own_tree_or_says_what_is_missing() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &[]);
    let first = machines.run_reader();
    cluster.ok("exec reader -- busybox cat /opt/a");
    cluster.ok("export reader saved");
    cluster.ok("rm reader");
    machines.patch_all("new");
    cluster.ok("import reader saved");
    machines.assert_sees("b", first, "old");
    cluster.ok("rm reader");

    machines.forget_stores();
    cluster.refused("import reader saved", "/opt/c, /opt/d, /opt/e, /opt/f. Give --refresh-system");
    assert!(cluster.services().is_empty());
    cluster.ok("import reader saved --refresh-system");
    let primary = machines.primary();
    cluster.ok(&format!("dev fault kill {primary}"));
    assert_eq!(cluster.ok("exec reader -- busybox cat /opt/a").trim(), format!("a of {first}-old"));
    machines.assert_sees("b", Machine::Node(1), "new");
}

#[test]
fn an_import_onto_another_tree_keeps_what_the_program_has_moved_and_then_has_only_that_tree() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &[]);
    let install = |release: &str, paths: &str| {
        for node in (1..=3).map(Machine::Node) {
            let _ = fs::remove_dir_all(machines.path(node, "opt/app"));
            for path in paths.split(' ') {
                let file = machines.path(node, "opt/app").join(path);
                fs::create_dir_all(file.parent().unwrap()).unwrap();
                fs::write(file, format!("{release}-{path}\n")).unwrap();
            }
            for link in ["live", "idle"] {
                let (top, target) = (machines.path(node, "opt/app"), format!("../{release}-{link}"));
                fs::create_dir_all(top.join(&target).join("data")).unwrap();
                std::os::unix::fs::symlink(target, top.join(link)).unwrap();
            }
        }
    };
    let shell =
        |line: &str| cluster.ok(&format!("exec reader -- busybox sh -c 'cd /opt/app; echo $({line})'"));
    install(
        "old",
        "rates terms maps/deep/roads db/tables/rows db/log/redo lib/base.py lib/gone.py lib/used.py",
    );
    machines.run_reader();
    shell(
        "mv rates /tmp; ln terms /tmp; mv maps /tmp; echo paid > db/log/redo; ls lib; cat lib/base.py lib/used.py",
    );
    shell("echo mine > live/data/rows; ls idle/data");
    cluster.ok("export reader saved");
    cluster.ok("rm reader");
    install("new", "rates terms db/tables/rows db/tables/more lib/base.py lib/extra.py");
    machines.forget_stores();

    cluster.ok("import reader saved --refresh-system");
    cluster.ok(&format!("dev fault kill {}", machines.primary()));
    let own = "cat /tmp/rates /tmp/terms /tmp/maps/deep/roads db/*/* live/data/rows; readlink idle";
    let as_before = "old-rates old-terms old-maps/deep/roads paid old-db/tables/rows mine ../new-idle\n";
    assert_eq!(shell(own), as_before);
    assert_eq!(shell("cat lib/*"), "old-lib/base.py new-lib/extra.py old-lib/used.py\n");
    cluster.ok("restart reader");
    assert_eq!(shell(own), as_before);
    assert_eq!(shell("cat lib/*"), "new-lib/base.py new-lib/extra.py\n");
}

#[test]
fn a_machine_with_too_much_to_copy_says_so_and_can_hide_it() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &["--hide-path=/opt/data/"]);
    let nodes = [1, 2, 3].map(Machine::Node);
    for node in nodes {
        fs::File::create(machines.path(node, "opt/huge")).unwrap().set_len(8 << 40).unwrap();
    }
    cluster.refused("run reader -- busybox sleep 600", "give its node --hide-path, or use --image");
    for node in nodes {
        fs::rename(machines.path(node, "opt/huge"), machines.path(node, "opt/data")).unwrap();
    }
    machines.run_reader();
    assert!(!cluster.ok("exec reader -- busybox ls /opt").contains("data"));
}

#[test]
fn an_update_brings_the_newer_tree_only_when_asked_and_can_be_undone() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &[]);
    let first = machines.run_reader();
    machines.assert_sees("a", first, "old");
    assert!(
        cluster.ok("update reader --allow-restart --refresh-system").contains("has those options already")
    );
    machines.patch_all("new");
    fs::write(machines.path(first, "bin/unused"), "never opened").unwrap();
    cluster.ok("update reader --allow-restart --env A=1");
    machines.assert_sees("b", first, "old");

    assert!(cluster.ok("update reader --allow-restart --refresh-system").contains("restarted"));
    NAMES[..3].iter().for_each(|name| machines.assert_sees(name, first, "new"));
    let unused = cluster.lab.disk(first).join(format!("blobs/blobs/{}", blake3::hash(b"never opened")));
    assert!(!unused.exists());
    cluster.ok("update reader --allow-restart --undo");
    machines.assert_sees("c", first, "old");

    fs::write(cluster.scratch("fleet"), "reader --env A=1 -- busybox sleep 600").unwrap();
    cluster.refused("apply -f fleet --refresh-system", "--allow-restart");
    assert!(
        cluster.ok("apply -f fleet --refresh-system --allow-restart --healthy-for 0").contains("1 updated")
    );
    assert!(cluster.ok("apply -f fleet").contains("1 unchanged"));
    cluster.ok(&format!("dev fault kill {first}"));
    machines.assert_sees("d", first, "new");
    assert_eq!(
        cluster.ok("exec reader -- busybox cat /etc/release /bin/unused"),
        format!("{first}-newnever opened")
    );
}

#[test]
fn a_newer_tree_changes_only_what_is_named_once_the_program_has_written() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &[]);
    let first = machines.run_reader();
    cluster.ok("exec reader -- busybox sh -c 'echo mine > /opt/a'");
    fs::write(machines.path(first, "opt/tool"), "#!/bin/sh").unwrap();
    cluster.refused("update reader --allow-restart --refresh-system", "add --release /opt/tool");
    cluster.ok("update reader --allow-restart --refresh-system --release /opt/tool");
    machines.patch_all("new");
    cluster.refused("update reader --allow-restart --refresh-system", "/opt/a: the program has written it");
    cluster.ok("update reader --allow-restart --refresh-system --release / --keep /opt/a");
    assert_eq!(cluster.ok("exec reader -- busybox cat /opt/a /opt/tool"), "mine\n#!/bin/sh");
    machines.assert_sees("b", first, "new");
}

#[test]
fn a_service_that_began_without_a_tree_gets_one_while_it_runs() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &[]);
    let blobs = BlobStore::open(&cluster.scratch("blobs")).unwrap();
    let command = ["/bin/busybox", "sleep", "600"].map(String::from).into();
    let program = ProgramSpec { command, memory: 1 << 30, ..ProgramSpec::default() };
    let spec = ServiceSpec { program: program.clone(), ..ServiceSpec::default() };
    let (hostname, address, mtu) = ("reader".into(), [10, 200, 0, 1].into(), wire::traffic::MTU);
    let setup = Setup { program, blobs: blobs.clone(), hostname, address, mtu, known_time: None };
    let mut sandbox = Sandbox::start(setup, Image::new().unwrap()).map_err(|it| it.error).unwrap();
    sandbox.cut(1).unwrap();
    let mut image = sandbox.into_image();
    image.settle(1);
    let (file, version) =
        (fs::File::create(cluster.scratch("saved")).unwrap(), cluster.fleet().state_version());
    image::bundle::write(file, spec, None, version, image.export(0), &blobs).unwrap();

    cluster.ok("import reader saved");
    let (first, fleet) = (machines.primary(), cluster.fleet());
    let service = fleet.services.values().next().unwrap();
    let details = || cluster.as_operator(async |operator| Ok(operator.details(&fleet, service).await?.1));
    await_value(details, |details| details.first_tree.is_some());
    machines.assert_sees("a", first, "old");
    machines.patch_all("new");
    cluster.ok(&format!("dev fault kill {first}"));
    machines.assert_sees("b", first, "old");
    assert!(!cluster.ok("logs reader").contains("starts again"));
}

#[test]
fn an_import_that_would_lose_a_file_which_the_program_has_moved_is_refused_unless_that_is_accepted() {
    let machines @ Machines { cluster, .. } = &Machines::new(3, &[]);
    machines.run_reader();
    cluster.ok("exec reader -- busybox mv /opt/common /opt/moved");
    cluster.ok("export reader whole");
    let blobs = BlobStore::open(&cluster.scratch("blobs")).unwrap();
    let (header, mut rest) =
        image::bundle::open(fs::File::open(cluster.scratch("whole")).unwrap(), &blobs).unwrap();
    std::io::copy(&mut rest, &mut fs::File::create(cluster.scratch("snapshot")).unwrap()).unwrap();
    // As release 0.3 would have written it.
    let mut export = image::snapshot::load(&[cluster.scratch("snapshot")]).unwrap().export(0);
    let is_opened = |blob: &_| blobs.open_blob(*blob).unwrap().size() != COMMON_BYTES as u64;
    export.take_blobs().into_iter().filter(is_opened).for_each(|blob| export.need_blob(blob));
    let file = fs::File::create(cluster.scratch("earlier")).unwrap();
    image::bundle::write(file, header.spec, header.tree, state::StateVersion(3), export, &blobs).unwrap();

    cluster.refused("import copy earlier --refresh-system", "would lose them: /opt/moved");
    cluster.refused("import copy whole --secret none", "understudy update copy");
    cluster.ok("import copy earlier --refresh-system --accept-lost-files");
}
