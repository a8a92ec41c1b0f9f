//! The standby's side: `site`, `--standby` and `takeover`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Output;

use control::archiving::Report;
use control::fleet::Fleet;
use control::https::Connection;
use control::kept_file::JsonFile;
use control::time::Time;
use lab::dev::{Layout, Machine, Oddity};
use lab::load::{Plan, read_history};
use rand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use sabotage::stops::Point;
use serde_json::{Value, json};
use wire::{Authority, Identity, Role};

use super::{FOR_GOOD, Sites, await_copy, copy_of, count, interrupt, join, metrics_of};
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, seeded_random, stop_at};
use crate::life::rewinds::assert_is_as_of;
use crate::lost_etcd;

fn sites_of(cluster: &TestCluster) -> Value {
    serde_json::from_str(&cluster.ok("site ls --json")).unwrap()
}

#[test]
fn a_site_that_is_lost_under_load_is_taken_over_once_and_loses_at_most_ten_seconds() {
    let sites @ Sites { east, west } = &Sites::joined();
    fs::write(east.scratch("key"), "sesame").unwrap();
    east.ok("secret set door key");
    let target =
        east.run_dispatch("svc", "--standby west --secret door:/key --env COLOUR=teal", "--heap 16M");
    let history = east.scratch("history");
    let load = east.load(&[target], Plan { history: Some(history.clone()), ..light_load() });
    await_copy(west, "east", "svc");
    west.ok("dev fault restart a1");
    await_copy(west, "east", "svc");
    let is_fresh = |age: Option<u64>| age.is_some_and(|seconds| seconds <= 10);
    await_value(|| east.status("svc"), |it| is_fresh(it.standby_age_seconds) && it.standby_trouble.is_none());

    load.wait_for_answers(seeded_random().random_range(1..5 * u64::from(light_load().rate))).unwrap();
    let lost = Time::now();
    sites.cut();
    let cut = Time::now();
    assert_unharmed(load);
    east.ok("dev fault kill all");
    west.ok("dev fault restart a1");
    await_value(|| copy_of(west, "east", "svc"), |it| it["state"] == "ready");
    assert!(west.ok("takeover --all --from east").contains("Nothing is changed"));
    west.refused("takeover --all --from east --accept-loss", "--site-is-off");
    assert!(west.services().is_empty() && copy_of(west, "east", "svc")["state"] == "ready");

    let takeover = format!("takeover --all --from east {FOR_GOOD}");
    interrupt(west.command(&takeover), Point::TakeoverMarked);
    west.ok("dev fault restart a1");
    await_value(|| copy_of(west, "east", "svc"), |it| it["state"] == "being_taken");
    interrupt(west.command(&takeover), Point::TakeoverLive);
    let entries = read_history(&history).unwrap().map(Result::unwrap);
    let record = BTreeMap::from_iter(entries.map(|it| (it.link.as_ref().unwrap().sequence, it)));
    assert_is_as_of(&west.connect("svc", 7000), lost..=cut, &record);
    assert_eq!(west.status("svc").address, target.address.ip());
    assert_eq!(west.ok("exec svc -- sh -c 'cat /key; echo $COLOUR'"), "sesameteal\n");
    assert!(!west.ok("spec svc").contains("--standby"));

    west.refused("takeover svc --from east --undo", "both sites would answer");
    west.ok("rm svc");
    assert!(west.ok(&takeover).contains("svc has been taken over already") && west.services().is_empty());
}

