//! Bugs that are still open. Each is among the README's known issues.

use std::time::{Duration, Instant};

use libtest_mimic::Trial;
use state::{Kind, RecordSink, RecordSource};

use crate::embedded::{self, run_for};
use crate::programs::{PATIENCE, compile, folder};

pub fn all() -> Vec<Trial> {
    crate::trials![
        signal_frames_agree_with_cpuid_after_an_upgrade,
        signal_frames_agree_with_cpuid_after_a_move
    ]
}

/// The first release kept no record, and always had Intel's layout. So this can fail only on AMD's processors.
fn signal_frames_agree_with_cpuid_after_an_upgrade() {
    assert_eq!(verdict_with_layout(None), Ok(()));
}

/// From Intel's processors, so it shows only on AMD's.
fn signal_frames_agree_with_cpuid_after_a_move() {
    let intels = postcard::to_stdvec(&[576usize, 1088, 1152, 1664, 2688].map(Some)).unwrap();
    known_bug::may_show("frames-after-a-move", verdict_with_layout(Some(&intels)));
}

fn verdict_with_layout(record: Option<&[u8]>) -> Result<(), String> {
    const LAYOUT: Kind = Kind(130);
    let (blobs, program) = (tempfile::tempdir().unwrap(), compile(&folder("syscalls/processor.c")));
    let command = ["/processor", "a_handler_finds_the_vector_registers_where_cpuid_says"];
    let mut sandbox = embedded::start(embedded::setup(&command, &[(&program, command[0])], blobs.path()));
    let commit = |sandbox: &mut sandbox::Sandbox| {
        let index = sandbox.image().index() + 1;
        let exit = sandbox.cut(index).unwrap().output.exit;
        sandbox.image_mut().settle(index);
        exit
    };
    assert!(commit(&mut sandbox).is_none());
    let change_layout = |mut image: image::Image| {
        let (key, _) = image.records(LAYOUT).next().unwrap();
        match record {
            Some(record) => image.put(key, record),
            None => image.delete(key),
        }
        Ok(image)
    };
    let (mut sandbox, start) = (sandbox.replace_image(change_layout).unwrap(), Instant::now());
    let exit = loop {
        assert!(start.elapsed() < PATIENCE);
        run_for(&mut sandbox, Duration::from_millis(10)).unwrap();
        if let Some(exit) = commit(&mut sandbox) {
            break exit.code();
        }
    };
    assert!(exit <= 1, "it ended with {exit}");
    if exit == 1 { Err("a handler missed zmm16".into()) } else { Ok(()) }
}
