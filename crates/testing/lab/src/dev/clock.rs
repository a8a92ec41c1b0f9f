//! Wall clocks that jump. Linux has no namespace for them, so each node gets a library that reads its own.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use super::{Lab, Machine};

impl Lab {
    /// Puts the wall clock of an instrumented node or control daemon this far ahead of the true time. It stays so over restarts.
    pub fn set_clock_error(&self, machine: Machine, millis: i64) -> Result<()> {
        let file = File::options().write(true).open(self.clock_error_file(machine))?;
        Ok(file.write_all_at(&(millis * 1_000_000).to_ne_bytes(), 0)?)
    }

    pub(super) fn build_clock_library(&self) -> Result<()> {
        super::build_library(include_str!("clock.c"), &self.clock_library())
    }

    /// Has a command go by the wall clock of `machine`.
    pub fn give_movable_clock(&self, machine: Machine, daemon: &mut Command) -> Result<()> {
        let error = self.clock_error_file(machine);
        File::options().create(true).append(true).open(&error)?.set_len(size_of::<i64>() as u64)?;
        daemon.env("LD_PRELOAD", self.clock_library()).env("UNDERSTUDY_CLOCK_ERROR", error);
        Ok(())
    }

    fn clock_library(&self) -> PathBuf {
        self.state_folder().join("clock.so")
    }

    fn clock_error_file(&self, machine: Machine) -> PathBuf {
        self.folder(machine).join("clock-error")
    }
}
