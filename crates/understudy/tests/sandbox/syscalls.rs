//! Every case in `tests/syscalls` runs three ways: on Linux, in the sandbox, and in the sandbox with a
//! restore at every call. The first shows that the case is right about Linux.

use std::path::Path;
use std::process::{Command, Stdio};

use libtest_mimic::Trial;

use crate::programs::{Running, cases_of, compile, files_in, sandbox_with};

pub fn all() -> Vec<Trial> {
    let sources = files_in("syscalls", "c");
    std::thread::scope(|scope| {
        let building: Vec<_> =
            sources.iter().map(|source| scope.spawn(|| trials_of(&compile(source)))).collect();
        building.into_iter().flat_map(|built| built.join().unwrap()).collect()
    })
}

fn trials_of(executable: &Path) -> Vec<Trial> {
    let mut trials = Vec::new();
    for case in cases_of(executable) {
        let ways = [
            ("native", Command::new(executable)),
            ("sandboxed", sandbox_with(&[], executable)),
            ("restored", sandbox_with(&["--restore-every", "call"], executable)),
        ];
        for (way, mut command) in ways {
            command.arg(&case).stdin(Stdio::null());
            let name = format!("{}::{case}::{way}", executable.file_name().unwrap().display());
            trials.push(crate::trial(module_path!(), &name, move || {
                Running::start(&mut command).finish().expect_success();
            }));
        }
    }
    trials
}
