//! Starting a benchmark's C program in a sandbox, and cutting it.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use image::{BlobStore, Image};
use model::ProgramSpec;
use sandbox::{Sandbox, Setup};

pub fn compile(name: &str, folder: &Path) -> PathBuf {
    let executable = folder.join(name);
    let source = format!("{}/benches/{name}.c", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("cc")
            .args(["-O2", "-pthread", &source, "-o"])
            .arg(&executable)
            .status()
            .unwrap()
            .success()
    );
    executable
}

pub fn setup(workloads: &Path, arguments: &[&str], folder: &Path) -> Setup {
    let blobs = BlobStore::open(&folder.join("blobs")).unwrap();
    let command = ["/workloads"].iter().chain(arguments).map(|word| word.to_string()).collect();
    let mut program =
        ProgramSpec { command, memory: 4 << 30, stdin: Some(model::Stdin::Open), ..ProgramSpec::default() };
    let copy = format!("{}:/workloads", workloads.display()).parse().unwrap();
    sandbox::base::add_copy(&mut program, &copy, &blobs).unwrap();
    Setup {
        program,
        blobs,
        hostname: "bench".into(),
        address: Ipv4Addr::new(10, 0, 0, 1),
        mtu: 1500,
        known_time: None,
    }
}

pub fn start(setup: Setup) -> Sandbox {
    Sandbox::start(setup, Image::new().unwrap()).map_err(|failure| failure.error).unwrap()
}

pub fn cut(sandbox: &mut Sandbox) -> sandbox::Cut {
    let index = sandbox.image().index() + 1;
    let cut = sandbox.cut(index).unwrap();
    sandbox.image_mut().settle(index);
    sandbox.released(cut.output.mark);
    cut
}
