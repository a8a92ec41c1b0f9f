//! `recover --accept-loss` passes over no copy that it could not read, and deletes none that may be newer.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Stdio};

use hosting::folder::Folder;
use lab::dev::{Action, Machine};
use wire::ServiceId;

use crate::disks::{damage_last_batch_but_one, files, flip_bits};
use crate::harness::{TestCluster, await_value, seeded_random};
use crate::lost_etcd;
use crate::old_disks::{Counter, await_hold, strike};
use crate::power::three_nodes;

/// Of three machines, one has lost its disk. The other two are off.
struct Ruins {
    cluster: TestCluster,
    service: ServiceId,
    /// It has counted to 20, and its log goes on for a while after that.
    newer: Machine,
    /// It has counted to 6.
    older: Machine,
}

impl Ruins {
    fn new() -> Self {
        let cluster = three_nodes();
        let (mut counter, [lost, newer, older]) = Counter::start(&cluster);
        fs::write(cluster.scratch("note"), "no machine has this among its own files").unwrap();
        cluster.ok("cp note kv:/note");
        counter.count_without(&cluster, newer, 1);
        strike(&cluster, Action::Kill, [older]);
        counter.count(14);
        cluster.ok(&format!("dev exec -- redis-cli -h {} -r 20 incr later", cluster.status("kv").address));
        strike(&cluster, Action::Kill, [lost, newer]);
        strike(&cluster, Action::Wipe, [lost]);
        Self { service: cluster.fleet().services.into_keys().next().unwrap(), cluster, newer, older }
    }

    fn store(&self) -> PathBuf {
        Folder(self.cluster.lab.disk(self.newer)).store(self.service)
    }

    /// Returns once each replica has started, so that it can say what it has.
    fn restart<const N: usize>(&self, machines: [Machine; N]) {
        strike(&self.cluster, Action::Restart, machines);
        let answering = || {
            let fleet = self.cluster.survey();
            let service = &fleet.services[&self.service];
            let answers = |node: &_| {
                self.cluster.as_operator(async |it| Ok(it.copy_in_use(&fleet, service, *node).await.is_ok()))
            };
            (service.holders().filter(answers).count(), self.cluster.fleet().reports.len())
        };
        await_value(answering, |counts| *counts == (N + 1, N + 1));
    }

    fn begin_recovery(&self) -> Child {
        self.cluster.command("recover kv --accept-loss").stdout(Stdio::piped()).spawn().unwrap()
    }

    /// The command must say where files stay. Returns that place on the newer machine, once the older has nothing left.
    fn finish_recovery(&self, command: Child) -> PathBuf {
        let (output, kept) = (command.wait_with_output().unwrap(), model::kept_folder(self.service));
        assert!(
            output.status.success() && String::from_utf8_lossy(&output.stdout).contains(&kept),
            "{output:?}"
        );
        let [newer, older] = [self.newer, self.older].map(|node| self.cluster.lab.disk(node));
        await_value(|| Folder(older.clone()).replica(self.service).exists(), |is_there| !is_there);
        assert!(!older.join(&kept).exists());
        newer.join(kept)
    }
}

#[test]
fn a_recovery_waits_for_files_that_cannot_be_read_just_now_and_then_keeps_them() {
    let ruins = Ruins::new();
    damage_last_batch_but_one(&ruins.store());
    ruins.restart([ruins.newer, ruins.older]);
    let aside = ruins.store().with_extension("damaged");
    let reader = File::open(&aside).unwrap();
    reader.lock().unwrap();
    // Reading a folder as a file gives an error that is no sign of damage.
    fs::create_dir(aside.join("segment-999")).unwrap();
    assert!(ruins.cluster.ok("recover kv").contains("unknown, and perhaps the newest: can't read"));

    let command = ruins.begin_recovery();
    await_hold(&ruins.cluster, &format!("waits to hear what {} holds", ruins.newer));
    fs::remove_dir(aside.join("segment-999")).unwrap();
    let kept = ruins.finish_recovery(command);
    Counter::resume(&ruins.cluster, 20).count(1);
    await_value(|| kept.join("replica/store.damaged/format").exists(), |is_kept| *is_kept);
}

#[test]
fn a_recovery_waits_for_a_base_file_whose_holder_is_up_and_out_of_reach() {
    let ruins @ Ruins { cluster, newer, older, .. } = &Ruins::new();
    damage_last_batch_but_one(&ruins.store());
    let base_files = files(&cluster.lab.disk(*newer).join("blobs/blobs"), "");
    base_files.iter().for_each(|file| flip_bits(file, &mut seeded_random()));
    ruins.restart([*newer, *older]);
    cluster.lab.partition(&[(*newer).into()], &[(*older).into()]).unwrap();

    let command = ruins.begin_recovery();
    await_hold(cluster, &format!("{newer} can't get a base file from {older}"));
    cluster.lab.heal_all().unwrap();
    ruins.finish_recovery(command);
    Counter::resume(cluster, 20).count(1);
}

#[test]
fn a_newer_copy_that_returns_after_a_recovery_is_kept_with_its_base_files() {
    let ruins = Ruins::new();
    ruins.restart([ruins.older]);
    let kept = ruins.finish_recovery(ruins.begin_recovery());
    Counter::resume(&ruins.cluster, 6).count(1);
    strike(&ruins.cluster, Action::Restart, [ruins.newer]);
    await_value(|| ruins.store().exists(), |is_there| !is_there);
    assert!(kept.join("replica/store/format").exists() && !files(&kept.join("base-files"), "").is_empty());
}

#[test]
fn a_newer_copy_is_kept_though_etcd_has_forgotten_which_was_chosen() {
    let ruins @ Ruins { cluster, .. } = &Ruins::new();
    ruins.restart([ruins.older]);
    let kept = ruins.finish_recovery(ruins.begin_recovery());
    lost_etcd::wipe_and_reclaim(cluster);
    strike(cluster, Action::Restart, [ruins.newer]);
    await_value(|| ruins.store().exists(), |is_there| !is_there);
    assert!(kept.join("replica/store/format").exists());
}