#[test]
fn a_service_is_drilled_beside_a_namesake_taken_over_and_brought_back_with_all_its_answers() {
    let Sites { east, west } = &Sites::joined();
    east.run_redis("kv", "--standby west");
    west.run_redis("kv", "--archive 1h --address 10.200.0.9");
    assert_eq!([count(east, "kv"), count(east, "kv"), count(west, "kv")], [1, 2, 1]);
    await_copy(west, "east", "kv");
    west.refused("restore kv --site east", "understudy takeover");
    west.ok("restore kv --site east --as drill --at 0s");
    assert_eq!([count(west, "drill"), count(west, "kv")], [3, 2]);
    west.refused(&format!("takeover kv --from east {FOR_GOOD}"), "a kv of its own");
    west.ok("rm kv drill");

    let address = east.status("kv").address;
    assert!(west.ok(&format!("takeover kv --from east {FOR_GOOD}")).contains("east is not off"));
    assert_eq!((count(west, "kv"), west.status("kv").address), (3, address));

    join((east, "east"), (west, "west"));
    west.ok("update kv --standby east");
    await_value(|| east.status("kv").taken_over, |it| *it);
    east.ok("rm kv");
    assert_eq!(count(west, "kv"), 4);
    await_copy(east, "west", "kv");
    east.ok(&format!("takeover --all --from west {FOR_GOOD}"));
    assert_eq!((count(east, "kv"), east.status("kv").address), (5, address));

    west.ok("rm kv");
    east.refused("update kv --standby west", "--undo");
    west.ok("takeover --all --from east --undo");
    west.refused(&format!("takeover kv --from east {FOR_GOOD}"), "given back");
    await_value(|| east.command("update kv --standby west").output().unwrap(), |it| it.status.success());
    await_copy(west, "east", "kv");
    assert_eq!((count(east, "kv"), &copy_of(west, "east", "kv")["state"]), (6, &json!("ready")));
}

#[test]
fn no_undo_takes_back_the_mark_of_a_service_that_may_answer_here() {
    let Sites { east, west } = &Sites::joined();
    east.run_redis("kv", "--standby west");
    await_copy(west, "east", "kv");
    let (takeover, undo) = (format!("takeover kv --from east {FOR_GOOD}"), "takeover kv --from east --undo");
    interrupt(west.command(&takeover), Point::TakeoverMarked);
    let mut late = stop_at(Point::UndoBegun, west.command(undo));
    west.ok(undo);
    lost_etcd::back_up(west);
    west.ok(&takeover);
    kill_process(Pid::from_child(&late), Signal::CONT).unwrap();
    assert!(!late.wait().unwrap().success());
    assert_eq!(count(west, "kv"), 1);

    west.ok("dev fault kill nodes gateways");
    for lose_etcd in [lost_etcd::restore, |west: &TestCluster| _ = west.ok("dev fault wipe etcd")] {
        lose_etcd(west);
        let is_refused =
            |it: &Output| String::from_utf8_lossy(&it.stderr).contains("both sites might answer");
        let outcome =
            await_value(|| west.command(undo).output().unwrap(), |it| it.status.success() || is_refused(it));
        assert!(is_refused(&outcome), "{outcome:?}");
    }
    assert!(east.status("kv").taken_over);
}

/// Nodes with a small system of their own, in `root`. Only the first few can run 32-bit programs.
pub fn machines(root: &Path, nodes: u16, with_ia32: u16) -> BTreeMap<Machine, Oddity> {
    ["bin", "opt"].iter().for_each(|it| fs::create_dir_all(root.join(it)).unwrap());
    fs::copy("/bin/busybox", root.join("bin/busybox")).unwrap();
    ["opened", "unopened"].iter().for_each(|it| fs::write(root.join("opt").join(it), it).unwrap());
    let oddity = |number| Oddity {
        hidden_cpu_features: Vec::from_iter((number > with_ia32).then(|| "ia32".to_owned())),
        system_root: Some(root.into()),
        ..Oddity::default()
    };
    (1..=nodes).map(|number| (Machine::Node(number), oddity(number))).collect()
}

