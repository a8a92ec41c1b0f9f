//! Base files go bad on a running node, as on a real disk: nothing tells of it but their bytes.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fmt::Debug;
use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{Action, DiskFault, Layout, Machine, Oddity, Target};
use node::trace::Event;
use rand::RngCore;
use rustix::process::{Signal, kill_process};
use wire::ServiceId;

use crate::census::read_trace;
use crate::files::Log;
use crate::harness::{PROMISED_STALL, TestCluster, await_value, machine, seeded_random};

const TABLE_BYTES: usize = 3 << 20;

/// A service with a copied file, `/table`.
struct Scene {
    log: Log,
    /// A founding that has started over leaves the files of an earlier id for a while.
    id: ServiceId,
    table: Vec<u8>,
    /// A request that opens a system file for the first time, and its answer.
    first_read: (String, &'static str),
    cluster: TestCluster,
}

impl Scene {
    fn new() -> Self {
        Self::on(Layout { nodes: 3, ..Layout::default() }, "")
    }

    fn on(layout: Layout, options: &str) -> Self {
        let (cluster, mut table) = (TestCluster::with(layout), vec![0; TABLE_BYTES]);
        seeded_random().fill_bytes(&mut table);
        fs::write(cluster.scratch("table"), &table).unwrap();
        let log = Log::start(&cluster, &format!("--copy table:/table {options}"));
        let id = *cluster.fleet().services.keys().next().unwrap();
        Self { log, id, table, first_read: ("read_some_file".into(), "True"), cluster }
    }

    /// The primary's machine, then the backups'.
    fn await_protected(&self) -> [Machine; 3] {
        let status = self.cluster.await_state("log", State::Protected);
        [status.primary.unwrap(), status.backups[0], status.backups[1]].map(machine)
    }

    /// Has the primary's table spoiled and then used, which must cost it its role and get the file repaired.
    fn depose_by(&mut self, spoil_and_use: impl FnOnce(&mut Self, Machine)) {
        let before = self.cluster.await_state("log", State::Protected);
        let primary = machine(before.primary.unwrap());
        spoil_and_use(self, primary);
        // Until then the status may still name the old primary.
        await_value(|| self.cluster.status("log").term, |term| *term > before.term);
        self.await_repair(primary);
    }

    /// The table's names on a node: the pool's, and the service's.
    fn links(&self, node: Machine) -> [PathBuf; 2] {
        let (pool, name) = (self.cluster.lab.disk(node).join("blobs"), blake3::hash(&self.table).to_string());
        let portion = pool.join("portions").join(self.id.to_string());
        [pool.join("blobs").join(&name), portion.join(&name)]
    }

    fn spoil(&self, node: Machine, change: impl FnOnce(&File)) {
        let file = OpenOptions::new().write(true).open(&self.links(node)[1]).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        change(&file);
        file.set_modified(modified).unwrap();
    }

    fn flip(&self, node: Machine, at: usize) {
        self.spoil(node, |file| file.write_all_at(&[self.table[at] ^ 1], at as u64).unwrap());
    }

    #[track_caller]
    fn await_repair(&self, node: Machine) {
        let is_sound = |link: &PathBuf| fs::read(link).is_ok_and(|bytes| bytes == self.table);
        await_value(|| self.links(node).iter().all(is_sound), |all| *all);
        self.await_protected();
    }

    /// Has the primary log an epoch whose new base file is lost before any disk or backup has it. The backups are
    /// paused when `then` is called, and the request must be answered afterwards.
    fn strand_primary(&mut self, then: impl FnOnce(&TestCluster, [Machine; 3])) {
        self.strand_primary_whose_disk_is(Some(DiskFault::Full), then);
    }

