# What a full machine waits for
Area: Measurements

- **Problem.** Sixteen services were thought to wait for their fill's checkpoints, and to have become worse since release 0.3. A handover had no recent timeline. The archive, a rewind and a power cut had not been measured at full size.
- **Found.** The sixteen wait for cores, with or without checkpoints, and so do release 0.3's. Eight pay 2 to 4 ms of p99 while whole images are written. Most of a handover comes after the promotion.
- **Result.** No change to the product. Longer rounds probably help the sixteen, but come nowhere near 25 ms.

**Method.** Release builds of 60abcd99, and of 9a8c8ef4 where it says so, with the switches and `scripts/take-turns` of [a patch](../patches/switches-for-checkpoints.patch) for 9a8c8ef4.
The cluster had eight cores of a virtual machine with 32 (AMD EPYC), under the bursty load, with every answer checked. Each figure is of **one run**. The host withheld 41 to 83 s of CPU from each run of sixteen.

## Sixteen services of 200 MB

| | p99 of all, ms | The worst service's | Idle, % | The slowest 1% wait for cores; disk; backups, ms |
|---|---|---|---|---|
| During the fill's checkpoints | 310 | 660 | 2.6 | 154; 23; 43 |
| After them | 255 | 346 | 2.7 | 201; 4; 17 |
| No checkpoints at all, in another cluster | 583 | 709 | 4.4 | 208; 5; 12 |
| Release 0.3, in `bench machine`, 60 s | 492 | 690 | 2 | |

**So it was a wrong guess that checkpoints are the cause.** They take the last few percent of a machine that has 5 to 12 to spare on [a calmer host](../decisions/claims-on-cores.md#what-the-sixteen-wait-for), and these had none.
Release 0.3's earlier 139 to 223 ms were of other hosts, and of shorter runs.

In a profile of 4 s during the checkpoints, their threads had 1.0% of the cores. [Gathering the heaps in huge pages](../decisions/allocator.md) had 2.3%, which ends in the first half minute.

Writing the whole images one at a time on each node, at 150 MB/s in steps of 1 MB, **lost**: p99 was 870 ms.

Rounds, in turns of random order within one cluster. The second has 9a8c8ef4's log, and its primaries were not moved for their waits:

| | 60abcd99: p50; p99, ms | Idle, % | 9a8c8ef4: p50 | Each turn's p99 |
|---|---|---|---|---|
| As it is | 49; 845 | 3.7 | 88 | 169, 2,677, 9,166, 661, 307 |
| The period doubles again as the last 15% of room go | | | 38 | 52, 130, 5,290, 500, 751 |
| That, and twice the wait for clients that may be waiting | | | 29 | 110, 172, 3,079, 151, 204 |
| That, with no such limit | 30; 254 | 7.3 | | |
| 22 ms, or 20 in the second, with no limit | 25; 233 | 16.9 | 39 | 245, 47, 7,692, 229, 373 |
| No homes | 53; 605 | 3.1 | 33 | 115, 225, 655, 262, 296 |
| No homes and no limit, with 16 ms, or the doubling in the second | 27; 318 | 7.6 | 34 | 77, 201, 246, 301, 125 |

The second cluster fell seconds behind for half a minute, and its terms rose by 57. That was not traced. The first's rose by 13.

Longer rounds halve p50, and perhaps p99. **They were not taken:** no whole runs confirm it, and the limit that they lift is what keeps the throughput of clients who wait for each answer, on any busy machine.

## Eight services

| p99 of all, in stretches of 4 s | While whole images are written | Afterwards |
|---|---|---|
| One of 2 GB and seven of 200 MB | 13, 13, 14, 12, 14, 17 | 9, 10, 9, 9, 9, 9, 9 |
| Eight of 200 MB, at 9a8c8ef4: their first | 35, 32, 16, 15 | 12, 13, 11, 11 |
| Their second | 12, 15, 16, 13, 12, 13 | |

So a run's p99 goes by how much of it the fill's checkpoints take, which may be why it was 9.6 to 15 ms. We did not compare that with release 0.3. A load's first 4 s had 49 ms even with no checkpoint.
In the second cluster the slowest 1% then waited 1.1 ms longer for their commit, and 0.8 ms longer for cores. Turning flushes or deletions off showed no gain, but the host began to withhold 2% just then. Writing one at a time, at 200 MB/s, lost again, with 25 to 49 ms.

## A handover

Nine, by `maintain`, in the first of those clusters. The old primary's last cut came 1 to 5 ms before it stepped down.

| ms after it steps down | |
|---|---|
| The successor is promoted | 3 to 7 |
| The gateways' replay is in | 4 to 9 |
| The first cut, of 69 to 99 packets | 11 to 22 |
| The second. In six of the nine it has under ten packets | 18 to 28 |
| The fourth, when most of the backlog has gone | 28 to 44 |
| **The longest wait** | 26, 29, 32, 34, 35, 40, 50, 54, 61 |

Each of those epochs commits in 1 to 4 ms. So the election is a tenth of the wait, and the rest is [a cold program with a backlog](../decisions/a-quicker-crash.md#what-is-left). Nothing cheap is left.
A drain's 73 to 103 ms are the worst of several handovers, and of 20 s of copying, which was not traced.

## The archive, a rewind and a power cut

| | | The target |
|---|---|---|
| Eight services without `--archive`, and with: p99 of all, ms | 10.6, 10.6 | 1 ms more: met |
| Idle, % | 37.0, 38.1 | 5% more CPU: met |
| During their first points, p99 in stretches of 4 s | 23, 17, 13, 14, 14, 14, 11 | |
| `restore --as` of the 2 GB, beside that load | 43.5 s | 20 s: **missed** |
| A power cut at 2 GB: until all connections have had an answer | 3.5 s; release 0.3 took 5.8 | 3.5 s: just met |
| Until the backlog has gone | 6.4 s; 9.5 | |

The archive's daemon had other cores, and shared the disk. In the power cut the leader loaded for 2.9 s, and was promoted 0.4 s later. The rewind was not traced.
