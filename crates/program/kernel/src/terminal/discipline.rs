//! The line discipline: editing, echo, signal keys and newlines, as termios(3) describes them.

use std::collections::VecDeque;

use abi::Signal;
use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};

const LONGEST_LINE: usize = 4095;
const DISABLED_KEY: u8 = 0;
const RUB_OUT: &[u8] = b"\x08 \x08";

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

    /// System V's `struct termio`, which has the start of each part.
    pub(super) struct OldSettings {
        flags: [u16; 4],
        discipline: u8,
        keys: [u8; 8],
        padding: u8,
    }
}

impl From<Settings> for OldSettings {
    fn from(Settings { input, output, control, local, discipline, keys }: Settings) -> Self {
        let flags = [input, output, control, local].map(|flags| flags as u16);
        Self { flags, discipline, keys: std::array::from_fn(|index| keys[index]), padding: 0 }
    }
}

impl Settings {
    const STANDARD: Settings = Settings {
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

    fn has(&self, local: u32) -> bool {
        self.local & local == local
    }

    pub fn is_canonical(&self) -> bool {
        self.has(ICANON)
    }

    pub fn key(&self, index: u32) -> u8 {
        self.keys[index as usize]
    }

    fn is_key(&self, byte: u8, index: u32) -> bool {
        byte != DISABLED_KEY && byte == self.key(index)
    }

    /// Adds a byte to what the terminal shows.
    pub fn show(&self, byte: u8, screen: &mut Vec<u8>) {
        let converts = |flag| self.output & (OPOST | flag) == OPOST | flag;
        match byte {
            b'\n' if converts(ONLCR) => screen.extend(b"\r\n"),
            b'\r' if converts(OCRNL) => screen.push(b'\n'),
            _ => screen.push(byte),
        }
    }

    fn echo(&self, byte: u8, screen: &mut Vec<u8>) {
        if self.has(ECHO | ECHOCTL) && byte.is_ascii_control() && !matches!(byte, b'\t' | b'\n') {
            screen.extend([b'^', byte ^ 0x40]);
        } else if self.has(ECHO) || byte == b'\n' && self.has(ICANON | ECHONL) {
            self.show(byte, screen);
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Discipline {
    settings: Settings,
    /// The line that is still being typed.
    editing: Vec<u8>,
    /// What a program can read. In canonical mode each entry is a line, and an empty one is an end of file.
    typed: VecDeque<Vec<u8>>,
}

impl Default for Discipline {
    fn default() -> Self {
        Self { settings: Settings::STANDARD, editing: Vec::new(), typed: VecDeque::new() }
    }
}

impl Discipline {
    pub fn settings(&self) -> Settings {
        self.settings
    }

    pub fn change(&mut self, settings: Settings) {
        if self.settings.is_canonical() != settings.is_canonical() {
            let all: Vec<u8> = self.typed.drain(..).flatten().chain(self.editing.drain(..)).collect();
            self.typed.extend((!all.is_empty()).then_some(all));
        }
        self.settings = settings;
    }

    pub fn unread(&self) -> usize {
        self.typed.iter().map(Vec::len).sum()
    }

    /// Counts lines too, so that ends of file can't pile up.
    pub fn load(&self) -> usize {
        self.unread() + self.typed.len()
    }

    pub fn next_input(&self) -> Option<&[u8]> {
        self.typed.front().map(Vec::as_slice)
    }

    pub fn consume(&mut self, count: usize) {
        self.typed[0].drain(..count);
        self.typed.pop_front_if(|rest| rest.is_empty());
    }

    pub fn discard_input(&mut self) {
        self.editing.clear();
        self.typed.clear();
    }

    /// Takes one key. Returns the signal that it stands for, if any.
    pub fn press(&mut self, byte: u8, screen: &mut Vec<u8>) -> Option<Signal> {
        let settings = self.settings;
        let byte = match if settings.input & ISTRIP != 0 { byte & 0x7f } else { byte } {
            b'\r' if settings.input & IGNCR != 0 => return None,
            b'\r' if settings.input & ICRNL != 0 => b'\n',
            b'\n' if settings.input & INLCR != 0 => b'\r',
            byte => byte,
        };
        let signal_keys = [(VINTR, Signal::SIGINT), (VQUIT, Signal::SIGQUIT), (VSUSP, Signal::SIGTSTP)];
        let signal =
            signal_keys.into_iter().find(|&(key, _)| settings.has(ISIG) && settings.is_key(byte, key));
        if signal.is_some() {
            settings.echo(byte, screen);
            if !settings.has(NOFLSH) {
                self.discard_input();
            }
        } else if settings.is_canonical() {
            self.edit(byte, screen);
        } else {
            settings.echo(byte, screen);
            self.typed.resize_with(1, Vec::new);
            self.typed[0].push(byte);
        }
        signal.map(|(_, signal)| signal)
    }

    fn edit(&mut self, byte: u8, screen: &mut Vec<u8>) {
        let settings = self.settings;
        let ends_line = byte == b'\n' || settings.is_key(byte, VEOL) || settings.is_key(byte, VEOL2);
        if settings.is_key(byte, VERASE) {
            self.erase_from(self.editing.len().saturating_sub(1), screen);
        } else if settings.is_key(byte, VKILL) {
            self.erase_from(0, screen);
        } else if settings.is_key(byte, VWERASE) && settings.has(IEXTEN) {
            let gap = self.editing.trim_ascii_end().iter().rposition(u8::is_ascii_whitespace);
            self.erase_from(gap.map_or(0, |gap| gap + 1), screen);
        } else if settings.is_key(byte, VEOF) {
            self.typed.push_back(std::mem::take(&mut self.editing));
        } else if ends_line || self.editing.len() < LONGEST_LINE {
            settings.echo(byte, screen);
            self.editing.push(byte);
            self.typed.extend(ends_line.then(|| std::mem::take(&mut self.editing)));
        }
    }

    fn erase_from(&mut self, start: usize, screen: &mut Vec<u8>) {
        let erased = self.editing.drain(start..).count();
        if self.settings.has(ECHO | ECHOE) {
            screen.extend(RUB_OUT.repeat(erased));
        }
    }
}
