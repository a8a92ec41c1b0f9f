//! `understudy sandbox` as its user sees it.

use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};

use libtest_mimic::Trial;
use rustix::process::{Signal, kill_process};

use crate::programs::{Finished, Running, compile, folder, sandbox, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![
        streams_and_exit_status_pass_through,
        the_status_is_that_of_a_daemon_and_not_of_a_helper,
        a_static_program_runs,
        options_set_the_environment_folder_and_files,
        a_mapped_base_file_may_be_larger_than_its_copies_in_memory,
        a_missing_program_is_named,
        a_signal_reaches_the_program,
        a_pipeline_gives_what_it_gives_natively,
        a_program_that_passes_its_memory_limit_is_killed,
        forking_and_opening_without_end_are_refused,
        an_unsupported_call_fails_and_is_named_once,
        an_unknown_ioctl_or_socket_option_is_named_and_a_probe_is_not,
        a_program_that_makes_no_calls_is_still_restored,
        a_program_gets_on_though_restores_come_faster_than_its_pages,
        more_processes_than_the_host_keeps_all_finish,
        more_processes_than_can_lock_memory_all_finish,
        a_thread_that_keeps_taking_a_lock_does_not_starve_another,
    ]
    .into_iter()
    .chain(crate::trials![cpuid_shows_only_the_features_asked_for].into_iter().map(needs_cpuid_faults))
    .collect()
}

fn needs_cpuid_faults(trial: Trial) -> Trial {
    trial.with_ignored_flag(!std::fs::read_to_string("/proc/cpuinfo").unwrap().contains("cpuid_fault"))
}

fn shell(options: &[&str], script: &str) -> Finished {
    Running::start(sandbox(options).args(["--", "bash", "-c", script])).finish()
}

fn streams_and_exit_status_pass_through() {
    let text: String = (0..100_000).map(|line| format!("{line}\n")).collect();
    let mut input = tempfile::tempfile().unwrap();
    input.write_all(text.as_bytes()).unwrap();
    input.rewind().unwrap();
    let mut command = sandbox(&["--restore-every", "10ms", "--", "sh", "-c", "cat; echo oops >&2; exit 7"]);
    let finished = Running::start(command.stdin(input)).finish();
    assert_eq!((finished.status.code(), finished.stderr.as_str()), (Some(7), "oops\n"));
    assert!(finished.stdout == text, "the output is not the input");
    assert_eq!(shell(&[], "kill -ABRT $$").status.code(), Some(128 + 6));
}

fn the_status_is_that_of_a_daemon_and_not_of_a_helper() {
    let orphaned = r#"until grep -q "^PPid:.1$" /proc/$$/status; do sleep 0.01; done"#;
    let crash = format!("sh -c '{orphaned}; kill -SEGV $$' &");
    assert_eq!(shell(&["--restore-every", "10ms"], &crash).status.code(), Some(128 + 11));
    assert_eq!(shell(&[], &format!("({crash}) | cat")).status.code(), Some(0));
    assert_eq!(shell(&[], "sleep 600 & kill -KILL $!").status.code(), Some(0));
    let worker = r#"trap "while kill -0 2; do sleep 0.01; done; exit 143" TERM; : >/tmp/up; while sleep 0.01; do :; done"#;
    let dismissal = format!("sh -c '{worker}' & until [ -e /tmp/up ]; do sleep 0.01; done; kill $!");
    assert_eq!(shell(&[], &dismissal).status.code(), Some(0));
    let resolver = r#"exec python3 -c "import os, socket; it = socket.socket(type=2); os._exit(9)""#;
    let beside = shell(&[], &format!("sh -c '{orphaned}; {resolver}' | (cat; echo goes on) &"));
    assert_eq!(beside.expect_success(), "goes on\n");
}

fn a_static_program_runs() {
    let finished = Running::start(&mut sandbox(&["--", "/bin/busybox", "echo", "hello"])).finish();
    assert_eq!(finished.expect_success(), "hello\n");
}

