//! Secrets and copies that change under a running program.

use std::fs;

use super::{three_nodes, through_a_failover};
use crate::harness::{TestCluster, await_value};
use crate::moves::prepare;

/// Says what its files have at its start, and at each signal. It has written a file, so the rule of updates applies.
const SERVER: &str = "
import signal
def show(): print('has', open('/etc/app/key').read(), open('/etc/app/conf').read(), flush=True)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
open('/tmp/data', 'w').close()
while True: show(); signal.sigwait([signal.SIGHUP])
";
const SAID: [&str; 5] = ["sesame1 c1", "sesame2 c1", "sesame2 c2", "sesame2 c1", "sesame3 c1"];

fn write(cluster: &TestCluster, name: &str, text: &str) {
    fs::write(cluster.scratch(name), text).unwrap();
}

/// Waits until the program has said just this, and so has been neither restarted nor told twice.
#[track_caller]
fn assert_has_had(cluster: &TestCluster, name: &str, expected: &[&str]) {
    let said = || {
        Vec::from_iter(
            cluster
                .ok(&format!("logs {name}"))
                .lines()
                .filter_map(|it| Some(it.strip_prefix("has ")?.to_owned())),
        )
    };
    assert_eq!(await_value(said, |said| said.len() >= expected.len()), expected);
    assert_eq!(cluster.ok(&format!("exec {name} -- cat /proc/2/comm")), "python3\n");
}

#[test]
fn a_secret_and_a_copy_change_with_one_signal_and_no_restart_and_only_where_the_rule_lets_them() {
    let cluster = three_nodes();
    for (name, text) in [("server", SERVER), ("conf", "c1"), ("key", "sesame1")] {
        write(&cluster, name, text);
    }
    let line = "web --secret tls:/etc/app/key --copy conf:/etc/app/conf --copy server:/server --reload HUP -- /usr/bin/python3 /server";
    cluster.refused(&format!("run {line}"), "there is no secret tls");
    cluster.ok("secret set tls key");
    cluster.ok(&format!("run {line}"));
    assert_has_had(&cluster, "web", &SAID[..1]);

    write(&cluster, "key", "sesame2");
    through_a_failover(&cluster, "web", "secret set tls key --healthy-for 1ms");
    assert_has_had(&cluster, "web", &SAID[..2]);
    write(&cluster, "fleet", &cluster.ok("spec"));
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 unchanged\n");
    for command in ["spec --show-env", "secret ls --json", "status web --json", "events"] {
        assert!(!cluster.ok(command).contains("sesame"), "{command}");
    }
    cluster.refused("secret rm tls", "is used by web");

    write(&cluster, "conf", "c2");
    cluster.refused("apply -f fleet", "add --reload-path /etc/app/conf\n");
    write(&cluster, "fleet", &line.replace("--reload HUP", "--reload HUP --reload-path /etc/app/conf"));
    cluster.ok("apply -f fleet --healthy-for 1ms");
    assert_has_had(&cluster, "web", &SAID[..3]);
    cluster.ok("update web --undo");
    assert_has_had(&cluster, "web", &SAID[..4]);
    cluster.refused("update web --undo", "has been undone already");
    cluster
        .refused("update web --copy conf:/etc/app/conf --copy conf:/server", "add --reload-path /server\n");
    cluster.refused("update web --copy conf:/etc/app/conf --reload USR1", "does not handle SIGUSR1");
    cluster.ok("exec web -- sh -c 'printf own > /etc/app/key'");
    write(&cluster, "key", "sesame3");
    cluster.refused("secret set tls key", "the program has written it");
    cluster.ok("secret set tls key --overwrite /etc/app/key --healthy-for 1ms");
    assert_has_had(&cluster, "web", &SAID);
}

/// Runs a Python program, and returns once it has said `up`.
fn run_python(cluster: &TestCluster, name: &str, options: &str, program: &str) {
    write(cluster, name, program);
    cluster.ok(&format!("run {name} {options} --copy {name}:/server -- /usr/bin/python3 /server"));
    await_value(|| cluster.ok(&format!("logs {name}")), |log| log.contains("up\n"));
}

