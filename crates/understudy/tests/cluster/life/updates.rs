//! `stop`, `start`, `restart`, `update`, `apply` and `rm`.

use std::fs;
use std::io::Read;

use control::health::State;
use hosting::folder::{self, Folder};
use model::Assignment;

use super::{three_nodes, through_a_failover};
use crate::harness::{TestCluster, await_value, machine, uninterrupted};
use crate::moves::prepare;

#[test]
fn mariadb_starts_from_its_folder_and_keeps_its_rows_and_address_through_an_update() {
    let cluster = three_nodes();
    let small = "--no-defaults --innodb-log-file-size=8M --innodb-buffer-pool-size=16M";
    prepare(
        &cluster,
        &format!(
            "mariadb-install-db {small} --datadir=$PWD/data --skip-test-db >/dev/null
             printf '%s;\\n' 'create database shop' 'create table shop.t (n int)' 'create table shop.old (n int)' \
                 'insert into shop.t values (1), (2)' |
                 mariadbd {small} --user=root --datadir=$PWD/data --bootstrap
             chown -R daemon: data"
        ),
    );
    let server =
        format!("mariadbd {small} --user=daemon --datadir=/data --socket=/tmp/socket --skip-grant-tables");
    cluster.ok(&format!("run db --address 10.200.7.7 --copy data:/data -- {server}"));
    cluster.refused("run other --address 10.200.7.7 -- sleep 600", "db has it");
    cluster.refused("run other --address 192.0.2.1 -- sleep 600", "10.200.0.0/16");
    let query = |text: &str| {
        cluster.connect("db", 3306);
        cluster.ok(&format!("dev exec -- mariadb --no-defaults -h 10.200.7.7 -N shop -e '{text}'"))
    };
    query("insert into t values (3); drop table old");

    through_a_failover(
        &cluster,
        "db",
        &format!("update db --copy data:/data -- {server} --max-connections=77"),
    );
    let everything = "select sum(n), @@max_connections from t; show tables";
    assert_eq!(query(everything), "6\t77\nt\n");
    assert!(cluster.ok("logs db").contains("Shutdown complete"));

    cluster.refused("update db -- no-such-server", "understudy update db --undo");
    cluster.ok("update db --undo");
    cluster.ok("stop db");
    assert_eq!(cluster.status("db").state, State::Exited);
    cluster.ok("start db");
    assert_eq!(query(everything), "6\t77\nt\n");
}

#[test]
fn mariadb_syncs_each_commit() {
    let cluster = three_nodes();
    let options = "--no-defaults --innodb-log-file-size=8M --innodb-buffer-pool-size=16M --user=root";
    let setup = format!("mariadb-install-db {options} --datadir=$PWD/data >/dev/null");
    prepare(&cluster, &setup);
    let server = format!("mariadbd {options} --datadir=/data --socket=/tmp/socket --skip-grant-tables");
    cluster.ok(&format!("run db --address 10.200.7.7 --durability memory --copy data:/data -- {server}"));
    cluster.connect("db", 3306);
    let query = |text: &str| {
        cluster.ok(&format!("dev exec -- mariadb --no-defaults -h 10.200.7.7 -N test -e '{text}'"))
    };
    let syncs = || {
        let row = query("show status like \"Innodb_data_fsyncs\"");
        row.split_whitespace().last().unwrap().parse::<u32>().unwrap()
    };
    query("create table t (n int)");
    let before = syncs();
    query(&"insert into t values (1);".repeat(50));
    assert!(syncs() >= before + 50);
}

#[test]
fn a_new_image_replaces_only_what_the_program_has_left_alone() {
    let cluster = three_nodes();
    let script = r#"
        for version in 1 2; do
            mkdir -p $version/bin $version/only$version; cp /bin/busybox $version/bin
            for name in seen unseen changed deleted moved only$version/file; do echo $version > $version/$name; done
            $PROGRAMS/make-image $version '{"os": "linux", "architecture": "amd64", "config":
                {"Entrypoint": ["/bin/busybox"], "Cmd": ["sleep", "600'$version'"], "Env": ["V='$version'"]}}' image$version
        done
        echo own > own; mkdir empty; $PROGRAMS/make-image empty '{"os": "linux", "architecture": "amd64",
            "config": {"Cmd": ["/nothing"]}}' broken"#;
    prepare(&cluster, script);
    cluster.ok("run app --image image1 --copy own:/own -e OWN=yes");
    let shell = |line: &str| cluster.ok(&format!("exec app -- busybox sh -c '{line}'"));
    shell("cat seen; echo mine > changed; rm deleted; mv moved elsewhere; echo data > data");
    let look = || {
        shell(
            "echo $V $OWN only* $(cat /proc/2/cmdline seen unseen changed elsewhere data own; ls deleted moved)  || true",
        )
    };
    let expected = |version| {
        format!(
            "{version} yes only{version} /bin/busyboxsleep600{version}{version} {version} mine 1 data own\n"
        )
    };

    through_a_failover(&cluster, "app", "update app --image image2");
    assert_eq!(look(), expected(2));
    assert!(cluster.ok("logs app").contains("\"/changed\" is not updated"));
    cluster.refused("update app --image broken", "--undo");
    cluster.ok("update app --undo");
    assert_eq!(look(), expected(2));
}

