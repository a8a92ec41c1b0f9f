//! Watching written pages again, with the fewest calls to the host. A scan also says which suspects were written.

use std::io;
use std::ops::Range;

use image::{GRANULE, PAGE, beside, on_cores};
use kernel::SpaceId;
use platform::{CROWD, GAP_IN_A_CROWD, ProcessId, Sought};

use super::Memory;
use super::dirty::HotPages;
use super::live::Granule;
use super::mappings::{HostMapping, intersection};
use crate::Error;

/// Scanning across a gap of this size costs about as much as starting another scan.
const WIDEST_GAP: u64 = 256 * PAGE;
/// So that threads can share out a large crowd.
const LONGEST_SCAN: u64 = 4 * GRANULE;
/// This many calls take several times as long as waking a thread.
const WORTH_A_THREAD: usize = 256;

impl Memory {
    /// Gives those of some rising suspects that may have been written: first those that a scan has found and
    /// protected, and then those that are still to be protected. Open pages stay so.
    pub(super) fn find_written(
        &mut self,
        id: SpaceId,
        mut suspects: Vec<u64>,
        hot: &HotPages,
    ) -> Result<(Vec<u64>, Vec<u64>), Error> {
        let within = |gap: u64| {
            move |page: &u64, next: &u64| {
                next - page <= gap
                    && page / LONGEST_SCAN == next / LONGEST_SCAN
                    && !hot.has_open_between(*page, *next)
            }
        };
        let touched = self.take_touched(id, &mut suspects);
        let (mut to_scan, mut scattered) = (Vec::new(), Vec::with_capacity(suspects.len()));
        for near in suspects.chunk_by(within(GAP_IN_A_CROWD)) {
            if near.len() >= CROWD { to_scan.push(span(near)) } else { scattered.extend_from_slice(near) }
        }
        let mut unprotected = self.take_surely_written(id, &mut scattered);
        if !touched.is_empty() {
            unprotected.extend(touched);
            unprotected.sort();
        }
        to_scan.extend(scattered.chunk_by(within(WIDEST_GAP)).map(span));
        Ok((self.scan(id, to_scan.into_iter())?, unprotected))
    }

    /// Takes the suspects in wide mappings of live pages. A scan would miss one that the host has reclaimed.
    fn take_touched(&self, id: SpaceId, suspects: &mut Vec<u64>) -> Vec<u64> {
        let mut touched = Vec::new();
        for mapping in self.mappings.wide_in(id).filter(|it| it.is_writable && !it.is_private()) {
            let [from, to] =
                [mapping.range.start, mapping.range.end].map(|at| suspects.partition_point(|it| *it < at));
            touched.extend(suspects.drain(from..to));
        }
        touched
    }

    /// Takes the suspects that a scan would only confirm. A page of the space's own that is live and has memory
    /// faults for a read just once in each mapping's life, and comparing it in vain costs no more than the scan.
    fn take_surely_written(&self, id: SpaceId, suspects: &mut Vec<u64>) -> Vec<u64> {
        let mut last: Option<(&HostMapping, Option<&Granule>)> = None;
        let is_written = |&mut page: &mut u64| {
            if last.is_none_or(|(mapping, _)| !mapping.range.contains(&page)) {
                last = self.mappings.at(id, page).map(|mapping| {
                    let is_own = mapping.writable_page(page) == Some((id.object(), page));
                    (mapping, is_own.then(|| self.live.get(id.object(), page)).flatten())
                });
            }
            last.and_then(|(_, granule)| granule).is_some_and(|granule| granule.is_filled(page))
        };
        suspects.extract_if(.., is_written).collect()
    }

    /// For rising pages in mappings that can be written.
    pub(super) fn protect(&mut self, process: ProcessId, pages: &[u64]) -> Result<(), Error> {
        self.protect_during(process, pages, |_| Ok(()))
    }

    /// As `protect`, while none of the process's threads runs. Two threads that protect would only wait for each
    /// other in the host, but one can do so beside other work.
    pub(super) fn protect_during<T>(
        &mut self,
        process: ProcessId,
        pages: &[u64],
        work: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let protector = self.platform.protector(process)?;
        let protect = || {
            pages
                .chunk_by(|page, next| page + PAGE == *next)
                .try_for_each(|run| protector.protect(&span(run)))
        };
        let (protected, outcome) = if pages.len() >= WORTH_A_THREAD {
            beside(protect, || work(self))
        } else {
            (protect(), work(self))
        };
        self.platform.judge_protection(process, protected)?;
        outcome
    }

    /// Gives the pages that have been written in some ranges, and protects them again.
    pub(super) fn scan(
        &mut self,
        space: SpaceId,
        ranges: impl Iterator<Item = Range<u64>>,
    ) -> Result<Vec<u64>, Error> {
        let (process, ranges) =
            (self.mappings.process_of(space)?, self.split_at_wide_mappings(space, ranges));
        if ranges.is_empty() {
            return Ok(Vec::new());
        }
        // A long range is mostly empty.
        let length = |range: &Range<u64>| (range.end - range.start).min(LONGEST_SCAN);
        let calls: u64 = ranges.iter().map(|(_, range)| 2 + length(range) / GAP_IN_A_CROWD).sum();
        let threads = (calls as usize / WORTH_A_THREAD).min(ranges.len());
        let written: Vec<_> = self.platform.with_scanner(process, |scanner| {
            let scan = |mut ranges: &mut dyn Iterator<Item = (Sought, Range<u64>)>| -> io::Result<_> {
                let mut written = Vec::new();
                (&mut ranges)
                    .try_for_each(|(sought, range)| scanner.take_written(sought, range, &mut written))?;
                Ok(written)
            };
            on_cores(threads, ranges.into_iter(), scan).into_iter().collect()
        })?;
        self.platform.require_alive(process)?;
        Ok(written.into_iter().flatten().flat_map(|range| range.step_by(PAGE as usize)).collect())
    }

    fn split_at_wide_mappings(
        &self,
        space: SpaceId,
        ranges: impl Iterator<Item = Range<u64>>,
    ) -> Vec<(Sought, Range<u64>)> {
        let (wide, mut parts) = (Vec::from_iter(self.mappings.wide_in(space)), Vec::new());
        for Range { mut start, end } in ranges {
            let later = &wide[wide.partition_point(|it| it.range.end <= start)..];
            for mapping in later.iter().take_while(|it| it.range.start < end) {
                let within = intersection(&mapping.range, &(start..end));
                parts
                    .extend([(Sought::Unprotected, start..within.start), (mapping.sought(), within.clone())]);
                start = within.end;
            }
            parts.push((Sought::Unprotected, start..end));
        }
        parts.retain(|(_, range)| !range.is_empty());
        parts
    }
}

fn span(pages: &[u64]) -> Range<u64> {
    pages[0]..pages[pages.len() - 1] + PAGE
}
