# Figures from bf39552 to 441d8a6d
Area: Measurements

**In short.** The benchmarks' tables of commits before release 0.4, as the page on [performance](../../docs/reference/performance.md) had them. That page has the method and the present figures, and [another entry](earlier-figures.md) has older ones.

## The full machine

`bench machine --test steady,crash,drain --impatient`, in `disk` mode, on a virtual machine with 32 cores of an AMD EPYC, and a disk that flushed in 0.45 to 0.58 ms. The steady 90 s and the crash had it to themselves.
ea8ac5b and release 0.3 (2f1c1fe) took turns, each built by `make build`, and both under ea8ac5b's benchmark. All runs are given, in order, and latency is the worst service's.
No answer was wrong, no client waited long enough to give up, and nothing failed over in a steady run of eight services.

| | ea8ac5b | 2f1c1fe | The target |
|---|---|---|---|
| p50, ms | 5.6, 5.3, 5.2 | 5.2, 6.7, 5.3 | |
| p99, ms | **15.6, 13.1, 9.7** | 21.4, 32.7, 10.4 | about 6: **missed** |
| p99.9, ms | 25, 21, 12 | 47, 71, 13 | |
| Cores a service | **0.61, 0.61, 0.61** | 0.63, 0.72, 0.64 | about 0.4: **missed** |
| The nodes write, MB/s | 120, 117, 117 | 203, 262, 264 | |
| That over their logs' bytes | **1.76, 1.72, 1.71** | 2.96, 3.85, 3.87 | 1.5: **missed** |
| A node crashes: longest wait, ms | **103, 111, 80** | 126, 124, 116 | 80: **missed,** once by under 1 ms |
| It is drained | **109, 282, 47** | no result, 322, 187 | 50: **missed twice** |
| The drain takes, s | 22, 25, 20 | no result, 27, 22 | |
| CPU that the host withheld in the whole turn, s | 35, 5, 3 | 27, 131, 1 | |

**The host was busy in the first three of the six runs, so they show no gain at p99.** The quiet pair is the last: 9.7 ms against 10.4. 2f1c1fe's first fill took 86 s, and its drain was then stopped for lack of time.
Each drain shared the disk with the slow machine's test below, which ran on other cores.

In the median run a request took 44 µs in the program and its kernel, 52 in the primary, 24 in both backups, 19 in the gateways, 6 in etcd and the daemons, and 7 in the host's threads.
The nearest that we have to the hardware's limit is a bare model of replication, with no consensus or checkpoints: p99 of 6.1 ms on 0.33 cores a service, on an Intel Xeon. [Where the time goes](where-the-time-goes.md) has the breakdown.

### Beside the release, at 441d8a6d

Three runs each, in turn, on an EPYC with 32 cores, with a renewed compiler's profile. The steady ones took 90 s, and crashes and drains had impatient clients. That commit also had [a rule for heavy writers](../decisions/disk-turns.md), which is out again.

| | 441d8a6d | 2f1c1fe |
|---|---|---|
| The worst p99, ms | 9.6, 11.8, 15.1 | 11.2, 10.4, 10.8 |
| p99.9 | 12, 24, 35 | 16, 13, 14 |
| Cores a service | 0.61, 0.62, 0.63 | 0.65, 0.65, 0.65 |
| The nodes write, MB/s | 156, 169, 165 | 264, 264, 262 |
| Over their logs' bytes | 2.25, 2.46, 2.41 | 3.86, 3.87, 3.85 |
| A crash: longest wait, ms | 86, 68, 735 | 138, 148, 152 |
| A drain | 100, 73, 103 | 93, 64, 88 |

