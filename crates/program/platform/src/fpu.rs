//! Floating-point and vector registers, in a layout that is the same on every machine.
//!
//! It is the standard XSAVE layout of Intel processors, up to the protection-key register. AMD puts that
//! and the AVX-512 registers elsewhere. AMX tiles are left out: a program can't use them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::cpu::host_cpuid;

pub const FPU_SIZE: usize = 2752;
/// Every component starts at a multiple of this.
pub const FPU_LINE: usize = 64;
const _: () = assert!(FPU_SIZE.is_multiple_of(FPU_LINE) && FPU_SIZE / FPU_LINE <= u64::BITS as usize);

const X87_AND_SSE: Range<usize> = 0..416;
const X87_REGISTERS: Range<usize> = 32..160;
const CONTROL_WORD: usize = 0;
const MXCSR: usize = 24;
const MXCSR_MASK: usize = 28;
/// Bytes that the processor leaves to software, where Linux describes the area.
const DESCRIPTION: usize = 464;
const OPENING_MAGIC: u32 = 0x4650_5853;
const CLOSING_MAGIC: u32 = 0x4650_5845;
/// A word of the description that Linux leaves at zero, and what marks a frame there as in the adopted layout.
const ADOPTED: (usize, u32) = (DESCRIPTION + 44, 0x4c41_5932);
/// The header's first word: which components hold something other than their initial values.
const IN_USE: usize = 512;
const HEADER_END: usize = IN_USE + 64;
const ALWAYS_IN_USE: u64 = 0b11;
const AVX: u32 = 2;
/// No protection keys are given out, but any program can write their register.
const KEY_RIGHTS: (u32, Range<usize>) = (9, 2688..2696);
/// Linux starts a program with access to the first key only.
const INITIAL_KEY_RIGHTS: u32 = 0x5555_5554;
/// The bit and the place of AVX, of the three parts of AVX-512, and of the keys.
const COMPONENTS: [(u32, Range<usize>); 5] =
    [(AVX, 576..832), (5, 1088..1152), (6, 1152..1664), (7, 1664..2688), KEY_RIGHTS];

/// Where a machine keeps each of `COMPONENTS`, if it has it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct XsaveLayout([Option<usize>; COMPONENTS.len()]);

/// Where a program's signal frames have the registers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FrameLayouts {
    pub first: XsaveLayout,
    /// It has replaced the first for new frames. They are marked, since old ones may still be on stacks.
    pub adopted: Option<XsaveLayout>,
}

impl FrameLayouts {
    /// That of new frames.
    pub fn current(self) -> XsaveLayout {
        self.adopted.unwrap_or(self.first)
    }
}

/// The registers in this machine's own layout, as `xsave` writes them.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct XsaveArea(pub [u8; FPU_SIZE]);

impl XsaveLayout {
    pub fn of_machine() -> Self {
        const KEYS_ARE_ON: u32 = 1 << 4;
        let enabled = |bit| match bit {
            AVX => is_x86_feature_detected!("avx"),
            _ if bit == KEY_RIGHTS.0 => host_cpuid(7, 0)[2] & KEYS_ARE_ON != 0,
            _ => is_x86_feature_detected!("avx512f"),
        };
        Self(COMPONENTS.map(|(bit, _)| enabled(bit).then(|| host_cpuid(0xd, bit)[1] as usize)))
    }

    /// That of an [`Fpu`].
    pub fn standard() -> Self {
        Self(COMPONENTS.map(|(_, place)| Some(place.start)))
    }

    /// For the signal frames of a program that starts on a machine with this layout, and learns it from `cpuid`.
    /// The program may move, so every component has a place.
    pub fn for_signal_frames(self) -> Self {
        let frames = Self(std::array::from_fn(|index| self.0[index].or(Self::standard().0[index])));
        let mut places = Vec::from_iter(frames.components().map(|(.., place)| place));
        places.sort_by_key(|place| place.start);
        let are_apart = places.windows(2).all(|pair| pair[0].end <= pair[1].start);
        if are_apart && frames.extent() <= FPU_SIZE { frames } else { Self::standard() }
    }

