//! A whole machine moves in by the manual's page, and out again.

use std::fs;
use std::process::Command;

use control::health::State;

use super::{three_nodes, with_a_failover};
use crate::harness::{TestCluster, assert_went_well, await_value};

const PAGE: &str = include_str!("../../../../../docs/start/moving-in.md");

/// Its server tells what its data has, and only its stop script saves.
const MACHINE: &str = r#"
    mkdir -p old/bin old/etc/init.d old/etc/crontabs old/run old/var/log old/var/lib data
    cp /bin/busybox old/bin
    for name in sh ls rm cat cut crond syslogd logger nc start-stop-daemon; do ln -s busybox old/bin/$name; done
    printf 'root:x:0:0::/:/bin/sh\ndispatch:x:120:120::/:/bin/sh\n' > old/etc/passwd
    echo 'dispatch:x:120:' > old/etc/group
    echo '0 3 * * * logger night' > old/etc/crontabs/root
    script() {
        printf '#!/bin/sh\nit="-p /run/%s.pid"\ncase $1 in\nstart) start-stop-daemon -Sbm $it %s;;\n' $1 "$2" > old/etc/init.d/$1
        printf 'stop) %s; start-stop-daemon -K $it;;\nesac\n' "$3" >> old/etc/init.d/$1
        chmod +x old/etc/init.d/$1
    }
    script rsyslog '-a /bin/syslogd -- -n; until logger up && busybox grep -qs up /var/log/messages; do :; done' :
    script cron '-a /bin/crond -- -f -l 0 -c /etc/crontabs' :
    script dispatch '-c dispatch -a /bin/nc -- -ll -p 7000 -e cat /var/lib/dispatch/trucks' 'echo saved >> /var/lib/dispatch/trucks'
    mkdir old/var/lib/dispatch && echo one | tee old/var/lib/dispatch/trucks > old/var/lib/dispatch/stale.log
    mkdir old/srv && echo old > old/srv/page
    tar -C old -czf root.tar.gz .
    mkdir site && echo new | tee site/page > site/more
    mkdir -m 3770 data/spool && mkfifo data/spool/wake && echo odd > "$(printf 'data/caf\351')"
    echo seven > data/trucks && chmod 600 data/trucks && chown -R 120:120 data
"#;

const LIST: &str =
    "busybox find . -mindepth 1 -exec busybox stat -c \"%n %a %u %F\" {} + | busybox sort | busybox cat -v";

fn shell(cluster: &TestCluster, script: &str) -> String {
    assert_went_well(
        Command::new("sh").args(["-ec", script]).current_dir(cluster.scratch("")).output().unwrap(),
    )
}

/// Takes the steps of one section that need no other machine, and gives what they print.
fn follow(cluster: &TestCluster, heading: &str) -> String {
    let page = PAGE.replace("\\\n", "");
    let section = page.split("\n## ").find(|it| it.starts_with(heading)).expect(heading);
    let steps =
        section.lines().filter_map(|line| line.strip_prefix("    ")).filter(|it| !it.contains("root@old"));
    steps
        .map(|it| it.strip_prefix("understudy ").map_or_else(|| shell(cluster, it), |it| cluster.ok(it)))
        .collect()
}

fn assert_has_only_the_data(cluster: &TestCluster) {
    let inside = cluster.ok(&format!("exec depot -- sh -c 'cd /var/lib/dispatch; {LIST}'"));
    assert_eq!(inside, shell(cluster, &format!("cd data; {LIST}")));
}

fn routes(cluster: &TestCluster) -> [String; 3] {
    ["clients", "g1", "g2"]
        .map(|it| cluster.ok(&format!("dev exec --on {it} -- ip route show root 172.20.0.0/16")))
}

fn assert_staged(cluster: &TestCluster) {
    assert!(cluster.await_state("depot", State::Protected).staged);
    await_value(|| routes(cluster), |routes| routes.iter().all(String::is_empty));
    let names = cluster.ok("exec depot -- sh -c 'cut -d\" \" -f2 /proc/[0-9]*/stat'");
    assert!(!["(nc)", "(crond)", "(syslogd)"].iter().any(|it| names.contains(it)), "{names}");
}

fn assert_serves(cluster: &TestCluster, trucks: &str) {
    let ask = || cluster.command("dev exec -- busybox nc -w 2 172.20.5.17 7000").output().unwrap().stdout;
    await_value(|| String::from_utf8(ask()).unwrap(), |answer| answer == trucks);
}

#[test]
fn a_machine_moves_in_by_the_manual_and_has_its_address_only_between_start_and_going_back() {
    let cluster = three_nodes();
    shell(&cluster, MACHINE);
    assert!(follow(&cluster, "2.").contains("dispatch"));
    cluster.refused("cp --keep-owners data depot:/var/lib/dispatch", "may hold older data");
    cluster.ok("cp site depot:/srv");
    cluster.ok("cp site depot:/srv/");
    assert_eq!(cluster.ok("exec depot -- cat /srv/page /srv/site/page"), "new\nnew\n");
    cluster.refused("kill depot", "it is staged");
    fs::write(cluster.scratch("fleet"), cluster.ok("spec").replace("--staged", "--env SITE=west")).unwrap();
    cluster.ok("apply -f fleet");
    cluster.ok("restart depot");
    with_a_failover(&cluster, "depot", |kill| kill());
    assert_staged(&cluster);

    follow(&cluster, "3.");
    assert_serves(&cluster, "seven\n");
    assert_has_only_the_data(&cluster);
    await_value(
        || cluster.ok("exec depot -- sh -c 'cat /var/log/messages; :'"),
        |log| log.contains("user:root entry"),
    );
    cluster.ok("update depot --undo --allow-restart");
    assert_serves(&cluster, "seven\nsaved\n");

    follow(&cluster, "Going back");
    assert_staged(&cluster);
    assert_eq!(fs::read_to_string(cluster.scratch("back/trucks")).unwrap(), "seven\nsaved\nsaved\n");
    assert_eq!(shell(&cluster, &format!("cd back; {LIST}")), shell(&cluster, &format!("cd data; {LIST}")));

    shell(&cluster, "echo eight > data/trucks; rm data/caf*");
    follow(&cluster, "3.");
    assert_serves(&cluster, "eight\n");
    assert_has_only_the_data(&cluster);
    follow(&cluster, "Going back");
    assert_eq!(shell(&cluster, "ls back; cat back/trucks"), "spool\ntrucks\neight\nsaved\n");
}
