# Spending idle cores on latency
Area: Epochs

- **Problem.** Epochs were three times as far apart as one costs, on any machine. Alone on eight cores, a service had p99 of 6 ms while seven of them did nothing.
- **Choice.** The daemon tells its replicas how much of the machine is idle. From half to three quarters idle, the factor falls from 3 to 1.5.
- **Result.** See [the figures](../../docs/reference/performance.md). A full machine behaves as before.

The threaded server alone at 1 GB, bursty 4,000 a second, on an Intel Xeon with other work on other cores; single runs of 10 s:

| Interval | p50, ms | p99 | cores |
|---|---|---|---|
| 3 times the cost | 2.6, 2.9 | 6.1, 6.8 | 0.69, 0.75 |
| 2 times | 2.0 | 4.3 | 0.84 |
| 1.5 times | 1.9 | (the disk hung) | 0.88 |
| once | 1.7 | 3.5 | 1.15 |

Shorter epochs make the machine busier, which makes them longer again, so the rule steadies itself. A replica's own wait for a core was the other candidate
for a signal, and needs no daemon. But in a virtual machine much of that wait is the waking of an idle core, so it can't tell an empty machine from a half full one.

Two limits moved with it. On a machine that is about half idle, a dear epoch now gathers for 4.5 ms at most, not 6: what a slow flush costs is not CPU, and with flushes of 1 ms that took p50 from 7.3 to 6.3 ms,
for 3,600 flushes a second in place of 2,850. An epoch of under four packets gathers for 6 ms, not 4, which took 500 a second from 0.25 cores to 0.21, and its p99 from 6.5 ms to 8.3.
That is a plain trade, made because d2666eb had 11 and 38 ms there, on 0.5 cores, in single runs beside other work on the disk.

At first 4.5 ms held for every machine. On Zen 3, which the full load leaves only a fifth idle, 4577ca9 then had p99 of 75, 50 and 54 ms, against 27, 32 and 24 at c956810 in the runs between.
That build also took input only once in an epoch, and had a new thread scheduler. We undid the first two for busy machines, and **have not measured there again**.

## What else was tried for the full machine

- **An epoch's fixed cost is about 1 ms of CPU in all,** half of it the primary's. It is spread over everything, since each part starts with cold caches: packing 3 kB takes 13 µs.
- **Both backups now apply epochs 40 ms at a time.** The faster one used to apply each as it came.
- **Taking input only once in an epoch** was a mistake, which 852df1a has. It saved 3 µs of a request's 160, and with four services p99 was the same. But what comes while the
  program runs then waits for a whole epoch more. On the full machine, switching between runs, p99 was 10.9-13.0 ms with it and 9.2-10.7 without, leaving out runs in which the disk hung.
  Taking input right up to the cut was no better than stopping at the first answer, and nor was a longer wait for a busy program.
- **Short scheduler slices** (200 µs, by `sched_setattr`) for backups, logs and gateways, so that they would overtake programs. On six cores p99 was 11.6, 13.1 and 16.1 ms, against 11.3, 17.0 and 21.0
  in the runs between, while the machine itself drifted by as much. With the primaries too it was 21.9, 14.6 and 16.4. Not kept.
- **A wrong guess.** The first run after a fill had p99 of 40-80 ms, and we blamed 24 hurried checkpoints. So we had all of a machine's background writes share half of the disk's time.
  It changed nothing (8.5-8.9 ms against 8.0-9.6 in later runs), and a trace of the disk showed no checkpoint at all: the virtual disk takes 40 ms over a flush for some seconds after it has been given 5 GB.
  The benchmark now waits until the disk is itself again.