    /// Each component's bit, its place in an [`Fpu`], and its place in an [`XsaveArea`].
    fn components(self) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
        COMPONENTS.into_iter().zip(self.0).filter_map(|((bit, place), offset)| {
            Some((1 << bit, place.clone(), offset?..offset? + place.len()))
        })
    }

    /// This tells the makers' layouts apart.
    pub fn place_of_zmm16(self) -> Option<usize> {
        const UPPER_ZMM: u64 = 1 << 7;
        self.components().find(|(bit, ..)| *bit == UPPER_ZMM).map(|(.., on_host)| on_host.start)
    }

    pub(crate) fn place_of_key_rights(self) -> Option<usize> {
        self.components().find(|(bit, ..)| *bit == 1 << KEY_RIGHTS.0).map(|(.., on_host)| on_host.start)
    }

    /// What `xsave` and `xrstor` are to be asked for.
    pub fn mask(self) -> u64 {
        self.components().fold(ALWAYS_IN_USE, |mask, (bit, ..)| mask | bit)
    }

    /// How much of an area is used.
    pub fn extent(self) -> usize {
        self.components().map(|(.., on_host)| on_host.end).max().unwrap_or(HEADER_END)
    }
}

impl XsaveArea {
    /// Has the header name only the components in `mask`.
    pub fn limit_to(&mut self, mask: u64) {
        let in_use = in_use(&self.0) & mask;
        self.0[IN_USE..][..8].copy_from_slice(&in_use.to_le_bytes());
    }
}

fn in_use(area: &[u8; FPU_SIZE]) -> u64 {
    u64::from_le_bytes(*area[IN_USE..].first_chunk().expect("the header is inside"))
}

/// The bits of MXCSR that this machine has. AMD's have one more, which lets SSE use unaligned memory.
fn mxcsr_mask() -> [u8; 4] {
    #[repr(C, align(16))]
    struct Legacy([u8; IN_USE]);
    let mut area = Legacy([0; IN_USE]);
    // SAFETY: every x86-64 processor has `fxsave`, and the area has the size and alignment that it needs.
    unsafe { std::arch::x86_64::_fxsave64(area.0.as_mut_ptr()) };
    *area.0[MXCSR_MASK..].first_chunk().expect("the mask is inside")
}

/// Without a branch or a call.
fn differ(one: &[u8; FPU_LINE], other: &[u8; FPU_LINE]) -> bool {
    let word = |line: &[u8; FPU_LINE], index: usize| u128::from_ne_bytes(line.as_chunks().0[index]);
    (0..FPU_LINE / size_of::<u128>()).fold(0, |bits, index| bits | word(one, index) ^ word(other, index)) != 0
}

#[derive(Clone, PartialEq, Eq)]
#[repr(C, align(64))]
pub struct Fpu(pub [u8; FPU_SIZE]);

impl Default for Fpu {
    /// The registers as a new program finds them.
    fn default() -> Self {
        let mut fpu = Self([0; FPU_SIZE]);
        fpu.put(CONTROL_WORD, &0x037f_u16.to_le_bytes());
        fpu.put(MXCSR, &0x1f80_u32.to_le_bytes());
        fpu.put(MXCSR_MASK, &0xffff_u32.to_le_bytes());
        fpu.put(KEY_RIGHTS.1.start, &INITIAL_KEY_RIGHTS.to_le_bytes());
        fpu.put(IN_USE, &(ALWAYS_IN_USE | 1 << KEY_RIGHTS.0).to_le_bytes());
        fpu
    }
}

impl Fpu {
    /// The length of [`Fpu::to_signal_frame`].
    pub const SIZE_IN_SIGNAL_FRAME: usize = FPU_SIZE + 4;

    /// As Linux shows it to a signal handler, between the two magic numbers that mark an XSAVE area.
    pub fn to_signal_frame(&self, layouts: FrameLayouts) -> Vec<u8> {
        let layout = layouts.current();
        let components = COMPONENTS.iter().fold(ALWAYS_IN_USE as u32, |all, (bit, _)| all | 1 << bit);
        let description = [OPENING_MAGIC, Self::SIZE_IN_SIGNAL_FRAME as u32, components, 0, FPU_SIZE as u32];
        let mut frame = [&[0; FPU_SIZE], CLOSING_MAGIC.as_bytes()].concat();
        frame[..HEADER_END].copy_from_slice(&self.0[..HEADER_END]);
        layout.components().for_each(|(_, place, to)| frame[to].copy_from_slice(&self.0[place]));
        frame[DESCRIPTION..][..size_of_val(&description)].copy_from_slice(description.as_bytes());
        if layouts.adopted.is_some() {
            frame[ADOPTED.0..][..4].copy_from_slice(ADOPTED.1.as_bytes());
        }
        frame
    }

