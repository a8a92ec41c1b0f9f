//! The README's first commands, given to the package's executables with no checkout beside them.

#[path = "../package/built.rs"]
mod built;

use std::fs;

use crate::harness::{TestCluster, Turn};

#[test]
fn the_package_alone_runs_the_readmes_first_service() {
    let readme = fs::read_to_string(format!("{}/README.md", built::TOP)).unwrap();
    let commands = readme.lines().filter_map(|line| line.strip_prefix("    understudy "));
    let mut commands = commands.map(|line| line.split('#').next().unwrap().trim());
    assert_eq!(commands.next(), Some("dev up"));

    let turn = Turn::wait();
    let root = built::unpacked();
    let cluster = TestCluster::made_by(&root.path().join("usr/bin/understudy"), turn, &[]);
    let answers =
        Vec::from_iter(commands.take_while(|line| *line != "dev down").map(|line| cluster.ok(line)));
    assert_eq!(answers.last().unwrap(), "hello\n");
}
