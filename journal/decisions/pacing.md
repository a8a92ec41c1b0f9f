# How often to cut
Area: Epochs

- **Problem.** Cuts took all the time that requests left, and more of them did not lower p99.
- **Choice.** Keep epochs 800 µs apart, if output came while one was in flight.
- **Result.** Fewer epochs at the same p99, and a lone client is not slowed.

Once an idle program had no respite after a cut, cuts took all the time that requests left. The primary's thread was
never idle, and each epoch costs it, a backup and two disks the same however little it holds. We expected more cuts to buy p99.

**Whole runs** at the reference load with 32 MB, on AMD, two of 5 s each:

| Redis, then `dispatch` | p50, ms | p99 | cores | MB/s to a backup |
|---|---|---|---|---|
| no spacing, and output lingers for 150 µs | 1.33-1.35, 1.06-1.18 | 2.6-2.9, 2.4-2.6 | 1.84-1.92 | 4.7, 5.4 |
| 500 µs apart while an epoch is in flight | 1.40-1.43, 1.24-1.33 | 2.6-2.7, 2.6-2.8 | 1.69-1.75 | 4.1, 4.9 |
| always 1,000 µs apart | 1.58-1.63, 1.40-1.58 | 2.6-3.0, 2.3-2.8 | 1.33-1.48 | 3.2, 4.2 |

They buy p50 only. The slowest answers are those of a burst, which wait for the thread, and cuts are what keeps it busy.

**Switching every 100 ms** within a run on Intel, with 17,800 answers for each row:

| µs: Redis, `dispatch` | p50 | p90 | p99 |
|---|---|---|---|
| 500 µs apart while an epoch is in flight | 1932, 1690 | 2386, 2195 | 2941, 2722 |
| **800 µs apart if output came while one was** | 1837, 1599 | 2440, 2089 | 3183, 2736 |
| the same, and the program's least share is 1 in place of 3 | 1683, 1544 | 2215, 1983 | 3091, 2594 |

On AMD the first two rows had p50 of 1237, 1115 and 1368, 1316, and p99 of 2488, 2239 and 2648, 2049.

**Chosen:** the second, for its fewer epochs at the same p99. A client that waits for each answer never overlaps itself, so it is not held to 1,250 a
second, as it would be by a fixed gap. The smaller share looked best here, but at 9,000 requests/s it took p99 from 3.9 ms to 4.9 and 5.6.

Later that AMD machine was short of its host's cores. Three runs of Redis each, in turns, then gave p99 of 6.5-8.1 ms for the first
row and 5.0-6.0 for the second, on 1.80 cores and 1.68.
