//! What a standby's points have, and that they keep coming.

use std::fs;
use std::time::Instant;

use control::https::Connection;
use lab::dev::{Layout, Machine};
use wire::Role;

use super::takeovers::machines;
use super::{FOR_GOOD, ROUND_TRIP, Sites, await_copy, copy_of, join, metrics_of};
use crate::harness::await_value;

#[test]
fn a_copy_has_the_tables_beside_a_log_as_soon_as_that_is_written_and_gets_new_files_in_one_stream() {
    const FILES: u32 = 1500;
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    fs::create_dir_all(own.path().join("opt/depot/data")).unwrap();
    fs::write(own.path().join("opt/depot/data/table"), "booked\n".repeat(10_000)).unwrap();
    let sites @ Sites { east, west } = &Sites::linked(
        |layout| Layout { oddities: machines(own.path(), 3, 3), ..layout },
        |layout| Layout { oddities: machines(other.path(), 3, 3), ..layout },
    );
    join((west, "west"), (east, "east"));
    east.ok("run depot --standby west -- busybox sleep 600");
    await_copy(west, "east", "depot");
    east.ok("exec depot -- busybox touch /opt/depot/data/log");
    fs::create_dir(east.scratch("pages")).unwrap();
    (0..FILES).for_each(|it| fs::write(east.scratch(&format!("pages/{it}")), it.to_string()).unwrap());
    east.ok("cp pages depot:/pages");
    let began = Instant::now();
    await_copy(west, "east", "depot");
    assert!(began.elapsed() < ROUND_TRIP * FILES, "each file may have taken a round trip");

    sites.cut();
    west.ok(&format!("takeover depot --from east {FOR_GOOD}"));
    let read = "exec depot -- busybox sh -c 'busybox wc -l < /opt/depot/data/table; busybox cat /pages/1499'";
    assert_eq!(west.ok(read), "10000\n1499");
}

#[test]
fn points_go_on_though_etcd_is_emptied_and_their_end_is_told() {
    let Sites { east, west } = &Sites::joined();
    east.ok("run kv --archive 1h --standby west -- sleep 600");
    await_copy(west, "east", "kv");
    east.ok("dev fault wipe etcd");
    await_value(
        || east.fleet(),
        |it| it.services.is_empty() && !it.sites.is_empty() && !it.archives.is_empty(),
    );
    await_copy(west, "east", "kv");
    crate::life::rewinds::await_point(east, "kv");
    assert_eq!(east.status("kv").archive_seconds, Some(3600));

    [east, west].iter().for_each(|site| _ = site.ok("dev fault restart a1"));
    let troubles = || Some(east.status("kv")).map(|it| [it.archive_trouble, it.standby_trouble]).unwrap();
    await_value(troubles, |all| all.iter().all(|it| it.as_ref().is_some_and(|why| why.contains("reclaim"))));
    assert_eq!(metrics_of(east).matches("_behind{service=\"kv\"} 1").count(), 2);
}

#[test]
fn readers_that_have_stopped_keep_no_takeover_waiting() {
    let sites @ Sites { east, west } = &Sites::joined();
    east.run_dispatch("svc", "--standby west", "--heap 32M");
    await_copy(west, "east", "svc");
    sites.cut();
    let own = west.lab.home().credentials(Role::Admin).unwrap();
    let time = humantime::parse_rfc3339(copy_of(west, "east", "svc")["time"].as_str().unwrap()).unwrap();
    west.as_operator(async |_| {
        let (address, mut unread) =
            ((west.lab.layout().address(Machine::Archive(1)), 7430).into(), Vec::new());
        for _ in 0..2 {
            let mut archive = Connection::open(&own, address, Role::Archive.dns_name()).await?;
            let request = serde_json::to_vec(&control::time::Time::from(time))?.into();
            unread.push((
                archive.send("POST".parse()?, "/v1/sites/east/histories/svc/export", request).await?,
                archive,
            ));
        }
        let mut takeover = west.command(&format!("takeover svc --from east {FOR_GOOD}")).spawn()?;
        assert!(await_value(|| takeover.try_wait().unwrap(), Option::is_some).unwrap().success());
        Ok(())
    });
}
