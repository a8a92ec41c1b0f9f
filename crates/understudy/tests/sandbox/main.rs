//! Real programs in the real sandbox. Run one with `cargo test -p understudy --test sandbox -- NAME`.

mod address_space;
mod charges;
mod command;
mod compatibility;
mod confinement;
mod cores;
mod counter;
mod debugger;
mod embedded;
mod epoch_size;
mod files;
mod hangs;
mod identity;
mod images;
mod increments;
mod machine;
mod makers;
mod moved_pages;
mod multiplying;
mod open_bugs;
mod patches;
mod pinning;
mod plans;
mod programs;
mod racing;
mod resets;
mod restoring;
mod roots;
mod segments;
mod servers;
mod strays;
mod syncing;
mod syscalls;
mod turns;
mod unlogged;
mod workers;

use std::panic::{self, AssertUnwindSafe};

use libtest_mimic::{Arguments, Trial};

/// Lists functions as tests, which fail by panicking.
macro_rules! trials {
    ($($test:ident),* $(,)?) => {
        vec![$(crate::trial(module_path!(), stringify!($test), $test)),*]
    };
}
use trials;

fn trial(module: &str, name: &str, test: impl FnOnce() + Send + 'static) -> Trial {
    let module = module.rsplit("::").next().unwrap_or(module);
    Trial::test(format!("{module}::{name}"), || {
        let outcome = panic::catch_unwind(AssertUnwindSafe(test));
        address_space::give_back();
        outcome.map_err(|failure| panic::resume_unwind(failure))
    })
}

fn main() {
    let trials = [
        charges::all(),
        command::all(),
        compatibility::all(),
        confinement::all(),
        cores::all(),
        epoch_size::all(),
        files::all(),
        hangs::all(),
        identity::all(),
        images::all(),
        increments::all(),
        machine::all(),
        makers::all(),
        moved_pages::all(),
        multiplying::all(),
        open_bugs::all(),
        patches::all(),
        pinning::all(),
        plans::all(),
        racing::all(),
        resets::all(),
        restoring::all(),
        roots::all(),
        segments::all(),
        servers::all(),
        strays::all(),
        syncing::all(),
        syscalls::all(),
        turns::all(),
        unlogged::all(),
        workers::all(),
    ];
    libtest_mimic::run(&Arguments::from_args(), trials.into_iter().flatten().collect()).exit();
}
