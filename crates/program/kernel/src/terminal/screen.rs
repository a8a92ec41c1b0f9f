//! The line discipline's output: what a byte that is written or echoed looks like to the master.

use linux_raw_sys::general::*;

use super::line::Line;
use super::settings::Settings;

const BACKSPACE: u8 = 8;
const TAB_WIDTH: u32 = 8;

pub(super) struct Screen<'a> {
    pub settings: Settings,
    pub line: &'a mut Line,
}

fn to_next_tab(column: u32) -> u32 {
    TAB_WIDTH - column % TAB_WIDTH
}

impl Screen<'_> {
    pub fn show(&mut self, byte: u8) {
        let (settings, Line { unshown, column, first_column, .. }) = (self.settings, &mut *self.line);
        let converts = |flags| settings.on_output(flags);
        match byte {
            _ if !converts(OPOST) => return unshown.push(byte),
            b'\n' if converts(ONLCR) => unshown.extend(b"\r\n"),
            b'\r' if converts(ONOCR) && *column == 0 => return,
            b'\r' if converts(OCRNL) => unshown.push(b'\n'),
            b'\t' if converts(XTABS) => unshown.extend((0..to_next_tab(*column)).map(|_| b' ')),
            _ if converts(OLCUC) => unshown.push(byte.to_ascii_uppercase()),
            _ => unshown.push(byte),
        }
        match byte {
            b'\n' if !converts(ONLCR) && !converts(ONLRET) => *first_column = *column,
            b'\r' if converts(OCRNL) && !converts(ONLRET) => {}
            b'\n' | b'\r' => (*column, *first_column) = (0, 0),
            b'\t' => *column = column.wrapping_add(to_next_tab(*column)),
            BACKSPACE => *column = column.saturating_sub(1),
            _ if byte.is_ascii_control() || settings.continues(byte) => {}
            _ => *column = column.wrapping_add(1),
        }
    }

    /// If all of these local modes are on.
    pub fn show_if(&mut self, modes: u32, bytes: &[u8]) {
        if self.settings.has(modes) {
            bytes.iter().for_each(|&byte| self.show(byte));
        }
    }

    pub fn echo(&mut self, byte: u8) {
        if self.settings.has(ECHO | ECHOCTL) && byte.is_ascii_control() && byte != b'\t' {
            self.line.unshown.extend([b'^', byte ^ 0x40]);
            self.line.column = self.line.column.wrapping_add(2);
        } else {
            self.show_if(ECHO, &[byte]);
        }
    }

    pub fn begin_line(&mut self) {
        self.line.first_column = self.line.column;
    }

    /// How many columns the echo of anything but a tab takes.
    fn width(&self, byte: u8) -> u32 {
        match byte.is_ascii_control() {
            true => 2 * u32::from(self.settings.has(ECHOCTL)),
            false => (!self.settings.continues(byte)).into(),
        }
    }

    /// Undoes the echo of a character that was typed after `before`.
    pub fn rub_out(&mut self, erased: u8, before: &[u8]) {
        if erased != b'\t' {
            (0..self.width(erased)).for_each(|_| self.show_if(ECHO, &[BACKSPACE, b' ', BACKSPACE]));
            return;
        }
        let start = before.iter().fold(self.line.first_column % TAB_WIDTH, |column, &byte| {
            if byte == b'\t' { 0 } else { column + self.width(byte) }
        });
        (0..to_next_tab(start)).for_each(|_| self.show_if(ECHO, &[BACKSPACE]));
    }
}
