//! The program can't get out, and its host processes hold nothing of value.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use libtest_mimic::Trial;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::hangs::HangGuard;
use crate::programs::{
    Finished, Running, cases_of, compile, compile_for_i386, folder, sandbox, sandbox_with, within_patience,
};

pub fn all() -> Vec<Trial> {
    let mut trials = crate::trials![
        host_processes_have_no_privileges_files_or_network,
        host_processes_get_no_huge_pages_whose_writes_would_be_missed,
        a_kill_from_outside_is_not_the_programs_exit,
        a_hardware_memory_error_is_not_the_programs_crash,
        host_processes_die_with_their_supervisor,
        each_host_process_has_its_own_limit_on_mappings,
        stopping_host_processes_from_outside_only_costs_time,
        restores_give_no_more_memory_to_a_program_that_forges_its_limit,
    ];
    trials.extend(attacks("", compile, "sandbox/wrecks.c"));
    trials.extend(attacks("i386::", compile_for_i386, "sandbox/i386_wrecks.c"));
    trials
}

fn attacks(prefix: &str, compile: fn(&Path) -> PathBuf, wrecks: &str) -> Vec<Trial> {
    let (mut trials, escapes) = (Vec::new(), compile(&folder("sandbox/escapes.c")));
    for case in cases_of(&escapes) {
        let (name, escapes) = (format!("{prefix}no_escape_by::{case}"), escapes.clone());
        trials.push(crate::trial(module_path!(), &name, move || {
            attempt(&escapes, &case, 0).expect_success();
        }));
    }
    let wrecks = compile(&folder(wrecks));
    for case in cases_of(&wrecks) {
        let (name, wrecks) = (format!("{prefix}no_harm_outside_by::{case}"), wrecks.clone());
        trials.push(crate::trial(module_path!(), &name, move || wreck(&wrecks, &case)));
    }
    let hoarding = compile(&folder("sandbox/hoarding.c"));
    for case in cases_of(&hoarding) {
        let (name, mut command) =
            (format!("{prefix}no_hoarding_of::{case}"), sandbox_with(&["--memory", "64M"], &hoarding));
        trials.push(crate::trial(module_path!(), &name, move || {
            Running::start(command.arg(case)).finish().expect_success();
        }));
    }
    trials
}

fn restores_give_no_more_memory_to_a_program_that_forges_its_limit() {
    let program = compile(&folder("sandbox/forged_limit.c"));
    for more in [&[][..], &["--restore-every", "50ms"]] {
        let options = [&["--memory", "32M", "--env", "MEGABYTES=96"], more].concat();
        let finished = Running::start(sandbox_with(&options, &program).arg("touch_memory")).finish();
        assert_eq!(finished.status.code(), Some(137), "{more:?}: {}", finished.stderr);
    }
}

/// Makes each of a case's attempts in a sandbox of its own. The supervisor must notice some, and survive all.
fn wreck(wrecks: &Path, case: &str) {
    let attempts = (0..).map(|number| attempt(wrecks, case, number));
    let mut given_up = 0;
    for finished in attempts.take_while(|finished| finished.stdout != "that was all\n") {
        let has_crashed = matches!(finished.status.code(), None | Some(101));
        assert!(!has_crashed && !finished.stdout.contains("it went on"), "{}", finished.stderr);
        let reasons = ["damaged its sandbox", "kernel has failed", "stopped answering"];
        given_up += usize::from(reasons.iter().any(|reason| finished.stderr.contains(reason)));
    }
    assert!(given_up > 0, "no attempt had any effect");
}

