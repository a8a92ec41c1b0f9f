# Answered updates were lost in a failover after Linux had moved a page
Area: The kernel and memory

- **Showed.** A server with a counter in each of 512 pages answered 3, and after a failover had 2, in 2 to 22 of them. Its pages had been moved
  with `mbind` during an earlier round of writes. Compaction and NUMA balancing move pages in the same way, unasked. How often that meets a scan is not known.
- **Cause.** While Linux moves a page, its entry in the page table says whether the page is to come back writable. `PAGEMAP_SCAN` marks that entry as protected and leaves
  that alone, so the page comes back writable and unmarked. It never faults again, so it is in no fault log, and no cut scans around it. Only the scrub would find it, minutes later.
- **Fix.** Every run of pages that a scan finds is protected once more with `UFFDIO_WRITEPROTECT`, which does change such an entry (`platform/src/tracking.rs`).
  That is the one place where pages are scanned, so it covers whole scans, and private and shared memory. No thread runs between the two steps.
- **Tests.** `a_private_page_that_was_moved_*` in `platform`: without the fix 108, 126 and 119 pages of 512 were written with no fault. `moved_pages::*` in `sandbox`, which never scrubs:
  without the fix 10, 11 and 12 answered updates of 512 were lost. With it, none in either.

## What it costs, and the other ways

Microseconds of processor time for each written page, in a small C program with 200 MB, on a crowded AMD Zen 5; three runs. The fault itself takes 1.4 to 1.6.

| Pages written in an epoch | 50 | 4,000 |
|---|---|---|
| The scan alone, which is wrong | 1.7 to 1.9 | 0.1 |
| **Then protect each run that it found** | 2.7 to 3.0 | 0.8 to 1.0 |
| Then protect the whole span, in one call | 6.0 to 8.1 | 1.7 to 2.6 |
| Scan without protecting, then protect each run | 2.6 to 2.9 | 1.0 to 1.2 |

So it costs about a microsecond for each run. I expected one call for the whole span to win, but that call rewrites every entry in its range, where the scan skips the clean ones.
The last way is no quicker, and a scan that doesn't protect also reports mappings that are not tracked.

Crowds of pages are now [proved safe by a second scan](../decisions/cheaper-cuts.md).

**Not built:** have the scan say which written pages were not present, and protect only those again. That would save nearly all of the calls. But any further question takes the scan off its quick way,
and I expect the slow way of Linux 6.12 not to count an empty entry as written. A shared page that was written and then reclaimed has just such an entry. `no_write_is_lost_if_its_page_is_reclaimed_*`
is there for whoever tries it. Another saving is to skip the scan for a suspect that has no neighbour, and only protect and compare it.

## The rest of its kind

A page can lose its protection silently only if it becomes writable without a fault of that process. Reclaim, swap, a NUMA hint and KSM all leave an entry that faults at the next write,
and that fault is logged or counted. Host processes refuse huge pages, so nothing collapses there.

That was tried on Debian's Linux 6.12.124 in an emulator with two memory nodes, with swap, KSM for every process, NUMA balancing, and huge pages set to `always`. Another process moved the sandbox's pages between
the nodes without a pause, and forced compaction and reclaim. `moved_pages::*` passed there, and its case of moving pages failed without the fix.
The guest moved 1.8 million pages, swapped out 103,000 and unmerged 66,000. Eight of the other memory tests reached their cap on CPU time there, unfinished, with no wrong page until then.
A machine that gives shared memory huge pages unasked is refused at the start, as before.

## Four memory tests that once failed together

`racing::*` and one seed of `increments` failed in one run of the suite on 32 cores, and their messages were lost. Hundreds of runs on four cores never showed a wrong page.

The first run of fresh seeds on all 32 cores failed 219 of 246, **all with "Cannot allocate memory", and none with a wrong page.** Those tests share one process. A sandbox reserves 3 TB of addresses, its backup's image a fourth,
and a failover a fifth for a moment, and a process has 128. The unchanged tests came to 57 TB in their usual order, and to 116 when the tests that embed a sandbox ran together on 32 threads. On 40 threads, six of them failed in each of three runs.
The four that failed are among those that hold most and fail over most often, so they ask for addresses again and again, which the others do once. That fits the list, which a slow host did not.
It is the likely cause, and can't be proved without the messages. A replica has one sandbox, so the product is not affected.

At most twelve tests now embed a sandbox at once (`address_space.rs`). The same 246 then passed: 40 further seeds of each of six programs. The five racing ones are now judged in lost epochs too,
and half of the further seeds of four of them scrub everything at every 16th cut. To repeat it:

    UNDERSTUDY_MEMORY_SEEDS=40 cargo test --workspace --test sandbox -- seed_

**An independent check by a model** read the fix, and found no other caller of the scan than the probe at the start. It forced no moves of its own.