#[test]
fn a_takeover_that_lacks_the_network_the_processor_system_files_or_room_is_refused_and_marks_nothing() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let sites @ Sites { east, west } = &Sites::linked(
        |layout| Layout { nodes: 4, oddities: machines(own.path(), 4, 3), ..layout },
        |layout| Layout { node_memory: Some(96 << 20), oddities: machines(other.path(), 3, 0), ..layout },
    );
    ["opened", "unopened"]
        .iter()
        .for_each(|it| fs::write(other.path().join("opt").join(it), "other").unwrap());
    east.refused("run early --standby west -- busybox sleep 600", "no such site");
    join((west, "west"), (east, "east"));
    east.ok("network add 172.20.5.0/24");
    let fleet = "outside --standby west --address 172.20.5.17 -- busybox sh -c 'busybox cat /opt/opened; busybox sleep 600'\n\
                 picky --standby west --cpu-features ia32 -- busybox sleep 600\n\
                 large -- busybox sh -c 'busybox dd if=/dev/urandom bs=96M count=1 iflag=fullblock | busybox sleep 600'\n\
                 gone --standby west -- busybox sleep 600\n";
    fs::write(east.scratch("fleet"), fleet).unwrap();
    east.ok("apply -f fleet");
    east.refused("update large --standby north", "no such site");
    let fills = |fleet: &Fleet| fleet.services.values().any(|it| fleet.health(it).memory() > 80 << 20);
    await_value(|| fills(&east.fleet()), |it| *it);
    east.ok("update large --standby west");
    let copies =
        || serde_json::from_str::<Vec<Value>>(&west.ok("takeover --all --from east --json")).unwrap();
    await_value(copies, |all| all.len() == 4);
    east.ok("rm gone");
    await_value(copies, |all| all.len() == 3);
    await_copy(west, "east", "outside");
    sites.cut();

    let refusals = [
        ("outside", "1 of the system files that it began with, such as /opt/unopened"),
        ("outside --refresh-system", "network add"),
        ("picky --refresh-system", "no node has: ia32"),
        ("large --refresh-system", "doesn't fit"),
        ("gone", "has been removed at east"),
        ("unknown", "no copy of unknown"),
        ("--all", "nothing is taken over"),
    ];
    for (name, why) in refusals {
        west.refused(&format!("takeover {name} --from east {FOR_GOOD}"), why);
    }
    west.refused("takeover --all --from north", "no copies of a site north");
    assert!(west.services().is_empty() && copies().iter().all(|it| it["state"] == "ready"));
    west.ok("network add 172.20.5.0/24");
    fs::write(other.path().join("opt/unopened"), "unopened").unwrap();
    west.ok(&format!("takeover outside --from east {FOR_GOOD}"));
    assert_eq!(west.status("outside").address.to_string(), "172.20.5.17");
    assert_eq!(west.ok("exec outside -- busybox cat /opt/opened /opt/unopened"), "openedunopened");
}

