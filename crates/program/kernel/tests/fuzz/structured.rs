//! Calls that work only on a structure that is made for them, or on what an earlier call has left.

use abi::GuestAddr;
use kernel::{Objects, SpaceId};
use rand::Rng;
use rand::seq::IndexedRandom;
use syscalls::x86_64::Sysno;

use crate::Run;
use crate::caller::SCRATCH;

/// In the last page that holds arguments: a context's name, a file's handle, a structure, and room for answers.
const CONTEXT: u64 = SCRATCH + 0x3800;
const HANDLE: u64 = CONTEXT + 0x10;
const STRUCTURE: u64 = CONTEXT + 0x100;
const OUTPUT: u64 = CONTEXT + 0x200;

impl Run {
    pub fn structured_call(&mut self, space: SpaceId) -> (Sysno, [u64; 6]) {
        const EMPTY_PATH: u64 = 0x1000;
        const NO_TIME: u64 = STRUCTURE + 96;
        const REQUEST: u64 = STRUCTURE + 32;
        const ALLOW: u64 = 0x7fff_0000_0000_0006;
        let mut name = [0; 8];
        let _ = self.kernel.read_memory(&mut self.host, space, GuestAddr(CONTEXT), &mut name);
        let (context, random) = (u64::from_le_bytes(name), &mut self.random);
        let [fd, other] = [(); 2].map(|()| random.random_range(0..9u64));
        let step = random.random_range(0..0xb0u64) | random.random_range(0..2u64) << 16 | fd << 34;
        let mut pick = |choices: &[u64]| *choices.choose(random).unwrap();
        let (operation, buffer, length) =
            (pick(&[0, 1, 2, 5, 5, 7]), pick(&[0, 1, 4, OUTPUT]), pick(&[0, 0, 8]));
        let request = [
            REQUEST,
            0,
            0,
            0,
            7,
            0,
            operation | fd << 32,
            buffer,
            length,
            0,
            0,
            pick(&[0, 0, 1]) | other << 32,
        ];
        let filter = [2, STRUCTURE + 16, step, ALLOW];
        let calls = [
            (Sysno::io_setup, [4, CONTEXT, 0, 0, 0, 0]),
            (Sysno::io_submit, [context, 1, STRUCTURE, 0, 0, 0]),
            (Sysno::io_submit, [context, 1, STRUCTURE, 0, 0, 0]),
            (Sysno::io_getevents, [context, 0, 2, OUTPUT, NO_TIME, 0]),
            (Sysno::io_pgetevents, [context, 1, 2, OUTPUT, NO_TIME, 0]),
            (Sysno::io_cancel, [context, REQUEST, OUTPUT, 0, 0, 0]),
            (Sysno::io_destroy, [pick(&[0, 0, 0, context]), 0, 0, 0, 0, 0]),
            (Sysno::name_to_handle_at, [fd, NO_TIME, HANDLE, OUTPUT, EMPTY_PATH, 0]),
            (Sysno::open_by_handle_at, [fd, HANDLE, pick(&[0, 0o4002, 0o10000000]), 0, 0, 0]),
            (Sysno::seccomp, [1, pick(&[0, 1, 8, 32, 32, 32]), STRUCTURE, 0, 0, 0]),
        ];
        let call = *calls.choose(random).unwrap();
        let words = if call.0 == Sysno::seccomp { &filter[..] } else { &request };
        let bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
        let _ = self.host.write_object(space.object(), STRUCTURE, &bytes);
        call
    }
}