Every target is **missed**. The host withheld 10 s of CPU in the run with 735 ms, and at most 1 s in the others. The disks' figure depends on [the number of flushes, and on the fill's checkpoints](../decisions/spared-log.md#where-the-bytes-go).

### A slow machine, and sixteen services

These are from the turns of ea8ac5b, of `bench uneven --test steal --share 60 --rate 4000 --impatient --cores 8`, in which one of four nodes loses 60% of its two cores for 20 s.

| | ea8ac5b | 2f1c1fe | The target |
|---|---|---|---|
| A slow machine: longest wait, ms | **213, 206, 238** | 515, 600, 192 | 500: met |
| p99 meanwhile, ms | 77, 90, 94 | 395, 330, 103 | |

[Heavier loads](../decisions/room-by-trials.md#figures) miss the target for a slow machine.

**Sixteen services miss their target** of 25 ms. In three runs of `bench machine --services 16 --heap 200M --duration 60s` at 441d8a6d, on a calm EPYC and with a stale compiler's profile, the worst p99 was 471, 275 and 839 ms, on 0.48 cores a service.
Four, no and two primaries changed, with no fault. They [wait for cores](what-a-full-machine-waits-for.md), with or without checkpoints. So do release 0.3's.

### Other loads

These and the next section's were measured at earlier commits, in `disk` mode, on the same kind of machine, with a disk that flushed in 0.2 to 0.8 ms. The builds took turns with release 0.1 (7ba0775), and all runs are given, in order.
Latency is the worst service's. No answer was wrong, and nothing failed over in a steady run. **The host was busy,** and withheld CPU from some runs.

A frozen node of the full machine cost 134, 344 and 315 ms at 1f2ad3c, with `--test freeze`, which **misses** the target of 250 twice.

With `bench machine --heap 200M --duration 10s`:

| | 1f2ad3c | 7ba0775 | The target |
|---|---|---|---|
| `--services 10`: p99, ms | 563, 644, 12.6 | not run | 20: **missed twice** |
| Cores a service | 0.69, 0.63, 0.53 | | |
| CPU withheld, s | 48, 2, 0 | | |
| `--rate 500`: p99, ms | 9.2, 14.8, 9.3 | 9.9, 26, 12.8 | no worse: met |
| Cores a service | 0.29, 0.53, 0.32 | 0.32, 0.58, 0.49 | half: **missed** |
| CPU withheld, s | 0, 1, 0 | 0, 3, 0 | |

The most that it carries was last measured at e60a440, with `bench machine --heap 200M --test highest,overload --duration 6s --warm-up 1s`. Nothing failed over.

| | e60a440 | 7ba0775 | The target |
|---|---|---|---|
| A service's highest rate with p99 within 25 ms | 3,534, 7,140, 8,033 | 1,070, 2,392, 3,743 | twice: met |
| Its rate in a closed loop | 16,814, 15,574, 24,779 | 9,340, 5,690, 10,587 | |
| Offered twice its most, the machine answers, % of that most | 84, 96, 88 | 57, 89, 83 | 90: **missed twice** |
| A quiet service's p99 meanwhile, ms | 39, 55, 64 | 51, 36, 49 | 25: **missed** |
| CPU withheld, s | 93, 18, 0 | 80, 57, 0 | |

## On separate machines

`python3 scripts/fleet --help` says how to repeat these. The servers are virtual machines of 8 cores of an AMD EPYC (Zen 3). Their links carry about 300 MB/s, with round trips of 2 to 3 ms, through tunnels that take a core of each.
Each has five threaded servers under the bursty load, with impatient clients. Other machines have the clients and a gateway each. Copies have a budget of 100 MB/s, and the system files are cut down to 1.2 GB.
**The hosts were noisy:** without Understudy the same servers had waits of up to 18 s. No answer was wrong, and no client was reset.

### Eight servers

Of forty services three have 2 GB, and the others 200 MB. Each figure is from one of three sets of machines, on which the builds took turns. 4ffb9441 had 300 calm seconds before a server was lost, and 0.3 had 40.

| | Native, the lower figure of two runs | 0.3 | 4ffb9441 | The target |
|---|---|---|---|---|
| Cores withheld from a server, mean | 0.8 to 2.2 | 0.6, 0.7, 1.3 | 0.6, 0.3, 0.4 | |
| The median service's p50, ms | 5.7, 5.2, 5.8 | 13.5, 13.1, 15.8 | **13.1, 12.2, 12.0** | native + 8: met |
| Its p99 | 80, 25, 42 | 42, 41, 91 | **47, 34, 33** | native + 15: met, but native's is mostly noise |
| Failovers with no fault | | 1, 0, 3 | **0, 0, 0** | 2 in 300 s: met |
| Handovers meanwhile | | 1, 0, 18 | 48, 19, 4 | |
| The longest wait, with the loss, s | | 1.2, 6.9, 18.6 | **0.95, 0.35, 0.37** | 1: met |
| Of 25 bystanders, within twice their p99 | | 21, 17, 12 | **22, 13, 16** | nine in ten: **missed** |
| Until all have three copies, s | | 36, over 55, 57 | **28, 30, 27** | 1.5 times the 24 s of bytes: met |
| Starting the forty, s | | 63, 60, 100 | **49, 54, 76** | a third of 0.3's: **missed** |
| Cores a service, with its backups | 0.33 to 0.38 | 0.66, 0.67, 0.67 | 0.58, 0.61, 0.59 | |
| A server writes, MB/s | | 199, 203, 196 | 76, 78, 81 | |

Two of the sets had calmer hosts in the new build's turn, so only the first compares waits fairly. [Where the time goes](where-the-time-goes.md#on-separate-machines-at-4ffb9441) has the breakdown.

### A rack of five

Forty servers in 8 racks ran 200 services, a tenth of them of 2 GB. One rack was lost with a member of etcd, and came back after about 100 s. This is [one run](rack-at-peak.md) of 4ffb9441, in which hosts withheld 0.6 cores from a server.

| | | The target |
|---|---|---|
| The median service's p50 and p99 before the loss, ms | 15 and 68; native had 4.7 and 38 | native + 8 and 15: **missed** |
| Failovers from machines that lived | 3 | no cascade: met |
| The longest wait, s | 3.4; and 4.8 behind a gateway whose host withheld two thirds of its cores | 1: **missed** |
| Of 125 bystanders, within twice their p99 | 84 | nine in ten: **missed** |
| Until all have three copies, s | 35 | 1.5 times the 26 s of bytes: met |
| The rack's return: the longest wait, s | 0.87 | |

## One service alone

`bench alone --heap 2G --test steady,handover,freeze,kill --duration 5s`. For lack of time 7ba0775 ran only `steady,kill`, and only in the first and third turns.

| | 1f2ad3c | 7ba0775 | The target |
|---|---|---|---|
| p99 at 4,000 a second, ms | 17.5, 13.2, 9.2 | 7.0, 77 | 3: **missed** |
| Its cores | 1.8, 1.9, 1.5 | 1.2, 1.5 | |
| Its node is killed: longest wait, ms | 99, 165, 119 | 378, 365 | 120: **missed once** |
| It is frozen | 102, 138, 78 | not run | 120: **missed once** |
| It hands over | 37, 89, 50 | has no `maintain` | 30: **missed** |
| Filling 2 GB, s | 10.8, 10.3, 8.7 | 11.8, 16.3 | a third: **missed** |
| CPU withheld, s | 32, 2, 0 | 0, 0 | |

**32-bit programs.** `bench alone --program NAME --heap 200M --duration 12s`, at 11bc45e and in turn with 7ba0775, and not measured since. The target is 1.2 times the 64-bit build's figures. Their medians meet it, and three of the six pairs of p99 **miss.**

| | p99, ms | Cores | 7ba0775's p99 | Its cores |
|---|---|---|---|---|
| `c-threads` | 4.6, 31, 5.1 | 1.29, 2.18, 1.35 | 34, 26, 13 | 1.74, 1.65, 1.55 |
| `c-threads32` | 5.9, 45, 5.4 | 1.46, 1.97, 1.42 | | |
| `c-forks` | 8.4, 40, 7.5 | 1.51, 1.70, 1.51 | 98, 236, 270 | 2.21, 2.16, 1.89 |
| `c-forks32` | 8.5, 14, 9.3 | 1.45, 1.54, 1.54 | | |

**Backups.** In `bench alone --test backup --duration 5s`, beside those runs, a first backup of 1 GB took 6.0, 7.6 and 7.0 s. A second of the quiet service stored 0.010, 0.005 and 0.007% as much.
Under load p99 was 8.0, 41 and 7.5 ms during one, and 7.1, 24 and 5.3 before it.

## Heavy programs

This table has not been measured since bf39552. That and 7ba0775 took turns, with the whole cluster on eight cores of an otherwise idle virtual machine (AMD EPYC). [The journal](../decisions/patching-late.md) says where the time goes.

| | `bench alone` with | bf39552 | 7ba0775 | The target |
|---|---|---|---|---|
| One service rewrites whole pages, MB/s | none: a C loop over 256 MB, with disks in memory | 494, 448, 487 | 144, 236, 178 | 450; the link allows 500 |
| Java with 1 GB: p99, ms | `--program java --garbage 50M --duration 25s --warm-up 5s` | 94, 118, 92 | not run | 100: **missed once** |

Beside twenty heavy writers a service's p99 was 110 ms, against about 6 without them. That **misses** the target of twice. It is [one run](../decisions/disk-turns.md) of `bench alone --heap 20M --test neighbours --duration 10s`, in a build of `make quick`.

At 1f2ad3c, Java from a cold start had p99 of 81 ms in one run, where the target is 250. That is with next to no data: `bench alone --program java --garbage 50M --heap 1M --duration 8s --warm-up 0s`.
The one run with 1 GB took 35 s to fill, and was stopped for lack of time before it gave a figure.

The next are one or two runs beside other work, so they show only the order of things.

| | Earlier builds | The target |
|---|---|---|
| A lost copy of 2.1 GB votes again | after 4.6 s | 1 s beyond its budget of 4.2 |
| 1,000 processes with one semaphore: requests a second | all 4,000, and again 3 s after a crash | 4,000: met ([how](../decisions/many-processes.md)) |
| Redis, nginx and MariaDB under their own tools | 48, 44 and 48% of native | half: **missed** ([the runs](../decisions/rounds.md#a-crowd-that-waits-for-each-answer)) |
| Tomcat once warm, memcached and PostgreSQL | 45, 40 and 23% of native, which the other work slowed too | half, and none under a quarter: **missed** ([the runs](stock-servers.md)) |
