//! `stop`, `start`, `restart`, `update`, `apply` and `rm`.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{fs, thread};

use control::health::State;
use hosting::folder::{self, Folder};
use model::{Assignment, ProgramState};

use super::{output_through_a_failover, three_nodes, through_a_failover};
use crate::harness::{TestCluster, await_value, machine, uninterrupted};
use crate::moves::prepare;

/// That of the run's first process, for a shell.
const COMMAND_LINE: &str = "/proc/$(id=2; until [ -e /proc/$id ]; do id=$((id + 1)); done; echo $id)/cmdline";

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
        &format!("update db --allow-restart --copy data:/data -- {server} --max-connections=77"),
    );
    let everything = "select sum(n), @@max_connections from t; show tables";
    assert_eq!(query(everything), "6\t77\nt\n");
    assert!(cluster.ok("logs db").contains("Shutdown complete"));

    cluster.refused("update db --allow-restart -- no-such-server", "can't run no-such-server");
    cluster.refused("update db --allow-restart -- false", "understudy update db --undo");
    cluster.ok("update db --allow-restart --undo");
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
fn a_new_image_replaces_all_but_what_is_to_be_kept() {
    let cluster = three_nodes();
    let script = r#"
        for version in 1 2; do
            mkdir -p $version/bin $version/only$version; cp /bin/busybox $version/bin
            for name in seen unseen changed deleted moved only$version/file; do echo $version > $version/$name; done
            $PROGRAMS/make-image $version '{"os": "linux", "architecture": "amd64", "config":
                {"Entrypoint": ["/bin/busybox"], "Cmd": ["sleep", "600'$version'"], "Env": ["V='$version'"]}}' image$version
        done
        echo own > own; mkdir empty; cp /bin/busybox empty/false
        $PROGRAMS/make-image empty '{"os": "linux", "architecture": "amd64",
            "config": {"Cmd": ["/false"]}}' broken"#;
    prepare(&cluster, script);
    cluster.ok("run app --image image1 --copy own:/own -e OWN=yes");
    let shell = |line: &str| cluster.ok(&format!("exec app -- busybox sh -c '{line}'"));
    shell("cat seen; echo mine > changed; rm deleted; mv moved elsewhere; echo data > data");
    let look = || {
        shell(&format!(
            "echo $V $OWN only* $(cat {COMMAND_LINE} seen unseen changed elsewhere data own; ls deleted moved)  || true",
        ))
    };
    let expected = |version| {
        format!(
            "{version} yes only{version} /bin/busyboxsleep600{version}{version} {version} mine 1 data own\n"
        )
    };

    cluster.refused("update app --allow-restart --image image2", "/changed: the program has written it");
    assert_eq!(look(), expected(1));
    let overrides = "--overwrite / --keep /changed --keep /deleted --keep /moved";
    through_a_failover(&cluster, "app", &format!("update app --allow-restart --image image2 {overrides}"));
    assert_eq!(look(), expected(2));
    assert!(cluster.ok("logs app").contains("\"/changed\" is not updated"));
    cluster.refused(
        "update app --allow-restart --image broken --overwrite / --keep none --keep /changed",
        "--undo",
    );
    cluster.refused("update app --allow-restart --undo --keep none", "/deleted: the program has deleted");
    cluster.ok(&format!("update app --allow-restart --undo {overrides}"));
    assert_eq!(look(), expected(2));
}

#[test]
fn programs_get_sigterm_and_their_grace_and_clients_learn_of_a_removal() {
    let cluster = three_nodes();
    // Python runs no handler for a signal that comes just before it sleeps, unless a descriptor wakes it.
    let program = "import os, signal, socket; signal.signal(15, lambda *_: os.write(1, b'term\\n')); \
                   woken, waker = os.pipe(); os.set_blocking(waker, False); signal.set_wakeup_fd(waker); \
                   door = socket.create_server(('', 9)); print('up', flush=True); \
                   all(iter(lambda: os.read(woken, 1), None))";
    cluster.ok(&format!("run stubborn --restart always -- /usr/bin/python3 -c \"{program}\""));
    let own_lines = || {
        Vec::from_iter(cluster.ok("logs stubborn").lines().filter(|it| !it.contains(':')).map(str::to_owned))
    };
    await_value(own_lines, |lines| *lines == ["up"]);
    let restart = output_through_a_failover(&cluster, "stubborn", "restart -t 1 stubborn");
    let complaint = String::from_utf8_lossy(&restart.stderr);
    assert!(restart.stdout == b"stubborn is restarted\n" && complaint.contains("SIGKILL"), "{restart:?}");
    assert!(!restart.status.success());
    await_value(own_lines, |lines| *lines == ["up", "term", "up"]);
    cluster.ok("start stubborn");
    cluster.refused("update stubborn --memory 1M", "would be killed");
    cluster.refused("stop -t 200ms stubborn", "SIGKILL");
    assert_eq!(cluster.status("stubborn").exit_status, Some(137));
    assert_eq!(own_lines(), ["up", "term", "up", "term"]);

    cluster.run_redis("kv", "");
    let mut client = cluster.connect("kv", 6379);
    cluster.ok("rm kv stubborn");
    client.set_nonblocking(true).unwrap();
    assert_eq!(uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind()), Ok(0));
    assert_eq!(cluster.services(), []);
}

