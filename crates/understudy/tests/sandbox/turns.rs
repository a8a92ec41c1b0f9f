//! Threads that compute neither hold up those that have been woken, nor starve.

use libtest_mimic::Trial;

use crate::programs::{Running, cases_of, compile, folder, sandbox_with};

pub fn all() -> Vec<Trial> {
    let (program, mut trials) = (compile(&folder("sandbox/turns.c")), Vec::new());
    for (case, cpus) in cases_of(&program).iter().flat_map(|case| ["1", "2"].map(|cpus| (case, cpus))) {
        let mut command = sandbox_with(&["--cpus", cpus], &program);
        command.arg(case);
        trials.push(crate::trial(module_path!(), &format!("{case}::on_{cpus}"), move || {
            Running::start(&mut command).finish().expect_success();
        }));
    }
    let program = compile(&folder("sandbox/kicks.c"));
    for case in cases_of(&program) {
        let mut command = sandbox_with(&["--cpus", "3"], &program);
        command.arg(&case);
        trials.push(crate::trial(
            module_path!(),
            &format!("a_thread_faults_and_computes::{case}"),
            move || {
                Running::start(&mut command).finish().expect_success();
            },
        ));
    }
    trials
}
