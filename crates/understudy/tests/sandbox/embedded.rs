//! Sandboxes inside the test's own process, for tests that cut epochs or look at the image.

use std::io::{PipeReader, PipeWriter};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use image::{BlobStore, Image};
use sandbox::base::{CopySpec, add_copy};
use sandbox::{Error, Sandbox, Setup};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};
use wire::ProgramSpec;

/// `copies` are this machine's files, each with its path inside. Their contents are kept in `blobs`.
pub fn setup(command: &[&str], copies: &[(&Path, &str)], blobs: &Path) -> Setup {
    crate::address_space::take_share();
    let blobs = BlobStore::open(blobs).unwrap();
    let command = command.iter().map(|word| word.to_string()).collect();
    let mut program =
        ProgramSpec { command, memory: 1 << 30, stdin: Some(model::Stdin::Open), ..ProgramSpec::default() };
    for &(host, guest) in copies {
        add_copy(&mut program, &CopySpec { host: host.into(), guest: guest.into() }, &blobs).unwrap();
    }
    Setup {
        program,
        blobs,
        hostname: "test".into(),
        address: Ipv4Addr::new(10, 0, 0, 1),
        mtu: 1500,
        known_time: None,
    }
}

pub fn start(setup: Setup) -> Sandbox {
    Sandbox::start(setup, Image::new().unwrap()).map_err(|failure| failure.error).unwrap()
}

/// Returns sooner if the sandbox wants attention.
pub fn run_for(sandbox: &mut Sandbox, span: Duration) -> Result<(), Error> {
    static SILENT: LazyLock<(PipeReader, PipeWriter)> = LazyLock::new(|| std::io::pipe().unwrap());
    sandbox.run(Some(Instant::now() + span), SILENT.0.as_fd()).map(drop)
}

pub fn on_a_host_that_refuses(call: i64, test: impl FnOnce() + Send + 'static) {
    let (refused, refusal) = ([(call, Vec::new())].into(), SeccompAction::Errno(libc::EPERM as u32));
    let filter = SeccompFilter::new(refused, SeccompAction::Allow, refusal, TargetArch::x86_64).unwrap();
    let mut filter = BpfProgram::try_from(filter).unwrap();
    // It would kill a process for any 32-bit call.
    for instruction in filter.iter_mut().filter(|it| it.k == libc::SECCOMP_RET_KILL_PROCESS) {
        instruction.k = libc::SECCOMP_RET_ALLOW;
    }
    // The filter stays with its thread.
    let on_such_a_host = std::thread::spawn(move || {
        seccompiler::apply_filter(&filter).unwrap();
        test();
    });
    on_such_a_host.join().unwrap();
}