    /// With no fault, the primary's own disk does have that epoch.
    fn strand_primary_whose_disk_is(
        &mut self,
        fault: Option<DiskFault>,
        then: impl FnOnce(&TestCluster, [Machine; 3]),
    ) {
        let machines @ [primary, one, other] = self.await_protected();
        let folders = self.links(primary).map(|link| link.parent().unwrap().to_owned());
        let names =
            || BTreeSet::from_iter(fs::read_dir(&folders[1]).unwrap().map(|it| it.unwrap().file_name()));
        let Self { log, cluster, first_read: (request, answer), .. } = self;
        let trace = cluster.lab.traces().join(format!("log-{primary}.jsonl"));
        // On a full disk its log gets no further than this answer, for now.
        cluster.lab.set_disk_fault(primary, fault).unwrap();
        assert_eq!(log.ask("append_plain 0"), "True");
        let before = names();
        cluster.lab.fault(Action::Pause, &[one.into(), other.into()]).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(log.ask(request), *answer));
            let new = await_value(|| &names() - &before, |new| !new.is_empty());
            let index = new.iter().map(|name| await_entry_that_needs(&trace, name)).max().unwrap();
            if fault.is_none() {
                await_event(&trace, |event| {
                    matches!(event, Event::Saved { index: saved, .. } if saved >= index).then_some(())
                });
            }
            for (folder, name) in folders.iter().flat_map(|folder| new.iter().map(move |name| (folder, name)))
            {
                fs::remove_file(folder.join(name)).unwrap();
            }
            cluster.lab.set_disk_fault(primary, None).unwrap();
            then(cluster, machines);
        });
    }

    /// The primary's daemon gives these nodes no base file, as if it could not read its disk. All else still works.
    fn refuse_fetches(&self, primary: Machine, from: &[Machine]) {
        let sources = Vec::from_iter(from.iter().map(|node| node.address().to_string())).join(",");
        let rule = format!("ip saddr {{ {sources} }} tcp flags syn / syn,ack reject with tcp reset");
        let table =
            format!("table ip refuse {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}");
        self.cluster.ok(&format!("dev exec --on {primary} -- nft '{table}'"));
    }

    /// Has the program open a system file for the first time.
    fn assert_first_read_in_time(&mut self) {
        let (began, (request, answer)) = (Instant::now(), &self.first_read);
        assert_eq!(self.log.ask(request), *answer);
        assert!(began.elapsed() <= PROMISED_STALL, "it took {:?}", began.elapsed());
    }

    #[track_caller]
    fn assert_byte(&mut self, command: &str, at: usize) {
        assert_eq!(
            self.log.ask(&format!("{command} /table {at}")),
            self.table[at].to_string(),
            "{command} {at}"
        );
    }
}

/// Three nodes, on which a primary can be stranded.
fn traced() -> Layout {
    Layout { nodes: 3, traced: true, ..Layout::default() }
}

fn await_event<T: Debug>(trace: &Path, pick: impl Fn(Event) -> Option<T>) -> T {
    await_value(|| read_trace(trace).into_iter().find_map(|line| pick(line.event)), Option::is_some).unwrap()
}

/// Returns its index.
fn await_entry_that_needs(trace: &Path, file: &OsStr) -> u64 {
    await_event(trace, |event| match event {
        Event::NeedsBaseFiles { index, names } if names.iter().any(|name| file == name.as_str()) => {
            Some(index)
        }
        _ => None,
    })
}

#[test]
fn a_damaged_base_file_is_neither_read_nor_replicated_and_is_fetched_again() {
    let mut scene = Scene::new();
    scene.depose_by(|scene, primary| {
        scene.flip(primary, 5000);
        scene.assert_byte("read_byte", 5000);
    });
    scene.depose_by(|scene, primary| {
        scene.assert_byte("read_byte", 0);
        scene.spoil(primary, |file| file.set_len(8192).unwrap());
        scene.assert_byte("read_byte", 2 << 20);
    });
    // The write ships its whole page.
    scene.depose_by(|scene, primary| {
        scene.flip(primary, (1 << 20) + 3000);
        assert_eq!(scene.log.ask(&format!("poke /table {}", (1 << 20) + 100)), "True");
        scene.assert_byte("read_byte", (1 << 20) + 3000);
    });
}

#[test]
fn a_mapping_shows_no_damage_from_before_or_after_its_page_was_touched() {
    let mut scene = Scene::new();
    let primary = scene.await_protected()[0];
    scene.assert_byte("mapped_byte", 5000);
    scene.flip(primary, 5000);
    scene.assert_byte("mapped_byte", 5000);
    scene.flip(primary, TABLE_BYTES - 1);
    scene.assert_byte("mapped_byte", TABLE_BYTES - 1);
    scene.await_repair(primary);
}

#[test]
fn base_files_that_both_backups_have_lost_are_fetched_before_anything_asks_for_them() {
    let mut scene = Scene::new();
    let [primary, backups @ ..] = scene.await_protected();
    backups.iter().flat_map(|node| scene.links(*node)).for_each(|link| fs::remove_file(link).unwrap());
    backups.into_iter().for_each(|node| scene.await_repair(node));
    scene.cluster.lab.fault(Action::Kill, &[primary.into()]).unwrap();
    scene.assert_byte("read_byte", 5000);
}

