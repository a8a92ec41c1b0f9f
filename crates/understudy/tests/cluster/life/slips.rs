//! What `update` and `apply` refuse, so that a program keeps its memory and its files.

use std::fs;

use super::three_nodes;
use crate::harness::{TestCluster, await_value};
use crate::moves::prepare;

const REDIS: &str = "-- redis-server --protected-mode no --save ''";
const KV: &str = "kv --address 10.200.7.7";

fn ask(cluster: &TestCluster, request: &str) -> String {
    cluster.connect("kv", 6379);
    cluster.ok(&format!("dev exec -- redis-cli -h 10.200.7.7 {request}")).trim().to_owned()
}

#[test]
fn an_update_that_could_never_start_leaves_the_program_running() {
    let cluster = three_nodes();
    let script = "mkdir bin; cd bin; echo '#!/bin/pyhton' > script; echo text > text; cp /bin/sleep plain; cp plain roots
        sed s/ld-linux/ld-other/ plain > foreign; chmod +x *; chmod -x plain; chmod 700 roots";
    prepare(&cluster, script);
    cluster.ok(&format!("run {KV} {REDIS}"));
    ask(&cluster, "set key remembered");
    for (slip, cause) in [
        ("other --memory 2G", "unexpected argument 'other'"),
        ("--env SITE=North Yard", "unexpected argument 'Yard'"),
        ("--disk 20", "give a unit"),
        ("-- redis-sever", "can't run redis-sever: there is no such file"),
        ("--env PATH=/opt", "can't run redis-server"),
        ("--workdir /etc/passwd", "not a folder"),
        ("--copy bin:/new -- /new/script", "it needs /bin/pyhton"),
        ("--copy bin:/new -- /new/foreign", "it needs /lib64/ld-other"),
        ("--copy bin:/new -- /new/text", "neither a script"),
        ("--copy bin:/new -- /new/plain", "can't run /new/plain"),
        ("--copy bin:/new --keep-owners --user 33 -- /new/roots", "can't run /new/roots"),
    ] {
        cluster.refused(&format!("update kv --allow-restart {slip}"), cause);
    }
    assert_eq!(ask(&cluster, "get key"), "remembered");
    assert_eq!(
        cluster.ok("update kv --allow-restart --copy bin:/new --workdir /new -- ./roots 600"),
        "kv is updated and restarted\n"
    );
}

#[test]
fn update_ends_a_program_only_if_it_is_allowed_to() {
    let cluster = three_nodes();
    cluster.ok(&format!("run {KV} --label site=west {REDIS}"));
    cluster.ok("update kv --allow-restart --env TZ=CET");
    ask(&cluster, "set key remembered");
    for slip in
        ["kv --env TZ=UTC", "-l site=west --env TZ=UTC", "kv --undo", "kv --healthy-for 0 -- sleep 600"]
    {
        cluster.refused(&format!("update {slip}"), "--allow-restart goes ahead");
    }
    cluster.ok("update kv --env TZ=CET --memory 1G");
    assert_eq!(ask(&cluster, "get key"), "remembered");
    cluster.ok("stop kv");
    assert_eq!(cluster.ok("update kv --env TZ=UTC"), "kv is updated, and still stopped\n");
}

#[test]
fn apply_ends_a_program_only_if_it_is_allowed_to_and_shows_why_it_would() {
    let cluster = three_nodes();
    let write = |options: &str, more: &str| {
        fs::write(cluster.scratch("fleet"), format!("{more}{KV} --copy note:/note {options} {REDIS}"))
            .unwrap()
    };
    prepare(&cluster, "echo 1 > note; printf '# Two\\r\\nB=2\\r\\nA=0\\r\\n' > variables");
    write("-e A=1 -e B=2", "");
    cluster.ok("apply -f fleet");
    ask(&cluster, "set key remembered");
    write("--workdir / --env-file variables \\\r\n -e A=1", "\u{feff}");
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 unchanged\n");

    prepare(&cluster, "echo 2 > note");
    write("-e A=3 --memory 1G", "new -- sleep 600\n");
    cluster.refused("apply -f fleet", "fleet, line 2: nothing is changed, since kv would restart");
    let expected = r#"kv would restart, and lose its memory and connections
  --env A: "1" -> "3"
  --env B: "2" -> none
  --memory: 4.0 GiB -> 1.0 GiB
  /note: changed
new would start
1 to start, 1 to update (1 with a restart), 0 unchanged
"#;
    assert_eq!(cluster.ok("apply -f fleet --dry-run --allow-restart --show-env"), expected);
    assert_eq!((ask(&cluster, "get key").as_str(), cluster.services().len()), ("remembered", 1));
    assert_eq!(
        cluster.ok("apply -f fleet --allow-restart --healthy-for 0"),
        "1 started, 1 updated, 0 unchanged\n"
    );
    assert_eq!(cluster.ok("exec kv -- sh -c 'echo $A $B $(cat /note)'"), "3 2\n");
}

