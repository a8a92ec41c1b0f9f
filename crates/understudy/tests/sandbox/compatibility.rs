//! What the manual says of compatibility: its table of calls, the tools for finding gaps, and Debian's habits.

use std::fs;
use std::process::Command;

use kernel::calls::{Support, support, support_on_i386};
use libtest_mimic::Trial;

use crate::programs::{Running, compile_as, folder, sandbox, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![
        the_document_has_the_current_call_table,
        a_part_of_cpythons_suite_passes_as_it_does_natively,
        calls_are_traced_as_strace_prints_them,
        a_packages_directories_are_there_without_their_files,
        privileges_can_be_dropped_with_the_usual_tools,
        the_usual_tools_list_processes_and_system_v_resources,
        ss_lists_sockets_without_a_complaint,
        what_is_sent_to_syslog_is_in_the_log,
        what_cannot_be_had_is_named,
        programs_that_were_built_with_sanitizers_run,
        a_private_mapping_of_a_large_file_can_be_written,
    ]
}

fn call_table() -> String {
    let with = |wanted| support().filter(|call| call.1 == wanted).map(|call| call.0).collect();
    let of_i386 = |wanted| support_on_i386().filter(|call| call.1 == wanted).map(|call| call.0).collect();
    let paragraph = |title: &str, names: Vec<&str>| {
        let names: Vec<_> = names.iter().map(|name| format!("`{}`", name.trim_start_matches("r#"))).collect();
        let lines: Vec<_> = names.chunks(8).map(|line| line.join(", ")).collect();
        format!("## {title} ({})\n\n{}\n", names.len(), lines.join(",\n"))
    };
    let row = |(name, support)| match support {
        Support::Partial(gaps) => Some(format!("| `{name}` | {gaps} |\n")),
        Support::Complete | Support::Refused => None,
    };
    let rows: Vec<_> = support().filter_map(row).collect();
    format!(
        "# System calls\n\n`make compatibility` writes this page from the kernel's call table. \
         [Compatibility](compatibility.md) has the rest of what programs can count on.\n\n\
         ## Partial ({})\n\n| Call | How it differs |\n|---|---|\n{}\n{}\n{}\n{}\n{}",
        rows.len(),
        rows.concat(),
        paragraph("Refused with `ENOSYS`", with(Support::Refused)),
        paragraph("Complete", with(Support::Complete)),
        paragraph("Only on i386", of_i386(true)),
        paragraph("Only on i386, and refused with `ENOSYS`", of_i386(false)),
    )
}

fn the_document_has_the_current_call_table() {
    let path = folder("../docs/reference/system-calls.md");
    let document = fs::read_to_string(&path).unwrap();
    let current = call_table();
    // Rewrites the table; there is nothing to measure. Off because the test would then pass a stale one.
    // `make compatibility` turns it on, after a call has changed. See journal/decisions/defaults.md.
    if std::env::var_os("UNDERSTUDY_UPDATE_DOCS").is_some() {
        return fs::write(path, current).unwrap();
    }
    assert!(document == current, "the call table has changed: run `make compatibility`");
}

fn a_part_of_cpythons_suite_passes_as_it_does_natively() {
    let mut suite = Command::new(folder("conformance/run"));
    suite.args([
        "cpython",
        "posix",
        "fcntl",
        "mmap",
        "epoll",
        "--understudy",
        env!("CARGO_BIN_EXE_understudy"),
    ]);
    Running::start(&mut suite).finish().expect_success();
}

fn calls_are_traced_as_strace_prints_them() {
    let script =
        "echo hello > /tmp/note; /bin/busybox cat /tmp/note /missing; /bin/busybox swapoff /x; kill -TERM $$";
    let trace = Running::start(&mut sandbox(&["--trace", "--", "dash", "-c", script])).finish().stderr;
    for line in [
        r#"openat(AT_FDCWD, "/tmp/note", O_WRONLY|O_CREAT|O_TRUNC, 0666) = 3"#,
        r#"write(1, "hello\n", 6) = 6"#,
        r#"execve("/bin/busybox", ["/bin/busybox", "cat", "/tmp/note", "/missing"], "#,
        r#""/missing", O_RDONLY, 000) = -1 ENOENT (No such file or directory)"#,
        "swapoff(...) = -1 ENOSYS",
        "kill(2, SIGTERM) = 0",
    ] {
        assert!(trace.contains(line), "no {line} in\n{trace}");
    }
}

