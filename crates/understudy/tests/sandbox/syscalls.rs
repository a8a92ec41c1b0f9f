//! Every case in `tests/syscalls` runs three ways: on Linux, in the sandbox, and in the sandbox with a
//! restore at every call. The first shows that the case is right about Linux. Each is built for x86-64 and for i386.

use std::path::Path;
use std::process::{Command, Stdio};

use libtest_mimic::Trial;

use crate::programs::{Running, cases_of, compile, compile_as, compile_for_i386, files_in, sandbox_with};

pub fn all() -> Vec<Trial> {
    let (sources, only_for_i386) = (files_in("syscalls", "c"), files_in("syscalls/i386", "c"));
    let builds: [(_, fn(&Path) -> _); _] = [
        (&sources, compile),
        (&sources, compile_for_i386),
        (&only_for_i386, |source| compile_as(source, "32", &["-m32", "-fexceptions"])),
    ];
    let builds =
        builds.iter().flat_map(|&(sources, build)| sources.iter().map(move |source| (source, build)));
    std::thread::scope(|scope| {
        let building: Vec<_> =
            builds.map(|(source, build)| scope.spawn(move || trials_of(&build(source)))).collect();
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
