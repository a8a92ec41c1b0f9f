//! Patched call sites, and the ways in which threads get their turns, change nothing that a program can rely on.

use std::process::Command;

use libtest_mimic::Trial;
use sabotage::Bug;

use crate::programs::{Running, cases_of, compile, compile_for_i386, folder, sandbox, sandbox_with};

pub fn all() -> Vec<Trial> {
    let ways: [(&str, &[&str]); 4] = [
        ("plain", &[]),
        ("on_one_cpu", &["--cpus", "1"]),
        ("restored", &["--restore-every", "20ms", "--env", "RESTORES=yes"]),
        ("turned_off", &["--no-patching", "--env", "PATCHES=none"]),
    ];
    let mut trials = Vec::new();
    for (prefix, program) in [
        ("", compile(&folder("sandbox/patches.c"))),
        ("i386::", compile_for_i386(&folder("sandbox/i386_calls.c"))),
    ] {
        for (case, (way, options)) in cases_of(&program).iter().flat_map(|case| ways.map(|way| (case, way))) {
            let mut command = sandbox_with(options, &program);
            command.arg(case);
            trials.push(crate::trial(module_path!(), &format!("{prefix}{case}::{way}"), move || {
                Running::start(&mut command).finish().expect_success();
            }));
        }
    }
    trials.extend(crate::trials![
        a_patch_that_loses_a_register_is_caught,
        writable_code_in_a_files_last_page_is_the_programs_own,
        wide_registers_survive_while_the_host_switches_threads,
        a_program_can_have_more_children_than_there_are_host_processes,
        more_children_than_host_processes_get_on_when_all_are_ready,
    ]);
    trials
}

fn a_patch_that_loses_a_register_is_caught() {
    let check = |options: &[&str]| {
        let mut command = sandbox_with(options, &compile(&folder("sandbox/patches.c")));
        command.env(sabotage::VARIABLE, format!("{:?}", Bug::PatchLosesRegister));
        Running::start(command.arg("registers_survive_switches_and_signals")).finish()
    };
    let complaint = check(&[]).stderr;
    assert!(complaint.contains("changes_across("), "{complaint}");
    check(&["--no-patching"]).expect_success();
}

fn writable_code_in_a_files_last_page_is_the_programs_own() {
    const CALLER: &str = r#"
import ctypes, mmap, os
code = mmap.mmap(os.open("/opt/code", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
before, call = code[:], ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
assert all(call() == os.getpid() for _ in range(1000))
assert code[:] == before, code[:].hex()
"#;
    // A `getpid` and a return. A jump from its site would lead a gigabyte down, where nothing is.
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, [0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0xc3, 0, 0xc0]).unwrap();
    let mut command = sandbox(&["--copy", &format!("{}:/opt/code", file.path().display())]);
    Running::start(command.args(["--", "python3", "-c", CALLER])).finish().expect_success();
}

fn wide_registers_survive_while_the_host_switches_threads() {
    let cores = rustix::thread::sched_getaffinity(None).unwrap();
    let core = (0..rustix::thread::CpuSet::MAX_CPU).rfind(|&core| cores.is_set(core)).unwrap().to_string();
    let on_one_core = |command: &Command| {
        let mut pinned = Command::new("taskset");
        Running::start(pinned.args(["-c", &core]).arg(command.get_program()).args(command.get_args()))
    };
    let waking = "import time\nwhile True: time.sleep(0.0001)";
    let _rival = on_one_core(Command::new("python3").args(["-c", waking]));
    let mut sandbox = sandbox_with(&[], &compile(&folder("sandbox/wide_registers.c")));
    on_one_core(sandbox.arg("survive_patched_calls")).finish().expect_success();
}

fn a_program_can_have_more_children_than_there_are_host_processes() {
    let mut command = sandbox_with(&["--memory", "1G"], &compile(&folder("sandbox/many_children.c")));
    Running::start(command.arg("all_keep_their_memory")).finish().expect_success();
}

fn more_children_than_host_processes_get_on_when_all_are_ready() {
    let sandbox = sandbox_with(&[], &compile(&folder("sandbox/many_children.c")));
    // So few descriptors allow only 16 host processes.
    let mut limited = Command::new("prlimit");
    limited.arg("--nofile=128").arg(sandbox.get_program()).args(sandbox.get_args());
    Running::start(limited.arg("all_get_on_when_ready_at_once")).finish().expect_success();
}
