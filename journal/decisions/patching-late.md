# Patching the image after the program has gone on
Area: Epochs

- **Problem.** A heavy writer and its supervisor worked at the same time for only 7% of it. One service shipped 370 MB/s, where the link allows 500.
- **Choice.** The pause only compares and encodes. The image is patched from the epoch afterwards. Three things that stopped the program again at once are gone.
- **Result.** The pause is a fifth to two thirds shorter, and a fill a sixth quicker. **Shipping gained under a tenth, and Java nothing that we could measure.**

All figures are from release builds without a profile, with whole clusters on eight cores of an AMD Zen 5 guest, and disks in memory. Compilers at idle priority filled those cores too,
so Linux often woke a thread on a busy one. Each figure is one run, and like runs differ by a tenth. Where variants "took turns", they did so every second in one cluster.

## Why nothing overlapped

A trace of each cut's steps showed the program waiting, though it had been resumed before the epoch was sealed.

1. Its room for the next epoch was worked out while the last still counted. After a full epoch that was none, so it stopped at its first tick.
2. It stopped at its first megabyte, only for the supervisor to note the time.
3. In a fill it stopped at each new granule, for a window. Now it gets as many ahead as it has just filled, up to 32 MB.

By the code, a new thread for comparing or for a link also inherited the primary's one core, and had to wait for that before it could leave. That mend was not measured by itself.

## What each gained

| Whole random pages, in turns | MB/s | the pause for 3.3 MB, ms | the supervisor waits for the program, ms |
|---|---|---|---|
| Without and with mend 2 | 388, 387 | 2.6, 2.8 | 4.1, 3.9 |
| Comparing and patching as two steps, both in the pause | 408 | 2.6 | 3.6 |
| With mend 1 | 391 | 2.9 | 3.0 |
| **And patching afterwards** | 387 | 2.3 | 2.1 |

The build from before all this shipped 368. The rate did not follow the overlap, since the cluster needs about 55 µs of CPU for a page: 6 of the 8 cores. Links take 1.25, the three event loops 1.0,
comparing and patching 0.6, logs 0.5, checkpoints 0.45 and the program 0.4. The primary's thread alone is busy for 5.3 ms of each epoch, which would allow 650 MB/s. On one real disk for all three nodes, every variant shipped about 205.

| | before | after |
|---|---|---|
| Java at 10,000 requests a second: the mean pause with patching in it and after it, in turns, ms | 2.4 | 1.7 |
| Filling 800 MB: the pause, ms | 3.6, 3.9 | 1.3, 1.3 |
| Its time with all but mend 3, s | 3.6, 4.0 | 3.5, 3.7 |
| Mend 3 by itself, in a quieter minute | 3.0, 2.9 | 2.5, 2.7 |
| Java with 1 GB and 50 MB/s of garbage: p99 over 25 s, ms | 160, 85 | 148, 119 |

The link allows a fill 500 MB/s, so 2 GB can't take under 4.3 s. What is left is the program's own 10 µs for each new page.

A collection writes about 20,000 pages, and is cut 5 to 13 times. Before the late patching it stood still for about a third of its 60 to 130 ms. Working off the requests that came meanwhile takes nearly as long again,
since each makes 13 kB of garbage. The longest cut in 2,000 took 28 ms until it was sent.

## On a quiet machine

[Three runs there](../runs/figures-before-0.4.md#heavy-programs) shipped nearly all that the link allows, at 40 to 53 µs of CPU a page. Java with 300 MB at 10,000 requests a second had p99 of 104, 93 and 157 ms, and its collections took 34 to 89.
They took turns with 7ba0775, and not with the build from just before these changes, so they don't say how much is due to those.

Three programs that nothing here was tuned for ran once each on the busy machine, for 6 s, with 300 MB at 10,000 requests a second. Go had p99 of 29 ms, Node 43 and Redis 26, and a crash cost them 157 to 184 ms.

## What lost

| | |
|---|---|
| Lifting the protection ahead of each run of pages that advances ("Open the pages ahead of an allocator", in the history) | For Java it opened 18,000 pages a second, and 12,000 to 17,000 more were compared in vain. Each thread has only a short stretch of the nursery. |
| A window of 16 or 24 MB, not 8 | 396 and 435 MB/s against 387 in memory, and 193 and 211 against 208 on the disk. Too little for holding output three times as long when a link slows. |
| Epochs of 6 or 1.4 MB, not 3 | 421 and 365 MB/s, against 435. |
| Sparing a program only until 4 MB wait with its output | Java's p99 was 131 and 283 ms against 234 and 259. In turns, the mean wait was 28 ms against 26. |
| Finding memory ahead of a fill, [once more](cheaper-cuts.md) | 3.1 and 3.3 s for live pages, and 3.8 and 3.2 for the image too, against 3.3 and 3.7. That was before mend 3, which may have hidden its gain. |

**Not built:** comparing while a collector runs, which [lost on five cores](many-pages.md). With eight it could save at most the quarter of a collection that is still spent in cuts.
