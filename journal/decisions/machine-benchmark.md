# Measuring a full machine, for any version
Area: Testing

- **Problem.** One service under evenly spaced requests, on an empty machine, hides both queues and the cost of each system call.
- **Choice.** Measure eight services under bursts, with a server that makes many calls, through the public commands alone.
- **Result.** The same benchmarks run on d2666eb and on later versions. On a busy machine, d2666eb carried about 700 requests a second to that server.

**Counting CPU.** Adding up processes misses the host's own threads, and the busy times in `/proc/stat` are only sampled, 250 times a second. Idle time is
exact, so the total is what the measured cores were not idle. The split by kind of process comes from control groups, and the rest is shown as `others`.

**Counting flushes.** The disk's own counter merges flushes, and counts everyone's. A tracepoint on system calls slows every process on the machine. A preloaded library
counts calls of `fsync` and `fdatasync`, and can also hold each one up, for a disk whose flush takes 1 ms. It would miss `O_DSYNC`, or a call that avoids the C library:
a test holds that today's flushes are seen.

**The servers.** Under `strace`, at 300 requests a second, the threaded one makes 14.7 calls a request, the one that forks 12.6, and the one with `select` 12.5.
The first threaded server used the standard library's channels, which spin and yield before they sleep. That is not what an old server does, so it has a lock and a condition variable.

**The highest rate** is found by halving, from what a closed loop gets, with 6 s for each try. The answer must then hold for a whole run.

## d2666eb

Single runs on an AMD Zen 5 virtual machine, **with compilers on the same cores**. The disk's flush took 0.3 to 4 ms, and the load's own lag was 4-6 ms at p99. So
these show only the order of things: measure again side by side before comparing.

| One service of 1 GB on three cores, bursty | p99, ms | cores | native p99 |
|---|---|---|---|
| threaded, 500/s | 16 | 1.2 | 5.5 |
| threaded, 2,000/s | 18,000 | 1.8 | |
| threaded, 4,000/s | 43,000 | 1.7 | 5.5 |
| Redis, 4,000/s | 35 | 1.6 | |
| Java, 4,000/s | 536 | 1.8 | 6.7 |
| Go, 4,000/s | 36 | 1.6 | |
| Node, 4,000/s | 3,600 | 1.6 | |

The threaded server's highest rate with p99 within 25 ms was 690 a second, and 1,500 in a closed loop. It filled 2 GB in 19.5 s. Six of them with 200 MB on six cores had a worst
p99 of 69 ms at 500 a second each, and of 20 s at 1,000.

| Requests a second, 15 s | native, one core | sandbox, two | protected, six |
|---|---|---|---|
| Redis | 49,500 | 8,600 | 8,500 |
| nginx behind HAProxy | 10,400 | 2,070 | 1,720 |
| MariaDB | 11,600 | 1,520 | 1,480 |
| Tomcat | 21,100 | 305 | 396 |
| Tomcat's start | 5.6 s | 15.7 s | 22.3 s |

**Filling.** The threaded server fills itself. The stores in Java, Go and Node are filled over the network, which took d2666eb 110-130 s for 1 GB. So did Redis, at 100 s, and
it now reads a file of the load's keys instead, in 40 s.

**One connection,** protected on three cores for 3 s, carried 54 MB/s down and 60 up.
