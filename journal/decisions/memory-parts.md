# Memory in parts, with a policy that only plans
Area: Running a program

- **Problem.** The sandbox's memory was one object with 34 fields, methods in 16 files and no assertion. Its predictors were mixed with the code that maps, and some read the host's clock.
  So a test reached a rare path only with gigabytes and a crowd, and nothing showed that a guess could cost only time.
- **Choice.** `Mappings`, `Live`, `DirtyTracker` and `Accounting` own the state, and check their invariants. `FaultPolicy` has all predictors and one `Tuning`, is told the time, and returns a plan. Tests draw plans from a seed.
- **Result.** No drawn plan gave a wrong result. One predictor of eighteen gained nothing, and is gone. Speed is as it was. The code grew by 30%.

| | Before | After |
|---|---|---|
| Fields of `Memory` | 34 | 12 |
| Lines without unit tests | 3,603 | 4,700, of which 160 are test hooks |
| Lines with an assertion | 0 | 41 |
| Time constants | 6 | 6 |

Records keep their encoding. Older files of this journal use the old words:

| Old | New |
|---|---|
| draft; window; blank, narrow window | private copy; host mapping; demand-filled mapping |
| leftovers; assembly; adopt | cached mappings; shared copy; move to live pages |
| sweeps; trail; warming | readahead; scan; bulk fill |

## Options

| | Why, or why not |
|---|---|
| A plan names one action: a run, a granule, a page | Which is possible shows only once the image has laid the granule out, and that may make a shared copy. The policy would have had to do half of the work. |
| **A plan is private or live, with bounds** | The mechanism does as much as is possible within them. So nearly every plan is legal, and a test can draw any. |
| Figures are copied for the policy at each fault | Some take a walk over 512 mappings, and few plans need them. `Stats` borrows the parts instead, read-only. |
| Check all invariants at each cut in every debug build | The cluster's tests have tens of thousands of mappings, and judge waits. Only the cheap ones are `debug_assert!`s, and the rest come with drawn plans. |
| Tiny bounds for a whole run | An instruction can need six mappings, and would never finish. Bounds are drawn again at each cut and at every eighth fault, so a tiny one is a sudden eviction under running threads. |

## Drawn plans

`plans::*`, in the sandbox's tests, runs the six programs that check their own memory, across cuts and failovers, also in warm sandboxes and where writes trap. Even seeds have whole scrubs.
Twenty seeds of each passed. With drawn plans, the 90 sandboxed cases of `tests/syscalls/memory.c` and the 77 of patching gave no wrong result either.
One of those hung, by a fault of the hook: faults on base files drew no new bounds, so a tiny one dropped their copies for ever. Now every fault may.

Five bugs were put in, one at a time. Three older tests of the same programs, with the usual plans, found none of them.

| Bug | Tests that failed, of 8, with one seed |
|---|---|
| A space is unmapped to make room, and its private copies are not saved | 8 |
| A granule is evicted with its dirty pages | 8 |
| A demand-filled page is not read from the image | 8 |
| A granule becomes live beneath a private mapping | 3 |
| Read-only mappings ahead have the fault's offset | 1 |

Writing the invariants down showed one untruth in the old record: a demand-filled mapping stayed there after another had been mapped over it. Unmapping took both, so it did no harm.

## What each predictor gains

`benches/faults.rs`, in a development build, on four cores of a machine whose load was about 100 from compilers. There are three runs of each, in turns, and the table has their ranges. Wall time was too noisy to use.
CPU is that of the program and the supervisor, in steps of 10 ms. A page-in is a round trip to the supervisor. Each workload is that of the predictor's own entry, cut down to the sandbox alone, with no clients or backups.

