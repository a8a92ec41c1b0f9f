//! The same attacks, chosen by a coverage-guided fuzzer.

use std::time::Duration;

use abi::Signal;
use fuzzing::{Dice, fuzz};
use kernel::Kernel;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::caller::{launch, program, program_of_i386};
use crate::fake_host::FakeHost;
use crate::{Run, supported_calls};

#[test]
fn fuzz_system_calls() {
    fuzz_calls("system_calls", program);
}

#[test]
fn fuzz_i386_calls() {
    fuzz_calls("i386_calls", program_of_i386);
}

fn fuzz_calls(name: &str, program: fn() -> Vec<u8>) {
    let supported = supported_calls();
    let example = |seed| Vec::from_iter(Dice::seeded(seed).random_iter::<u8>().take(2000));
    fuzz(name, &Vec::from_iter((0..20).map(example)), |input| {
        let mut run = Run::start(program(), Dice::given(input));
        while !run.random.is_used_up() && run.kernel.exit_status().is_none() {
            run.host.now = run.host.now + Duration::from_micros(300);
            if run.random.random_ratio(1, 50) {
                run.restore();
            }
            run.schedule();
            match run.host.running.choose(&mut run.random) {
                Some(&tid) => run.call(tid, &supported),
                None => run.kernel.signal_program(&mut run.host, Signal::SIGKILL),
            }
        }
    });
}

#[test]
fn fuzz_executables() {
    fuzz("executables", &[program(), program_of_i386(), b"#!/program -x\n".to_vec()], |input| {
        let _ = Kernel::start(&mut FakeHost::new(input.to_vec()), &launch());
    });
}
