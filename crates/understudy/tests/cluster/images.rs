//! Images in a cluster. `tests/sandbox/images.rs` has how they are read.

use std::fs;

use lab::dev::Layout;

use crate::harness::TestCluster;
use crate::moves::prepare;

/// Makes the layouts `one` and `two`. Each has its name in a file with two names, of which one is not UTF-8.
fn cluster_with_images() -> TestCluster {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let build = r#"mkdir -p root/bin root/etc root/app; cp /bin/busybox root/bin; ln root/bin/busybox root/bin/sh
        echo app:x:7:7::/home/app: > root/etc/passwd; echo keys:x:8:app > root/etc/group
        echo 'trap "echo told to quit; exit" QUIT; while busybox sleep 0.1; do :; done' > root/bin/serve
        touch root/app/word; chmod 666 root/app/word; ln root/app/word "root/app/$(printf 'caf\351')"
        for name in one two; do
            echo $name > root/app/word
            $PROGRAMS/make-image root '{"os": "linux", "architecture": "amd64",
                "config": {"Cmd": ["sh", "/bin/serve"], "User": "app", "StopSignal": "SIGQUIT"}}' $name
        done"#;
    prepare(&cluster, build);
    cluster
}

#[test]
fn links_names_the_account_and_the_stop_signal_hold_through_an_update() {
    let cluster = cluster_with_images();
    cluster.ok("run app --image ./one");
    cluster.ok("update app --allow-restart --image ./two");
    assert!(cluster.ok("logs app").contains("told to quit"));
    let script = "busybox cat /app/*; echo $HOME $(busybox id -G) > /app/word; busybox cat /app/caf?";
    assert_eq!(cluster.ok(&format!("exec app -- sh -c '{script}'")).trim(), "two\ntwo\n/home/app 7 8");
}

#[test]
fn names_are_one_file_only_while_the_image_says_so_and_an_account_follows_the_image() {
    let cluster = cluster_with_images();
    let build = r#"cp root/app/word copy; cp --remove-destination copy root/app/word
        echo app:x:7:7::/srv: > root/etc/passwd
        $PROGRAMS/make-image root '{"os": "linux", "architecture": "amd64"}' apart"#;
    prepare(&cluster, build);
    let look = || cluster.ok("exec app -- sh -c 'echo -n $(busybox stat -c %h /app/word) $HOME'");
    cluster.ok("run app --image ./two --user app -- busybox sleep 600");
    cluster.ok("update app --allow-restart --image ./apart");
    assert_eq!(look(), "1 /srv");
    cluster.ok("update app --allow-restart --image ./two");
    assert_eq!(look(), "2 /home/app");
    cluster.ok("cp copy app:/app/word");
    cluster.ok("restart app");
    assert_eq!(look(), "1 /home/app");
}

#[test]
fn apply_reads_an_image_once_for_all_its_lines() {
    let cluster = cluster_with_images();
    // A pipe can be read only once.
    let lines =
        ["a --env DEPOT=1 --image /dev/stdin", "b --image ./two", "c --env DEPOT=2 --image /dev/stdin"];
    fs::write(cluster.scratch("fleet"), lines.join("\n")).unwrap();
    let (program, home) = (crate::harness::UNDERSTUDY, cluster.lab.home().path().display());
    prepare(&cluster, &format!("tar -C one -c . | UNDERSTUDY_HOME={home} {program} apply -f fleet"));
    assert_eq!(cluster.ok("exec c -- busybox cat /app/word").trim(), "one");
}
