//! Pinning a system file copies it to the machine's disk, which may be slow or fail.

use std::io::Write;
use std::path::Path;
use std::process::Stdio;
use std::sync::mpsc;
use std::time::Duration;

use libtest_mimic::Trial;
use rustix::process::{Resource, Rlimit, prlimit};
use sandbox::{Cut, Error, ExitStatus, Sandbox};

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
use crate::programs::{Running, sandbox};

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_failing_disk_is_never_shown_to_the_program,
        a_failed_look_up_is_never_shown_to_the_program,
        executing_a_large_file_holds_up_nothing_else,
        setting_a_large_files_time_holds_up_nothing_else
    ]
}

fn start(script: &str, folder: &Path) -> Sandbox {
    embedded::start(embedded::setup(&["/bin/sh", "-c", script], &[], folder))
}

fn run_until(sandbox: &mut Sandbox, mut is_enough: impl FnMut(&Cut) -> bool) -> Result<Cut, Error> {
    let mut guard = HangGuard::new();
    loop {
        guard.check().unwrap();
        run_for(sandbox, Duration::from_millis(10))?;
        let cut = sandbox.cut(sandbox.image().index() + 1)?;
        if is_enough(&cut) || cut.output.exit.is_some() {
            return Ok(cut);
        }
    }
}

fn has_spoken(cut: &Cut) -> bool {
    !cut.output.console.is_empty()
}

fn a_failing_disk_is_never_shown_to_the_program() {
    let folder = tempfile::tempdir().unwrap();
    let mut sandbox = start("echo ready; read go; /bin/true", folder.path());
    run_until(&mut sandbox, has_spoken).unwrap();
    std::fs::remove_dir(folder.path().join("incoming")).unwrap();
    sandbox.give_input(b"go\n");
    let outcome = run_until(&mut sandbox, has_spoken).map(|cut| (cut.output.console, cut.output.exit));
    assert!(matches!(outcome, Err(Error::SystemFile(_))), "{outcome:?}");
}

fn a_failed_look_up_is_never_shown_to_the_program() {
    for look_up in ["test -e /usr/share/misc", "echo /usr/share/*", ": < /usr/bin/yes"] {
        let script =
            format!("test -e /usr/share -a -e /usr/bin/yes; echo ready; read go; {look_up}; echo seen");
        let mut running = Running::start(sandbox(&["--", "dash", "-c", &script]).stdin(Stdio::piped()));
        running.wait_for("the program", |running| running.stdout().contains("ready").then_some(()));
        // Not none, since `poll` takes no more than the limit.
        let none_free = Rlimit { current: Some(3), maximum: Some(3) };
        prlimit(Some(running.pid()), Resource::Nofile, none_free).unwrap();
        running.child.stdin.take().unwrap().write_all(b"go\n").unwrap();
        let finished = running.finish();
        assert_eq!(finished.stdout, "ready\n", "{look_up}");
        assert!(finished.stderr.contains("the system file /usr/"), "{look_up}: {}", finished.stderr);
    }
}

fn executing_a_large_file_holds_up_nothing_else() {
    assert_waits_alone("/usr/bin/etcdctl version >/dev/null");
}

/// With `-c`, `touch` opens nothing.
fn setting_a_large_files_time_holds_up_nothing_else() {
    assert_waits_alone("touch -c -d @7 /usr/bin/etcdctl");
}

fn assert_waits_alone(command: &str) {
    let folder = tempfile::tempdir().unwrap();
    let mut sandbox = start(&format!("{command} & read go; echo alive; wait $!"), folder.path());
    let (wanted, preparing) = mpsc::channel();
    sandbox.prepare_large_files(move |large| drop(wanted.send(large)));
    let mut large = None;
    run_until(&mut sandbox, |_| {
        large = preparing.try_recv().ok();
        large.is_some()
    })
    .unwrap();
    let size = large.as_ref().expect("nothing was prepared").size;
    assert_eq!(size, std::fs::metadata("/usr/bin/etcdctl").unwrap().len());

    sandbox.give_input(b"go\n");
    assert_eq!(run_until(&mut sandbox, has_spoken).unwrap().output.exit, None);
    drop((large, preparing));
    assert_eq!(run_until(&mut sandbox, |_| false).unwrap().output.exit, Some(ExitStatus::Exited(0)));
}