/// How many bytes and how many segments have come, from Linux's `struct tcp_info`.
fn received(stream: &TcpStream) -> (u32, u32) {
    let (mut info, mut size) = ([0u32; 36], 144);
    // SAFETY: `info` has `size` bytes.
    let result = unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::SOL_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &mut size,
        )
    };
    assert_eq!(result, 0);
    (info[32], info[35])
}

#[test]
fn a_client_that_has_stopped_reading_learns_of_the_removal_of_a_stopped_service() {
    let cluster = three_nodes();
    let program = "import socket; door = socket.create_server(('', 9)); print('up', flush=True); \
                   door.accept()[0].sendall(bytes(50_000_000))";
    cluster.ok(&format!("run app -- /usr/bin/python3 -c \"{program}\""));
    await_value(|| cluster.ok("logs app"), |it| it.contains("up\n"));
    let mut client = cluster.connect("app", 9);
    // Segments that bring nothing are probes of its closed window.
    let mut at_last_bytes = (0, 0);
    let probes = || {
        let (bytes, segments) = received(&client);
        if bytes != at_last_bytes.0 || bytes == 0 {
            at_last_bytes = (bytes, segments);
        }
        segments - at_last_bytes.1
    };
    await_value(probes, |count| *count >= 3);
    cluster.ok("stop app");
    cluster.ok("rm app");
    let end = io::copy(&mut client, &mut io::sink());
    assert_eq!(end.map_err(|error| error.kind()), Err(ErrorKind::ConnectionReset));
}

/// The program writes a long answer as it stops. Says how much of it a client gets that reads 200 kB a second, and how it ends.
fn read_slowly_during(removal: &str) -> (usize, Result<usize, ErrorKind>) {
    let cluster = three_nodes();
    let program = "import signal, socket; signal.pthread_sigmask(signal.SIG_BLOCK, [15]); \
                   door = socket.create_server(('', 9)); client = door.accept()[0]; \
                   client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2_000_000); client.send(b'!'); \
                   signal.sigwait([15]); client.sendall(bytes(1_000_000))";
    cluster.ok(&format!("run app -- /usr/bin/python3 -c \"{program}\""));
    let mut client = cluster.connect("app", 9);
    socket2::SockRef::from(&client).set_recv_buffer_size(32 << 10).unwrap();
    client.read_exact(&mut [0]).unwrap();
    let reader = thread::spawn(move || {
        let mut total = 0;
        loop {
            match uninterrupted(|| client.read(&mut [0; 2000])) {
                Ok(count @ 1..) => total += count,
                end => return (total, end.map_err(|error| error.kind())),
            }
            thread::sleep(Duration::from_millis(10));
        }
    });
    cluster.ok(removal);
    reader.join().unwrap()
}

#[test]
fn a_client_that_reads_slowly_gets_all_of_its_answer_before_a_removal() {
    // With such a grace, this ends only if the client's last ACK ends the wait.
    assert_eq!(read_slowly_during("rm app --grace 1h"), (1_000_000, Ok(0)));
}

#[test]
fn a_client_that_reads_slowly_is_reset_when_the_grace_of_a_removal_ends() {
    assert_eq!(read_slowly_during("rm app --grace 2s").1, Err(ErrorKind::ConnectionReset));
}

#[test]
fn a_client_learns_of_a_removal_though_its_last_packets_are_lost() {
    let cluster = three_nodes();
    let program = "import socket; door = socket.create_server(('', 9)); client = door.accept()[0]; \
                   client.send(b'!'); client.recv(1)";
    cluster.ok(&format!("run app -- /usr/bin/python3 -c \"{program}\""));
    let mut client = cluster.connect("app", 9);
    client.read_exact(&mut [0]).unwrap();
    cluster.ok("dev fault kill gateways");
    cluster.ok("rm app --grace 1s");
    cluster.ok("dev fault restart gateways");
    client.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    let end = uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind());
    assert_ne!(end, Err(ErrorKind::WouldBlock), "it is left waiting");
}

/// Its program leaves a byte unread, and so ends the connection with a reset.
fn waiting_client(cluster: &TestCluster, name: &str) -> TcpStream {
    let program = "import socket, time; door = socket.create_server(('', 9)); client = door.accept()[0]; \
                   client.send(client.recv(1)); time.sleep(600)";
    cluster.ok(&format!("run {name} -- /usr/bin/python3 -c \"{program}\""));
    let mut client = cluster.connect(name, 9);
    client.write_all(b"12").unwrap();
    client.read_exact(&mut [0]).unwrap();
    client.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    client
}

