# A core for each round
Area: Epochs

- **Problem.** Sixteen services of 200 MB on eight cores had a worst p99 of 250 ms, against a target of 25. [Tuning the period](room-for-rounds.md) had gained little.
- **Tried.** A primary claims its [home](home-core.md) for one round at a time. If that is in use it moves to a free core, or waits for one while its input gathers. Commit ba8b2c47 took it out, and has its code.
- **Result: dropped.** In turns within one cluster of a quick build, the median turn's p99 fell by 12 to 38%. Whole runs of release builds showed no gain:

| In turn, on a calm EPYC | Without, 441d8a6d | With, 8b7c1822 |
|---|---|---|
| Sixteen, 60 s: worst p99, ms | 471, 275, 839 | 519, 663, 379 |
| The longest wait | 931, 553, 1,370 | 957, 1,327, 800 |
| Changes of primary, with no fault | 4, 0, 2 | 2, 6, 4 |
| Written by the nodes, MB/s | 253, 365, 410 | 328, 403, 395 |
| Eight of 200 MB, 20 s: worst p99 | 17.9, 16.3, 13.1 | 19.2, 12.0, 14.9 |
| Cores a service | 0.65, 0.64, 0.65 | 0.66, 0.64, 0.65 |

The compiler's profile was stale in both. The first run without claims printed its figures and then hung for over 45 s, for no known cause. Checkpoints, and not the sharing of cores, make the worst p99 of such a run.

**Method.** Variants took turns of 2.6 s in random order in one running `bench machine`, by switches and scripts that were not kept. [Later ones](../patches/switches-for-checkpoints.patch) are like them.
*Turn* is the median turn's p99 over all services, and *all* is that of all of a variant's requests. Each row's figures are from one cluster. *EPYC* is a quiet virtual machine with 32 cores, and *Xeon* is four cores of one that was also compiling.

## What the sixteen wait for

The old code, in a release build on the EPYC. The load began 8 s after the fill.

| From second | 0 | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 153 | 101 | 103 | 87 | 121 | 99 | 169 | 74 | 53 | 48 |
| Idle, % | 3 | 8 | 7 | 11 | 7 | 6 | 5 | 8 | 10 | 12 |
| The disk takes, MB/s | 855 | 391 | 362 | 371 | 372 | 333 | 363 | 223 | 221 | 190 |
| Checkpoints' and other background threads, % of a core | 46 | 21 | 16 | 17 | 17 | 14 | 6 | 1 | 0 | 0 |

1. **The fill's checkpoints.** 48 replicas each write their whole image, which is 9.6 GB and takes half a minute. That is also why such a run writes 2.4 to 3.9 times its logs.
   Their threads take under a fifth of a core, but a request costs its program and replicas 96 µs in that run, against 88 in a turn after them. The machine is then at the edge.
2. **CPU.** After them a request takes 105 µs of the 125 that there are: the program 36, its primary 32, backups 16, logs 4, gateways 13, and the rest 4. By the earlier tables about 70 go by the request, and 1 ms by the round.
   Rounds come 100 times a second and not 83, which we put down to the rule for clients that might be waiting for their answers.
3. **Waiting for a core.** At 87% busy on the Xeon, programs and primaries waited 86 µs a request for one, and ran for 62.
4. **Not the disk.** With no flushes at all, the median turn had 31 ms against 32.

The profile is [as flat as it was](room-for-rounds.md#the-cost-of-a-round). In a program's 27 µs on the Xeon, in long rounds, the clock's host calls take about 3 and write faults 1.2. A primary's largest part is copying memory, at 1.9 of 16.

## The ceiling of scheduling

Eight services on the Xeon, in a release build, with priorities set from outside:

| | p50, ms | Turn | All | Waiting for a core, µs a request: program; primary; backups |
|---|---|---|---|---|
| As it was | 10.1 | 44 | 63 | 30; 56; 35 |
| Time slices of 0.1 ms for backups and logs | 9.9 | 30 | 30 | 31; 57; 23 |
| That, and those at nice -10 | 10.0 | 39 | 70 | 35; 63; 14 |
| Those in real time | 10.3 | 33 | 43 | 50; 66; 0 |
| **All in real time, first in and first out** | 8.8 | **20** | **20** | 7; 21; 1 |

So the tail comes from rounds that share a core and all end late, and not from commits that wait. But a program must not be able to starve its machine, so real time is no remedy. Short slices showed no steady gain in later trials.

## The designs

All claim a core for a round. Each cell is turn; all, in ms. These are builds of `make quick`, which take about 1.6 times the CPU, so the loads are lighter. All ran at 3,100 requests a second, and Redis at 3,500.

| | Idle, % | Homes for good | **Stays bound to its last core** | Bound only in the round | Never bound |
|---|---|---|---|---|---|
| 13 threaded, on eight cores of the EPYC | 6 to 8 | 60; 82 | **53; 74** | 40; 76 | 55; 65 |
| 6 threaded, Xeon | 8 | 60; 95 | **37; 55** | 43; 74 | 50; 70 |
| 7 of `dispatch`, Xeon | 18 | 23; 31 | **17; 139** | 17; 19 | 17; 19 |
| 8 of Redis, Xeon | 8 | 43; 53 | **35; 38** | 43; 45 | 40; 42 |
| 8 threaded on the EPYC, release, 4,000 a second | 38 | 10; 10 | | 10; 10 | 10; 10 |
| 2 of those: p50; cores' µs in program and primary | 70 | 2.2; 141 | | 2.3; 148 | 2.5; 150 |

We don't know what stalled `dispatch` in that one cell. The three designs are within each other's noise on a crowded machine. With cores to spare the unbound ones lose, and staying bound is then just what homes did. So that is the product, but for one change that was not measured: a primary that finds no free core is unbound, or several could be stuck on one in an overload.
The last column's code, which deletes all that is there for bound threads, was not kept.

**Sixteen in a release build** were tried only with the last column's design, while the host withheld 25 and 85 s of CPU. Both runs fell seconds behind during the checkpoints, and one primary moved in each.
The old code's run above had a calm host, so **we can't rule out that claims made that worse.** In turns on the disturbed host both designs had 300 ms. After the checkpoints, p99 was 33, 26, 21 and 23 ms in stretches of 4 s, and 32 in the median turn.

**Offered twice its most,** with that design and heaps of 20 MB, the machine answered 148,000 a second against 145,000, in one run each. That is 98% of its most against 87%, but mostly because that most was 9% lower. The quiet service's p99 was 39 ms against 42, and the target of 25 is missed.

## What else lost

With sixteen and claims, after the checkpoints, against a turn of 32 ms:

| | Turn, ms | |
|---|---|---|
| A period of 7 ms; of 9 | 70; 29 | Waiting for cores does not by itself stretch the rounds enough. |
| 9 ms, and no further input | 88 | |
| 9 ms, and gateways gather for 0.5 ms | 69 | It costs 1.5 µs a request. |
| The fill's checkpoint at 16 MB/s at least, not 50 | | The disk still took 420 MB/s, since eight times the log's rate is 22 MB/s for each. All must be written before the logs are long, within a minute. |

## What is left

The sixteen need about a tenth less CPU, and a fill that isn't written twice: its log already holds the image, and could be kept as the first checkpoint. A third of the epochs start a race between the backups, where batches account for under half of those.