#[test]
fn apply_restarts_nothing_if_a_later_line_is_wrong() {
    let cluster = three_nodes();
    fs::write(cluster.scratch("fleet"), format!("{KV} {REDIS}\nlast -- sleep 600")).unwrap();
    cluster.ok("apply -f fleet");
    ask(&cluster, "set key remembered");
    for last in ["-- slep 600", "--durability memory -- sleep 600"] {
        fs::write(cluster.scratch("fleet"), format!("{KV} -e A=1 {REDIS}\nlast {last}")).unwrap();
        cluster.refused("apply -f fleet --dry-run", "fleet, line 2");
        cluster.refused("apply -f fleet --allow-restart", "fleet, line 2");
    }
    assert_eq!(ask(&cluster, "get key"), "remembered");
}

#[test]
fn only_what_is_named_changes_where_the_program_has_written() {
    let cluster = three_nodes();
    let script =
        "mkdir -p app/data/tables; cd app; echo 1 | tee >/dev/null settings data/snapshot data/tables/one data/lib.py
        cp /bin/true data/server; chmod +x data/snapshot; touch -d @1000 data/snapshot";
    prepare(&cluster, script);
    cluster.ok(&format!("run {KV} --copy app:/app {REDIS} --dir /app/data"));
    ask(&cluster, "save");
    let code =
        "cd app; echo 2 | tee >/dev/null settings data/lib.py; cp /bin/echo data/server; touch data/snapshot";
    prepare(&cluster, code);
    cluster.refused("update kv --allow-restart --copy app:/app", "/app/data/server: it would change");
    cluster.ok("update kv --allow-restart --copy app:/app --release /app/settings --release /app/data/lib.py --release /app/data/server");
    let look = || {
        let files = "cat ../settings lib.py snapshot tables/one; stat -c %Y snapshot; ls *.rdb";
        cluster.ok(&format!("exec kv -- sh -c 'cd /app/data; ./server $({files})'"))
    };
    assert_eq!(look(), "2 2 1 1 1000 dump.rdb\n");

    await_value(|| ask(&cluster, "set key remembered"), |answer| answer == "OK");
    prepare(&cluster, "cd app/data; echo 3 | tee >/dev/null snapshot tables/one; touch -d @3000 snapshot");
    let update = "update kv --allow-restart --copy app:/app";
    cluster.refused(update, "/app/data/snapshot: it would change");
    cluster.refused(&format!("{update} --overwrite /app/data/snapshot"), "/app/data/tables/one");
    assert_eq!(
        (look().as_str(), ask(&cluster, "get key").as_str()),
        ("2 2 1 1 1000 dump.rdb\n", "remembered")
    );
    cluster.ok(&format!("{update} --overwrite /app/data/"));
    assert_eq!(look(), "2 2 3 3 3000 dump.rdb\n");
}

#[test]
fn a_program_that_writes_only_as_it_stops_gets_its_old_files_back() {
    let cluster = three_nodes();
    prepare(&cluster, "for it in 1 2; do mkdir $it; echo $it > $it/seed; done");
    cluster.ok(&format!("run {KV} --copy 1:/data {REDIS} --dir /data --save 3600 1"));
    ask(&cluster, "set key saved");
    cluster.refused(
        "update kv --allow-restart --copy 2:/data",
        "it has its old options again:\n  the program has changed /data/dump.rdb",
    );
    assert_eq!(cluster.ok("exec kv -- cat /data/seed"), "1\n");
    await_value(|| ask(&cluster, "get key"), |value| value == "saved");
    assert_eq!(cluster.ok("update kv --memory 1G"), "kv is updated\n");
}
