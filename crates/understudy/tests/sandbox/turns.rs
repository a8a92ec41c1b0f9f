//! Threads that compute neither hold up those that have been woken, nor starve.

use std::process::Stdio;
use std::time::{Duration, Instant};

use libtest_mimic::Trial;
use sandbox::Sandbox;

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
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
    trials.extend(crate::trials![
        a_crowd_of_children_does_not_wait_for_a_host_process_each,
        a_crowd_that_needs_one_turn_each_passes_a_few_host_processes_on,
        children_that_were_busy_before_a_restore_get_a_host_process_each,
        a_program_is_behind_only_while_a_crowd_or_a_close_waits_for_it,
        a_close_that_the_server_began_waits_for_a_child_too,
        a_new_primary_sees_that_a_close_waits_for_a_child,
        a_new_primary_sees_a_close_that_the_server_began_beside_a_working_child,
        a_program_is_not_behind_for_good,
        spare_host_processes_are_kept_while_a_crowd_waits_to_be_accepted,
        a_pinned_thread_keeps_its_cpu_or_gets_all_that_are_left
    ]);
    trials
}

fn a_crowd_of_children_does_not_wait_for_a_host_process_each() {
    let mut command = sandbox_with(&[], &compile(&folder("sandbox/crowd.c")));
    let began = Instant::now();
    let mut crowd = Running::start(command.args(["1", "0"]).stdin(Stdio::piped()));
    crowd.wait_for("the last child", |it| it.stdout().contains("started").then_some(()));
    let threads = std::fs::read_dir(format!("/proc/{}/task", crowd.child.id())).unwrap();
    let lists = threads.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("children")).ok());
    let made: usize = lists.map(|list| list.split_whitespace().count()).sum();
    // Of 400. A slow machine has had the time to make more.
    let most = 100 + began.elapsed().as_millis() as usize / 50;
    assert!((2..=most).contains(&made), "{made} host processes in {:?}", began.elapsed());
    drop(crowd.child.stdin.take());
    crowd.finish().expect_success();
}

fn a_crowd_that_needs_one_turn_each_passes_a_few_host_processes_on() {
    let made = host_processes_for_half_a_restored_crowd(&["/crowd"]);
    assert!(made <= 20, "{made} host processes for the first 100 of 200");
}

fn children_that_were_busy_before_a_restore_get_a_host_process_each() {
    let made = host_processes_for_half_a_restored_crowd(&["/crowd", "6"]);
    assert!(made >= 90, "{made} host processes for the first 100 of 200");
}

/// Of a sandbox that this thread runs.
fn host_processes() -> usize {
    std::fs::read_to_string("/proc/thread-self/children").unwrap().split_whitespace().count()
}

/// After a restore none has a process.
fn host_processes_for_half_a_restored_crowd(command: &[&str]) -> usize {
    let (program, blobs) = (compile(&folder("sandbox/one_turn.c")), tempfile::tempdir().unwrap());
    let mut setup = embedded::setup(command, &[(&program, "/crowd")], blobs.path());
    setup.program.cpus = Some(2);
    let mut sandbox = embedded::start(setup);
    let mut guard = HangGuard::new();
    let mut await_line = |sandbox: &mut Sandbox| {
        while sandbox.take_output().unwrap().console.is_empty() {
            guard.check().unwrap();
            run_for(sandbox, Duration::from_millis(10)).unwrap();
        }
    };
    await_line(&mut sandbox);
    sandbox.cut(1).unwrap();
    sandbox.image_mut().settle(1);
    let mut sandbox = sandbox.replace_image(Ok).unwrap();
    let before = host_processes();
    sandbox.signal(abi::Signal::SIGUSR1);
    await_line(&mut sandbox);
    host_processes().saturating_sub(before)
}

/// A script that goes from each `wait()` to the next when it is told, and is busy meanwhile.
struct Steps {
    sandbox: Sandbox,
    _blobs: tempfile::TempDir,
}

impl Steps {
    fn start(script: &str) -> Self {
        const START: &str = "import os, signal, socket, time
def wait():
    for _ in range(200): os.getppid()
    print('next', flush=True)
    while signal.sigtimedwait([signal.SIGUSR1], 0) is None: pass
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
listener = socket.create_server(('', 7000), backlog=100)
def connect(): return socket.create_connection(('127.0.0.1', 7000))
";
        let (blobs, script) = (tempfile::tempdir().unwrap(), format!("{START}{script}"));
        let mut setup = embedded::setup(&["python3", "-c", &script], &[], blobs.path());
        setup.program.cpus = Some(2);
        Self { sandbox: embedded::start(setup), _blobs: blobs }
    }