fn read(cluster: &TestCluster, place: &str) -> String {
    cluster.ok(&format!("cp {place} found"));
    fs::read_to_string(cluster.scratch("found")).unwrap()
}

#[test]
fn a_reload_takes_no_file_that_is_being_written_and_sends_no_signal_that_a_thread_would_die_of() {
    let cluster = three_nodes();
    prepare(&cluster, "for v in 1 2; do mkdir $v; echo $v | tee $v/conf $v/open $v/mapped; done");
    let program = "
import ctypes, os, signal as s, threading, time
s.signal(s.SIGHUP, lambda *_: 0)
book, fd = open('/app/open', 'a'), os.open('/app/mapped', os.O_RDWR)
ctypes.CDLL(None).mmap(0, 1, 3, 1, fd, 0); os.close(fd)
s.pthread_sigmask(s.SIG_SETMASK, s.valid_signals())
threading.Thread(target=time.sleep, args=[600]).start()
s.pthread_sigmask(s.SIG_SETMASK, [])
print('up', flush=True); time.sleep(600)";
    run_python(&cluster, "app", "--copy 1:/app --reload HUP --reload-path /app/conf", program);
    for path in ["/app/open", "/app/mapped"] {
        let copy = format!("--copy 2/conf:{path} --reload-path {path} --overwrite {path}");
        cluster.refused(
            &format!("update app --allow-restart {copy}"),
            &format!("{path}: it is open for writing"),
        );
    }
    let copy = "--copy 2/conf:/app/conf --reload USR1";
    cluster.refused(&format!("update app {copy}"), "does not handle SIGUSR1");
    // It has blocked every signal, as a shell does while it starts a child.
    let program = "import signal as s, time; s.pthread_sigmask(0, s.valid_signals()); print('up', flush=True); time.sleep(600)";
    run_python(&cluster, "shell", "--copy 1:/app --reload-path /app", program);
    write(
        &cluster,
        "fleet",
        &cluster.ok("spec shell").replace("--reload-path", "--reload USR1 --reload-path"),
    );
    write(&cluster, "1/conf", "3");
    cluster.refused("apply -f fleet --dry-run", "does not handle SIGUSR1");
    assert!(cluster.fleet().services.values().all(|it| it.intent.revision == 0));

    let update = "update app --allow-restart --copy 2/open:/app/open --overwrite /app/open";
    assert_eq!(cluster.ok(update), "app is updated and restarted\n");
}

/// It ends over a wrong key, at its start or at a signal. It handles that only once it has read a good one.
const FUSSY: &str = "
import signal, time
def read(*_): open('/run/key').read() == 'wrong' and exit('bad key')
time.sleep(0.2); read(); signal.signal(signal.SIGHUP, read)
print('up', flush=True); time.sleep(600)";

#[test]
fn a_reload_that_ends_its_program_fails_and_its_undo_starts_that_again() {
    let cluster = three_nodes();
    prepare(&cluster, "printf good > good; printf wrong > wrong");
    for (name, policy) in [("ends", "never"), ("loops", "always")] {
        let options = format!("--restart {policy} --copy good:/run/key --reload-path /run/key --reload HUP");
        run_python(&cluster, name, &options, FUSSY);
        cluster.refused(&format!("update {name} --copy wrong:/run/key"), "bad key");
        assert_eq!(
            cluster.ok(&format!("update {name} --undo")),
            format!("{name} is updated and restarted\n")
        );
        await_value(|| cluster.ok(&format!("logs {name}")), |log| log.matches("up\n").count() == 2);
    }
}