fn options_set_the_environment_folder_and_files() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("note"), "copied").unwrap();
    let copy = format!("{}:/data", folder.path().display());
    let options = ["--env", "WORD=set", "--copy", &copy, "--workdir", "/data"];
    let finished = shell(&options, "echo $WORD $PWD $(cat note); echo changed > note");
    assert_eq!(finished.expect_success(), "set /data copied\n");
    assert_eq!(std::fs::read_to_string(folder.path().join("note")).unwrap(), "copied");
}

fn a_mapped_base_file_may_be_larger_than_its_copies_in_memory() {
    const MEGABYTES: u64 = 300;
    let file = tempfile::NamedTempFile::new().unwrap();
    for number in 0..MEGABYTES {
        file.as_file().write_all_at(&number.to_le_bytes(), (number << 20) + 12_345).unwrap();
    }
    let script = "import mmap, os
m = mmap.mmap(os.open('/table', os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
for turn in range(2):
    os.system('true')
    print(sum(m[at] + 256 * m[at + 1] for at in range(12345, len(m), 4096)))";
    let options = ["--memory", "64M", "--copy", &format!("{}:/table", file.path().display())];
    let sum: u64 = (0..MEGABYTES).sum();
    assert_eq!(python(&options, script).expect_success(), format!("{sum}\n{sum}\n"));
}

fn a_missing_program_is_named() {
    let finished = Running::start(&mut sandbox(&["--", "no-such-program"])).finish();
    assert!(!finished.status.success() && finished.stderr.contains("no-such-program"), "{}", finished.stderr);
}

fn a_signal_reaches_the_program() {
    let script = "trap 'exit 3' TERM; echo ready; while :; do sleep 0.01; done";
    let mut running = Running::start(&mut sandbox(&["--", "bash", "-c", script]));
    running.wait_for("the program", |running| running.stdout().contains("ready").then_some(()));
    kill_process(running.pid(), Signal::TERM).unwrap();
    assert_eq!(running.finish().status.code(), Some(3));
}

fn a_pipeline_gives_what_it_gives_natively() {
    let script = "set -eo pipefail; export LC_ALL=C; for n in 1 2 3; do seq $((n * 20000)); done \
        | sed 's/1/one/' | sort | uniq -c | awk '{ print $2, $1 }' | gzip | gunzip | sha256sum";
    let native = Running::start(Command::new("bash").args(["-c", script])).finish().expect_success();
    for options in [&[][..], &["--restore-every", "20ms"]] {
        assert_eq!(shell(options, script).expect_success(), native);
    }
}

fn a_program_that_passes_its_memory_limit_is_killed() {
    let script =
        "/usr/bin/python3 -c 'b\"x\" * (200 << 20)'; echo $?; head -c 200M /dev/urandom > /tmp/big; echo $?";
    assert_eq!(shell(&["--memory", "64M"], script).stdout.lines().next(), Some("137"));
    assert_eq!(shell(&["--memory", "1G"], script).expect_success(), "0\n0\n");
}

fn python(options: &[&str], script: &str) -> Finished {
    Running::start(sandbox(options).args(["--", "/usr/bin/python3", "-c", script])).finish()
}

fn forking_and_opening_without_end_are_refused() {
    let script = "
import errno, os, signal
for act in (lambda: os.fork() or signal.pause(), lambda: os.open('/dev/null', 0)):
    try:
        while True: act()
    except OSError as error:
        print(errno.errorcode[error.errno])
os.kill(-1, signal.SIGKILL)";
    assert_eq!(python(&["--memory", "256M"], script).expect_success(), "EAGAIN\nEMFILE\n");
}

fn an_unsupported_call_fails_and_is_named_once() {
    let script = "
import ctypes, errno
for _ in range(3):
    assert ctypes.CDLL(None, use_errno=True).syscall(425, 1, 0) == -1 and ctypes.get_errno() == errno.ENOSYS";
    let finished = python(&[], script);
    assert!(finished.status.success(), "{}", finished.stderr);
    assert_eq!(finished.stderr.matches("io_uring_setup").count(), 1, "{}", finished.stderr);
}

fn an_unknown_ioctl_or_socket_option_is_named_and_a_probe_is_not() {
    let script = "
import ctypes, os, socket
libc, room, tcp = ctypes.CDLL(None), ctypes.create_string_buffer(256), socket.socket()
file, terminal = os.open('/etc/passwd', 0), os.openpty()[1]
for fd, request in (file, 0x80086601), (terminal, 0x541d), (tcp.fileno(), 0x8954):
    assert libc.ioctl(fd, request, room) == -1
assert libc.setsockopt(tcp.fileno(), 6, 14, room, 4) == libc.getsockopt(tcp.fileno(), 1, 55, room, room) == -1
tcp.setsockopt(6, socket.TCP_SYNCNT, 2)
assert not os.isatty(file) and not os.isatty(tcp.fileno()) and os.system('cp /etc/passwd /tmp') == 0";
    let finished = python(&[], script);
    assert!(finished.status.success(), "{}", finished.stderr);
    let named = finished.stderr.lines().filter_map(|line| line.split_once("tried ")?.1.split(',').next());
    let ioctls = ["ioctl 0x80086601", "ioctl 0x541d", "ioctl 0x8954"];
    let options =
        ["setsockopt 14 of level 6", "getsockopt 55 of level 1", "setsockopt TCP_SYNCNT (no effect)"];
    assert_eq!(Vec::from_iter(named), [ioctls, options].concat());
}

fn a_program_that_makes_no_calls_is_still_restored() {
    let finished = shell(
        &["--restore-every", "5ms"],
        "for ((i = 0; i < 100000; i++)); do ((sum += i)); done; echo $sum",
    );
    assert_eq!(finished.expect_success(), "4999950000\n");
}

fn a_program_gets_on_though_restores_come_faster_than_its_pages() {
    let finished = shell(&["--restore-every", "1ms"], "seq 3 | sort -r | xargs");
    assert_eq!(finished.expect_success(), "3 2 1\n");
}

fn a_thread_that_keeps_taking_a_lock_does_not_starve_another() {
    let program = compile(&folder("sandbox/greedy_lock.c"));
    let printed = Running::start(&mut sandbox_with(&[], &program)).finish().expect_success();
    assert!(printed.trim().parse::<u32>().unwrap() < 300, "it took {printed} rounds");
}

fn cpuid_shows_only_the_features_asked_for() {
    let levels = "/lib64/ld-linux-x86-64.so.2 --help | grep x86-64-v2";
    assert!(shell(&[], levels).expect_success().contains("supported"));
    let limited = shell(&["--cpu-features", "pni,xsave,osxsave,xsavec"], levels).expect_success();
    assert!(!limited.contains("supported"), "{limited}");
}

fn more_processes_than_the_host_keeps_all_finish() {
    // So few descriptors allow only 128 host processes.
    run_400_processes("prlimit --nofile=512");
}

/// Each host process has a log of its faults, which counts as locked memory unless its owner is root.
fn more_processes_than_can_lock_memory_all_finish() {
    run_400_processes(
        "prlimit --memlock=0 setpriv --reuid=64123 --regid=64123 --clear-groups \
         --inh-caps=+dac_override --ambient-caps=+dac_override",
    );
}

fn run_400_processes(limits: &str) {
    // Every child has run, and then sleeps, before the first may go on.
    let script = "cd /tmp; mkfifo ready go; exec 3<>ready 4<>go
        for ((i = 1; i <= 400; i++)); do (echo >&3; read -n1 <&4; echo $i) & read <&3; done > numbers
        printf '%400s' >&4; wait; sort -u numbers | wc -l";
    let mut command = Command::new("env");
    command.args(limits.split(' ')).args([
        env!("CARGO_BIN_EXE_understudy"),
        "sandbox",
        "--",
        "bash",
        "-c",
        script,
    ]);
    assert_eq!(Running::start(command.stdin(Stdio::null())).finish().expect_success(), "400\n");
}