    /// Runs until the script waits, and then until it is behind, or isn't.
    #[track_caller]
    fn reach(&mut self, is_behind: bool) {
        let (mut guard, mut said) = (HangGuard::new(), Vec::new());
        while !said.ends_with(b"next\n") || is_behind && !self.sandbox.is_behind() {
            assert_eq!(guard.check(), Ok(()), "{}", String::from_utf8_lossy(&said));
            run_for(&mut self.sandbox, Duration::from_millis(10)).unwrap();
            said.extend(self.sandbox.take_output().unwrap().console.into_iter().flat_map(|(_, text)| text));
        }
        assert_eq!(self.sandbox.is_behind(), is_behind);
    }

    fn reach_across_failovers(mut self, stages: [bool; 2]) {
        for is_behind in stages {
            self.reach(is_behind);
            self = self.fail_over();
            self.go_on();
            self.reach(is_behind);
            self.go_on();
        }
    }

    fn go_on(&mut self) {
        self.sandbox.signal(abi::Signal::SIGUSR1);
    }

    fn fail_over(mut self) -> Self {
        let index = self.sandbox.image().index() + 1;
        self.sandbox.cut(index).unwrap();
        self.sandbox.image_mut().settle(index);
        Self { sandbox: self.sandbox.replace_image(Ok).unwrap(), ..self }
    }
}

fn a_close_that_the_server_began_waits_for_a_child_too() {
    let mut steps = Steps::start(
        "client, served = connect(), listener.accept()[0]
served.send(b'hello')
os.fork() or signal.pause()
served.close()
time.sleep(0.3)
wait()
client, served = connect(), listener.accept()[0]
child = os.fork() or signal.pause()
served.send(b'hello')
served.dup().close()
time.sleep(0.3)
wait()
served.close()
wait()
os.kill(child, signal.SIGKILL)
os.wait()
wait()",
    );
    // It hands a connection to a child, closes one of two descriptors, closes the other, and ends the holder.
    for is_behind in [false, false, true, false] {
        steps.reach(is_behind);
        steps.go_on();
    }
}

fn a_new_primary_sees_that_a_close_waits_for_a_child() {
    let steps = Steps::start(
        "os.fork() or signal.pause()
pairs = [(connect(), listener.accept()[0]) for _ in range(2)]
pairs[0][0].shutdown(socket.SHUT_WR)
pairs[0][1].recv(1)
wait()
time.sleep(0.3)
wait()
os.fork() or signal.pause()
pairs[0][1].close()
wait()
wait()",
    );
    // A connection that its only holder neglects waits for no child.
    steps.reach_across_failovers([false, true]);
}

fn a_new_primary_sees_a_close_that_the_server_began_beside_a_working_child() {
    let steps = Steps::start(
        "def fork():
    if not (child := os.fork()):
        while True: pass
    return child
pairs = [(connect(), listener.accept()[0])]
child = fork()
pairs[0][1].close()
wait()
time.sleep(0.3)
wait()
os.kill(child, signal.SIGKILL)
os.wait()
pairs = [(connect(), listener.accept()[0]) for _ in range(2)]
fork()
pairs[0][1].send(b'hello')
pairs[0][1].close()
wait()
wait()",
    );
    // The first child has been handed its connection.
    steps.reach_across_failovers([false, true]);
}

fn a_program_is_behind_only_while_a_crowd_or_a_close_waits_for_it() {
    const PROGRAM: &str = "import os, signal, socket
def wait():
    print('next', flush=True)
    while signal.sigtimedwait([signal.SIGUSR1], 0) is None: pass
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
listener = socket.create_server(('', 7000), backlog=100)
clients = [socket.create_connection(('127.0.0.1', 7000)) for _ in range(60)]
wait()
served = [listener.accept()[0] for _ in clients]
child = os.fork() or signal.pause()
wait()
clients[0].shutdown(socket.SHUT_WR)
served[0].recv(1)
served[0].close()
wait()
os.kill(child, signal.SIGKILL)
os.wait()
wait()";
    let blobs = tempfile::tempdir().unwrap();
    let mut sandbox = embedded::start(embedded::setup(&["python3", "-c", PROGRAM], &[], blobs.path()));
    let mut guard = HangGuard::new();
    for (step, is_behind) in [true, false, true, false].into_iter().enumerate() {
        let mut said = Vec::new();
        while !said.ends_with(b"next\n") || sandbox.is_behind() != is_behind {
            assert_eq!(guard.check(), Ok(()), "step {step}: {}", String::from_utf8_lossy(&said));
            run_for(&mut sandbox, Duration::from_millis(10)).unwrap();
            said.extend(sandbox.take_output().unwrap().console.into_iter().flat_map(|(_, text)| text));
        }
        sandbox.signal(abi::Signal::SIGUSR1);
    }
}

