//! What the sandbox costs: calls, faults and forks beside Linux's, idle epochs, and a restore.

use std::os::fd::AsFd;
use std::process::Command;
use std::time::{Duration, Instant};

use sandbox::{Attention, Sandbox};

use crate::rig::{compile, cut, setup, start};

mod rig;

fn main() {
    let folder = tempfile::tempdir().unwrap();
    let workloads = compile("workloads", folder.path());
    let setup = |arguments: &[&str]| setup(&workloads, arguments, folder.path());

    let native = Command::new(&workloads).arg("time").output().unwrap().stdout;
    let sandboxed = run_until_output(&mut start(setup(&["time"])));
    println!("{:<36}{:>12}{:>12}{:>8}", "microseconds for", "Linux", "sandbox", "ratio");
    for ((what, native), (_, sandboxed)) in timings(&native).into_iter().zip(timings(&sandboxed)) {
        println!("{what:<36}{native:>12.2}{sandboxed:>12.2}{:>8.1}", sandboxed / native);
    }

    println!("\n{:<36}{:>12}{:>12}{:>12}", "threads, connections, MiB", "idle epoch", "its bytes", "restore");
    for sizes in [["1", "1", "1"], ["500", "10000", "1"], ["1", "1", "2048"]] {
        let setup = setup(&[&["idle"], &sizes[..]].concat());
        let mut sandbox = start(setup.clone());
        run_until_output(&mut sandbox);
        let (epoch, bytes) = idle_epoch(&mut sandbox);
        let mut image = sandbox.into_image();
        image.roll_back();
        let began = Instant::now();
        let _restored = Sandbox::restore(setup, image).map_err(|failure| failure.error).unwrap();
        println!("{:<36}{epoch:>12.2?}{bytes:>12}{:>12.2?}", sizes.join(", "), began.elapsed());
    }
}

/// Runs the program until it has printed something and gone idle.
fn run_until_output(sandbox: &mut Sandbox) -> Vec<u8> {
    let (silent, _writer) = std::io::pipe().unwrap();
    sandbox.set_dirty_mark(32 << 20);
    let mut output = Vec::new();
    while output.is_empty() || !sandbox.is_idle() {
        let soon = (!output.is_empty()).then(|| Instant::now() + Duration::from_millis(1));
        if sandbox.run(soon, silent.as_fd()).unwrap() != Attention::Output || sandbox.is_idle() {
            output.extend(cut(sandbox).output.console.into_iter().flat_map(|(_, bytes)| bytes));
        }
    }
    output
}

/// The median time and the size of an epoch in which nothing happened.
fn idle_epoch(sandbox: &mut Sandbox) -> (Duration, usize) {
    let mut samples = [(); 10_001].map(|()| {
        let began = Instant::now();
        let bytes = cut(sandbox).epoch.len();
        (began.elapsed(), bytes)
    });
    samples.sort();
    samples[samples.len() / 2]
}

fn timings(output: &[u8]) -> Vec<(&str, f64)> {
    let lines = str::from_utf8(output).unwrap().lines();
    let pairs = lines.map(|line| line.split_once('\t').unwrap_or_else(|| panic!("{line}")));
    pairs.map(|(what, microseconds)| (what, microseconds.parse().unwrap())).collect()
}
