//! Base files go bad on a running node, as on a real disk: nothing tells of it but their bytes.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use control::health::State;
use lab::dev::{Action, Layout, Machine, Target};
use rand::RngCore;

use crate::files::Log;
use crate::harness::{TestCluster, await_value, machine, seeded_random};

const TABLE_BYTES: usize = 3 << 20;

/// A service with a copied file, `/table`.
struct Scene {
    log: Log,
    table: Vec<u8>,
    cluster: TestCluster,
}

impl Scene {
    fn new() -> Self {
        let (cluster, mut table) =
            (TestCluster::with(Layout { nodes: 3, ..Layout::default() }), vec![0; TABLE_BYTES]);
        seeded_random().fill_bytes(&mut table);
        fs::write(cluster.scratch("table"), &table).unwrap();
        Self { log: Log::start(&cluster, "--copy table:/table"), table, cluster }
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
        let portion = fs::read_dir(pool.join("portions")).unwrap().next().unwrap().unwrap().path();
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

    #[track_caller]
    fn assert_byte(&mut self, command: &str, at: usize) {
        assert_eq!(
            self.log.ask(&format!("{command} /table {at}")),
            self.table[at].to_string(),
            "{command} {at}"
        );
    }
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
fn an_export_that_succeeds_has_no_damaged_base_file() {
    let scene = Scene::new();
    let [_, backups @ ..] = scene.await_protected();
    backups.into_iter().for_each(|node| scene.flip(node, 5000));
    let export = || scene.cluster.command("export log saved").output().unwrap().status.success();
    await_value(export, |has_succeeded| *has_succeeded);
    scene.cluster.ok("import again saved");
}
