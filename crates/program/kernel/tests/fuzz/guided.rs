//! The same attacks, chosen by a coverage-guided fuzzer.

use std::time::Duration;

use abi::Signal;
use fuzzing::{Dice, fuzz};
use kernel::Kernel;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::caller::{launch, program};
use crate::fake_host::FakeHost;
use crate::operator::start;
use crate::supported_calls;

#[test]
fn fuzz_system_calls() {
    let supported = supported_calls();
    let example = |seed| Vec::from_iter(Dice::seeded(seed).random_iter::<u8>().take(2000));
    fuzz("system_calls", &Vec::from_iter((0..20).map(example)), |input| {
        let mut run = start(Dice::given(input));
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
    fuzz("executables", &[program(), b"#!/program -x\n".to_vec()], |input| {
        let _ = Kernel::start(&mut FakeHost::new(input.to_vec()), &launch());
    });
}