| Predictor | Workload | Page-ins, with and without | Host faults, thousands | CPU, ms |
|---|---|---|---|---|
| [Private runs](cold-start.md) | 512 MB read at random after a failover | 34-35, 272 | 4, 4 | 10-40, 30-60 |
| Mapping at a restore | 300 threads wake | 9, 314 | 0.8, 0.8 | 10-30, 30-40 |
| Readahead | 128 MB shared, in order, after a failover | 705, 2,104 | 7, 33 | 120-140, 170-190 |
| | A file of 64 MB, likewise | 325, 325 | 0, 0 | 60-70, 60-70 |
| **Eight pages at once for a small program** | 16 MB shared, at random, after a failover | **531, 72** | 0, 7 | 10-20, 20 |
| | A file of 16 MB, likewise | 97, 121 | 0, 0 | 10-20, 10-20 |
| [File readahead](../bugs/cold-mapped-file.md) | A file of 64 MB, likewise | 337, 2,077 | 0, 0 | 60-70, 90-110 |
| [Bulk fill](live-pages.md) | 128 MB shared, likewise | 76, 20,688 | 53, 0 | 200, 440-480 |
| [Hot pages](drafts.md) | 64 pages written in each of 2,000 epochs | 5, 5 | 1, 132 | 300-330, 580-610 |
| [Moves to live pages](cut-in-place.md) | 256 writes to 16 MB in each of 1,000 epochs | 9-10, 0 | 251, 248 | 1,010-1,180, 1,280-1,330 |
| New memory live | A heavy writer fills 64 MB more, and writes there | 13-14, 44-45 | 178, 181 | 790-810, 880-950 |
| [More of that ahead](patching-late.md) | Filling 256 MB | 22-25, 129-130 | 198, 198 | 660-710, 680-710 |
| [Read-only runs](../bugs/workers-map-a-shared-heap.md) | 200 workers read 800 MB shared, after a failover | 5,718-6,147, 9,247-9,264 | 253-260, 285-309 | 2,260-2,460, 4,750-5,970 |
| | 100 workers, 256 MB | 2,366-2,368, 3,008-3,011 | 165-167, 176-178 | 1,410-1,500, 1,280-1,360 |
| [Live runs](../bugs/lock-behind-a-crowd.md) | 32 workers write 256 MB shared, after a failover | 1,054-1,063, 4,590 | 101-102, 101-103 | 570-650, 820-880 |
| [A saving child's page tables](private-pages.md) | It reads 256 MB in order | 144, 144 | 20, 66 | 70-80, 140-160 |
| [Sparse slots](../bugs/workers-outgrow-their-copies.md) | 16 workers, one page in ten of 500 MB | 4,053-4,180, 11,335-12,490 | 28-29, 102-109 | 500-590, 1,440-1,840 |
| [Shared copies](../bugs/workers-copy-their-table.md) | 16 workers, 200 MB of which the parent rewrote half | 9,207-10,323, 13,307-13,747 | 50-53, 27-39 | 1,290-1,470, 1,480-1,550 |
| [The throttle on copying](../bugs/workers-outgrow-their-copies.md) | 24 workers, 200 MB, a tenth rewritten between forks | 10,727-10,901, 4,427-5,998 | 30-31, 159-184 | 1,350-1,490, 4,070-5,920 |
| | 16 workers, 100 MB | 5,752-6,281, 799-810 | 14-22, 33-35 | 710-990, 800-910 |
| Scans, which it spares | 8 workers read 64 MB of that kind in order | 269-288, 4,236-5,321 | 103-106, 31-38 | 420-440, 520-640 |

- **Deleted: eight pages at once.** No entry names a workload for it, and it saved no CPU. For a shared heap it did harm, since its faults didn't count towards a bulk fill. A file now takes three more page-ins for each of its first 32 granules.
- **Kept, for page-ins alone: new memory ahead.** It saves no CPU. But a replica serves a page-in only after it has sent an epoch, and its entry has a fill of 2.5-2.7 s against 2.9-3.0.
- **Wrong guesses.** We expected to delete several. Read-only runs and the throttle gained nothing in our first, smaller workloads, and two to four times at the sizes in their entries. Hot pages were "within the noise" in theirs, and halve the CPU here.
  The first workload for threads let them exit, and the cost of that hid the restore's.

## The cost

The same benchmark before and after, three runs each in turns, at a load of about 200:

| | Page-ins, before and after | CPU, ms |
|---|---|---|
| 512 MB read after a failover | 34, 34-35 | 0-80, 0-60 |
| 128 MB shared, at random | 75, 74 | 180-210, 180-190 |
| A file of 64 MB, at random | 337, 433 | 50-70, 50-80 |
| Filling 256 MB | 24-26, 25-26 | 660-680, 640-680 |
| 64 pages in 2,000 epochs | 5, 5 | 240-310, 260-280 |
| 16 MB in 1,000 epochs | 9-10, 10 | 1,080-1,170, 1,060-1,110 |
| 32 workers write a shared heap | 1,061-1,067, 1,063-1,064 | 680-800, 680-750 |
| A sparse table | 4,127-4,189, 3,990-4,209 | 490-700, 550-730 |
| A table that the parent has rewritten | 9,686-10,000, 9,545-9,992 | 1,410-1,580, 1,420-1,530 |

The cluster's `workers::workers_keep_up_with_a_sparse_table` depended on the machine's other work, with either code. These are all of its runs, in turns but for the first:

| Longest wait, s | While the machine was at its busiest | A little later |
|---|---|---|
| Release 0.3 | 11, 20, 6.3, 18, 1.1 | 0.73, 0.66, 0.77, 0.58 |
| Now | 15, 8.6, 10, 15, 12, 5.3 | 0.59, 0.38, 0.57, 0.44 |

Release builds were not compared. The compiler's profile names the old functions, so it must be made again.
