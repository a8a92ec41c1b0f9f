//! A background thread that dirties pages at a set rate, and notices if one of its writes is lost.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crate::protocol::fill;

const PAGE: usize = 4096;
const TICK: Duration = Duration::from_millis(1);
/// A thread that was slowed or stopped makes up for no more than this.
const LONGEST_DEBT: Duration = Duration::from_millis(10);

/// The bytes of the pages that it has dirtied.
pub static DIRTIED: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Pattern {
    /// Eight bytes of each page
    Sparse,
    /// All of each page, with random bytes
    Random,
}

pub fn start(bytes_a_second: u64, region: u64, pattern: Pattern) {
    let mut pages = vec![[0; PAGE]; (region as usize / PAGE).max(1)];
    let count = pages.len() as u64;
    // Each page starts with the number of the write that last reached it.
    let write = |page: &mut [u8; PAGE], number: u64, pattern| {
        if pattern == Pattern::Random {
            fill(number, page);
        }
        page[..8].copy_from_slice(&number.to_le_bytes());
    };
    pages.iter_mut().zip(0..).for_each(|(page, number)| write(page, number, Pattern::Random));

    thread::spawn(move || {
        let (mut number, mut owed, mut last) = (count, 0.0, Instant::now());
        loop {
            thread::sleep(TICK);
            let elapsed = last.elapsed();
            last += elapsed;
            owed += elapsed.min(LONGEST_DEBT).as_secs_f64() * bytes_a_second as f64 / PAGE as f64;
            while owed >= 1.0 {
                let page = &mut pages[(number % count) as usize];
                if page[..8] != (number - count).to_le_bytes() {
                    eprintln!("dispatch: background write {} was lost", number - count);
                    std::process::abort();
                }
                write(page, number, pattern);
                number += 1;
                owed -= 1.0;
            }
            DIRTIED.store((number - count) * PAGE as u64, Ordering::Relaxed);
        }
    });
}