#[test]
fn programs_get_sigterm_and_their_grace_and_clients_learn_of_a_removal() {
    let cluster = three_nodes();
    let program = "import signal, socket, time; signal.signal(15, lambda *_: print('term', flush=True)); \
                   door = socket.create_server(('', 9)); print('up', flush=True); time.sleep(600)";
    cluster.ok(&format!("run stubborn --restart always -- /usr/bin/python3 -c \"{program}\""));
    let own_lines = || {
        Vec::from_iter(cluster.ok("logs stubborn").lines().filter(|it| !it.contains(':')).map(str::to_owned))
    };
    await_value(own_lines, |lines| *lines == ["up"]);
    through_a_failover(&cluster, "stubborn", "restart -t 1 stubborn");
    await_value(own_lines, |lines| *lines == ["up", "term", "up"]);
    cluster.ok("start stubborn");
    cluster.refused("update stubborn --memory 1M", "would be killed");
    cluster.ok("stop -t 200ms stubborn");
    assert_eq!(cluster.status("stubborn").exit_status, Some(137));
    assert_eq!(own_lines(), ["up", "term", "up", "term"]);

    cluster.run_redis("kv", "");
    let mut client = cluster.connect("kv", 6379);
    cluster.ok("rm kv stubborn");
    client.set_nonblocking(true).unwrap();
    assert_eq!(uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind()), Ok(0));
    assert_eq!(cluster.services(), []);
}

#[test]
fn undo_takes_back_a_new_reserve_and_nothing_before_it() {
    let cluster = three_nodes();
    cluster.ok("run app --reserve 50M -- sleep 600");
    cluster.ok("update app -- sleep 601");
    let service = || cluster.fleet().services.into_values().next().unwrap();
    let before = service();
    cluster.ok("update app --reserve 100M");
    assert_eq!(cluster.ok("update app --undo"), "app is updated\n");
    let after = service();
    assert_eq!(
        (after.spec, after.reserve, after.intent.run),
        (before.spec, before.reserve, before.intent.run)
    );
    cluster.ok("update app --reserve 70M");
    cluster.ok("rm app");
}

fn await_note(cluster: &TestCluster) {
    let note = || cluster.command("exec app -- cat /tmp/note").output().unwrap().stdout;
    await_value(note, |it| it == b"noted");
}

/// Lowers the limit of a service far below what its replicas have stored, and then gives `fault`.
fn shrunk(fault: &str) -> TestCluster {
    let cluster = three_nodes();
    cluster.ok("run app --memory 3G -- sleep 600");
    let fill = "import mmap, os, time; heap = mmap.mmap(-1, 2400 << 20, mmap.MAP_PRIVATE); \
                heap[::4096] = bytes([1]) * (600 << 10); open('/tmp/note', 'w').write('noted'); time.sleep(600)";
    let mut hog = cluster.command(&format!("exec app -- python3 -S -c \"{fill}\"")).spawn().unwrap();
    await_note(&cluster);
    cluster.await_state("app", State::Protected);
    for command in ["stop app", "update app --memory 32M", "start app", fault] {
        cluster.ok(command);
    }
    hog.kill().and_then(|()| hog.wait()).unwrap();
    cluster
}

#[test]
fn a_service_whose_memory_limit_was_lowered_still_loads_what_it_had_stored() {
    let cluster = shrunk("dev fault restart nodes");
    cluster.await_state("app", State::Protected);
    await_note(&cluster);
}

#[test]
fn a_service_that_is_too_large_to_load_says_so_and_takes_a_higher_limit() {
    let cluster = shrunk("dev fault kill nodes");
    // The first release kept no earlier limit.
    for node in cluster.status("app").members {
        let folder = Folder(cluster.lab.disk(machine(node)));
        let path = folder.assignment(folder.services().unwrap()[0]);
        let mut assignment: Assignment = folder::load(&path).unwrap();
        assignment.intent.earlier_memory = 0;
        folder::save(&path, &assignment).unwrap();
    }
    cluster.ok("dev fault restart nodes");
    await_value(|| cluster.ok("status app"), |said| said.matches("ran out of memory").count() >= 2);
    cluster.ok("update app --memory 3G");
    cluster.await_state("app", State::Protected);
    await_note(&cluster);
}

#[test]
fn apply_updates_in_order_and_stops_at_the_first_failure() {
    let cluster = three_nodes();
    let write = |commands: [&str; 4]| {
        let lines = commands.iter().enumerate().map(|(number, it)| format!("s{number} -- {it}\n"));
        fs::write(cluster.scratch("fleet"), String::from_iter(lines)).unwrap();
    };
    let argument = |name| cluster.ok(&format!("exec {name} -- cat /proc/2/cmdline"));
    write(["sleep 600"; 4]);
    cluster.ok("apply -f fleet");
    write(["sleep 601", "sleep 600", "false", "sleep 601"]);
    cluster
        .refused("apply --parallel 1 -f fleet", "1 of 3 updated, and none started. fleet, line 3: s2 exited");
    assert!(argument("s0").contains("601") && argument("s3").contains("600"));
    write(["sleep 601", "sleep 600", "sleep 601", "sleep 601"]);
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 2 updated, 2 unchanged\n");
}