#[test]
fn a_base_file_that_is_damaged_on_two_disks_in_a_power_cut_costs_neither_its_store() {
    let mut scene = Scene::new();
    scene.assert_byte("read_byte", 0);
    let [damaged @ .., _] = scene.await_protected();
    scene.cluster.lab.fault(Action::Kill, &[Target::Nodes]).unwrap();
    damaged.into_iter().for_each(|node| scene.flip(node, 500_000));
    scene.cluster.lab.fault(Action::Restart, &[Target::Nodes]).unwrap();
    damaged.into_iter().for_each(|node| scene.await_repair(node));
    scene.assert_byte("read_byte", 500_000);
}

#[test]
fn a_base_file_that_is_lost_before_its_epoch_is_committed_does_not_hold_two_replicas() {
    Scene::on(traced(), "").strand_primary(|cluster, [_, one, other]| {
        cluster.lab.fault(Action::Kill, &[other.into()]).unwrap();
        cluster.lab.fault(Action::Resume, &[one.into()]).unwrap();
        cluster.await_state("log", State::Degraded);
    });
}

#[test]
fn a_base_file_that_is_lost_after_the_primary_has_saved_its_epoch_does_not_hold_two_replicas() {
    Scene::on(traced(), "").strand_primary_whose_disk_is(None, |cluster, [_, one, other]| {
        cluster.lab.fault(Action::Kill, &[other.into()]).unwrap();
        cluster.lab.fault(Action::Resume, &[one.into()]).unwrap();
        cluster.await_state("log", State::Degraded);
    });
}

#[test]
fn a_primary_that_gives_no_backup_a_new_base_file_is_replaced() {
    let mut scene = Scene::new();
    let [primary, backups @ ..] = scene.await_protected();
    scene.refuse_fetches(primary, &backups);
    scene.assert_first_read_in_time();
}

#[test]
fn a_backup_fetches_from_the_other_what_a_primary_with_a_bad_disk_gave_only_to_that() {
    let mut scene = Scene::new();
    let [primary, late, _] = scene.await_protected();
    scene.cluster.lab.set_disk_fault(primary, Some(DiskFault::Full)).unwrap();
    scene.refuse_fetches(primary, &[late]);
    scene.assert_first_read_in_time();
}

#[test]
fn only_a_replica_that_has_the_programs_files_launches_it() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let (nodes, mut table) = ([1, 2, 3].map(Machine::Node), vec![0; TABLE_BYTES]);
    seeded_random().fill_bytes(&mut table);
    fs::write(cluster.scratch("table"), &table).unwrap();
    let nft = |words: &str| nodes.map(|node| cluster.ok(&format!("dev exec --on {node} -- nft '{words}'")));
    let has_logged = |node, text: &str| fs::read_to_string(cluster.lab.log(node)).unwrap().contains(text);
    let logs_with = |text: &str| nodes.iter().filter(|it| has_logged(**it, text)).count();
    // The group forms, but neither backup gets the whole table.
    let sources = nodes.map(|node| node.address().to_string()).join(",");
    let bulk = "meta l4proto tcp meta length > 1000 quota over 1 mbytes";
    let rule = format!("ip saddr {{ {sources} }} {bulk} reject with tcp reset");
    nft(&format!(
        "table ip refuse {{ chain out {{ type filter hook output priority 0; ip daddr {{ {sources} }} {rule}; }}; }}"
    ));
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run_dispatch("first", "--copy table:/table", ""));
        await_value(|| logs_with("can't fetch base files"), |count| *count >= 2);
        assert_eq!(logs_with("Fresh"), 0);
        let founder = nodes.into_iter().find(|it| !has_logged(*it, "can't fetch base files")).unwrap();
        cluster.lab.fault(Action::Pause, &[founder.into()]).unwrap();
        // Time for an election that must not come.
        std::thread::sleep(Duration::from_secs(3));
        cluster.lab.fault(Action::Resume, &[founder.into()]).unwrap();
        nft("delete table ip refuse");
    });
    assert_eq!([logs_with("Fresh"), logs_with("stepping down")], [1, 0]);
}

/// Whether a stranded primary and one backup serve within 8 s.
fn verdict_in_memory_mode(mut scene: Scene, meanwhile: impl FnOnce()) -> Result<(), String> {
    let mut state = State::Holding;
    scene.strand_primary(|cluster, [_, one, other]| {
        meanwhile();
        cluster.lab.fault(Action::Resume, &[one.into()]).unwrap();
        let end = Instant::now() + Duration::from_secs(8);
        let look = || cluster.status("log").state;
        state = await_value(look, |state| *state == State::Degraded || Instant::now() > end);
        cluster.lab.fault(Action::Resume, &[other.into()]).unwrap();
    });
    if state == State::Degraded { Ok(()) } else { Err(format!("{state:?} after 8 s")) }
}

