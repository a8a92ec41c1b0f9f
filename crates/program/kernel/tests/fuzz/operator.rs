//! Operators at work beside a hostile program.

use std::time::Duration;

use fuzzing::Dice;
use operations::health::{Examination, Probe, Wanted};
use operations::{Command, Event, Operation, OperationId, Outcome, Request, SessionCall, Ticket, Window};
use rand::Rng;
use rand::seq::IndexedRandom;
use syscalls::x86_64::Sysno;

use crate::caller::{Caller, SCRATCH};
use crate::{Run, for_each_seed, launch, program, supported_calls};

pub fn start(random: Dice) -> Run {
    Run::start(program(), random)
}

fn exec(terminal: Option<Window>) -> Operation {
    Operation::Exec(Command {
        groups: Vec::new(),
        arguments: vec!["/program".into()],
        workdir: "/".into(),
        terminal,
        ..Command::default()
    })
}

fn any_operation(random: &mut Dice) -> Operation {
    let small = |random: &mut Dice| random.random_range(0..3);
    Operation::Session(match random.random_range(0..20) {
        0..4 => return exec(random.random_bool(0.5).then(Window::default)),
        4 => return Operation::Signal(random.random()),
        5 => {
            return Operation::Adopt { address: [10, 0, 0, random.random()].into(), hostname: "copy".into() };
        }
        6 => SessionCall::Close,
        7 => SessionCall::Resize(Window { rows: random.random(), columns: 80 }),
        8 => SessionCall::Signal { count: small(random), signal: random.random_range(0..70) },
        9..14 => SessionCall::Read { received: [small(random), small(random)] },
        _ => SessionCall::Write {
            offset: small(random),
            bytes: vec![random.random(); random.random_range(0..9000)],
            is_last: random.random_ratio(1, 4),
        },
    })
}

fn any_examination(random: &mut Dice) -> Examination {
    match (random.random_range(0..8), exec(None)) {
        (0, _) => Examination::Tidy,
        (1, Operation::Exec(command)) => Examination::Begin(1, Probe::Run { command, otherwise: None }),
        (2, _) => {
            Examination::Begin(1, Probe::Connect { port: 7, send: vec![7; 9], wanted: Wanted::HttpStatus })
        }
        (1, _) => Examination::Peers,
        (3 | 4, _) => Examination::Clients { has_answered: random.random() },
        _ => Examination::Poll { check: 1, is_time_up: random.random() },
    }
}

#[test]
fn random_operations_never_panic() {
    for_each_seed(0..150, |random| {
        let (supported, mut run) = (supported_calls(), start(random));
        for step in 0..1500 {
            run.host.now = run.host.now + Duration::from_millis(run.random.random_range(0..400));
            if step % 7 == 0 {
                let id = OperationId(step / 100 + run.random.random_range(0..3));
                let operation = any_operation(&mut run.random);
                run.kernel.operate(&mut run.host, Request { ticket: Ticket(step), id, operation });
                run.kernel.take_events(&mut run.host);
            }
            if step % 11 == 0 {
                let examination = any_examination(&mut run.random);
                run.kernel.examine(&mut run.host, examination);
            }
            if step % 199 == 0 {
                run.restore();
            }
            run.schedule();
            match run.host.running.choose(&mut run.random) {
                Some(&tid) => run.call(tid, &supported),
                None if run.kernel.exit_status().is_some() => {
                    drop(run.kernel.restart(&mut run.host, &launch()))
                }
                None => run.kernel.signal_program(&mut run.host, abi::Signal::SIGKILL),
            }
        }
    });
}

#[test]
fn a_command_that_is_asked_for_again_after_a_restore_runs_once() {
    for_each_seed(0..1, |random| {
        let mut run = start(random);
        let close = Operation::Session(SessionCall::Close);
        for (operation, threads) in [(exec(None), 2), (exec(None), 2), (close, 1), (exec(None), 1)] {
            run.kernel.operate(&mut run.host, Request { ticket: Ticket(1), id: OperationId(7), operation });
            assert_eq!(run.kernel.take_events(&mut run.host), [Event::Answer(Ticket(1), Outcome::Done)]);
            run.restore();
            run.schedule();
            assert_eq!(run.host.running.len(), threads);
        }
    });
}

#[test]
fn once_a_stop_is_forgotten_the_first_processs_failure_is_the_end_of_all_again() {
    for is_forgotten in [false, true] {
        let mut caller = Caller::start();
        let ignore = caller.put(SCRATCH, [1u64, 0, 0, 0].map(u64::to_le_bytes).as_flattened());
        caller.call(Sysno::rt_sigaction, &[15, ignore, 0, 8]);
        caller.call(Sysno::fork, &[]);
        let stop = Request { ticket: Ticket(1), id: OperationId(1), operation: Operation::Terminate(15) };
        caller.kernel.operate(&mut caller.host, stop);
        if is_forgotten {
            caller.kernel.forget_stop();
        }
        caller.trap(caller.tid, Sysno::exit_group, &[1]);
        while caller.kernel.poll_runnable(&mut caller.host).is_some() {}
        assert_eq!(caller.kernel.exit_status().is_some(), is_forgotten);
    }
}