fn a_program_is_not_behind_for_good() {
    const PROGRAM: &str = "import os, signal, socket, time
listener = socket.create_server(('', 7000), backlog=100)
clients = [socket.create_connection(('127.0.0.1', 7000)) for _ in range(60)]
served = listener.accept()[0]
os.fork() or signal.pause()
clients[0].shutdown(socket.SHUT_WR)
served.recv(1)
served.close()
time.sleep(0.3)
for _ in range(200): os.getppid()
print('late', flush=True)
while True: os.getppid()";
    let blobs = tempfile::tempdir().unwrap();
    let mut sandbox = embedded::start(embedded::setup(&["python3", "-c", PROGRAM], &[], blobs.path()));
    let (mut guard, mut said) = (HangGuard::new(), Vec::new());
    while !said.ends_with(b"late\n") || sandbox.is_asleep() || sandbox.is_behind() {
        assert_eq!(guard.check(), Ok(()), "{}", String::from_utf8_lossy(&said));
        said.extend(sandbox.take_output().unwrap().console.into_iter().flat_map(|(_, text)| text));
        run_for(&mut sandbox, Duration::from_millis(10)).unwrap();
    }
}

fn spare_host_processes_are_kept_while_a_crowd_waits_to_be_accepted() {
    let mut steps = Steps::start(
        "def start():
    ready, tell = os.pipe()
    if not (child := os.fork()):
        os.write(tell, b'.')
        signal.pause()
    os.read(ready, 1)
    return child
children = [start() for _ in range(30)]
clients = [connect() for _ in range(60)]
for child in children: os.kill(child, signal.SIGKILL), os.wait()
for _ in range(40): time.sleep(0.1)
wait()
served = [listener.accept() for _ in clients]
print('next', flush=True)
signal.pause()",
    );
    steps.reach(true);
    assert!(host_processes() > 30, "only {} are left", host_processes());
    steps.go_on();
    steps.reach(false);
    let mut guard = HangGuard::new();
    while host_processes() > 20 {
        assert_eq!(guard.check(), Ok(()), "{} are left", host_processes());
        run_for(&mut steps.sandbox, Duration::from_millis(10)).unwrap();
    }
}

fn a_pinned_thread_keeps_its_cpu_or_gets_all_that_are_left() {
    const PROGRAM: &str = "import ctypes, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
os.sched_setaffinity(0, [2])
while True:
    cpu = ctypes.c_uint()
    ctypes.CDLL(None).syscall(309, ctypes.byref(cpu), None, None)
    print(sorted(os.sched_getaffinity(0)), cpu.value, flush=True)
    signal.sigwait([signal.SIGUSR1])";
    let blobs = tempfile::tempdir().unwrap();
    let with_cpus = |cpus| {
        let mut setup = embedded::setup(&["python3", "-c", PROGRAM], &[], blobs.path());
        setup.program.cpus = Some(cpus);
        setup
    };
    let mut sandbox = embedded::start(with_cpus(3));
    for (expected, next) in [("[2] 2\n", 1), ("[0] 0\n", 2), ("[0, 1] 0\n", 4), ("[2] 2\n", 4)] {
        let (mut guard, mut said) = (HangGuard::new(), Vec::new());
        while !said.ends_with(b"\n") {
            assert_eq!(guard.check(), Ok(()), "{}", String::from_utf8_lossy(&said));
            run_for(&mut sandbox, Duration::from_millis(10)).unwrap();
            said.extend(sandbox.take_output().unwrap().console.into_iter().flat_map(|(_, text)| text));
        }
        assert_eq!(String::from_utf8_lossy(&said), expected);
        sandbox.reconfigure(with_cpus(next));
        sandbox.signal(abi::Signal::SIGUSR1);
    }
}