#[test]
fn a_lost_base_file_does_not_hold_two_replicas_in_memory_mode() {
    assert_eq!(verdict_in_memory_mode(Scene::on(traced(), "--durability memory"), || {}), Ok(()));
}

#[test]
fn a_base_file_that_the_machine_has_lost_too_does_not_hold_two_replicas_in_memory_mode() {
    const FILE: &str = "/usr/share/base-files/motd";
    let stand_ins = tempfile::tempdir().unwrap();
    let stand_in = stand_ins.path().join("motd");
    fs::write(&stand_in, "as it was").unwrap();
    let oddity = || Oddity { replaced_files: vec![(stand_in.clone(), FILE.into())], ..Oddity::default() };
    let oddities = (1..=3).map(|number| (Machine::Node(number), oddity())).collect();
    let scene = Scene::on(Layout { oddities, ..traced() }, "--durability memory");
    let scene = Scene { first_read: (format!("read_byte {FILE} 0"), "97"), ..scene };
    let verdict = verdict_in_memory_mode(scene, || fs::write(&stand_in, "after an upgrade").unwrap());
    assert_eq!(verdict, Ok(()));
}

/// After two elections, a replica has to vote and answer before it is sent what replaces its entries.
#[test]
fn a_replica_whose_log_waits_for_a_base_file_that_no_node_has_comes_back() {
    let mut scene = Scene::on(traced(), "");
    let mut stranded = None;
    scene.strand_primary(|cluster, [primary, one, other]| {
        cluster.lab.fault(Action::Isolate, &[primary.into()]).unwrap();
        cluster.lab.fault(Action::Resume, &[one.into(), other.into()]).unwrap();
        stranded = Some((primary, one));
    });
    let (stranded, other) = stranded.unwrap();
    let is_new = |node: &Option<_>| node.is_some_and(|node| machine(node) != stranded);
    let successor = await_value(|| scene.cluster.status("log").primary, is_new).unwrap();
    kill_process(scene.cluster.supervisor("log", successor), Signal::KILL).unwrap();
    scene.assert_byte("read_byte", 0);
    scene.cluster.lab.fault(Action::Heal, &[stranded.into()]).unwrap();
    scene.await_protected();
    scene.cluster.lab.fault(Action::Kill, &[other.into()]).unwrap();
    scene.assert_byte("read_byte", 1);
}

#[test]
fn an_export_that_succeeds_has_no_damaged_base_file() {
    let scene = Scene::new();
    let [_, backups @ ..] = scene.await_protected();
    backups.into_iter().for_each(|node| scene.flip(node, 5000));
    let export = || scene.cluster.command("export log saved").output().unwrap().status.success();
    await_value(export, |has_succeeded| *has_succeeded);
    scene.cluster.ok("import again saved");
}

#[test]
fn a_shared_file_goes_on_at_its_offset_from_another_node_when_its_source_stands_still() {
    const SIZE: u64 = 64 << 20;
    let layout = Layout { nodes: 4, racks: 4, link_mbit: Some(200), ..Layout::default() };
    let (cluster, mut shared) = (TestCluster::with(layout), vec![0; SIZE as usize]);
    seeded_random().fill_bytes(&mut shared);
    fs::write(cluster.scratch("shared"), shared).unwrap();
    let lines = (0..9).map(|number| format!("s{number} --copy shared:/shared -- sleep 600\n"));
    fs::write(cluster.scratch("fleet"), String::from_iter(lines)).unwrap();
    ["drain n4", "apply -f fleet", "undrain n4"].into_iter().for_each(|command| drop(cluster.ok(command)));

    let received = || cluster.bytes_received(Machine::Node(4));
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.ok("drain n1"));
        await_value(received, |bytes| *bytes > SIZE / 2);
        let sources = [1, 2, 3].map(|number| Machine::Node(number).into());
        cluster.lab.fault(Action::Pause, &sources).unwrap();
        std::thread::sleep(Duration::from_millis(600));
        cluster.lab.fault(Action::Resume, &sources).unwrap();
    });
    assert!(received() < SIZE * 3 / 2, "n4 received {} bytes", received());
}