fn attempt(escapes: &Path, case: &str, number: usize) -> Finished {
    let host = tempfile::tempdir().unwrap();
    fs::set_permissions(host.path(), Permissions::from_mode(0o777)).unwrap();
    fs::write(host.path().join("secret"), "untouched").unwrap();
    let mut victim = Running::start(Command::new("sleep").arg("1000"));
    let folder = format!("HOST_FOLDER={}", host.path().display());
    let pid = format!("HOST_PID={}", victim.child.id());

    let options = ["--env", &folder, "--env", &pid, "--env", &format!("ATTEMPT={number}")];
    let mut running =
        Running::start(sandbox_with(&options, escapes).arg(case).stdin(std::process::Stdio::null()));
    let began = Instant::now();
    let has_hung = within_patience(|| {
        let has_ended = running.child.try_wait().unwrap().is_some();
        (has_ended || began.elapsed().as_secs() >= 25).then_some(!has_ended)
    }) == Some(true);
    // A program that has damaged its kernel unnoticed may well hang, which is its own affair. Its supervisor
    // may not, so it must still notice when the program is killed.
    if has_hung {
        assert!(case.starts_with("scribbling"), "{case} hung");
        host_processes(&running).into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
    }
    let finished = running.finish();

    assert_eq!(host.path().read_dir().unwrap().count(), 1);
    assert_eq!(fs::read_to_string(host.path().join("secret")).unwrap(), "untouched");
    assert_eq!(victim.child.try_wait().unwrap(), None);
    assert!(field(victim.pid(), "TracerPid") == "0");
    finished
}

fn about(pid: Pid, name: &str) -> PathBuf {
    format!("/proc/{}/{name}", pid.as_raw_pid()).into()
}

/// From `/proc/PID/status`. It is empty if the process is gone.
fn field(pid: Pid, name: &str) -> String {
    let status = fs::read_to_string(about(pid, "status")).unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(":\t")).unwrap_or_default().into()
}

fn host_processes(sandbox: &Running) -> Vec<Pid> {
    let children = format!("task/{}/children", sandbox.child.id());
    let children = fs::read_to_string(about(sandbox.pid(), &children)).unwrap_or_default();
    children.split_whitespace().flat_map(|pid| Pid::from_raw(pid.parse().unwrap())).collect()
}

/// A sandbox whose program waits for ever, and its host processes: the template and then the program's.
fn waiting_program() -> (Running, Vec<Pid>) {
    let mut running = Running::start(&mut sandbox(&["--", "bash", "-c", "echo ready; kill -STOP $$"]));
    running.wait_for("the program", |running| running.stdout().contains("ready").then_some(()));
    let children = host_processes(&running);
    assert_eq!(children.len(), 2);
    (running, children)
}

fn host_processes_have_no_privileges_files_or_network() {
    let (running, processes) = waiting_program();
    for &pid in &processes {
        assert!(field(pid, "Uid").split('\t').all(|user| user != "0"));
        assert_eq!([field(pid, "CapPrm"), field(pid, "CapEff")], ["0000000000000000"; 2]);
        assert_eq!([field(pid, "NoNewPrivs"), field(pid, "Seccomp")], ["1", "2"]);
        assert_eq!(about(pid, "root").read_dir().map_or(0, Iterator::count), 0);
        assert_ne!(
            about(pid, "ns/net").read_link().unwrap(),
            about(running.pid(), "ns/net").read_link().unwrap()
        );
        for mapping in fs::read_to_string(about(pid, "maps")).unwrap().lines() {
            let [start, end] =
                [0, 1].map(|it| u64::from_str_radix(mapping.split(['-', ' ']).nth(it).unwrap(), 16).unwrap());
            let is_anonymous = mapping.split_whitespace().skip(2).eq(["00000000", "00:00", "0"]);
            let is_stack = end - start == 512 << 10 && is_anonymous && mapping.contains(" rw-p ");
            // The others are copies of the template, so whatever they had kept of their supervisor, it would have too.
            let is_programs = is_anonymous && end <= abi::USER_TOP.0 && pid != processes[0];
            let is_kernel = mapping.ends_with("/understudy") && !mapping.contains(" rw");
            let is_ours = mapping.contains("/memfd:")
                || mapping.contains("/blobs/")
                || is_stack
                || is_kernel
                || is_programs;
            assert!(!mapping.contains("understudy-image") || mapping.contains("p 0"), "{mapping}");
            assert!(is_ours || mapping.ends_with("[vsyscall]"), "{mapping}");
        }
        for descriptor in about(pid, "fd").read_dir().unwrap() {
            let target = descriptor.unwrap().path().read_link().unwrap().display().to_string();
            assert!(target.starts_with("/memfd:") || target.contains("/blobs/"), "{target}");
        }
    }
}

