//! What each predictor of the fault policy gains: `cargo bench -p sandbox --features test-hooks --bench faults -- WORD`.
//!
//! Each workload of `faults.c` runs three times with all predictors and three times without one, in turns. The figures
//! are of the supervisor and the program together, from the end of its preparation.

use std::os::fd::AsFd;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use sandbox::Sandbox;

mod rig;

const RUNS: usize = 3;
/// With this first argument it is one run, in a process of its own.
const RUN: &str = "--run";

/// A predictor, a workload, and whether a failover follows its preparation.
const CASES: &[(&str, &str, bool)] = &[
    ("private-runs", "heap-at-random", true),
    ("map-at-restore", "threads", true),
    ("readahead", "shared-in-order", true),
    ("file-readahead", "file-at-random", true),
    ("bulk-fill", "shared-at-random", true),
    ("hot-pages", "few-pages", false),
    ("moves", "many-pages", false),
    ("new-live", "growing", false),
    ("new-ahead", "filling", false),
    ("wide-live", "shared-readers", true),
    ("wide-live", "shared-writers", true),
    ("live-runs", "shared-at-random", true),
    ("saving-child", "saving", false),
    ("sparse-slots", "sparse", false),
    ("shared-copies", "inherited", false),
    ("copy-throttle", "rewritten", false),
    ("scans", "rewritten-in-order", false),
];

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1).filter(|word| word != "--bench"));
    if let [first, program, workload, fails_over] = &words[..]
        && first == RUN
    {
        return run(Path::new(program), workload, fails_over == "true");
    }
    let folder = tempfile::tempdir().unwrap();
    let program = rig::compile("faults", folder.path());
    println!("{:<44}{:>10}{:>10}{:>10}{:>10}", "", "page-ins", "faults", "CPU ms", "ms");
    for &(predictor, workload, fails_over) in CASES {
        let is_wanted = words.is_empty() || words.iter().any(|word| word == predictor || word == workload);
        for without in ["", predictor].repeat(if is_wanted { RUNS } else { 0 }) {
            let mut run = Command::new(std::env::current_exe().unwrap());
            run.arg(RUN).arg(&program).args([workload, &fails_over.to_string()]);
            let output = run.env("UNDERSTUDY_MEMORY_WITHOUT", without).output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            let name = if without.is_empty() { workload.into() } else { format!("  without {without}") };
            print!("{name:<44}{}", String::from_utf8_lossy(&output.stdout));
        }
    }
}

fn run(program: &Path, workload: &str, fails_over: bool) {
    let folder = tempfile::tempdir().unwrap();
    let mut sandbox = rig::start(rig::setup(program, &[workload], folder.path()));
    run_until_dot(&mut sandbox);
    if fails_over {
        sandbox = sandbox.replace_image(Ok).unwrap();
    }
    let (page_ins, (faults, cpu), began) = (sandbox.page_ins(), used_by("self"), Instant::now());
    sandbox.give_input(b".");
    run_until_dot(&mut sandbox);
    let (took, (all_faults, all_cpu)) = (began.elapsed().as_millis(), used_by("self"));
    println!(
        "{:>10}{:>10}{:>10}{took:>10}",
        sandbox.page_ins() - page_ins,
        all_faults - faults,
        all_cpu - cpu
    );
}

/// Cuts when the program prints, and when 4 MB have been written, as a primary with clients does.
fn run_until_dot(sandbox: &mut Sandbox) {
    let (silent, _writer) = std::io::pipe().unwrap();
    sandbox.set_dirty_mark(4 << 20);
    loop {
        sandbox.run(Some(Instant::now() + Duration::from_millis(50)), silent.as_fd()).unwrap();
        let output = rig::cut(sandbox).output;
        match &Vec::from_iter(output.console.into_iter().flat_map(|(_, bytes)| bytes))[..] {
            b"" => assert_eq!(output.exit, None),
            b"+" => sandbox.give_input(b"+"),
            b"." => return,
            other => panic!("{}", String::from_utf8_lossy(other)),
        }
    }
}

/// The page faults and the milliseconds of CPU of a process and of all its descendants, living or not.
fn used_by(process: &str) -> (u64, u64) {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap().split_whitespace().skip(7).take(8);
    let fields = Vec::from_iter(fields.map(|field| field.parse::<u64>().unwrap()));
    let own = (fields.iter().take(4).sum(), 10 * fields.iter().skip(4).sum::<u64>());
    let threads = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let children =
        String::from_iter(threads.flat_map(|it| std::fs::read_to_string(it.path().join("children"))));
    children.split_whitespace().map(used_by).fold(own, |all, child| (all.0 + child.0, all.1 + child.1))
}
