//! What the kernel remembers of its searches for free addresses changes none of their results.

use std::collections::BTreeSet;

use abi::PAGE_SIZE;
use rand::prelude::*;
use syscalls::x86_64::Sysno;

use crate::caller::Caller;

#[test]
fn a_mapping_goes_in_the_highest_gap_that_fits() {
    let (caller, mut random) = (&mut Caller::start(), StdRng::seed_from_u64(0));
    let top = caller.map(PAGE_SIZE) / PAGE_SIZE;
    let mut mapped = BTreeSet::new();
    for _ in 0..3000 {
        let pages = random.random_range(1..14);
        if random.random() {
            let start = (0..=top - pages).rev().find(|&it| mapped.range(it..it + pages).next().is_none());
            assert_eq!(Some(caller.map(pages * PAGE_SIZE) / PAGE_SIZE), start);
            mapped.extend(start.into_iter().flat_map(|start| start..start + pages));
        } else {
            let start = random.random_range(mapped.first().map_or(top, |lowest| *lowest)..=top) - pages;
            assert_eq!(caller.call(Sysno::munmap, &[start * PAGE_SIZE, pages * PAGE_SIZE]), 0);
            mapped.retain(|page| !(start..start + pages).contains(page));
        }
    }
}
