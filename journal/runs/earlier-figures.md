# Figures of earlier builds
Area: Measurements

**In short.** The benchmarks up to the first release.

All are from before the bugs of 803c1e8 were mended, and [those fixes had a cost](cost-of-the-fixes.md). The method is that of [today's figures](../../docs/reference/performance.md), but for runs of 20 s.

## At the first release

In `disk` mode, on virtual machines with 32 cores, and a disk that flushed in 0.2-0.6 ms. Each figure is one run of 20 s, and all runs are given. Latency is the worst
service's, in ms. No answer was wrong, and nothing failed over but by a kill. The benchmark now waits for the disk to recover from the fill.

**On an Intel Xeon (Emerald Rapids),** at 91f3132, or at 4577ca9 where marked †. Other work ran on other cores.

| The full machine | p50 | p99 | cores a service | Target |
|---|---|---|---|---|
| Threaded, 4,000 each | 4.4, 4.9, 4.6 | **8.4, 9.8, 9.5** | 0.609, 0.654, 0.640 | 10 ms: met; 0.65 cores: missed once |
| Redis, 4,000 each | 3.5, 3.8, 4.0 | 8.4, 9.2, 8.9 | 0.56, 0.56, 0.59 | met |
| Threaded, 500 each † | 4.8, 4.8, 4.8 | 8.3, 8.2, 8.3 | 0.21, 0.21, 0.21 | 0.2 cores: just **missed** |
| Threaded, with flushes of 1 ms | 6.3, 6.3, 6.3 | 10.5, 10.4, 10.9 | 0.51, 0.55, 0.52 | 13 ms: met; with 3,461, 4,006 and 3,674 flushes a second, 4,000 is missed once |
| Threaded, alone at 1 GB | 2.3, 2.3, 2.2 | 3.9, 3.8, 3.9 | 0.80, 0.81, 0.77 | 5 ms: met |

| | | Target |
|---|---|---|
| A node is killed: longest wait, ms | threaded 339, 567, 375; Redis 306, 307, 308 | 500: missed once |
| p99 is back within twice its usual, s | 0.3 to 0.6 | 2: met |
| A drain: longest wait, ms † | 132, in one run | 50: **missed** |
| Stock servers in the sandbox | Redis 53% of native, nginx 49, Tomcat 53, MariaDB 67 | a mean of 60%: **missed**, with 55; none under 30%: met |

**On AMD Zen 3,** c956810 and 4577ca9 took turns. The later one was **worse** with the threaded server. Two [likely causes](../decisions/idle-cores.md) are undone, and it has not been measured since.

| | c956810: p99 | cores a service | 4577ca9: p99 | cores a service |
|---|---|---|---|---|
| Threaded, 4,000 each | 27, 32, 24 | 0.77, 0.83, 0.80 | 75, 50, 54 | 0.84, 0.84, 0.82 |
| Redis, 4,000 each | 18.9, 18.5, 18.6 | 0.72, 0.71, 0.72 | 18.7, 17.9, 16.6 | 0.72, 0.72, 0.69 |
| Threaded, 500 each | 9.0, 9.4, 9.0 | 0.41, 0.45, 0.44 | 11.3, 10.5, 10.9 | 0.39, 0.36, 0.36 |
| A node is killed: longest wait, ms | 767, 2,404, 1,396 | | 1,412, 1,488, 1,964 | |

## Earlier, beside d2666eb

At 25ca6fd, in `disk` mode, on virtual machines with 32 cores and a disk that flushed in 0.2-0.6 ms. Each figure is one run of 20 s, and all runs are given.
Latency is the worst service's, in ms. No answer was wrong, and nothing failed over but by a kill. Test suites ran on other cores during the threaded runs on Zen 5.

| The full machine | Zen 5: p50 | p99 | cores a service | Zen 3: p50 | p99 | cores a service |
|---|---|---|---|---|---|---|
| Threaded, 4,000 each | 7.0, 7.7, 7.7 | **17, 21, 23** | 0.71, 0.73, 0.73 | 7.2, 8.6, 7.5 | **18, 20, 16** | 0.73, 0.77, 0.73 |
| Redis, 4,000 each | 4.4, 4.2, 5.4 | 13, 12, 13 | 0.61, 0.62, 0.65 | 7.2, 6.7, 6.7 | 17, 16, 15 | 0.69, 0.66, 0.65 |
| Threaded, 500 each | 3.9, 3.9, 3.7 | 7.0, 6.8, 7.0 | 0.30, 0.28, 0.26 | 4.5, 5.0, 5.0 | 7.6, 8.4, 8.3 | 0.36, 0.42, 0.41 |

A threaded request takes 47-56 µs in the program and its kernel, 64-74 in the primary, 27-39 in both backups and 26-29 in the gateways. Natively it takes 54-90.

| | Zen 5 | Zen 3 | Target |
|---|---|---|---|
| A node is killed: longest wait, ms | 1,060, 1,356, 1,194 | 2,075, 1,442, 1,228 | 500: **missed** |
| p99 is back within twice its usual, s | 1.2, 1.6, 1.5 | 2.5, 1.6, 1.6 | 2: missed once |
| A drain, with eight of 200 MB: longest wait, ms | 261 | | 50: **missed** |
| Flushes of 1 ms, the same: p99; flushes a second | 63; 2,767 | | 13: **missed**; 4,000: met |
| Alone at 1 GB: p99, ms | 8.6 | | 5: **missed** |
| Its highest rate with p99 within 25 ms | 11,854 | 6,347, 9,250, 8,697 | four times d2666eb's: met |
| The same at d2666eb | 1,592 | 500, 573, 583 | |
| Answers a second in a closed loop; at d2666eb | 44,242; 2,065 | 21,350-23,993; 1,010-1,261 | |
| Stock servers in the sandbox: geometric mean of native; the least | 62%; 33% | in runs of 6 s: 65, 55, 52%; 30, 20, 22% | 60% and 30%: **missed** on Zen 3 |

The least is always Tomcat, which had 100% before: its compiler is still at work when the run ends, and after 35 s of warming up it has 55%.
Since computing threads [have a share](../decisions/crowds.md), it had 44% in each of three runs on Intel, where c956810 had 33 to 42%.
There `fork`, `exit` and `wait` [take 1.7 to 2.4 times](../decisions/leftovers.md) their native time. A pipe to a process and back takes 13 µs against 57 on four cores, but 12 to 14 against 2.8 on one.

These were measured once on Zen 5, mostly at slightly earlier commits, beside other work, and most with logs in memory. They show only the order of things.

| | | Target |
|---|---|---|
| Offered twice the most, for 20 s, at 25ca6fd | 58% of the most is answered, the quiet service has p99 of 107 ms, nothing fails over, and `status` says why | 90% and 25 ms: **missed** |
| Beside twenty heavy writers | p99 is 1.03 times the quiet one, but they get only 61 MB/s | half of what there is: **missed** |
| 1,000 connections, alone | p99 of 15 ms | |
| Stock servers, protected, in runs of 5 s | Redis 31% of native, nginx 27, MariaDB 20, Tomcat 4 (24 after 15 s of warming up) | half: **missed** |
| Java, 1 GB, 50 MB/s of garbage | p99 of 126, 221 and 315 ms | within 20 of 0.3: **missed** |
| Redis saves 2 GB, at 25ca6fd | 49.8 s against 19.9, with p99 of 134 ms against 2.6 | 2.5 times: just **missed**; 10 ms: **missed** |
| Filling 2 GB | 12 s, with the primary's one thread busy | twice the disk's 1 s: **missed** |
| A crash at 2 GB, alone | 401 ms; p99 of 13 ms afterwards | 20 ms: met |

Under that overload the backlog lay in the service's receive buffers. They now [grow only as they are read](../decisions/growing-buffers.md), which took four services
on four Intel cores from 67% of the most to 86-94%.

**One connection,** at b758e15 on four Intel cores with logs in memory, carried 207, 214 and 210 MB/s down, and 280, 257 and 253 up, in runs of 20 s. With logs on a disk that
other work shared, one run of 10 s had 182 and 153, which **misses** the 200. A gateway's core forwards no more than it did, so three times d2666eb's is [still **missed**](../decisions/gateway-floor.md).

## Many pages, files and connections

At 148aefe and the four commits after it, in the test build and in `disk` mode, with the whole cluster on five or six cores of an Intel Xeon (Emerald Rapids) whose disk and other cores were busy.
All runs are given, and there were often fewer than three. [The journal](../decisions/many-pages.md) says where the time goes.

| | | Target |
|---|---|---|
| Java, 1 GB, 50 MB/s of garbage: p99, ms | 169, 154; with a pool, 135; on one thread, 121 | within 20 of 0.3: **missed** |
| Go and Node, 1 GB: p99, ms | 8.0 and 59 | |
| Filling 2 GB, s | 10.3, 11.1, 11.5 | twice the disk's 1.5: **missed** |
| A log of 5 GB under `--memory 256M`, through a crash and a drain | intact; the longest wait was 306 ms, and no replica held over 419 MB | 512 MB: met |
| A crash with two million files: one client's wait, ms | 297, 297, 297 | 500: met |
| The same with 15,000 connections, of which one at a time asks | 298, 298, 298 | 500: met |
| The threaded server at 2 GB and at 200 MB: p99, ms; cores | 5.1 and 5.5; 0.95 and 0.82 | 1.25 times: met |
| Memory at 2 GB, as a multiple of the heap: a backup; the primary | 1.02; 2.05 | 1.1 and 2.25: met |
| A crash at 2 GB: the longest wait; p99 after it, ms | 348; 7.9 | 20 after it: met |

## Before private pages

d2666eb's kernel ran outside the program. In this section "now" is f8ec32b, or b83b293 where marked †. All is in `disk` mode, on a virtual machine with 32 AMD Zen 3
cores; no second kind of processor has been measured. Three or four cases ran side by side on separate cores, **but on one disk**, whose flush
took 0.3-0.7 ms, and at times 1.6-8.9. Each case had a time limit. Each figure is one run of 20 s, and all runs are given.

**The full machine,** under the bursty load. Latency is the worst service's, in ms. Nothing failed over, and no answer was wrong.

| | rate each | p50 | p99 | cores a service |
|---|---|---|---|---|
| Threaded, native † | 4,000 | 0.23, 0.22, 0.26 | 0.44, 0.42, 1.07 | 0.38, 0.36, 0.42 |
| Threaded, d2666eb | 4,000 | | no run ended in time | |
| **Threaded, now** | 4,000 | 14.0, 16.2, 13.9 | **158, 156, 135** | 0.89, 0.90, 0.88 |
| Threaded, d2666eb | 500 | 4.4, 10.4, 5.3 | 43, 371, 39 | 0.79, 0.75, 0.79 |
| Threaded, now | 500 | 4.5, 4.7, 5.5 | 11, 11, 61 | 0.47, 0.46, 0.48 |
| Redis, now †, one run | 4,000 | 8.0 | 209 | 0.69 |
| Redis, now † | 500 | 5.6, 5.6, 6.0 | 13, 27, 13 | 0.47, 0.47, 0.47 |

Filling the heaps took 37 s with the threaded server (25-37 at d2666eb), and 107-119 s with Redis. The threaded machine's cores went to:

| | programs | primaries | backups | gateways | etcd | flushes a second |
|---|---|---|---|---|---|---|
| 500, d2666eb | 1.0 | 3.2-3.4 | 1.0-1.2 | 0.4-0.5 | 0.1 | 4,600-7,000 |
| 500, now | 0.6 | 1.5 | 0.8-0.9 | 0.4 | 0.1 | 3,900-4,500 |
| 4,000, now | 2.6-2.7 | 2.0-2.1 | 1.0-1.3 | 0.9 | 0.1 | 2,500-3,000 |

**The threaded server alone,** with 1 GB, on eight cores.

| | d2666eb | now |
|---|---|---|
| p50 at 4,000 a second, ms | no run ended in time | 7.1, 7.6, 7.1 |
| p99, ms | | 16.1, 16.0, 15.1 |
| p99 with 1,000 connections, one run | | 55 |
| Highest rate with p99 within 25 ms † | 671, 522, 396 | 3,859, 1,099 (beside a flush of 8.9 ms); the third ran out of time |
| Answers a second in a closed loop † | 1,342, 1,366, 1,454 | 13,090, 11,410 |

**Stock servers,** in requests a second: natively on one core, in the sandbox on two, and protected on eight.

| | native | sandbox, d2666eb | sandbox, now | protected, now † |
|---|---|---|---|---|
| Redis | 64,113, 74,456, 69,481 | 11,061, 11,949, 11,815 | 50,724, 51,600, 49,450 | 8,943, 7,927, 6,460 |
| nginx † | 14,977, 13,967, 14,449 | 2,266, 2,175, 2,421 | 11,928, 10,090, 12,769 | 5,392, 4,753, and one run failed |
| MariaDB | 12,067, 11,737, 12,415 | 1,799, 1,801, 1,635 | 15,226, 12,384, 15,164 | 4,152, 4,085, 3,940 |
| Tomcat | 17,756, 16,266, 17,669 | 1,229, 962, 848 | 21,166, 16,291, 18,668 | 2,995, one run |

**Calls,** in µs, in the sandbox alone on two cores.

| | native | d2666eb | now | `--no-patching` † |
|---|---|---|---|---|
| A null call | 0.19, 0.19, 0.26 | 14.3, 14.1, 13.7 | 0.33, 0.31, 0.33 | 2.6, 2.4, 2.3 |
| A futex to a thread and back | 46, 44, 42 | 74, 70, 70 | 5.4, 4.5, 4.9 | 14, 14, 13 |
| A pipe to a process and back | 49, 46, 51 | 83, 77, 80 | 95, 92, 107 | 105, 104 |
| Mapping a page, using it, unmapping | 8.9, 8.3, 10.4 | 213, 170, 168 | 184, 170, 202 | |
| `fork`, `exit` and `wait` | 326, 240, 307 | 3,080, 2,640, 2,080 | 1,930, 1,830, 2,290 | |

| Target | |
|---|---|
| A full machine at 4,000: p99 of 10 ms, on 0.65 cores a service | **Missed:** 158 ms and 0.90 cores; with Redis, 209 and 0.69. |
| Its stalls: 500 ms after a kill, and 50 in a drain | **Not shown.** The kill test, which has 18 s of load, gave no result within a minute in any of three runs: [a bug](../decisions/private-pages.md). The drain was not reached. |
| At 500: 0.2 cores a service, and p99 no worse than d2666eb's | **Missed** for cores: 0.48. p99 was better in two runs of three. |
| Alone: p99 of 5 ms, and within twice that with 1,000 connections | **Missed:** 16 and 55 ms. |
| Four times d2666eb's highest rate | **Missed** in the worse run: 5.8 and 2.1 times. In a closed loop it is eight to ten times. |
| Stock servers in the sandbox: a geometric mean of 60% of native, and none under 30% | Met: 85% over each server's worst run, and at least 69%. |
| Protected: half of native, and none under a quarter | **Missed:** about 22%, and Redis had 9% at worst. |
| A trapped call in a quarter of d2666eb's time, and a patched one in a fifteenth | Met: a fifth, and a fortieth. |
| A futex no slower than natively, and a pipe at most twice as slow | Met for the futex. **Missed** for the pipe, narrowly: 1.9-2.1 times. It is slower than at d2666eb. |
| `fork`, `exit` and `wait` within three times native | **Missed:** 5.9-7.6 times. |
| Tomcat starts within twice its native 3.1-3.6 s | Met in the sandbox, with 4.5-5.9 s. **Missed** when protected: 12.8 s, in one run. |
| Java with 1 GB has p99 within 20 ms of its native 0.3 | **Not shown.** It had not filled its heap after 70 s, in any of three runs; natively that takes 3 s. |
| Redis saves 2 GB in 2.5 times the native time; one connection carries 200 MB/s | **Not shown.** No run ended within its limit: 105 s with loading, and 52 s. |

## Earlier still

All that follows was measured at d2666eb or before, with the kernel outside the program, and with evenly spaced requests. "Now" and "today" mean that time.

## On one Intel machine

16 cores of a virtual machine, at commit 5274d1c, with compilers at times on the other 16. All replicas share one disk. Each row is
three runs of 4 s, with 1 GB of data unless it says otherwise. Times are in ms, and are medians but for the worst run's.

| | p50 | p99 | p99.9 | max | worst run's p99 | MB/s to a backup | cores |
|---|---|---|---|---|---|---|---|
| Redis, native | 0.10 | 0.22 | 0.33 | 0.7 | 0.23 | | 0.14 |
| Redis, two replicas and `WAIT 1` | 0.12 | 0.31 | 0.53 | 1.0 | 0.40 | 0.8 | 0.36 |
| **Redis, `disk`** | **1.29** | **2.16** | 2.8 | 4.0 | 7.45 | 3.6 | 1.20 |
| Redis, `memory` | 1.07 | 1.74 | 2.2 | 3.1 | 1.79 | 3.6 | 1.05 |
| Redis, `disk`, 200 MB | 1.35 | 2.46 | 3.3 | 4.1 | 2.54 | 3.6 | 1.29 |
| Redis, `disk`, 2 GB | 1.42 | 2.57 | 3.7 | 6.2 | 3.07 | 3.6 | 1.32 |
| Redis, `disk`, `--epoch 25ms` | 16.2 | 28.6 | 29.3 | 30.0 | 28.6 | 1.9 | 0.70 |
| `dispatch`, native | 0.09 | 0.21 | 0.33 | 0.6 | 0.22 | | 0.13 |
| **`dispatch`, `disk`** | **1.31** | **2.09** | 2.4 | 2.9 | 3.33 | 4.5 | 1.15 |
| `dispatch`, `memory` | 0.95 | 1.60 | 1.9 | 2.5 | 1.78 | 4.7 | 0.99 |
| `dispatch`, `disk`, 200 MB | 1.27 | 1.89 | 2.2 | 2.7 | 1.94 | 4.5 | 1.15 |
| `dispatch`, `disk`, 2 GB | 1.25 | 1.86 | 2.1 | 2.6 | 2.11 | 4.6 | 1.18 |
| `dispatch`, [the baseline commit](baseline.md), on another day | 16.7 | 29.1 | 30.2 | 32.7 | 30.2 | 17.7 | 1.00 |

![Redis's latency against load: native, now, and with 25 ms epochs](latency-redis.svg)

Each point is one run, and [`dispatch`'s curve](latency-dispatch.svg) is alike. The upper line has the baseline's 25 ms epochs, but today's deltas.

**Stalls at 2 GB,** of any connection, new ones included. Median and worst of three, in ms; the two programs ran side by side.

| | kill | pause | drain | kill, beside a backup that is 200 ms late |
|---|---|---|---|---|
| `dispatch` | 321, 340 | 320, 339 | 20, 29 (alone, at 4dd1bcb) | 1,691, 1,852 |
| Redis | 317, 328 | 322, 324 | 34, 58 (alone, at 4dd1bcb) | 1,899, 1,908 |

Redis Sentinel, set to 200 ms, had a new master after 2.0, 6.2 and 6.2 s, and its clients must reconnect.

## On AMD machines

A trap costs up to twice as much there. On 32 quiet Zen 3 cores, f648f77, whose writes still trapped, and f5b7eaa took turns, three runs of 8 s each, in `disk` mode.

| | p50, ms | p99, ms | MB/s to a backup | cores |
|---|---|---|---|---|
| Redis, 120 MB, before | 3.5, 4.3, 3.7 | 7.5, 9.3, 9.6 | 5.4 | 1.6-1.7 |
| Redis, 120 MB, now | 3.2, 2.3, 2.2 | 7.1, 5.5, 5.0 | 3.3 | 1.5-1.6 |
| `dispatch`, 1 GB, before | 3.7, 5.6, 5.1 | 7.8, 12.1, 19.2 | 6.7 | 1.7 |
| `dispatch`, 1 GB, now | 6.3, 5.8, 6.8 | 14.8, 14.3, 15.7 | 3.5 | 1.4-1.5 |

**So `dispatch` got no better there, and its p50 got worse.** It writes few pages for its calls, each call now reaches memory through the host, and this
load is close to all that one core of that machine can carry.

Ten minutes at 1 GB, on 8 Zen 5 cores, caused no failover. Redis had p50 1.5, p99 3.7 and at most 16 ms; `dispatch` 1.6, 11.9 and 69.

**On separate machines,** with a round trip of 1.4-1.8 ms, an earlier build had p50 4.4 and p99 9.1 ms for Redis at 1 GB, and 3.8 and 6.2 for `dispatch`. An answer takes two
round trips. Stalls at 2 GB had medians of 0.6-0.9 s ([the journal](separate-machines.md)).

## Crowded machines

`make bench-crowds`, on 32 AMD cores that all three nodes share, at 831b675. Redis has twenty offenders on its node, each of which tries to dirty 400 MB/s.
Three runs of 3 s; times are in ms.

| Link and changes | Quiet p99 | Crowded p99 | worst run | Longest hold, at most | Offenders' slowest answer | Memory of their node |
|---|---|---|---|---|---|---|
| 10 Gb/s, sparse | 4.1 | 12.0 | 13.2 | 25 | 40 | 1,169 MiB |
| 10 Gb/s, random | 4.6 | 13.7 | 13.7 | 250 | 538 | 1,460 MiB |
| 1 Gb/s, sparse | 5.1 | 14.5 | 14.9 | 25 | 41 | 1,224 MiB |
| 1 Gb/s, random | 5.4 | 11.9 | 13.2 | 250 | 652 | 927 MiB |

A hold lasts from the cut to the release; an offender's answer also waits while the program is paused. Nothing failed over or was degraded, and
`status` called all twenty throttled (once, nineteen), with the reason. The node also had 42 idle replicas.

With 24 services of 30 MB on three nodes, which share 32 Intel cores, at 5274d1c, three runs of 4 s:

| | one alone, p99 | the worst of 24, p99 | p50 of 24 | cores |
|---|---|---|---|---|
| Redis | 2.4 | 68, 62, 38 | 6.3-7.7 | 23 |
| `dispatch` | 1.9 | 42, 40, 248 | 7.8-10.6 | 23 |

## Ordinary servers

`make bench-programs`, on 8-core AMD virtual machines. [The journal](../decisions/background-work.md) has the profiles, and what was tried.

| Target | |
|---|---|
| A `BGSAVE` at 2 GB stalls clients at most 100 ms longer than natively | Met: 71 ms against 67. Meanwhile p99 is 34 ms, and the save takes 210 s against 19. |
| It doesn't ship the heap again | The fork ships nothing. But Redis's compressor makes a backup get six times the file; with `rdbcompression no` it gets the file, and p99 is 9 ms. |
| Java with 1 GB has p99 within 20 ms of native | **Missed:** 515 ms, and 428 on Intel. The collector's pauses grow to half a second, since it writes to every page of the nursery. |
| A thread for each of 1,000 connections has p99 within twice that with 64 | On Intel, at 5274d1c, the median of three runs meets it, with 6.1 against 4.2 ms, but the worst run had 54. **Missed** on AMD, earlier: 8.0 against 2.6, and 28 against 5.1. |

## Against the targets of that time

On Intel, unless it says otherwise.

| Target | |
|---|---|
| p99 of 4.5 ms and p50 of 2 ms at 1 GB | Met, by a factor of two, but for one run of Redis with p99 7.5. Runs just after loading have been slow before, beside the first checkpoints. **Missed** on Zen 3. |
| p99 and CPU at 2 GB within 1.5 times those at 200 MB | Met: 0.99-1.05 times, and 1.25 in the worst run. |
| A tenth of the baseline's bytes | Met for Redis: 3.3 against 45.8 MB/s, at 120 MB on AMD. **Missed** for `dispatch`: a quarter. Its random payload alone is almost a tenth ([why](../decisions/epoch-bytes.md)). |
| 2.5 times the CPU of Redis with `WAIT 1` | **Missed:** 3.3 times. |
| A primary within 1.5 times the program's memory, and a backup within 1.1 | Met: 1.26 and 1.00. |
| An idle service under 0.5% of a core | Met for `dispatch`, with 0.07. **Missed** for Redis, with 0.55: it wakes ten times a second. |
| Half of native for `redis-benchmark`, 500 connections | **Missed:** 16,500 against 87,000 a second. |
| 1,000 answers a second on one connection | Met: 1,514 for `dispatch`, and 1,068 for Redis, whose worst run had 981. |
| Stalls of 500 ms, and 50 ms in a drain | Met on one machine, but for one drain of Redis, with 58 ms. **Missed** across virtual machines. |
| A paused or slow backup moves p99 by less than half | Met: 1.02-1.21 times, and 1.55 in Redis's worst run. **Missed** for `dispatch` across virtual machines. |
| A neighbour of twenty offenders keeps its p99 within twice | **Missed** on AMD: 2.2 to 3.0 times ([why](../decisions/fair-shares.md)). The limits on holds, memory and failovers are met. |
| The worst of 24 busy services on three nodes is within twice one alone | **Missed:** 16 to 28 times, and once 128. The three nodes share one machine and one disk ([why](../decisions/density.md)). |

Most misses had one cause. A service's system calls, packets and cuts all passed through one core, at 150-225 µs a request. The profile is flat: a trap
is two context switches, and each written page costs about 10 µs to find and compare ([the journal](../decisions/drafts.md)). That is why
[the kernel moved](../../docs/internals/sandbox.md).

## After the first fixes

The full machine on an AMD EPYC, in runs of 20 s, at de5a490 and at 803c1e8: p99 of 49, 98 and 59 ms against 33, 22 and 22, on 0.81 to 0.83 cores against 0.73 to 0.78.
A kill cost 1.0 to 1.3 s against 0.5 to 1.0, and a drain, whose spare node shared the eight cores, 3.1 to 4.3 s against 0.4 to 2.4.

## At 784eac8

### The full machine

`understudy bench machine --test steady,kill,drain`, in `disk` mode, on a virtual machine with 32 idle cores of an AMD EPYC and a disk that flushed in 0.2 to 0.5 ms.
The two builds took turns, and all runs are given. Latency is the worst service's, and no answer was wrong.

| | Now | 7ba0775 | The target |
|---|---|---|---|
| p99 over 90 s, ms | **18, 2,826 †, 19** | 21, 18, 25 | 10: **missed** |
| p99.9, ms | 23, 4,403 †, 25 | 33, 26, 85 | 25 |
| Cores a service | **0.71, 0.81 †, 0.72** | 0.77, 0.74, 0.76 | 0.5: **missed** |
| A node is killed: longest wait, ms | **610, 579, 453** | 572, 498, 510 | 250: **missed** |
| It is drained: longest wait, ms | **493, 260, 199** | 479, 530, 882 | 100: **missed** |
| The drain takes, s | 20, 20, 19 | 33, 31, 30 | |

† The host withheld 350 s of CPU in that run, 60 s in 7ba0775's third, and under 1 s in the others. A full machine has no reserve for that.
The first three rows are of 9daa2d0, and the rest of d25f87a.

A request takes 56 µs in the program and its kernel, 60 in the primary, 24 in both backups and 27 in the gateways. Unprotected, the same servers have p99 of about 0.4 ms on 0.4 cores.

### Lighter loads

At 745a024, in the same way, with heaps of 200 MB and runs of 10 s: `bench machine --rate 500`, and `bench alone --test steady,kill`.

| | Now | 7ba0775 | The target |
|---|---|---|---|
| Eight services at 500 a second: p99, ms | 10.4, 9.7, 10.1 | 10.2, 9.9, 10.1 | no worse |
| Their cores a service | 0.36, 0.31, 0.36 | 0.34, 0.33, 0.34 | half: **missed** |
| One alone at 4,000 a second: p99, ms | 12, 12, 11 | 8.5, 14, 14 | 3: **missed** |
| Its node is killed: longest wait, ms | 272, 222, 280 | 304, 330, 318 | 120: **missed** |

### Heavy programs

These are single runs beside other work, so they show only the order of things.

| | Now | The target |
|---|---|---|
| One service rewrites whole pages, MB/s | about 240, against 7ba0775's 142 | 450: **missed** ([where the time goes](../decisions/cut-in-place.md)) |
| A lost copy of 1 GB counts again | after 2.8 s | 1 s beyond its budget of 2.1 |
| A process for each connection, with one semaphore | 100 processes carry 4,000 requests a second | 1,000 ([what is left](../decisions/herds.md)) |

Java's collections, stock servers, streams and overload have been measured only on earlier builds, where each missed its target.

## A comparison that broke off, at c808b7b

`bench machine --duration 12s --test steady,kill,drain` was given 150 s a run, which was too little for 7ba0775. The runs that were ended probably left the disk full: our second did not finish, and the last two failed at once.
In the one that finished, the host withheld 105 s of CPU. It had p99 of 22 ms on 0.70 cores a service, a kill of 353 ms and a drain of 216 ms.

## From 17f8707 to 781d7e1

These are from after the fixes named at the top, and each names its own command.

### The full machine at 781d7e1

In `disk` mode, on a virtual machine with 32 idle cores of an AMD EPYC, and a disk that flushed in 0.2 to 0.3 ms. 781d7e1 and 7ba0775 took turns, and all runs are given. Latency is the worst service's, and no answer was wrong.
The steady rows are `bench machine --duration 60s`. The faults are `bench machine --heap 200M --test kill,drain --duration 6s`, which lacks the reference's heap of 2 GB.

| | Then | 7ba0775 | The target |
|---|---|---|---|
| p99, ms | **13.9, 15.1, 13.5** | 155, 15.4, 129 | 10: **missed** |
| p99.9, ms | 25.3, 20, 18 | 643, 21, 330 | 25: **missed once** |
| Cores a service | **0.65, 0.69, 0.65** | 0.84, 0.72, 0.85 | 0.5: **missed** |
| A node is killed: longest wait, ms | **248, 190, 159** | 356, 730, 817 | 250 |
| A node is drained: longest wait, ms | **37, 128, 77** | 343, 501, 255 | 100: **missed once** |
| The drain takes, s | 8, 14, 10 | 13, 15, 13 | no more |
| CPU that the host withheld in both commands, s | 7, 83, 14 | 9, 46, 70 | |

In the last run a request took 47 µs in the program and its kernel, 57 in the primary, 26 in both backups and 20 in the gateways ([what is left](../decisions/cold-rounds.md)). Unprotected, the same servers have p99 of about 0.4 ms on 0.4 cores.

At 500 a second, with `--heap 200M --duration 10s`, 17f8707 had p99 of 12.0, 10.2 and 10.3 ms on 0.36, 0.28 and 0.28 cores. 7ba0775 had 10.0, 9.6 and 9.5 ms on 0.34, 0.31 and 0.31. The target, half the cores with no worse p99, is **missed.**

### One service alone at 1fe0b50

At 1fe0b50, on the same kind of machine: `bench alone --heap 200M --test steady,kill --duration 5s`. The host withheld 50 s of CPU in the second run.

| | Then | The target |
|---|---|---|
| p99 at 4,000 a second, ms | 4.7, 7.7, 4.8 | 3: **missed** |
| Its cores | 1.4, 1.6, 1.4 | |
| Its node is killed: longest wait, ms | 206, 274, 218 | 120: **missed** |

### Heavy programs and overload

| | `bench alone` with | bf39552 | 7ba0775 | The target |
|---|---|---|---|---|
| Filling 2 GB, s | `--test fill --heap 2G` | 7.1, 7.6, 7.2 | 23.6, 12.7, 14.8 | a third: **missed** |

In one or two runs beside other work:

| | Then | The target |
|---|---|---|
| Redis, nginx, MariaDB and Tomcat under their own tools | 48, 44, 48 and 16% of native | half, and none under a quarter: **missed** ([the runs](../decisions/rounds.md#a-crowd-that-waits-for-each-answer)) |
| Offered twice its most, a machine answers | 84% of that, and a quiet service has p99 of 27 ms | 90% and 25 ms: **missed** |
