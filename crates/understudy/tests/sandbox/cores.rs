//! A crash leaves cores that gdb reads, whenever the program is restored.

use std::fs;

use libtest_mimic::Trial;

use crate::debugger::assert_core_shows_doomed;
use crate::programs::{Running, compile_as, folder, sandbox};

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_core_has_every_thread_and_kind_of_memory,
        that_of_a_32_bit_program_has_too,
        the_kept_core_leaves_the_program_its_disk_and_still_has_the_stacks,
        a_forked_worker_is_kept_from_ending_only_by_a_short_core,
        a_core_leaves_out_what_linux_leaves_out,
    ]
}

/// Runs `doomed.c` with 8 MB and then a script, which ends by printing a core. Gives that, and what gdb says of it.
fn crash(bits: &str, options: &[&str], script: &str) -> (u64, String) {
    let program = compile_as(&folder("programs/doomed.c"), bits, &[&format!("-m{bits}"), "-O0"]);
    let (inside, script) = (format!("{0}:{0}", program.display()), format!("{script} | base64"));
    let mut command = sandbox(options);
    command.args(["--copy", &inside, "--workdir", "/tmp", "--", "sh", "-c", &script]).arg(&program);
    let encoded = Running::start(&mut command).finish().expect_success().replace('\n', "");
    let core = tempfile::NamedTempFile::new().unwrap();
    fs::write(&core, base64::Engine::decode(&base64::prelude::BASE64_STANDARD, encoded).unwrap()).unwrap();
    let shown = assert_core_shows_doomed(&program, core.path());
    assert!(shown.contains("SIGSEGV") && shown.contains("write_astray"), "{shown}");
    (core.path().metadata().unwrap().len(), shown)
}

fn assert_whole(bits: &str) {
    let script = "ulimit -c unlimited; $0 8 >&2; cmp core /dev/last-core >&2 && cat core";
    let (size, shown) = crash(bits, &["--restore-every", "10ms"], script);
    assert!(shown.contains("marks 11 22 33 0") && shown.contains("address 24"), "{shown}");
    assert!(size < 10 << 20, "it has {size} bytes, so pages that were never written");
}

fn a_core_has_every_thread_and_kind_of_memory() {
    assert_whole("64");
}

fn that_of_a_32_bit_program_has_too() {
    assert_whole("32");
}

fn the_kept_core_leaves_the_program_its_disk_and_still_has_the_stacks() {
    let (size, _) = crash("64", &["--disk", "16M"], "$0 8 >&2; ! test -e core && cat /dev/last-core");
    assert!(size <= 4 << 20, "it has {size} bytes");
}

fn a_forked_worker_is_kept_from_ending_only_by_a_short_core() {
    let size_of_core = |worker: &str| {
        let script = format!("{worker}; stat -c %s /dev/last-core");
        let crash = "printf -v spaces %20000000s; kill -SEGV $BASHPID";
        let running = Running::start(sandbox(&[]).args(["--", "bash", "-c", &script, crash]));
        running.finish().expect_success().trim().parse::<u64>().unwrap()
    };
    assert_eq!(size_of_core(r#"(eval "$0")"#), 16 << 20);
    assert!(size_of_core(r#"bash -c "$0""#) > 20_000_000);
}

fn a_core_leaves_out_what_linux_leaves_out() {
    let program = compile_as(&folder("programs/guarded_key.c"), "", &[]);
    let script = "ulimit -c unlimited; $0 $1; for core in core /dev/last-core; do test -e $core || echo none; \
                  grep -qs zyxwvutsrqp $core && echo key; grep -qs ZYXWVUTSRQP $core && echo note; done; true";
    let ways = [
        ("madvise", "note\n"),
        ("fork", "note\n"),
        ("mremap", "note\n"),
        ("mapped-anew", "key\nnote\n"),
        ("setuid", "none\n"),
    ];
    for (way, in_each) in ways {
        let mut command = sandbox(&["--restore-every", "10ms", "--user", "0"]);
        command.args(["--copy", &format!("{0}:{0}", program.display()), "--workdir", "/tmp"]);
        command.args(["--", "sh", "-c", script]).arg(&program).arg(way);
        let output = Running::start(&mut command).finish().expect_success();
        assert_eq!(output, in_each.repeat(2), "{way}");
    }
}
