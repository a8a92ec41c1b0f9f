//! Intel and AMD save the AVX-512 registers in different layouts. Without those, nothing here can fail.

use std::time::Duration;

use image::Image;
use libtest_mimic::Trial;
use sandbox::{Error, Purpose, Sandbox, Setup, XsaveLayout};
use state::{Kind, RecordSink, RecordSource};

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
use crate::programs::{compile, folder};

pub fn all() -> Vec<Trial> {
    crate::trials![
        signal_frames_agree_with_cpuid_after_an_upgrade,
        a_program_does_not_go_on_with_another_makers_layout,
        signal_frames_agree_with_cpuid_after_a_recovery,
        signal_frames_agree_with_cpuid_after_a_move_and_a_restart
    ]
}

/// Release 0.1 kept no record, and always had Intel's layout. So this can fail only on AMD's processors.
fn signal_frames_agree_with_cpuid_after_an_upgrade() {
    with_layout(None, |setup, image| {
        assert_eq!(exit_code(&mut restore(Purpose::GoOn, setup, image).unwrap()), 0);
    });
}

fn a_program_does_not_go_on_with_another_makers_layout() {
    from_the_other_maker(|setup, image| {
        assert!(matches!(restore(Purpose::GoOn, setup, image), Err(Error::OtherLayout)));
    });
}

fn signal_frames_agree_with_cpuid_after_a_recovery() {
    from_the_other_maker(|setup, image| {
        let mut sandbox = restore(Purpose::Recover, setup.clone(), image).unwrap();
        assert_eq!(exit_code(&mut sandbox), 0);
        restore(Purpose::GoOn, setup, sandbox.into_image()).unwrap();
    });
}

fn signal_frames_agree_with_cpuid_after_a_move_and_a_restart() {
    from_the_other_maker(|setup, image| {
        let mut sandbox = restore(Purpose::End, setup.clone(), image).unwrap();
        exit_code(&mut sandbox);
        sandbox.restart().unwrap();
        assert_eq!(exit_code(&mut sandbox), 0);
        restore(Purpose::GoOn, setup, sandbox.into_image()).unwrap();
    });
}

fn from_the_other_maker(test: impl FnOnce(Setup, Image)) {
    let (intels, amds) = ([576usize, 1088, 1152, 1664, 2688], [576, 832, 896, 1408, 2432]);
    let Some(place) = XsaveLayout::of_machine().place_of_zmm16() else { return };
    let other = if place == intels[3] { amds } else { intels };
    with_layout(Some(&postcard::to_stdvec(&other.map(Some)).unwrap()), test);
}

/// The image is of a program that has yet to take a signal, and to look for zmm16 in its frame.
fn with_layout(record: Option<&[u8]>, test: impl FnOnce(Setup, Image)) {
    const LAYOUT: Kind = Kind(130);
    let (blobs, program) = (tempfile::tempdir().unwrap(), compile(&folder("syscalls/processor.c")));
    let command = ["/processor", "a_handler_finds_the_vector_registers_where_cpuid_says"];
    let setup = embedded::setup(&command, &[(&program, command[0])], blobs.path());
    let mut sandbox = embedded::start(setup.clone());
    assert!(commit(&mut sandbox).is_none());
    let mut image = sandbox.into_image();
    let (key, _) = image.records(LAYOUT).next().unwrap();
    match record {
        Some(record) => image.put(key, record),
        None => image.delete(key),
    }
    test(setup, image);
}

pub fn restore(purpose: Purpose, setup: Setup, image: Image) -> Result<Sandbox, Error> {
    Ok(Sandbox::restore_for(purpose, setup, image)?)
}

pub fn commit(sandbox: &mut Sandbox) -> Option<sandbox::ExitStatus> {
    let index = sandbox.image().index() + 1;
    let exit = sandbox.cut(index).unwrap().output.exit;
    sandbox.image_mut().settle(index);
    exit
}

pub fn exit_code(sandbox: &mut Sandbox) -> i32 {
    let mut guard = HangGuard::new();
    loop {
        guard.check().unwrap();
        run_for(sandbox, Duration::from_millis(10)).unwrap();
        if let Some(exit) = commit(sandbox) {
            return exit.code().into();
        }
    }
}