fn a_packages_directories_are_there_without_their_files() {
    let script = "stat -c '%U %a' /var/lib/redis; find /var /run /tmp -type f; find /var/lib/redis /var/tmp -mindepth 1
        cat /var/lib/dpkg/status; touch /var/log/nginx/new";
    let output = Running::start(&mut sandbox(&["--", "sh", "-c", script])).finish().expect_success();
    assert_eq!(output, "redis 750\n");
}

fn privileges_can_be_dropped_with_the_usual_tools() {
    let script = "runuser -u nobody -- id -un; su -s /bin/sh -c 'id -un' daemon
        setpriv --reuid 70 --regid 80 --clear-groups sh -c 'id -u; id -g; grep CapPrm /proc/self/status'";
    let output = Running::start(&mut sandbox(&["--", "sh", "-c", script])).finish().expect_success();
    assert_eq!(output, "nobody\ndaemon\n70\n80\nCapPrm:\t0000000000000000\n");
}

fn the_usual_tools_list_processes_and_system_v_resources() {
    let script =
        "ps -o user=,s=,args= -p 1; { ipcmk -M 5000; ipcmk -S 3; ipcmk -Q; } >/dev/null; ipcs | grep -c ^0x";
    let output = Running::start(&mut sandbox(&["--", "sh", "-c", script])).finish().expect_success();
    assert_eq!(Vec::from_iter(output.split_whitespace()), ["root", "S", "init", "3"]);
}

fn ss_lists_sockets_without_a_complaint() {
    let script = "import os, socket
server = socket.create_server(('127.0.0.1', 70), backlog=50)
clients = [socket.create_connection(('127.0.0.1', 70)) for _ in range(20)]
other = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM); other.bind(('::1', 80))
os.system('exec 2>&1; ss -Hltn; ss -Hlun; ss -Htni dport = :70 | grep -c cwnd:; ss -a > /dev/null')";
    let output = Running::start(&mut sandbox(&["--", "python3", "-c", script])).finish().expect_success();
    let expected = "LISTEN 20 50 127.0.0.1:70 0.0.0.0:* UNCONN 0 0 [::1]:80 *:* 20";
    assert_eq!(Vec::from_iter(output.split_whitespace()).join(" "), expected);
}

fn a_private_mapping_of_a_large_file_can_be_written() {
    let script = "import mmap
file = open('/tmp/large', 'w+b', 0)
for megabyte in range(600): file.seek(megabyte << 20); file.write(b'%03d' % megabyte)
view = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
view[-3:] = b'new'
print(view[:3], view[-3:])
view.madvise(mmap.MADV_DONTNEED)
print(all(view[at << 20:(at << 20) + 3] == b'%03d' % at for at in range(600)))";
    let mut python = sandbox(&["--restore-every", "50ms", "--", "python3", "-c", script]);
    assert_eq!(Running::start(&mut python).finish().expect_success(), "b'000' b'new'\nTrue\n");
}

fn what_is_sent_to_syslog_is_in_the_log() {
    let command =
        ["--restore-every", "call", "--", "setpriv", "--reuid", "70", "logger", "-t", "old", "news"];
    let log = Running::start(&mut sandbox(&command)).finish().stderr;
    assert!(log.ends_with(" old: news\n") && !log.contains('<'), "{log}");
}

fn what_cannot_be_had_is_named() {
    let script = "import ctypes, mmap, os, socket
code = mmap.mmap(-1, 4096, prot=7); code.write(bytes.fromhex('b814000000 cd80 c3'))
for ask in [lambda: open('/dev/sda'), lambda: socket.socket(socket.AF_PACKET), lambda: open('/dev/tty'),
            lambda: ctypes.CDLL(None).syscall(158, 0x1023, 18),
            ctypes.CFUNCTYPE(None)(ctypes.addressof(ctypes.c_char.from_buffer(code)))]:
    try: ask()
    except OSError: pass";
    let log = Running::start(&mut sandbox(&["--", "python3", "-c", script])).finish().stderr;
    let named = ["the device /dev/sda", "packet socket", "AMX", "a 32-bit system call"];
    assert!(named.iter().all(|name| log.contains(name)) && log.lines().count() == named.len(), "{log}");
}

/// They reserve terabytes at fixed addresses. The search for leaks needs `ptrace`.
fn programs_that_were_built_with_sanitizers_run() {
    for kind in ["address", "thread"] {
        let program = compile_as(&folder("sandbox/sanitized.c"), kind, &[&format!("-fsanitize={kind}")]);
        let mut command = sandbox_with(&["--env", "ASAN_OPTIONS=detect_leaks=0"], &program);
        assert_eq!(Running::start(&mut command).finish().expect_success(), "ran\n");
    }
}
