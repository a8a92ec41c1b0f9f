//! `logs -f` of a program that writes much.

use std::fs::{self, File};

use super::{three_nodes, with_a_failover};
use crate::harness::await_value;

const LINES: usize = 20_000;
/// 4,000 lines of 200 bytes a second. After a stall it catches up at once.
const CHATTY: &str = "
import os, sys, time
print('ready')
while not os.path.exists('/tmp/go'): time.sleep(0.01)
start, done, last = time.time(), 0, int(sys.argv[1])
while done < last:
    due = min(last, int((time.time() - start) * 4000))
    sys.stdout.write(''.join('%0199d\\n' % number for number in range(done, due)))
    done = due
    time.sleep(0.01)
";

#[test]
fn a_follower_gets_each_line_once_through_a_failover() {
    let cluster = three_nodes();
    fs::write(cluster.scratch("chatty"), CHATTY).unwrap();
    cluster.ok(&format!("run app --copy chatty:/chatty -- sh -c 'python3 -u /chatty {LINES}; sleep 600'"));
    let output = File::create(cluster.scratch("followed")).unwrap();
    let mut follower = cluster.command("logs -f app").stdout(output).spawn().unwrap();
    let size = || fs::metadata(cluster.scratch("followed")).unwrap().len();
    await_value(size, |size| *size > 0);
    cluster.ok("exec app -- touch /tmp/go");
    await_value(size, |size| *size > 200_000);
    with_a_failover(&cluster, "app", |kill| kill());
    await_value(|| cluster.ok("logs app --tail 1"), |line| line.trim().parse() == Ok(LINES - 1));
    cluster.ok("stop app");
    assert!(follower.wait().unwrap().success());

    let followed = fs::read_to_string(cluster.scratch("followed")).unwrap();
    let numbers = Vec::from_iter(followed.lines().filter_map(|line| line.parse::<usize>().ok()));
    assert!(numbers.iter().copied().eq(0..LINES), "{} of {LINES} lines came", numbers.len());
    assert!(cluster.ok("logs app") == followed);
}

#[test]
fn a_follower_does_not_take_a_restore_for_the_programs_end() {
    let cluster = three_nodes();
    cluster.ok("run app -- sh -c 'echo ready; sleep 600'");
    cluster.ok("backup app --to vault");
    let output = File::create(cluster.scratch("followed")).unwrap();
    let mut follower =
        cluster.command("logs -f app").stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap();
    let followed = || fs::read_to_string(cluster.scratch("followed")).unwrap();
    await_value(followed, |it| it.contains("ready"));
    cluster.ok("restore app --from vault --accept-loss");
    assert!(!follower.wait().unwrap().success() && followed().contains("follow it again"), "{}", followed());
}
