//! A terminal's settings, in the forms that programs give and take.

use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};

const DISABLED_KEY: u8 = 0;
/// Bits a second, by their `B*` codes. Those from `B57600` on have `CBAUDEX` set, and start again at one.
const SPEEDS: [u32; 31] = [
    0, 50, 75, 110, 134, 150, 200, 300, 600, 1200, 1800, 2400, 4800, 9600, 19200, 38400, 57600, 115_200,
    230_400, 460_800, 500_000, 576_000, 921_600, 1_000_000, 1_152_000, 1_500_000, 2_000_000, 2_500_000,
    3_000_000, 3_500_000, 4_000_000,
];

abi::user_struct! {
    /// The kernel's `struct termios`.
    #[derive(Serialize, Deserialize)]
    pub(super) struct Settings {
        input: u32,
        output: u32,
        control: u32,
        local: u32,
        discipline: u8,
        keys: [u8; 19],
    }

    /// `struct termios2`, with the speeds of input and output as numbers.
    pub(super) struct WideSettings {
        pub settings: Settings,
        pub speeds: [u32; 2],
    }

    /// System V's `struct termio`, which has the start of each part.
    pub(super) struct OldSettings {
        flags: [u16; 4],
        discipline: u8,
        keys: [u8; 8],
        padding: u8,
    }
}

abi::on_i386! { Settings; WideSettings; OldSettings; }

impl From<Settings> for OldSettings {
    fn from(Settings { input, output, control, local, discipline, keys }: Settings) -> Self {
        let flags = [input, output, control, local].map(|flags| flags as u16);
        Self { flags, discipline, keys: std::array::from_fn(|index| keys[index]), padding: 0 }
    }
}

impl Settings {
    pub const STANDARD: Settings = Settings {
        input: ICRNL | IXON,
        output: OPOST | ONLCR,
        control: B38400 | CS8 | CREAD,
        local: ISIG | ICANON | ECHO | ECHOE | ECHOK | ECHOCTL | ECHOKE | IEXTEN,
        discipline: 0,
        keys: *b"\x03\x1c\x7f\x15\x04\x00\x01\x00\x11\x13\x1a\x00\x12\x0f\x17\x16\x00\x00\x00",
    };

    pub fn changed_by(mut self, old: OldSettings) -> Settings {
        for (flags, low) in
            [&mut self.input, &mut self.output, &mut self.control, &mut self.local].into_iter().zip(old.flags)
        {
            *flags = *flags & !0xffff | u32::from(low);
        }
        self.keys[..old.keys.len()].copy_from_slice(&old.keys);
        self
    }

    /// A pseudo-terminal has bytes of eight bits with no parity, whatever is asked for.
    pub fn as_kept(self) -> Settings {
        Settings { control: self.control & !PARENB | CS8 | CREAD, ..self }
    }

    /// `other` holds for a speed that has no code.
    pub fn with_speeds(self, other: [u32; 2]) -> WideSettings {
        let speed = |code: u32, other| match code {
            BOTHER => other,
            ..BOTHER => SPEEDS[code as usize],
            _ => SPEEDS[(code - CBAUDEX + B38400) as usize],
        };
        let (input, output) = (self.control >> IBSHIFT & CBAUD, speed(self.control & CBAUD, other[1]));
        WideSettings {
            settings: self,
            speeds: [if input == B0 { output } else { speed(input, other[0]) }, output],
        }
    }

    pub fn has(&self, local: u32) -> bool {
        self.local & local == local
    }

    pub fn on_input(&self, flags: u32) -> bool {
        self.input & flags == flags
    }

    pub fn on_output(&self, flags: u32) -> bool {
        self.output & (OPOST | flags) == OPOST | flags
    }

    /// With `EXTPROC`, lines are edited at the far end of the master's connection.
    pub fn is_canonical(&self) -> bool {
        self.has(ICANON) && !self.has(EXTPROC)
    }

    /// Whether ^S and ^Q stop and start output, which the far end can then do by itself.
    pub fn has_usual_flow_control(&self) -> bool {
        self.on_input(IXON) && [VSTOP, VSTART].iter().all(|&it| self.key(it) == Self::STANDARD.key(it))
    }

    pub fn key(&self, index: u32) -> u8 {
        self.keys[index as usize]
    }

    pub fn is_key(&self, byte: u8, index: u32) -> bool {
        byte != DISABLED_KEY && byte == self.key(index)
    }

    /// Whether the byte belongs to the character before it.
    pub fn continues(&self, byte: u8) -> bool {
        self.on_input(IUTF8) && byte & 0xc0 == 0x80
    }
}