#[test]
fn a_removal_waits_for_a_gateway_through_a_failover_unless_it_is_forced_or_has_no_clients() {
    let cluster = three_nodes();
    let [mut client, _other] = ["app", "forced"].map(|name| waiting_client(&cluster, name));
    cluster.ok("run unused -- sleep 600");
    cluster.ok("dev fault kill gateways");
    let said = cluster.ok("rm app forced unused");
    assert!(said.matches("once a gateway").count() == 2 && said.contains("unused is removed"), "{said}");
    assert_eq!(cluster.ok("rm --force forced"), "forced is removed\n");

    let old = cluster.await_state("app", State::Protected).primary.unwrap();
    cluster.ok(&format!("dev fault kill {old}"));
    cluster.await_state("app", State::Holding);
    cluster.ok("dev fault restart gateways");
    await_value(|| cluster.fleet().services.len(), |count| *count == 0);
    let end = uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind());
    assert_eq!(end, Err(ErrorKind::ConnectionReset));
}

#[test]
fn a_client_learns_of_the_removal_of_a_service_that_has_no_majority() {
    let cluster = three_nodes();
    let mut client = waiting_client(&cluster, "app");
    cluster.ok("dev fault kill n1 n2");
    let holds = || {
        let fleet = cluster.fleet();
        fleet.reports.len() == 1 && fleet.services.values().all(|it| !fleet.health(it).is_serving())
    };
    await_value(holds, |it| *it);
    cluster.ok("rm app");
    let end = uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind());
    let verdict = (end != Err(ErrorKind::WouldBlock)).then_some(());
    known_bug::may_show("reader-outlasts-removal", verdict.ok_or("it is left waiting".into()));
}

#[test]
fn a_server_behind_start_scripts_gets_sigterm_and_its_grace() {
    let cluster = three_nodes();
    let server =
        "trap 'sleep 1; echo saved >>/tmp/state; exit' TERM; echo up; while :; do sleep 600 & wait; done";
    fs::write(cluster.scratch("server"), server).unwrap();
    fs::write(cluster.scratch("inner"), "sh /server; exit").unwrap();
    cluster.ok("run app --copy server:/server --copy inner:/inner -- sh -c 'sh /inner; exit'");
    let await_starts =
        |count| await_value(|| cluster.ok("logs app"), |it| it.matches("up\n").count() == count);
    await_starts(1);
    // With such a grace, these end only if no process is left waiting for it.
    cluster.ok("restart app --grace 1h");
    await_starts(2);
    assert_eq!(cluster.ok("exec app -- cat /tmp/state"), "saved\n");
    through_a_failover(&cluster, "app", "restart app --grace 1h");
    await_starts(3);

    // Outside a stop no grace would end the wait, so the failure of the first process is still the end of all.
    cluster.ok("update app --restart never");
    cluster.ok("kill -s TERM app");
    cluster.await_state("app", State::Exited);
    cluster.ok("start app");
    assert_eq!(cluster.ok("exec app -- cat /tmp/state"), "saved\nsaved\n");
}

#[test]
fn a_server_behind_a_script_in_the_background_gets_sigterm_and_other_daemons_end_their_own_workers() {
    let cluster = three_nodes();
    let daemon = |last_act: &str| {
        format!(
            "while kill -0 2 2>/dev/null; do sleep 0.1; done
             trap '{last_act}; exit' TERM; sleep 600 & echo up; wait"
        )
    };
    fs::write(cluster.scratch("server"), daemon("echo saved >>/tmp/state")).unwrap();
    let master = daemon("until [ -s /tmp/state ]; do sleep 0.1; done; kill $! && echo orderly >>/tmp/state");
    fs::write(cluster.scratch("master"), master).unwrap();
    fs::write(cluster.scratch("script"), "sh /server; exit").unwrap();
    let copies = "--copy server:/server --copy master:/master --copy script:/script";
    cluster.ok(&format!("run app {copies} -- sh -c 'sh /script & sh /master &'"));
    await_value(|| cluster.ok("logs app"), |it| it.matches("up\n").count() == 2);
    cluster.ok("restart app --grace 30");
    assert_eq!(cluster.ok("exec app -- sh -c 'cat /tmp/state || true'"), "saved\norderly\n");
}

#[test]
fn a_server_behind_a_background_script_that_catches_sigterm_and_exits_is_told_too() {
    let cluster = three_nodes();
    let server = "while kill -0 2 2>/dev/null; do sleep 0.1; done
        trap 'echo saved >/tmp/state; exit' TERM; sleep 600 & echo up; wait";
    fs::write(cluster.scratch("server"), server).unwrap();
    fs::write(cluster.scratch("script"), "trap 'exit 1' TERM; sh /server & wait").unwrap();
    cluster.ok("run app --copy server:/server --copy script:/script -- sh -c 'sh /script &'");
    await_value(|| cluster.ok("logs app"), |it| it.contains("up\n"));
    cluster.ok("restart app --grace 3");
    assert_eq!(cluster.ok("exec app -- sh -c 'cat /tmp/state || true'"), "saved\n");
}

