//! What a program finds of a whole machine, where that depends on its service's options or age.

use libtest_mimic::Trial;
use model::Stdin;
use sandbox::Sandbox;

use crate::embedded;
use crate::restoring::run_until;

pub fn all() -> Vec<Trial> {
    crate::trials![a_new_services_input_ends_and_an_older_one_keeps_what_it_has]
}

/// Runs the program until it has finished a line.
fn next_line(sandbox: &mut Sandbox) -> String {
    let said = std::cell::RefCell::new(Vec::new());
    run_until(sandbox, |cut| {
        let mut said = said.borrow_mut();
        cut.output.console.iter().for_each(|(_, bytes)| said.extend_from_slice(bytes));
        said.ends_with(b"\n") || cut.output.exit.is_some()
    });
    String::from_utf8_lossy(&said.take()).trim_end().to_owned()
}

fn a_new_services_input_ends_and_an_older_one_keeps_what_it_has() {
    let script = "import os, select
print(os.readlink('/proc/self/fd/0')[:9], 'ends' if select.select([0], [], [], 0)[0] and not os.read(0, 1) else 'stays', flush=True)
os._exit(0)";
    let (null, open) = ("/dev/null ends", "pipe:[1] stays");
    // A service of release 0.3 is saved as one that began with an open input.
    let lives = [
        [(None, null), (None, null), (Some(Stdin::Open), open)],
        [(Some(Stdin::Open), open), (None, open), (Some(Stdin::Null), null)],
    ];
    for [(first, expected), later @ ..] in lives {
        let blobs = tempfile::tempdir().unwrap();
        let mut setup = embedded::setup(&["python3", "-c", script], &[], blobs.path());
        setup.program.stdin = first;
        let mut sandbox = embedded::start(setup.clone());
        assert_eq!(next_line(&mut sandbox), expected);
        for (stdin, expected) in later {
            while sandbox.exit_status().is_none() {
                run_until(&mut sandbox, |_| true);
            }
            setup.program.stdin = stdin;
            sandbox = sandbox.replace_image(Ok).unwrap();
            run_until(&mut sandbox, |cut| cut.output.exit.is_some());
            sandbox.reconfigure(setup.clone());
            sandbox.restart().unwrap();
            assert_eq!(next_line(&mut sandbox), expected, "first {first:?}, and then {stdin:?}");
        }
    }
}
