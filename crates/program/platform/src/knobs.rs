//! Trial.
#![allow(missing_docs, clippy::all)]
#[unsafe(no_mangle)]
#[unsafe(link_section = ".data")]
pub static mut KNOBS_X: [[u32; 16384]; 6] = [[0; 16384]; 6];
#[inline]
pub fn knob(n: usize) -> u32 { unsafe { (&raw const KNOBS_X[0][n]).read_volatile() } }
#[inline(never)]
pub fn warm(list: usize) {
    if knob(1) == 0 { return; }
    unsafe {
        let n = (&raw const KNOBS_X[list][0]).read_volatile() as usize;
        let (base, p) = (crate::executable_base() as *const u8, &raw const KNOBS_X[list][1]);
        for i in 0..n { base.add(p.add(i).read_volatile() as usize).read_volatile(); }
    }
}
