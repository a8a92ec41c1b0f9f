//! A program that answers each byte of input with a count, and a backup to which it can fail over.

use std::time::Duration;

use image::Image;
use sandbox::{Cut, Sandbox};
use wire::ProgramSpec;

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
use crate::programs::{compile, folder};

/// Where such a program counts.
pub const ADDRESS: u64 = 0x2_0000_0000;

pub struct Counter {
    pub sandbox: Sandbox,
    pub backup: Image,
    _blobs: tempfile::TempDir,
}

impl Counter {
    pub fn start(source: &str, command: &[&str]) -> Self {
        Self::start_with(source, command, |_| {})
    }

    pub fn start_with(source: &str, command: &[&str], change: impl FnOnce(&mut ProgramSpec)) -> Self {
        let (blobs, program) = (tempfile::tempdir().unwrap(), compile(&folder(source)));
        let mut setup = embedded::setup(command, &[(&program, "/counter")], blobs.path());
        change(&mut setup.program);
        Self { sandbox: embedded::start(setup), backup: Image::new().unwrap(), _blobs: blobs }
    }

    pub fn commit(&mut self) -> Cut {
        let index = self.sandbox.image().index() + 1;
        let cut = self.sandbox.cut(index).unwrap();
        self.sandbox.image_mut().settle(index);
        self.backup.apply(index, &cut.epoch).unwrap();
        cut
    }

    pub fn ask(&mut self, order: &[u8]) -> String {
        self.ask_and(order, || {})
    }

    /// `before_cut` runs once the program has answered.
    pub fn ask_and(&mut self, order: &[u8], before_cut: impl FnOnce()) -> String {
        let mut guard = HangGuard::new();
        self.sandbox.give_input(order);
        while !self.sandbox.has_output() {
            guard.check().unwrap();
            run_for(&mut self.sandbox, Duration::from_millis(1)).unwrap();
        }
        before_cut();
        String::from_utf8(self.commit().output.console.into_iter().flat_map(|(_, bytes)| bytes).collect())
            .unwrap()
    }

    /// The next cut then has no reason to scan.
    pub fn let_fall_asleep(&mut self) {
        let mut guard = HangGuard::new();
        while !self.sandbox.is_asleep() {
            guard.check().unwrap();
            run_for(&mut self.sandbox, Duration::from_millis(1)).unwrap();
        }
        self.commit();
    }

    pub fn fail_over(mut self) -> Self {
        let exchange = |demoted| Ok(std::mem::replace(&mut self.backup, demoted));
        Self { sandbox: self.sandbox.replace_image(exchange).unwrap(), ..self }
    }
}