#[test]
fn a_server_whose_background_script_passes_sigterm_on_is_left_to_save() {
    let cluster = three_nodes();
    let server = "while kill -0 2 2>/dev/null; do sleep 0.1; done
        trap 'trap - TERM; sleep 1 && echo saved >/tmp/state; exit' TERM; echo up; while sleep 0.1; do :; done";
    fs::write(cluster.scratch("server"), server).unwrap();
    fs::write(cluster.scratch("script"), "trap 'kill $!; sleep 0.5' TERM; sh /server & wait $!").unwrap();
    cluster.ok("run app --copy server:/server --copy script:/script -- sh -c 'sh /script &'");
    await_value(|| cluster.ok("logs app"), |it| it.contains("up\n"));
    cluster.ok("restart app --grace 30");
    assert_eq!(cluster.ok("exec app -- sh -c 'cat /tmp/state || true'"), "saved\n");
}

/// A service that was run from the first of two images. `script` fills the folders `1` and `2` for them.
fn from_first_image(script: &str, options: &str, meanwhile: &str) -> TestCluster {
    let cluster = three_nodes();
    let pack = r#"
        for version in 1 2; do
            cp /bin/busybox $version; find $version -exec touch -h -d @1000 {} +
            $PROGRAMS/make-image $version '{"os": "linux", "architecture": "amd64",
                "config": {"Cmd": ["/busybox", "sleep", "600"]}}' image$version
        done"#;
    prepare(&cluster, &format!("mkdir 1 2; {script}; {pack}"));
    cluster.ok(&format!("run app --image image1 {options}"));
    in_image(&cluster, meanwhile);
    cluster
}

/// The same, updated to the second.
fn between_images(script: &str, options: &str, meanwhile: &str) -> TestCluster {
    let cluster = from_first_image(script, options, meanwhile);
    cluster.ok("update app --allow-restart --image image2");
    cluster
}

fn in_image(cluster: &TestCluster, line: &str) -> String {
    cluster.ok(&format!("exec app -- /busybox sh -c 'echo $({line})'")).trim().to_owned()
}

#[test]
fn a_folder_with_a_copy_in_it_makes_way_for_a_new_images_link() {
    let script = "mkdir -p 1/bin 2/usr/bin; echo own > own
         echo old > 1/bin/file; echo new > 2/usr/bin/file; ln -s usr/bin 2/bin";
    let cluster = between_images(script, "--copy own:/bin/own", "");
    assert_eq!(in_image(&cluster, "cat /bin/own /usr/bin/file"), "own new");
    assert_eq!(in_image(&cluster, "cat /bin/file || echo gone"), "new");
}

/// The first image has the folder `/bin`, and the second a link in its place.
const MERGED: &str = "mkdir -p 1/bin 2/usr/bin tools/deep; echo own | tee own tools/deep/own
    echo old > 1/bin/file; echo new > 2/usr/bin/file; ln -s usr/bin 2/bin";

#[test]
fn copies_of_any_depth_follow_a_new_images_link_and_come_back() {
    let cluster = between_images(MERGED, "--copy tools:/bin --copy own:/bin/un/listed/own", "");
    let look = || in_image(&cluster, "readlink /bin; cat /bin/file /bin/deep/own /bin/un/listed/own");
    assert_eq!(look(), "usr/bin new own own");
    cluster.ok("update app --allow-restart --undo");
    assert_eq!(look(), "old own own");
}

#[test]
fn an_undo_that_would_hide_what_was_done_through_a_link_changes_nothing() {
    let script = format!("{MERGED}; mkdir 2/store; ln -s /store 2/usr/bin/further");
    let cluster = between_images(&script, "", "");
    for (deed, cause, trace, amends) in [
        ("echo mine > /bin/added", "/usr/bin/added", "added file further new", "rm /bin/added"),
        ("echo mine > /bin/further/it", "/store/it", "file further new mine", "rm /store/it"),
        ("rm /bin/file", "/usr/bin/file", "further", ""),
        ("echo mine > /bin/file", "/usr/bin/file", "file further mine", ""),
    ] {
        in_image(&cluster, deed);
        cluster.refused("update app --allow-restart --undo", cause);
        assert_eq!(in_image(&cluster, "ls /bin/; cat /bin/file /bin/further/it"), trace);
        in_image(&cluster, amends);
    }

    in_image(&cluster, "rm /bin; mkdir /bin; mv /usr/bin/file /bin");
    cluster.ok("update app --allow-restart --undo --keep /bin/file --overwrite /usr --release /store");
    assert_eq!(in_image(&cluster, "cat /bin/file; ls /store || echo undone"), "mine undone");
}

