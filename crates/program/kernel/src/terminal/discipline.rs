//! The line discipline's input: editing, echo, signal keys and newlines, as termios(3) describes them.

use std::collections::VecDeque;

use abi::Signal;
use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};

use super::line::{Flow, Line, Notices};
use super::screen::Screen;
use super::settings::Settings;

const LONGEST_LINE: usize = 4095;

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
    pub fn press(&mut self, byte: u8, line: &mut Line) -> Option<Signal> {
        let settings = self.settings;
        let byte = if settings.on_input(ISTRIP) { byte & 0x7f } else { byte };
        let byte =
            if settings.on_input(IUCLC) && settings.has(IEXTEN) { byte.to_ascii_lowercase() } else { byte };
        if settings.has(EXTPROC) {
            self.store(byte);
            return None;
        }
        let is_literal = std::mem::take(&mut line.is_next_literal);
        let is = |key| !is_literal && settings.is_key(byte, key);
        if settings.on_input(IXON) && (is(VSTART) || is(VSTOP)) {
            line.press_flow_key(if is(VSTART) { Flow::Running } else { Flow::Paused });
            return None;
        }
        let signal_keys = [(VINTR, Signal::SIGINT), (VQUIT, Signal::SIGQUIT), (VSUSP, Signal::SIGTSTP)];
        let signal = signal_keys.into_iter().find(|&(key, _)| settings.has(ISIG) && is(key));
        if settings.on_input(IXON) && (signal.is_some() || settings.on_input(IXANY)) {
            line.press_flow_key(Flow::Running);
        }
        if signal.is_some() && !settings.has(NOFLSH) {
            self.discard_input();
            line.unshown.clear();
            line.announce(Notices::INPUT_FLUSHED | Notices::OUTPUT_FLUSHED, Notices::empty());
        }
        let screen = &mut Screen { settings, line };
        match byte {
            _ if signal.is_some() => screen.echo(byte),
            _ if is_literal => self.enter(byte, screen),
            b'\r' if settings.on_input(IGNCR) => {}
            b'\r' if settings.on_input(ICRNL) => self.edit(b'\n', screen),
            b'\n' if settings.on_input(INLCR) => self.edit(b'\r', screen),
            _ if settings.is_canonical() => self.edit(byte, screen),
            _ => self.enter(byte, screen),
        }
        signal.map(|(_, signal)| signal)
    }

    /// For a key with no meaning of its own.
    fn enter(&mut self, byte: u8, screen: &mut Screen) {
        if self.editing.is_empty() {
            screen.begin_line();
        }
        screen.echo(byte);
        // With `PARMRK`, a lone 0xff would announce a damaged byte.
        for _ in 0..=usize::from(byte == 0xff && self.settings.on_input(PARMRK)) {
            self.store(byte);
        }
    }

    fn store(&mut self, byte: u8) {
        if !self.settings.is_canonical() {
            self.typed.resize_with(1, Vec::new);
            self.typed[0].push(byte);
        } else if self.editing.len() < LONGEST_LINE {
            self.editing.push(byte);
        }
    }

    fn edit(&mut self, byte: u8, screen: &mut Screen) {
        let settings = self.settings;
        let is = |key| settings.is_canonical() && settings.is_key(byte, key);
        let is_extended = |key| settings.has(IEXTEN) && is(key);
        if is(VERASE) {
            self.erase_character(screen, settings.has(ECHOE));
        } else if is_extended(VWERASE) {
            let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
            let end = self.editing.iter().rposition(is_in_word).unwrap_or(0);
            let gap = self.editing[..end].iter().rposition(|byte| !is_in_word(byte));
            self.erase_from(gap.map_or(0, |gap| gap + 1), screen);
        } else if is(VKILL) {
            self.erase_line(screen);
        } else if is_extended(VLNEXT) {
            screen.line.is_next_literal = true;
            screen.show_if(ECHO | ECHOCTL, b"^\x08");
        } else if is_extended(VREPRINT) && settings.has(ECHO) {
            screen.echo(byte);
            screen.show(b'\n');
            if screen.line.unshown.len() < super::SCREEN_CAPACITY {
                self.editing.iter().for_each(|&byte| screen.echo(byte));
            }
        } else if byte == b'\n' && !settings.is_canonical() {
            screen.show_if(ECHO, b"\n");
            self.store(byte);
        } else if byte == b'\n' {
            screen.show_if(if settings.has(ECHO) { ECHO } else { ECHONL }, b"\n");
            self.end_line(Some(byte));
        } else if is(VEOF) {
            self.end_line(None);
        } else if is(VEOL) || is_extended(VEOL2) {
            screen.echo(byte);
            self.end_line(Some(byte));
        } else {
            self.enter(byte, screen);
        }
    }

    fn end_line(&mut self, end: Option<u8>) {
        self.editing.extend(end);
        self.typed.push_back(std::mem::take(&mut self.editing));
    }

    fn erase_line(&mut self, screen: &mut Screen) {
        if self.settings.has(ECHO | ECHOE | ECHOK | ECHOKE) {
            self.erase_from(0, screen);
        } else if !std::mem::take(&mut self.editing).is_empty() {
            screen.echo(self.settings.key(VKILL));
            screen.show_if(ECHO | ECHOK, b"\n");
        }
    }

    fn erase_from(&mut self, start: usize, screen: &mut Screen) {
        while self.editing.len() > start {
            self.erase_character(screen, true);
        }
    }

    fn erase_character(&mut self, screen: &mut Screen, rubs_out: bool) {
        let start = self.editing.iter().rposition(|&byte| !self.settings.continues(byte)).unwrap_or(0);
        let Some(erased) = self.editing.drain(start..).next() else { return };
        if rubs_out {
            screen.rub_out(erased, &self.editing);
        } else {
            screen.echo(self.settings.key(VERASE));
        }
    }
}
