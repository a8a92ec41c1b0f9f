//! Runs a program: the kernel, the platform and an image, joined.
//!
//! [`Sandbox::run`] hands the kernel's runnable threads to the platform and brings their traps back
//! (`traps`). The kernel reaches memory and threads through `host`, which keeps all bulk state in the
//! image. [`Sandbox::cut`] stops the threads, and puts everything else in the image as records.

#![forbid(unsafe_code)]

mod archive;
pub mod base;
mod clock;
mod contenders;
mod cut;
mod error;
mod floats;
mod host;
mod life;
mod priority;
mod run;
mod run_queue;
mod scrub;
mod traps;
mod windows;

pub use abi::Signal;
use image::Image;
use kernel::Kernel;
pub use kernel::fs::DiskUse;
pub use kernel::{ExitStatus, LaunchError, Stream};
pub use platform::{CpuFeatures, FaultLog, host_wall_clock, release_free_memory, run_in_real_time};
use state::Format;
pub use tcp::Mark;

pub use crate::archive::archive_files;
pub use crate::cut::Cut;
pub use crate::error::{Error, NotStarted};
use crate::host::Host;
pub use crate::life::{Setup, environment};
use crate::run::Announced;
pub use crate::run::Attention;

/// Whether programs on this machine can write their private memory without trapping.
pub fn can_draft() -> Result<bool, Error> {
    Ok(platform::Platform::new(CpuFeatures::of_machine().as_seen_here())?.can_draft())
}

/// It stays on the thread that made it. After an error, all that is left to do is [`Sandbox::into_image`].
pub struct Sandbox {
    setup: Setup,
    kernel: Kernel,
    host: Host,
    /// That of the records in the image.
    format: Format,
    is_paused: bool,
    is_cutting: bool,
    is_stepping: bool,
    /// Whether a thread has run since the program was last found idle.
    was_busy: bool,
    /// When `run` last returned.
    left_at: state::Moment,
    /// Until then the supervisor wakes on time, since a thread has lately run for long without a trap.
    punctual_until: state::Moment,
    /// How many times in a row its share of the time has left it with clients waiting.
    shortfalls: u32,
    announced: Announced,
    dirty_mark: u64,
    exit_is_cut: bool,
    scrub: scrub::Scrub,
}

impl Sandbox {
    pub fn image(&self) -> &Image {
        &self.host.image
    }

    /// For records, `settle` and `set_encoding`. Objects are the sandbox's.
    pub fn image_mut(&mut self) -> &mut Image {
        &mut self.host.image
    }

    /// Takes an IP packet from outside.
    pub fn deliver(&mut self, packet: &[u8]) {
        self.kernel.deliver(self.host.read_clock(), packet);
    }

    /// Resets every connection with the outside. Listeners stay.
    pub fn reset_connections(&mut self) {
        self.kernel.reset_connections(self.host.read_clock());
    }

    /// How many bytes [`Sandbox::give_input`] should be given at most.
    pub fn room_for_input(&self) -> usize {
        self.kernel.room_for_input()
    }

    /// Adds to the program's standard input. No bytes means that it has ended.
    pub fn give_input(&mut self, bytes: &[u8]) {
        self.kernel.give_input(bytes);
    }

    /// Sends a signal to the program's first process.
    pub fn signal(&mut self, signal: Signal) {
        self.kernel.signal_program(signal);
    }

    /// Does what an operator asks. The answer comes with a later cut.
    pub fn operate(&mut self, request: operations::Request) {
        self.host.read_clock();
        self.kernel.operate(&mut self.host, request);
    }

    /// Keeps threads from running, for back-pressure. Packets and timers are still served.
    pub fn set_paused(&mut self, paused: bool) {
        self.is_paused = paused;
        if paused {
            self.kick_all();
        }
    }

    /// The program's pages and the kernel's objects.
    pub fn memory_bytes(&self) -> u64 {
        self.host.image.touched_bytes() + self.kernel.object_bytes()
    }

    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.kernel.exit_status()
    }

    /// The names of the calls that the program has tried and that we lack.
    pub fn unsupported_calls(&self) -> Vec<String> {
        self.kernel.unsupported_calls()
    }

    /// Lines for the operator about the files that the program can't see.
    pub fn take_remarks(&mut self) -> Vec<String> {
        self.host.base.take_remarks()
    }

    /// The first `open` of a large file in the machine's system folders calls `prepare`, and then keeps
    /// only its own thread waiting. Without this, the whole sandbox stands still while the file is copied.
    pub fn prepare_large_files(&mut self, prepare: impl Fn(base::LargeFile) + 'static) {
        self.host.base.prepare_large_files(Box::new(prepare));
    }
}