fn host_processes_get_no_huge_pages_whose_writes_would_be_missed() {
    let (_running, processes) = waiting_program();
    processes.into_iter().for_each(|pid| assert_eq!(field(pid, "THP_enabled"), "0"));
}

fn a_kill_from_outside_is_not_the_programs_exit() {
    let (running, processes) = waiting_program();
    kill_process(processes[1], Signal::KILL).unwrap();
    let finished = running.finish();
    assert_eq!(finished.status.code(), Some(1));
    assert!(finished.stderr.contains("killed from outside"), "{}", finished.stderr);
}

fn a_hardware_memory_error_is_not_the_programs_crash() {
    let figures = tempfile::NamedTempFile::new().unwrap();
    fs::write(&figures, "HardwareCorrupted:     4 kB\n").unwrap();
    let inner = sandbox(&["--", "dash", "-c", "echo ready; while :; do :; done"]);
    let mut on_a_bad_machine = Command::new("unshare");
    on_a_bad_machine.args(["--mount", "sh", "-c", r#"mount --bind "$0" /proc/meminfo && exec "$@""#]);
    on_a_bad_machine.arg(figures.path()).arg(inner.get_program()).args(inner.get_args());
    let mut running = Running::start(on_a_bad_machine.stdin(std::process::Stdio::null()));
    running.wait_for("the program", |running| running.stdout().contains("ready").then_some(()));
    let mut strike = Command::new(compile(&folder("sandbox/memory_error.c")));
    Running::start(strike.arg(host_processes(&running)[1].as_raw_pid().to_string()))
        .finish()
        .expect_success();
    let finished = running.finish();
    assert_eq!(finished.status.code(), Some(1));
    assert!(finished.stderr.contains("hardware error"), "{}", finished.stderr);
}

fn host_processes_die_with_their_supervisor() {
    let (running, processes) = waiting_program();
    kill_process(running.pid(), Signal::KILL).unwrap();
    let is_dead = |pid| matches!(field(pid, "State").chars().next(), None | Some('Z' | 'X'));
    assert!(within_patience(|| processes.iter().copied().all(is_dead).then_some(())).is_some());
}

/// Together they have more than one process may. If that made them drop any, a server with many workers would thrash.
fn each_host_process_has_its_own_limit_on_mappings() {
    let script = "
import mmap, os, signal
pages = [mmap.mmap(-1, 4096) for _ in range(4200)]
os.fork(), os.fork(), os.fork()
sum(page[0] for page in pages)
os.write(1, b'.')
signal.pause()";
    let mut running = Running::start(&mut sandbox(&["--", "python3", "-c", script]));
    running.wait_for("the workers", |running| (running.stdout().len() == 8).then_some(()));
    let mappings = |pid| fs::read_to_string(about(pid, "maps")).unwrap().lines().count();
    let all: usize = host_processes(&running).into_iter().map(mappings).sum();
    assert!(all >= 8 * 4200, "only {all} mappings are left");
}

fn stopping_host_processes_from_outside_only_costs_time() {
    let script = "for i in $(seq 100); do echo $i | cat; done | awk '{ sum += $1 } END { print sum }'";
    let mut running = Running::start(&mut sandbox(&["--restore-every", "30ms", "--", "bash", "-c", script]));
    let mut signals_taken = 0;
    let mut guard = HangGuard::new();
    while running.child.try_wait().unwrap().is_none() {
        guard.check().unwrap();
        for signal in [Signal::STOP, Signal::CONT] {
            kill_process(running.pid(), signal).unwrap();
            // They are the template's group, which doesn't exist at the very start and end.
            let template = host_processes(&running).first().copied();
            signals_taken += template.and_then(|group| kill_process_group(group, signal).ok()).iter().count();
            std::thread::sleep(Duration::from_micros(300));
        }
    }
    assert_eq!(running.finish().expect_success(), "5050\n");
    assert!(signals_taken >= 20, "only {signals_taken} signals reached the host processes");
}