#[test]
fn an_update_that_can_make_no_way_for_a_link_changes_nothing() {
    let cluster = from_first_image(MERGED, "--copy own:/bin/own", "");
    let look = || in_image(&cluster, "readlink /bin; ls /bin/ /usr; cat /bin/file /bin/own");
    for (deed, cause) in [("echo mine > /bin/added", "/bin/added"), ("rm /bin/added /bin/own", "/bin/own")] {
        in_image(&cluster, deed);
        let before = look();
        cluster.refused("update app --allow-restart --image image2", cause);
        assert_eq!(look(), before);
    }

    in_image(&cluster, "echo mine > /bin/own");
    cluster.refused("update app --allow-restart --image image2", "/bin: it leads to /bin/own");
    cluster.refused(
        "update app --allow-restart --image image2 --overwrite /bin --keep /bin/own",
        "only with all of /bin",
    );
    in_image(&cluster, "mkdir -p /usr/bin; mv /bin/own /usr/bin; rm -r /bin; ln -s usr/bin /bin");
    cluster.ok("update app --allow-restart --image image2 --keep /usr/bin/own --overwrite /usr/bin/file");
    assert_eq!(in_image(&cluster, "cat /bin/file /bin/own"), "new mine");
}

#[test]
fn a_link_to_the_programs_files_goes_or_gets_another_target_only_if_it_is_named() {
    let script = "mkdir -p 1/a 1/b 2/a 2/b; ln -s a 1/data; ln -s b 2/data; ln -s a 2/added";
    let cluster = between_images(script, "", "");
    in_image(&cluster, "echo mine | tee /data/it /added/it");
    cluster.refused("update app --allow-restart --undo --overwrite /data", "/added: it leads to /a/it");
    cluster.refused("update app --allow-restart --undo --overwrite /added", "/data: it leads to /b/it");
    cluster.ok("update app --allow-restart --undo --overwrite /data --overwrite /added");
    assert_eq!(in_image(&cluster, "readlink /data; readlink /added; cat /a/it /b/it"), "a mine mine");
}

#[test]
fn links_and_folders_that_hide_nothing_stop_no_update() {
    let script = "mkdir -p 1/var 2/var 1/state 2/store 1/v1 2/v2 seed; echo seed > seed/it
        ln -s /run 1/var/run; ln -s ../run 2/var/run; ln -s v1 1/current; ln -s v2 2/current
        ln -s /dev/null 1/log; ln -s /dev/stdout 2/log; ln -s store 2/state; ln -s store 2/data";
    let cluster = from_first_image(
        script,
        "--copy seed:/data",
        "mkdir /v1/__pycache__; echo mine | tee /var/run/it /state/it /data/it",
    );
    cluster.refused("update app --allow-restart --image image2", "/state: it leads to /state/it");
    let kept = "--keep /state --keep /run --keep /data --keep /store/it";
    cluster.ok(&format!("update app --allow-restart --image image2 --release / {kept}"));
    let look = || in_image(&cluster, "cat /var/run/it /state/it /data/it; readlink /current; readlink /log");
    assert_eq!(look(), "mine mine mine v2 /dev/stdout");
    cluster.ok("update app --allow-restart --undo");
    assert_eq!(look(), "mine mine mine v1 /dev/null");
}

#[test]
fn a_seed_does_not_take_the_place_of_a_link_that_has_gone_with_its_folder() {
    let script = "mkdir -p 1/srv 1/store 2/store 2/next/data; ln -s ../store 1/srv/data
        ln -s next 2/srv; echo seed > 2/next/data/db";
    let cluster = from_first_image(script, "", "echo mine > /srv/data/db");
    cluster.refused("update app --allow-restart --image image2", "/srv/data: it leads to /store/db");
    assert_eq!(in_image(&cluster, "cat /store/db /srv/data/db"), "mine mine");
}

/// A command that prints what passes for Java's class-data archive of a jar.
fn class_data(jar: &str) -> String {
    format!("(printf '\\250\\253\\013\\360\\0%s' {jar}; head -c 100000 /dev/zero)")
}

#[test]
fn a_jar_gets_a_new_time_beside_another_jars_archive() {
    let cluster = between_images(
        &format!(
            "for it in 1 2; do echo $it > $it/app.jar; done; {} > 2/other.jsa",
            class_data("other-app.jar")
        ),
        "",
        "",
    );
    assert_ne!(in_image(&cluster, "stat -c %Y /app.jar"), "1000");
}

#[test]
fn an_update_keeps_the_links_that_every_service_has() {
    let script = "mkdir -p 1/dev 2/var/run/app; ln -s /proc/self/fd 1/dev/fd; echo new > 2/var/run/app/it";
    let cluster = between_images(script, "", "");
    assert_eq!(in_image(&cluster, "readlink /dev/fd; cat /var/run/app/it"), "/proc/self/fd new");
    cluster.ok("update app --allow-restart --undo");
    assert_eq!(in_image(&cluster, "readlink /var/run"), "../run");
}

#[test]
fn each_version_of_a_file_has_a_time_of_its_own_though_its_images_give_all_the_same() {
    let cluster = between_images("for it in 1 2; do echo $it > $it/code; echo same > $it/same; done", "", "");
    let time = |path| in_image(&cluster, &format!("stat -c %Y {path}")).parse::<u64>().unwrap();
    let second = time("/code");
    cluster.ok("update app --allow-restart --undo");
    let third = time("/code");
    assert!(1000 < second && second < third, "{second}, {third}");
    assert_eq!(time("/same"), 1000);
}