#[test]
fn a_site_reads_only_the_services_that_name_it_until_it_is_removed() {
    let Sites { east, west } = &Sites::linked(|layout| layout, |layout| layout);
    let token = join((west, "west"), (east, "east"));
    west.refused(&format!("site add other --token {token}"), "has been used");
    east.ok("site add north");
    east.ok("run given --standby west -- sleep 600");
    east.ok("run kept --archive 1h -- sleep 600");
    east.ok("update kept --standby north");
    assert!(east.status("kept").standby_trouble.unwrap().contains("north has yet to join"));
    let shown =
        ["behind{service=\"given\"} 0", "behind{service=\"kept\"} 1", "age_seconds{service=\"given\"} "];
    let lacking = |metrics: String| shown.into_iter().find(|it| !metrics.contains(&format!("_standby_{it}")));
    await_value(|| lacking(metrics_of(east)), Option::is_none);

    let (fleet, authority) =
        (east.fleet(), Authority::open(&east.lab.home().path().join("authority")).unwrap());
    let own = authority.issue(Identity::new(Role::Site, "west").unwrap(), &[]).unwrap();
    let ask = |machine: Machine, route: &str, request: Option<Value>| {
        let (port, role) =
            if machine == Machine::Control(1) { (7420, Role::Control) } else { (7401, Role::Node) };
        east.as_operator(async |_| {
            let mut daemon =
                Connection::open(&own, (machine.address(), port).into(), role.dns_name()).await?;
            let answer = match &request {
                Some(request) => daemon.call::<Value>("POST".parse()?, route, request).await,
                None => daemon.get(route).await,
            };
            Ok(answer.map_err(|failure| failure.to_string()))
        })
    };
    let replica =
        |name: &str| format!("/v1/replicas/{}", fleet.service_named(name.parse().unwrap()).unwrap().id);
    let (given, kept) = (replica("given"), replica("kept"));
    let primary = || crate::harness::machine(east.status("given").primary.unwrap());
    await_value(|| ask(primary(), &format!("{given}/point"), None), Result::is_ok).unwrap();
    let point = json!({"at_least": {"term": 1, "index": 1}, "wants_digest": false, "is_choosy": false, "site": "north"});
    let blob = json!(state::ContentHash([0; 32]));
    for (route, request) in [
        ("point", None),
        ("point", Some(point)),
        ("point/blobs", Some(json!([blob]))),
        ("point/blob", Some(blob)),
    ] {
        let refusal = ask(Machine::Node(1), &format!("{kept}/{route}"), request);
        assert_eq!(refusal, Err("kept has no --standby west".to_owned()));
    }
    for route in
        [format!("{given}/record"), format!("{given}/logs/0"), "/v1/holdings".into(), "/metrics".into()]
    {
        assert_eq!(ask(Machine::Node(1), &route, None), Err(String::new()), "{route}");
    }
    for route in ["/v1/fleet", "/v1/secrets", "/v1/takeovers", "/metrics"] {
        assert_eq!(ask(Machine::Control(1), route, None), Err(String::new()), "{route}");
    }
    await_copy(west, "east", "given");
    let marks = files::Mirrored::at(west.lab.disk(Machine::Archive(1)).join("sites/east/titles"));
    let id = marks.load::<Value>().unwrap().unwrap()["id"].as_u64().unwrap();
    let report = Report {
        address: (west.lab.layout().address(Machine::Archive(1)), 7430).into(),
        behind: Default::default(),
        open: Vec::new(),
        ages: Default::default(),
        titles: control::titles::Report { id, ..Default::default() },
        origins: None,
    };
    let duties = ask(Machine::Control(1), "/v1/archives", Some(json!(report))).unwrap();
    let services = duties["fleet"]["services"].as_object().unwrap().values();
    assert_eq!(Vec::from_iter(services.map(|it| it["name"].as_str().unwrap())), ["given"]);

    let renewal = join((west, "west"), (east, "east"));
    await_copy(west, "east", "given");
    let audit = fs::read_to_string(west.lab.log(Machine::Archive(1))).unwrap();
    assert!(audit.contains("/access") && [token, renewal].iter().all(|it| !audit.contains(&it[..40])));
    assert!(!east.lab.home().issued_folder().exists());
    west.refused(&format!("site add twin --token {}", east.ok("site add west")), "is called east here");
    west.refused(&format!("site add east --token {}", east.ok("site add north")), "calls this cluster west");

    east.refused("site rm west", "the standby of given");
    east.ok("site rm west --site-is-off");
    assert!(ask(primary(), &format!("{given}/point"), None).unwrap_err().contains("has been revoked"));
    assert!(east.status("given").standby_trouble.unwrap().contains("is no site"));
    east.refused("site add west", "revoked");
    await_value(|| sites_of(west), |it| it[0]["trouble"].as_str().is_some_and(|why| why.contains("revoked")));
    west.refused("site rm east", "1 copies");
    west.refused("site rm east --site-is-off", "  given, as of");
    west.ok("site rm east --site-is-off --delete-copies");
    assert_eq!((sites_of(west), &sites_of(east)[0]["name"]), (json!([]), &json!("north")));
    assert!(!west.lab.disk(Machine::Archive(1)).join("sites/east").exists());

    // An archive that has lost its marks must not answer under the same name.
    let spare = east.ok("site add north");
    join((west, "north"), (east, "east"));
    await_copy(west, "east", "kept");
    west.ok("dev fault kill a1");
    let marks = crate::disks::files(&west.lab.disk(Machine::Archive(1)).join("sites/east"), "titles");
    marks.iter().for_each(|it| fs::remove_file(it).unwrap());
    west.ok("dev fault restart a1");
    await_value(|| west.command("site ls").output().unwrap().stderr, Vec::is_empty);
    west.refused("site rm east", "can't tell what it has");
    west.ok("dev fault wipe a1");
    await_value(|| west.command("site ls").output().unwrap().stderr, Vec::is_empty);
    west.refused(
        &format!("site add east --token {}", east.ok("site add north")),
        "has joined that cluster before",
    );
    west.ok(&format!("site add east --token {spare}"));
    let is_turned_away =
        |it: &Value| it[0]["trouble"].as_str().is_some_and(|why| why.contains("another archive"));
    await_value(|| sites_of(west), is_turned_away);
}