    /// Takes any bytes. Without the magic numbers, only the x87 and SSE registers count.
    pub fn from_signal_frame(frame: &[u8], layouts: FrameLayouts) -> Self {
        let holds = |offset: usize, magic: u32| frame.get(offset..offset + 4) == Some(magic.as_bytes());
        let mut fpu = Self::default();
        fpu.put(0, &frame[..frame.len().min(X87_AND_SSE.end)]);
        if holds(DESCRIPTION, OPENING_MAGIC) && holds(FPU_SIZE, CLOSING_MAGIC) {
            let layout = layouts.adopted.filter(|_| holds(ADOPTED.0, ADOPTED.1)).unwrap_or(layouts.first);
            fpu.put(IN_USE, &frame[IN_USE..HEADER_END]);
            let in_use = in_use(&fpu.0);
            let components = layout.components().filter(|(bit, ..)| in_use & bit != 0);
            components.for_each(|(_, place, from)| fpu.put(place.start, &frame[from]));
        }
        fpu
    }

    fn put(&mut self, offset: usize, bytes: &[u8]) {
        self.0[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    pub fn from_area(area: &XsaveArea, layout: XsaveLayout) -> Self {
        let mut fpu = Self::default();
        fpu.update_from_area(area, layout);
        fpu
    }

    /// Takes another's values. Gives a bit for each [line](FPU_LINE) that this has changed.
    pub fn update(&mut self, other: &Self) -> u64 {
        self.update_lines(0, &other.0)
    }

    /// As `update`. It looks only at the components that either has in use.
    pub fn update_from_area(&mut self, area: &XsaveArea, layout: XsaveLayout) -> u64 {
        let (before, on_host) = (in_use(&self.0), in_use(&area.0) & layout.mask());
        let mut head = [0; HEADER_END];
        // What has its initial value may not have been written.
        head[CONTROL_WORD..][..2].copy_from_slice(&0x037f_u16.to_le_bytes());
        let legacy = [(1, 0..MXCSR), (1, X87_REGISTERS), (2, X87_REGISTERS.end..X87_AND_SSE.end)];
        for (_, place) in legacy.into_iter().filter(|(bit, _)| on_host & bit != 0) {
            head[place.clone()].copy_from_slice(&area.0[place]);
        }
        head[MXCSR..X87_REGISTERS.start].copy_from_slice(&area.0[MXCSR..X87_REGISTERS.start]);
        // Rights that a thread has set to zero are in use too. They are absent only after a machine without keys.
        let in_use = (on_host | 1 << KEY_RIGHTS.0) & layout.mask() | ALWAYS_IN_USE;
        head[IN_USE..][..8].copy_from_slice(&in_use.to_le_bytes());

        let mut changed = self.update_lines(0, &head);
        for ((number, place), offset) in COMPONENTS.into_iter().zip(layout.0) {
            changed |= match offset.filter(|_| on_host & 1 << number != 0) {
                // The processor writes only half of this part. In a signal's frame the rest is what lay on the kernel's stack.
                Some(offset) if number == KEY_RIGHTS.0 => {
                    let mut line = [0; FPU_LINE];
                    line[..size_of::<u32>()].copy_from_slice(&area.0[offset..][..size_of::<u32>()]);
                    self.update_lines(place.start, &line)
                }
                Some(offset) => self.update_lines(place.start, &area.0[offset..][..place.len()]),
                None if before & 1 << number == 0 => 0,
                None => {
                    self.update_lines(place.start, &[0; FPU_SIZE][..place.len().next_multiple_of(FPU_LINE)])
                }
            };
        }
        changed
    }

    fn update_lines(&mut self, offset: usize, bytes: &[u8]) -> u64 {
        let pairs = self.0[offset..].as_chunks_mut().0.iter_mut().zip(bytes.as_chunks().0);
        let differing = pairs.zip(offset / FPU_LINE..).filter(|((old, new), _)| differ(old, new));
        differing.fold(0, |changed, ((old, new), line)| {
            *old = *new;
            changed | 1 << line
        })
    }

    /// Gives nothing that `xrstor` would refuse.
    pub fn to_area(&self, layout: XsaveLayout) -> XsaveArea {
        let mut area = XsaveArea([0; FPU_SIZE]);
        area.0[X87_AND_SSE].copy_from_slice(&self.0[X87_AND_SSE]);
        for (byte, allowed) in area.0[MXCSR..].iter_mut().zip(mxcsr_mask()) {
            *byte &= allowed;
        }
        let mut in_use = in_use(&self.0) & layout.mask() | ALWAYS_IN_USE;
        for (_, place, to) in layout.components().filter(|(bit, ..)| in_use & bit != 0) {
            area.0[to].copy_from_slice(&self.0[place]);
        }
        // To the processor, absent rights are all rights, and so would leave the kernel's heap unguarded.
        if let Some(place) = layout.place_of_key_rights().filter(|_| in_use & 1 << KEY_RIGHTS.0 == 0) {
            area.0[place..][..size_of::<u32>()].copy_from_slice(&INITIAL_KEY_RIGHTS.to_le_bytes());
            in_use |= 1 << KEY_RIGHTS.0;
        }
        area.0[IN_USE..][..8].copy_from_slice(&in_use.to_le_bytes());
        area
    }
}

/// Adjusts an answer of `cpuid` leaf 0xd. A program sizes its own XSAVE areas by it once, and they must
/// be large enough on every machine that it moves to.
pub(crate) fn describe_with_room_to_move(subleaf: u32, mut answer: [u32; 4]) -> [u32; 4] {
    if subleaf <= 1 {
        answer[1] = answer[1].max(KEY_RIGHTS.1.end as u32);
    } else if let Some((_, place)) = COMPONENTS.iter().find(|(bit, _)| *bit == subleaf && answer[0] == 0) {
        answer = [place.len() as u32, place.start as u32, 0, 0];
    }
    answer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_from_a_machine_without_protection_keys_is_guarded_again() {
        let (with, without) = (XsaveLayout::standard(), XsaveLayout([Some(576), None, None, None, None]));
        let rights = |fpu: &Fpu| {
            let area = fpu.to_area(with).0;
            let saved = u32::from_le_bytes(*area[KEY_RIGHTS.1].first_chunk().unwrap());
            if in_use(&area) & 1 << KEY_RIGHTS.0 == 0 { 0 } else { saved }
        };
        let moved = Fpu::from_area(&Fpu::default().to_area(without), without);
        assert_eq!(rights(&moved), INITIAL_KEY_RIGHTS);
        let frames = FrameLayouts { first: without.for_signal_frames(), adopted: None };
        assert_eq!(
            rights(&Fpu::from_signal_frame(&moved.to_signal_frame(frames), frames)),
            INITIAL_KEY_RIGHTS
        );
        let with_all_rights = Fpu::from_area(&XsaveArea([0; FPU_SIZE]), with);
        assert_eq!(rights(&with_all_rights), 0, "a thread keeps the rights that it has set itself");
    }

    #[test]
    fn an_update_gives_the_same_whatever_was_there_and_names_the_lines_that_it_changes() {
        let amd = XsaveLayout([576, 832, 896, 1408, 2432].map(Some));
        let mut fpu = Fpu::default();
        for (round, parts) in [0x2e7_u64, 0x2e7, 0x2a2, 0x3, 0x206, 0, 0xe5].into_iter().enumerate() {
            let mut area = XsaveArea(std::array::from_fn(|at| (at + round * (at / 100 % 2)) as u8));
            area.0[IN_USE..][..8].copy_from_slice(&parts.to_le_bytes());
            let (before, changed) = (fpu.clone(), fpu.update_from_area(&area, amd));
            assert!(fpu == Fpu::from_area(&area, amd));
            assert_eq!(fpu.0[1664] == area.0[1408], parts & 0x80 != 0);
            let mut lines = before.0.chunks(FPU_LINE).zip(fpu.0.chunks(FPU_LINE)).enumerate();
            assert!(lines.all(|(line, (old, new))| (old != new) == (changed & 1 << line != 0)));
        }
    }

    #[test]
    fn a_frame_from_before_a_layout_was_adopted_gives_back_its_registers() {
        let amd = XsaveLayout([576, 832, 896, 1408, 2432].map(Some));
        let before = FrameLayouts { first: XsaveLayout::standard(), adopted: None };
        let after = FrameLayouts { adopted: Some(amd), ..before };
        let mut fpu = Fpu::default();
        COMPONENTS.into_iter().for_each(|(bit, place)| fpu.0[place].fill(bit as u8));
        fpu.put(IN_USE, &amd.mask().to_le_bytes());
        assert_eq!(fpu.to_signal_frame(after)[1408], 7);
        assert!(
            [before, after].iter().all(|it| Fpu::from_signal_frame(&fpu.to_signal_frame(*it), after) == fpu)
        );
    }
}
