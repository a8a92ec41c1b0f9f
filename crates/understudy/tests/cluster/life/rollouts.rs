//! Changing many services: canaries, undoing, labels and `spec`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use super::health::{AILING, cluster_with, count};
use crate::harness::{TestCluster, await_value};
use crate::moves::prepare;
use crate::operating::Companion;

fn lines(options: &str) -> String {
    ["a", "b", "c"].map(|name| format!("{name} --label site=west {options} {AILING} threads\n")).concat()
}

/// Returns once it watches its canary. The lines are the rest of what it says.
pub fn begin(cluster: &TestCluster, command: &str) -> (Companion, impl Iterator<Item = String> + use<>) {
    let mut rollout = Companion(cluster.command(command).stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(rollout.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let first = said.next().unwrap();
    assert!(first.starts_with("waiting until a has been healthy"), "{first}");
    (rollout, said)
}

#[test]
fn a_bad_change_reaches_only_the_canary_which_keeps_what_it_has_told_clients() {
    let cluster = cluster_with(&lines(""));
    let [_, others @ ..] = ["a", "b", "c"].map(|name| cluster.connect(name, 7));
    let before = cluster.ok("spec");
    let update = "update -l site=west --allow-restart --healthy-for 10m";
    cluster.refused(
        &format!("{update} -e PORT=8 --healthy-within 1s"),
        "port 7 again, after 1s. Its update is undone",
    );
    assert_eq!(cluster.ok("spec"), before);

    let options =
        "-e NEW=1 --health-cmd 'test ! -e /tmp/ill' --health-interval 200ms --health-start-period 5m";
    fs::write(cluster.scratch("fleet"), lines(options)).unwrap();
    let apply = "apply -f fleet --allow-restart --healthy-for 10m";
    let fall_ill = || {
        await_value(|| cluster.status("a").health.to_string(), |health| health == "healthy");
        let client = cluster.connect("a", 7);
        assert_eq!(count(&client), 1);
        cluster.ok("exec a -- touch /tmp/ill");
        client
    };
    let (mut rollout, said) = begin(&cluster, &format!("{apply} --undo-on-failure"));
    fall_ill();
    let said = String::from_iter(said);
    assert!(said.contains("a fails its check") && !rollout.0.wait().unwrap().success(), "{said}");
    assert_eq!(cluster.ok("spec"), before);

    // The second is interrupted, and the command that follows it watches its canary.
    for (interruptions, verdict) in [(0, "is left running"), (1, "a has failed since its update")] {
        cluster.ok("exec a -- rm /tmp/ill");
        (0..interruptions).for_each(|_| drop(begin(&cluster, apply)));
        let (_rollout, said) = begin(&cluster, apply);
        let (client, said) = (fall_ill(), String::from_iter(said));
        assert!(said.contains(verdict), "{said}");
        cluster.refused(apply, "a has failed since its update");
        assert_eq!(count(&client), 2);
        cluster.ok("update a --allow-restart --undo");
    }
    assert_eq!(others.each_ref().map(count), [1, 1]);
    cluster.ok("update c --label site=");
    for command in ["stop", "start", "restart", "update --label a=b", "status", "spec", "top"] {
        cluster.refused(&format!("{command} -l site="), "its value is empty");
    }
    assert_eq!(cluster.ok("restart -l '!site'"), "c is restarted\n");
    cluster.refused("restart -l site=east", "no service has site=east");
}

#[test]
fn what_spec_prints_changes_nothing_even_once_the_files_are_gone() {
    let cluster = super::three_nodes();
    let config = r#"{"os":"linux","architecture":"amd64","config":{"Entrypoint":["/busybox"],"Cmd":["sleep","600"],
        "Env":["A=1","B=2"],"Healthcheck":{"Test":["CMD-SHELL","/busybox false"],"Interval":100000000}}}"#;
    let make_image = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/programs/make-image");
    prepare(
        &cluster,
        &format!("echo 1 > note; mkdir root; cp /bin/busybox root; {make_image} root '{config}' image"),
    );
    let fleet = r#"
        boxed --image image --user 5 -e A=1 -e C=3 --copy note:/tmp/
        ["odd", "--label=site=Nörth Yard", "--env=-A=it's", "--", "sh", "-c", "true\nexec sleep 600"]
        full --epoch 2ms500us --durability memory --restart always --connect-to 192.0.2.0/24:5,any:443 --reserve 1.5M \
            --cpus 0.5 --memory 1000000001 --disk 2G --no-patching --stop-signal INT --pid-file /tmp/pid -u nobody \
            --hostname Old.Box --mac-address 02:00:00:00:00:07 --sysctl net.core.somaxconn=9 -w /tmp --copy note \
            --health 'tcp:7,send=a,b\n' --health-interval 3 --health-start-period 1h --on-unhealthy restart -- sleep 600"#;
    fs::write(cluster.scratch("fleet"), fleet).unwrap();
    cluster.ok("apply -f fleet");
    await_value(|| cluster.ok("status boxed"), |status| status.contains("the command exited with status 1"));
    let print_and_apply = || {
        let printed = cluster.ok("spec");
        fs::write(cluster.scratch("printed"), &printed).unwrap();
        assert_eq!(cluster.ok("apply -f printed"), "0 started, 3 unchanged\n", "{printed}");
        printed.matches("--files").count()
    };
    assert_eq!(print_and_apply(), 0);
    prepare(&cluster, "echo 2 > note; rm -r image");
    assert_eq!(print_and_apply(), 2);

    cluster.ok("update boxed --allow-restart --copy note:/tmp/ --health none");
    fs::write(
        cluster.scratch("printed"),
        fs::read_to_string(cluster.scratch("printed")).unwrap().replace("boxed", "boxed --health none"),
    )
    .unwrap();
    cluster.ok("apply -f printed --allow-restart --healthy-for 0");
    assert_eq!(cluster.ok("exec boxed -- /busybox cat /tmp/note"), "1\n");
}