#[test]
fn a_jar_keeps_its_time_beside_its_archive_and_pythons_source_never_gets_an_earlier_versions() {
    let cluster = three_nodes();
    let script = "for it in 1 2 3; do
            mkdir $it; echo $it | tee $it/a.py $it/a.jar; touch -d @1000 $it/*
        done; touch -d @2000 2/a.py";
    prepare(&cluster, &format!("{script}; {} > 3/app.cds", class_data("/app/a.jar")));
    cluster.ok("run app --copy 1:/app -- sleep 600");
    cluster.ok("update app --allow-restart --copy 2:/app");
    let time = |name| cluster.ok(&format!("exec app -- stat -c %Y /app/{name}"));
    assert_ne!(time("a.jar"), "1000\n");
    cluster.ok("update app --allow-restart --copy 3:/app");
    assert_eq!(["a.jar", "a.py"].map(|name| time(name) == "1000\n"), [true, false]);

    // The same jar, built again.
    prepare(&cluster, "touch -d @3000 3/a.jar; echo again >> 3/app.cds");
    cluster.ok("update app --allow-restart --copy 3:/app");
    assert_eq!(time("a.jar"), "3000\n");
    prepare(&cluster, "touch -d @4000 3/a.jar; echo again >> 3/a.py");
    cluster.ok("update app --allow-restart --copy 3:/app");
    assert_eq!(time("a.jar"), "3000\n");

    // Another jar, with the time of one before the last.
    prepare(&cluster, "echo 4 > 3/a.jar; touch -d @1000 3/a.jar");
    cluster.ok("update app --allow-restart --copy 3:/app");
    assert_ne!(time("a.jar"), "1000\n");
}

#[test]
fn a_program_that_restarts_with_a_higher_memory_limit_has_that_from_its_start() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    cluster.ok("exec app -- sh -c 'head -c 40M /dev/zero > /dev/shm/large'");
    cluster.refused("update app --allow-restart --memory 32M -e A=1", "--undo");
    cluster.ok("update app --allow-restart --undo");
}

#[test]
fn undo_takes_back_a_new_reserve_and_nothing_before_it() {
    let cluster = three_nodes();
    cluster.ok("run app --reserve 50M -- sleep 600");
    cluster.ok("update app --allow-restart -- sleep 601");
    let service = || cluster.fleet().services.into_values().next().unwrap();
    let before = service();
    cluster.ok("update app --reserve 100M");
    assert_eq!(cluster.ok("update app --allow-restart --undo"), "app is updated\n");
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

/// Lowers the limit of a service far below what its replicas have stored, and then cuts their power.
fn shrunk() -> TestCluster {
    let cluster = three_nodes();
    cluster.ok("run app --memory 3G -- sleep 600");
    let fill = "import mmap, os, time; heap = mmap.mmap(-1, 2400 << 20, mmap.MAP_PRIVATE); \
                heap[::4096] = bytes([1]) * (600 << 10); open('/tmp/note', 'w').write('noted'); time.sleep(600)";
    let mut hog = cluster.command(&format!("exec app -- python3 -S -c \"{fill}\"")).spawn().unwrap();
    await_note(&cluster);
    cluster.await_state("app", State::Protected);
    // A checkpoint after the stop would leave nothing large to load. One that must open a pipe never ends.
    let pipes = cluster.status("app").members.map(|node| {
        let folder = Folder(cluster.lab.disk(machine(node)));
        let pipe = folder.replica(folder.services().unwrap()[0]).join("store/checkpoint.spare");
        await_value(|| rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o666.into()), Result::is_ok).unwrap();
        rustix::fs::chmod(&pipe, 0o666.into()).unwrap();
        pipe
    });
    for command in ["stop app", "update app --memory 32M", "start app", "dev fault kill nodes"] {
        cluster.ok(command);
    }
    pipes.iter().for_each(|pipe| fs::remove_file(pipe).unwrap());
    hog.kill().and_then(|()| hog.wait()).unwrap();
    cluster
}

#[test]
fn a_service_whose_memory_limit_was_lowered_still_loads_what_it_had_stored() {
    let cluster = shrunk();
    cluster.ok("dev fault restart nodes");
    cluster.await_state("app", State::Protected);
    await_note(&cluster);
}

#[test]
fn a_service_that_is_too_large_to_load_says_so_and_takes_a_higher_limit() {
    let cluster = shrunk();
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
    let argument = |name| cluster.ok(&format!("exec {name} -- sh -c 'cat {COMMAND_LINE}'"));
    write(["sleep 600"; 4]);
    cluster.ok("apply --allow-restart -f fleet");
    write(["sleep 601", "sleep 600", "false", "sleep 601"]);
    cluster.refused(
        "apply --allow-restart --parallel 1 --healthy-for 0 -f fleet",
        "1 of 3 updated, and none started. fleet, line 3: s2 exited",
    );
    assert!(argument("s0").contains("601") && argument("s3").contains("600"));
    write(["sleep 601", "sleep 600", "sleep 601", "sleep 601"]);
    assert_eq!(
        cluster.ok("apply --allow-restart --healthy-for 0 -f fleet"),
        "0 started, 2 updated, 2 unchanged\n"
    );
}

#[test]
fn an_apply_that_has_failed_takes_down_no_more_when_it_is_run_again() {
    let cluster = three_nodes();
    let write =
        |command| fs::write(cluster.scratch("fleet"), format!("a -- {command}\nb -- {command}\n")).unwrap();
    write("sleep 600");
    cluster.ok("apply --allow-restart -f fleet");
    write("false");
    for _ in 0..2 {
        cluster.refused("apply --allow-restart -f fleet", "a exited with status 1. Its update is undone");
    }
    assert!(cluster.ok(&format!("exec a -- sh -c 'cat {COMMAND_LINE}'")).contains("600"));
    assert_eq!(cluster.ok("logs b"), "");
    write("sleep 601");
    assert_eq!(
        cluster.ok("apply --allow-restart --healthy-for 0 -f fleet"),
        "0 started, 2 updated, 0 unchanged\n"
    );

    fs::write(cluster.scratch("fleet"), "a -- false 1\nb -- false 2\n").unwrap();
    cluster.refused("update a --allow-restart -- false 1", "a exited");
    // Until etcd has heard of that, the update passes for unfinished, and `apply` stops there.
    let has_exited = |it: &ProgramState| matches!(it, ProgramState::Exited(_));
    await_value(
        || cluster.fleet(),
        |fleet| fleet.services.values().any(|it| has_exited(fleet.health(it).program())),
    );
    cluster.refused("apply --allow-restart -f fleet", "a has failed since");
    cluster.ok("exec b -- true");
    cluster.ok("stop a");
    cluster.refused("apply --allow-restart -f fleet", "b exited");
}

#[test]
fn an_apply_that_was_cut_short_in_its_first_services_grace_takes_down_no_more_when_it_is_run_again() {
    let cluster = three_nodes();
    let write =
        |command| fs::write(cluster.scratch("fleet"), format!("a -- {command}\nb -- {command}\n")).unwrap();
    write("sh -c 'trap \"echo told\" TERM; echo up; while sleep 0.1; do :; done'");
    cluster.ok("apply --allow-restart -f fleet");
    await_value(|| cluster.ok("logs a"), |it| it.contains("up\n"));
    write("false");
    let mut first = cluster.command("apply --allow-restart --grace 5 -f fleet").spawn().unwrap();
    await_value(|| cluster.ok("logs a"), |it| it.contains("told\n"));
    first.kill().and_then(|()| first.wait()).unwrap();
    cluster.refused("apply --allow-restart --grace 5 -f fleet", "a has failed since");
    cluster.ok("exec b -- true");
}

#[test]
fn an_apply_whose_first_service_keeps_being_restarted_takes_down_no_more_when_it_is_run_again() {
    let cluster = three_nodes();
    let write = |command| {
        let lines = ["a", "b"].map(|name| format!("{name} --restart on-failure -- {command}\n"));
        fs::write(cluster.scratch("fleet"), lines.concat()).unwrap();
    };
    write("sleep 600");
    cluster.ok("apply --allow-restart -f fleet");
    write("false");
    cluster.refused("apply --allow-restart -f fleet", "line 1");
    cluster.command("update a --allow-restart -- false").output().unwrap();
    await_value(|| cluster.status("a").restarts, |restarts| *restarts > 0);
    cluster.refused("apply --allow-restart -f fleet", "a has failed since");
}

#[test]
fn a_memory_limit_is_not_lowered_while_nobody_can_say_what_is_used() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    cluster.ok("dev fault kill nodes");
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 0);
    cluster.refused("update app --memory 32M", "fits in less memory");
}

#[test]
fn a_tablespace_that_has_never_run_is_updated() {
    let cluster = three_nodes();
    prepare(
        &cluster,
        "for v in 1 2; do mkdir -p $v/PG_15_202209061; echo $v > $v/PG_15_202209061/table; done",
    );
    cluster.ok("run app --copy 1:/app -- sleep 600");
    cluster.ok("update app --allow-restart --copy 2:/app");
    assert_eq!(cluster.ok("exec app -- cat /app/PG_15_202209061/table"), "2\n");
}

#[test]
fn an_update_leaves_all_files_of_a_database_that_is_in_use() {
    let cluster = three_nodes();
    prepare(
        &cluster,
        "for v in 1 2; do
             mkdir -p $v/pg/global $v/pg/base $v/PG_15_202209061 $v/PG_dump_2026
             for f in PG_15_202209061/table PG_dump_2026/sql code logged.db written.db read.db pg/global/pg_control pg/base/table pg/hba.conf; do echo $v > $v/$f; done
             echo \"#!/$v\" > $v/server
         done
         mkdir 1/pg/gone 2/pg/new 2/PG_16_202307071; echo 1 > 1/pg/gone/table
         echo 2 | tee 2/written.db-wal 2/pg/new/table 2/PG_16_202307071/table",
    );
    let write =
        |options: &str| fs::write(cluster.scratch("fleet"), format!("app {options} -- sleep 600")).unwrap();
    let files = || cluster.ok("exec app -- sh -c 'cd /app; echo $(grep -r . | LC_ALL=C sort)'");
    write("--copy 1:/app --copy 1/code:/var/tmp/code --copy 2/pg/new:/tmp");
    cluster.ok("apply --allow-restart -f fleet");
    cluster.ok("exec app -- sh -c 'cd /app; touch read.db-wal; echo own | tee server.wal logged.db-wal written.db pg/global/pg_control'");
    let before = files();
    write("--copy 2:/app");
    for path in [
        "PG_15_202209061/table",
        "logged.db",
        "written.db-wal",
        "pg/base/table",
        "pg/gone/table",
        "pg/new/table",
    ] {
        cluster.refused("apply --allow-restart -f fleet", &format!("/app/{path}: it would change"));
    }
    assert_eq!(files(), before);
    let keep = ["PG_15_202209061", "logged.db", "written.db", "written.db-wal", "pg"]
        .map(|it| format!("--keep /app/{it}"));
    let apply = format!("apply --allow-restart --healthy-for 0 -f fleet --overwrite /app {}", keep.join(" "));
    cluster.ok(&format!("{apply} --overwrite /app/pg/hba.conf --release /tmp --release /var/tmp"));
    let spaces = "PG_15_202209061/table:1 PG_16_202307071/table:2";
    let kept = "logged.db-wal:own logged.db:1 pg/base/table:1 pg/global/pg_control:own pg/gone/table:1";
    assert_eq!(
        files(),
        format!(
            "{spaces} PG_dump_2026/sql:2 code:2 {kept} pg/hba.conf:2 read.db:2 server.wal:own server:#!/2 written.db:own\n"
        )
    );
    cluster.ok("exec app -- touch /tmp/file /var/tmp/file");
    write("");
    cluster.refused("apply --allow-restart -f fleet --keep none", "/app/pg/hba.conf");
    cluster.ok(&format!("{apply} --keep /app/PG_16_202307071"));
    assert_eq!(files(), format!("{spaces} {kept} pg/hba.conf:2 server.wal:own written.db:own\n"));
}

#[test]
fn an_update_leaves_a_database_of_an_unknown_kind_whole() {
    let cluster = three_nodes();
    prepare(&cluster, "for v in 1 2; do mkdir $v; echo $v | tee $v/table $v/changes; done");
    cluster.ok("run app --copy 1:/data -- sleep 600");
    cluster.ok("exec app -- sh -c 'echo own >> /data/changes'");
    cluster.refused(
        "update app --allow-restart --copy 2:/data --keep /data/changes",
        "/data/table: it would change",
    );
    assert_eq!(cluster.ok("exec app -- cat /data/changes /data/table"), "1\nown\n1\n");
}

#[test]
fn a_recovery_gives_up_the_updates_that_its_copy_has_missed() {
    let cluster = three_nodes();
    for version in ["1", "2"] {
        fs::write(cluster.scratch(version), version).unwrap();
    }
    cluster.ok("run app --copy 1:/version -- sh -c 'echo begun; exec sleep 600'");
    cluster.ok("restart app");
    let starts = || cluster.ok("logs app").matches("begun").count();
    let status = cluster.await_state("app", State::Protected);
    let (survivor, lost) = (status.backups[0], [status.primary.unwrap(), status.backups[1]]);
    cluster.ok(&format!("dev fault kill {survivor}"));
    cluster.ok("update app --allow-restart --copy 2:/version");
    cluster.ok("update app --allow-restart -e MISSED=yes --label tier=gold");
    cluster.ok("dev fault kill nodes");
    cluster.ok(&format!("dev fault wipe {} {}", lost[0], lost[1]));
    cluster.ok("dev fault restart nodes");
    cluster.await_state("app", State::Holding);
    let recover = || cluster.command("recover app --accept-loss").output().unwrap();
    let said = await_value(recover, |it| it.status.success()).stdout;
    assert!(String::from_utf8_lossy(&said).contains("given up"));
    cluster.await_state("app", State::Protected);

    let spec = cluster.ok("spec app");
    assert!(spec.contains("tier=gold") && !spec.contains("MISSED"), "{spec}");
    cluster.ok("update app --memory 5G");
    cluster.refused("update app --copy 2:/version", "--allow-restart");
    assert_eq!((starts(), cluster.ok("exec app -- cat /version").as_str()), (2, "1"));
    cluster.ok("restart app");
    await_value(starts, |it| *it == 3);
    cluster.ok("update app --allow-restart --copy 2:/version");
    assert_eq!(cluster.ok("exec app -- cat /version"), "2");
}
