# Where the time goes
Area: Measurements

**Problem.** The primary, the queue of input and the sandbox's memory were rebuilt between 2f1c1fe and d4bf28e. Did that cost speed, how far is the main job from the hardware's limit, and what stands in the way?

**Result.** No cost shows. The median run's worst p99 is 10.7 ms against 10.2, inside the old build's range, and CPU is 0.611 cores a service against 0.621. But the worst of the six runs was the new build's, and three runs can't rule out a few percent at p99.
Both figures are about 1.8 times a bare model's. A typical request mostly waits for its round, and a third of the cores' time is idle.

**The first section is of separate machines. The others are of one full machine.** That does one machine's work, 8 primaries and 16 backups, but its nodes share cores and a disk, and no packet crosses a wire.
The second section has its newest runs. All later ones are of d4bf28e, and so is the result above.

## On separate machines, at 4ffb9441

`scripts/fleet report` prints all of this. **The full size, 300 machines at their peak, was not run:** it would take about 5,000 cores. These are three sets of 8 servers with 40 services, and one of 40 with 200.
Each server is a virtual machine of 8 cores with five primaries and ten backups, under 20,000 requests a second. [Another entry](figures-before-0.4.md#on-separate-machines) describes them, and compares release 0.3.

| | 8 servers, three sets | 40 servers | The limit | Over it |
|---|---|---|---|---|
| **The start:** until half are full and protected, s | 25, 24, 34 | 22 | | |
| 90% | 38, 39, 50 | 42 | | |
| The last | **49, 54, 76** | **68** | 25, 28, 32; 25 | 1.9 to 2.7 |
| **A request** of the median service: p50, ms | **13.1, 12.2, 12.0** | **15.0** | 8.8, 7.4, 8.6; 6.5 | 1.4 to 2.3 |
| p90 | 22, 19, 19 | 26 | | |
| p99 | 47, 34, 33 | 68 | | |
| p99 of the service that 90% are better than | 220, 40, 46 | 158 | | |
| p99 of the worst | 251, 49, 56 | 3,642 | | |
| **The repair** of an eighth: until half have three copies, s | 9, 9, 9 | 10 | | |
| 90% | 12, 30, 10 | 28 | | |
| The last | **28, 30, 27** | **35** | 24; 26 | 1.15 to 1.4 |

**How the limits were counted.** A start must put each heap on three disks and send it twice. The limit is the busiest server's bytes over the median disk's speed, 220 to 280 MB/s, which is slower than the links.
A request needs what it takes natively, a round trip to a backup, and a flush. A repair needs the busiest receiver's bytes over its budget of 100 MB/s; the links would allow three times that.

The servers' time, in %, from `/proc/stat`, as means of each run:

| | The start, up to its 90% | The calm load | The repair, up to its 90% |
|---|---|---|---|
| Computing, in user mode | 8 to 10 | 23 to 25 | 27 to 28 |
| In Linux: sending, writing, faults and switches | 25 to 35 | 23 to 24 | 29 to 31 |
| In interrupts | 2 to 3 | 3 to 4 | 4 |
| Idle, while a thread waited for the disk | 7 to 13 | 4 to 5 | 4 to 5 |
| Idle otherwise | 35 to 44 | 35 to 37 | 26 to 30 |
| Withheld by the host | 4 to 15 | 4 to 8 | 1 to 8 |
| Of the busy time, the tunnels and Linux's own threads | 12 to 16 | 15 to 17 | 19 to 21 |
| The disk was busy | 44 to 54 | 48 to 50 | 50 to 55 |
| Sent; written, MB/s | 63 to 84; 210 to 284 | 40; 76 to 81 | 79 to 97; 117 to 144 |

A request's stages, in ms, from `why`, as medians over each run of eight servers:

| | Waits for its round | Unread | The program | The cut | The commit | Gateway and client, by difference |
|---|---|---|---|---|---|---|
| The typical one | 2.3 to 2.6 | 0.6 to 0.7 | 0.4 to 0.5 | 1.2 to 1.6 | 3.2 to 3.5 | about 4 |
| The slowest 1% | 4.9 to 5.6 | 2.2 to 3.4 | 1.6 to 2.4 | 5.8 to 7.4 | 5.2 to 6.0 | |

So a typical request spends about 45% on the network, 22% waiting for its round, 12% for a core, 8% for a disk, and the rest being worked on. For the slowest 1% the largest cause is a core, at 6 to 10 ms.

**Why the last were last.**
- **In a start they had more work and a slower machine.** They were the services of 2 GB. In every run the very last had a copy on a machine that lost 1.8 to 3.8 cores to its host.
- **In a repair they had more work.** One copy of 2 GB takes 21.5 s of the budget, and no copy begins for 3 to 4 s.
- **Among requests they waited for others.** Two thirds of the slowest samples name an outage, which is a gateway that stood still or a move. The worst of the 200 were behind a gateway that had lost two thirds of its cores.

**What stands in the way.** Repairs are at their budget, so only a larger one, or a copy that several receivers share, would shorten them. A start writes about twice its replicas' bytes to disks that are its limit, and then waits for its slowest machine.
Requests mostly wait for two round trips and a round, beside idle cores. The hard cases are elsewhere: [1,000 nodes jam](thousand-real-nodes.md) when a rack is lost.

## At ea8ac5b

**Against 0.3 the nodes write under half as much, a request costs about 5% less CPU, and a crash is shorter. No gain shows at p99, and sixteen services still don't fit.**

`bench machine --test steady,crash,drain --impatient`, on a virtual machine with 32 cores of an AMD EPYC, under Linux 6.18. The cluster had eight cores, the clients eight, and the drain's spare node four.
The builds took turns, the old one first, each with its committed profile, and both under ea8ac5b's benchmark. The shares are differences of `/proc/stat` and the device's counters, over 60 s inside each steady run of 90 s.
Only the drain ran beside other work: `bench uneven`, on other cores and the same disk. [Another entry](figures-before-0.4.md#a-slow-machine-and-sixteen-services) has its figures, and those of sixteen services.

| | ea8ac5b | 2f1c1fe | The limit † | ea8ac5b's median over it |
|---|---|---|---|---|
| **A request, in the worst service, ms** | | | | |
| The typical one, p50 | 5.58, 5.32, 5.20 | 5.19, 6.70, 5.30 | 3.1 | 1.7 |
| The slowest 1%, p99 | **15.6, 13.1, 9.7** | 21.4, 32.7, 10.4 | 6.1 | 2.1 |
| p99.9 | 25.2, 21.3, 12.0 | 47.1, 70.6, 13.4 | | |
| The slowest of any service | 65, 75, 20 | 64, 117, 25 | | |
| p99 of all services together | 15.2, 12.8, 9.5 | 20.4, 25.6, 10.3 | | |
| p99 of the load's own lag | 0.39, 0.27, 0.24 | 0.24, 1.38, 0.23 | | |
| **Cores a service** | **0.608, 0.608, 0.613** | 0.634, 0.718, 0.643 | 0.33 | 1.8 |
| **A request's CPU, µs** | | | | |
| The program and its kernel | 44.0, 43.9, 44.0 | 49.0, 55.8, 49.1 | | |
| The primary | 52.1, 52.1, 52.7 | 55.5, 60.9, 55.1 | | |
| Both backups | 24.0, 24.7, 24.2 | 23.9, 26.8, 25.0 | | |
| Gateways | 19.2, 18.9, 19.2 | 19.0, 21.1, 19.4 | | |
| etcd and the daemons | 6.2, 5.9, 5.9 | 5.0, 5.7, 5.0 | | |
| The host's threads | 6.4, 6.6, 7.4 | 6.1, 8.9, 7.3 | | |
| **The eight cores' time, %** | | | | |
| Computing, in user mode | 31, 31, 31 | 33, 39, 34 | | |
| In Linux: sending, writing, faults and switches | 19, 20, 20 | 20, 21, 21 | | |
| In interrupts, for packets and the disk | 6, 6, 6 | 6, 6, 6 | | |
| Idle, while a thread waited for the disk | 8, 7, 5 | 7, 13, 8 | | |
| Idle otherwise | 31, 33, 33 | 31, 16, 27 | | |
| Withheld by the host | 0.6, 0.4, 0.1 | 0.0, 2.8, 0.0 | | |
| Missed by Linux's sampling | 4, 3, 4 | 4, 3, 4 | | |
| **The disk** | | | | |
| Busy, % of the time | 57, 57, 55 | 57, 75, 65 | | |
| The nodes write, MB/s | 120, 117, 117 | 203, 262, 264 | 68, the logs | 1.7 |
| The device takes, MB/s | 132, 131, 131 | 218, 277, 279 | | |
| Flushes a second | 3,624, 3,756, 3,831 | 3,873, 3,584, 4,014 | | |
| A flush when idle, ms | 0.58, 0.45, 0.49 | 0.48, 0.47, 0.56 | | |
| A write under load, mean, ms | 0.15, 0.14, 0.13 | 0.13, 0.28, 0.16 | | |
| **Memory of all processes, GB** | 16.3, 16.3, 16.3 | 16.2, 16.2, 16.2 | 10.8, three heaps | 1.5 |
| **Other phases, until the last service is done** | | | | |
| Filling 3,448 MiB and copying it, s | 30.5, 23.7, 31.5 | 86.0, 28.6, 29.2 | | |
| A crash: longest wait, ms | 103, 111, 80 | 126, 124, 116 | | |
| Services that failed over | 3, 5, 5 | 3, 4, 3 | | |
| The worst p99 after that stall, ms | 17, 14, 18 | 14, 27, 11 | | |
| A drain: longest wait, ms | 109, 282, 47 | stopped, 322, 187 | | |
| It takes, s | 21.7, 24.6, 19.7 | stopped, 27.3, 22.4 | | |

No answer was wrong, of 3.4 million in each steady run, and nothing failed over in one. [The table](#the-table) below says how the limit was counted.

- **Why the slowest were slowest.** In each run all services together had nearly the worst one's p99, so they waited for something that they share. The host withheld 27 to 131 s of CPU from each of the first three runs, and 1 to 5 s from the rest, and p99 fell in both builds as it calmed.
  That does not explain the old build's first run, whose eight cores lost nothing in the 60 s that were sampled. The medians' ratio of 0.61 is therefore no result.
- **Some of the CPU's gain may be the profile's.** With a fresh one, 2f1c1fe took 0.60 to 0.63 cores on another day, as below.
- **What stands in the way.** Eight services leave nearly 40% of the cores idle, and shorter rounds [cost more CPU than they gained](../decisions/room-for-rounds.md). Sixteen fill 91 to 93% of them, and then p99 is 0.25 s.
  A request must cost less before either target can be met, and a third of its cost is the primary's.
- **Worse than 0.3, perhaps.** Sixteen services took 16 to 18 s to fill, against 8.6 in the old build's one run. In the 20 s soon after, their nodes wrote 3.3 and 3.9 times the logs, against 3.2, and once a primary changed. We did not find out why.
- **Not measured:** the stages of a request, a kill, a freeze, other slow machines than one with 60% stolen, and all that is [listed below](#not-measured). Each turn had one crash and one drain.

## Method

`understudy bench machine --test steady,kill,drain --duration 90s`: eight threaded servers, one of 2 GB and seven of 200 MB, each under 4,000 bursty requests a second, with every answer checked.
Nodes, gateways and etcd share eight cores of an otherwise idle virtual machine with 32 of an AMD EPYC, under Linux 6.18.
The builds took turns, the old one first, and each ran its own benchmark. Both had a fresh `make profile`, so 2f1c1fe is faster here than as it was released.
The shares of the cores and the disk are differences of `/proc/stat` and `/proc/diskstats`, over 60 s inside each steady run.

Figures marked † are not from these runs. They were measured at 2f1c1fe with an instrumented build and a fresh profile, or with the model, on eight virtual cores of an Intel Xeon, with heaps of 200 MB and beside other work.

## The table

All runs are given, in order.

| | d4bf28e | 2f1c1fe | The limit † | d4bf28e's median over it |
|---|---|---|---|---|
| **A request, in the worst service, ms** | | | | |
| The typical one, p50 | 5.57, 5.04, 5.19 | 5.38, 4.98, 5.36 | 3.1 | 1.7 |
| The slowest 1%, p99 | **14.05, 9.84, 10.67** | 10.18, 11.92, 10.25 | 6.1 | 1.7 |
| p99.9 | 276, 12.9, 14.1 | 12.7, 102, 13.2 | | |
| The slowest of any service | 405, 21, 23 | 21, 160, 23 | | |
| p99 of all services together | 13.50, 9.68, 10.48 | 10.00, 10.74, 9.94 | | |
| p99 of the load's own lag | 0.26, 0.22, 0.23 | 0.24, 0.22, 0.24 | | |
| **Cores a service** | **0.637, 0.606, 0.611** | 0.631, 0.600, 0.621 | 0.33 | 1.9 |
| **A request's CPU, µs** | | | | |
| The program and its kernel | 45.7, 43.2, 44.2 | 45.7, 42.6, 44.8 | | |
| The primary | 55.3, 52.6, 53.7 | 54.6, 52.1, 54.3 | | |
| Both backups | 25.5, 24.3, 24.1 | 25.1, 24.3, 24.4 | | |
| Gateways | 19.5, 18.6, 18.6 | 20.0, 18.9, 19.4 | | |
| etcd and the daemons | 5.7, 5.2, 5.1 | 5.2, 4.8, 4.9 | | |
| The host's threads | 7.3, 7.6, 7.1 | 7.2, 7.4, 7.3 | | |
| **The eight cores' time, %** | | | | |
| Computing, in user mode | 32, 30, 30 | 32, 29, 31 | | |
| In Linux: sending, writing, faults and switches | 22, 21, 21 | 22, 21, 21 | | |
| In interrupts, for packets and the disk | 6, 6, 6 | 6, 6, 6 | | |
| Idle, while a thread waited for the disk | 11, 8, 10 | 10, 9, 10 | | |
| Idle otherwise | 26, 31, 29 | 27, 31, 28 | | |
| Missed by Linux's sampling | 4, 4, 4 | 4, 4, 4 | | |
| Withheld by the host | under 0.1 | under 0.1 | | |
| **The disk** | | | | |
| Busy, % of the time | 71, 66, 70 | 68, 67, 70 | | |
| Written, MB/s | 305, 306, 306 | 303, 311, 306 | | |
| What it took when idle, MB/s | 2,361, 1,569, 1,530 | 2,082, 1,753, 2,006 | | |
| Flushes a second | 4,063, 4,242, 4,223 | 4,099, 4,276, 4,167 | | |
| A flush when idle, ms | 0.20, 0.25, 0.26 | 0.31, 0.23, 0.30 | | |
| A write under load, mean, ms | 0.23, 0.16, 0.19 | 0.18, 0.19, 0.19 | | |
| **Other phases, until the last service is done** | | | | |
| Filling 3,448 MiB and copying it, s | 21.6, 21.4, 22.4 | 31.4, 27.1, 19.2 | | |
| A kill: longest wait, ms | 264, 240, 202 | 202, 196, 294 | | |
| Services that failed over | 3, 5, 3 | 2, 4, 4 | | |
| The worst p99 after that stall, ms | 32, 67, 26 | 11, 13, 50 | | |
| A drain: longest wait, ms | 57, 47, 45 | 64, 118, 81 | | |
| It takes, s | 20.2, 20.1, 19.2 | 18.6, 19.4, 19.4 | | |

No answer was wrong, of 3.4 million in each steady run, and nothing failed over in one.

**How the limit was counted.** An answer must wait for its round to begin, for the program to run a burst's requests, and for a second disk to have the result. Shorter rounds cost more CPU, so the limit is a pair of a time and cores.
A bare model of replication, with rounds of 3 ms and no consensus or checkpoints, reached the pair in the table. It ran on another processor, so **the ratios are rough.** Unprotected, the same servers had p50 of 0.19 ms and p99 of 2.2, on 0.285 cores each †.

## What a request waits for †

| ms | Its round, in the primary's socket | The program | Cutting and sending the epoch | The commit: backups and disks | Gateways and the client |
|---|---|---|---|---|---|
| p50 | 2.0 | 0.8 | 0.4 | 0.7 | 0.5 |
| p99, with flushes turned off | 4.0 | 2.2 | 0.7 | 2.0 | about 1 |

So a typical request spends about 45% waiting for its round, 18% on computing, 20% on sending and 16% on the commit. The rows add up to 4.4 and 9.9 ms, near today's 5.2 and 10.7.

## Why the slowest were slowest

- **The slowest 1% wait for others.** Every stage takes two to three times as long for them †, even with no flushes. That fits bursts on shared cores, behind whole rounds.
  It is no one service's fault: the worst service's p99 is within 5% of that of all together in five runs, and 11% in the other.
- **The slowest 0.1% of two runs met stalls, whose cause we did not find.** They were the new build's first run and the old one's second. The new build's had another in the 6 s before its kill: the worst p99 there was 835 ms, and the median service's 670.
  That one struck most services at once. In both steady runs all services together had nearly the worst one's p99.9, the host withheld no CPU, and the load never lagged by more than 8 ms.
  That points to the disk, which all three copies share here. Writes did take a fifth longer on average in the new build's run, but not in the old one's. Single flushes were not timed.
- **A kill** is detection for 45 to 60 ms, a vote, a restore, and then a backlog of up to 140 ms †. The figure is the worst of several failovers, on cores that also free the victim's memory.
  The new build's median wait is 240 ms against 202, and its p99 afterwards 32 against 13. Both lie inside the old build's range, and both deserve more runs.

## What stands in the way

Requests mostly wait while cores are idle, so the next gain is in coordination. Rounds of 2.5 ms, with less gathering in gateways, gave a worst p99 of 6.8 to 7.2 ms on 0.61 to 0.63 cores, in runs of 20 s †. That is not built.
CPU is spread thinly. Finding and comparing pages is 15% of it, and a round with no pages or records still costs 0.37 ms †.

## Not measured

- More than one machine, or a real network. So there are no times at which half and 90% of the machines had finished.
- The stages of a request at d4bf28e, and the model on this machine.
- p90, sending apart from Linux's other work, and the time that threads waited for a core.
- A limit for the fill, a kill or a drain.
- Higher rates, more services, overload and a frozen node. These runs don't push the machine to its limit.

## The figures that these replace

They were taken in `disk` mode, on a virtual machine with 32 otherwise idle cores of an AMD EPYC, and a disk that flushed in 0.2 to 0.8 ms. 1f2ad3c and 7ba0775 took turns, and all runs are given, in order.
Latency is the worst service's. No answer was wrong, and nothing failed over in a steady run. **The host was busy,** and withheld CPU from some runs: from all three of 1f2ad3c and one of 7ba0775.

`bench machine --test steady,drain,freeze,kill --duration 60s`:

| | 1f2ad3c | 7ba0775 | The target |
|---|---|---|---|
| p50, ms | 6.1, 10.3, 6.4 | 9.1, 46, 11.8 | |
| p99, ms | **23, 184, 58** | 33, 894, 239 | 10: **missed** |
| p99.9, ms | 34, 274, 203 | 80, 1,757, 700 | 25: **missed** |
| Cores a service | **0.64, 0.80, 0.70** | 0.79, 0.91, 0.85 | 0.5: **missed** |
| A node is killed: longest wait, ms | **229, 302, 1,252** | 621, 10,576, 717 | 250: **missed twice** |
| It is frozen | 134, 344, 315 | 564, 8,946, 1,283 | 250: **missed twice** |
| It is drained | **170, 1,392, 384** | 622, 11,796, 919 | 100: **missed** |
| The drain takes, s | 19, 31, 23 | 38, 47, 36 | no more: met |
| Services that changed primary meanwhile | 5, 6, 4 | 3, 2, 3 | |
| CPU that the host withheld, s | 49, 114, 40 | 1, 363, 2 | |

An earlier build, 781d7e1, had [p99 of 14 to 15 ms](earlier-figures.md#from-17f8707-to-781d7e1) on another host. **We don't know how much of the difference is the host's,** and [a direct comparison](../decisions/tail-of-a-full-machine.md#whole-runs) did not rule out a regression.

In the first run a request took 44 µs in the program and its kernel, 57 in the primary, 28 in both backups, 19 in the gateways, and 5 in etcd and the daemons ([what is left](../decisions/tail-of-a-full-machine.md#what-is-left-of-the-cpu)).
In earlier runs the same servers, unprotected, had p99 of about 0.4 ms on 0.4 cores. The nearest that we have to the hardware's limit is a bare model of replication, with no consensus or checkpoints: 0.44 cores a service, and p99 of 8 to 22 ms beside other work.