#[test]
fn a_wrong_secret_stops_at_its_canary_though_all_are_unhealthy_and_never_comes_back() {
    let cluster = three_nodes();
    prepare(&cluster, "printf good > good; printf wrong > wrong; printf other > other");
    cluster.ok("secret set key good");
    let check = "--health-cmd false --health-interval 500ms --health-start-period 1s --health-retries 1";
    let options = format!("{check} --restart always --secret key:/run/key --reload HUP");
    let are_unhealthy = || {
        let fleet = cluster.fleet();
        let healths = ["a", "b"].map(|it| fleet.health(fleet.service_named(it.parse().unwrap()).unwrap()));
        healths.iter().all(|it| matches!(it.condition(), model::Condition::Unhealthy(_)) && !it.is_excused())
    };
    ["a", "b"].into_iter().for_each(|name| run_python(&cluster, name, &options, FUSSY));
    await_value(are_unhealthy, |all| *all);
    cluster.refused("secret set key wrong --healthy-for 10m", "Its update is undone");
    assert!(!cluster.ok("logs b").contains("new files"));
    await_value(|| cluster.ok("logs a"), |log| log.matches("up\n").count() == 2);

    cluster.refused("update a --undo --allow-restart", "has been undone already");
    write(&cluster, "fleet", &(cluster.ok("spec") + "new --health none --secret key:/run/key -- sleep 600"));
    assert_eq!(cluster.ok("apply -f fleet"), "1 started, 2 unchanged\n");
    assert_eq!(["a", "b", "new"].map(|it| read(&cluster, &format!("{it}:/run/key"))), ["good"; 3]);

    // One that ends no program goes to all, and an undo of it outlasts `apply`.
    await_value(are_unhealthy, |all| *all);
    cluster.ok("secret set key other --healthy-for 0");
    cluster.ok("update b --undo");
    cluster.ok("apply -f fleet --healthy-for 0");
    assert_eq!(["a", "b"].map(|it| read(&cluster, &format!("{it}:/run/key"))), ["other", "good"]);
}

#[test]
fn a_secret_follows_its_path_when_a_link_moves_and_a_refused_update_leaves_no_trace() {
    let cluster = three_nodes();
    let script = "for v in 1 2; do mkdir -p $v/v$v; ln -s v$v $v/now; echo sample > $v/v$v/key; echo $v > $v/dump; done
        printf real > real; printf renewed > renewed";
    prepare(&cluster, script);
    cluster.ok("secret set key real");
    let server =
        "sh -c 'trap \"[ -z $SAVES ] || echo saved > /app/dump; exit\" TERM; echo up; sleep 600 & wait'";
    cluster.ok(&format!("run app --copy 1:/app --release /app --secret key:/app/now/key -- {server}"));
    cluster.ok("update app --allow-restart --copy 2:/app");
    assert_eq!(cluster.ok("exec app -- sh -c 'stat -c %a /app/now/key; cat /app/now/key'"), "600\nreal");
    write(&cluster, "fleet", &cluster.ok("spec"));
    for key in ["1/dump", "renewed"] {
        cluster.ok(&format!("secret set key {key} --healthy-for 0"));
    }
    assert!(fs::read_to_string(cluster.scratch("fleet")).unwrap().contains("--files"));
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 unchanged\n");
    assert_eq!(read(&cluster, "app:/app/now/key"), "renewed");
    assert!(cluster.ok("spec").contains("--secret key:/app/now/key"));

    // No line is carried out unless all are accepted.
    let (line, before) = (cluster.ok("spec").replace(" -- ", " -e SAVES=1 -- "), cluster.ok("logs app"));
    let address = cluster.status("app").address;
    cluster.ok("run other -- sleep 600");
    for (slip, cause) in [
        (format!("new --address {address} -- sleep 600"), "line 2: new"),
        ("other --replicas 5 -- sleep 600".to_owned(), "line 2: nothing is changed"),
    ] {
        write(&cluster, "fleet", &format!("{line}{slip}"));
        for how in ["--dry-run", "--allow-restart"] {
            cluster.refused(&format!("apply -f fleet {how}"), cause);
        }
    }
    cluster.refused("restart app absent", "nothing is changed");
    assert_eq!(cluster.ok("logs app"), before);

    cluster.ok("update app --allow-restart -e SAVES=1");
    await_value(|| cluster.ok("logs app"), |log| log.matches("up\n").count() == 3);
    cluster.refused("update app --allow-restart --copy 1/dump:/app/dump", "wrote as it stopped");
    cluster.ok("update app --allow-restart --undo");
    assert!(!cluster.ok("spec app").contains("SAVES="));

    cluster.ok("exec app -- ln -sfn v1 /app/now");
    cluster.refused("secret set key real", "its path leads to /app/v1/key");
}
