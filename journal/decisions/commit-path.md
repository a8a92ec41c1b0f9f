# From the cut to the client
Area: Epochs

- **Problem.** An epoch's way to the client was mostly wake-ups, on a thread that was already busy.
- **Choice.** Send each epoch at once to one backup and in batches to the other, and let backups flush without a second thread.
- **Result.** Each of the two saved about 0.07 ms at p50, and a quarter of the backups' CPU or more.

A trace of every system call, for `dispatch` at the reference load on Intel, gave this way for one epoch.

| µs | |
|---|---|
| the primary wakes its disk thread, and writes to both backups | 90 |
| a backup wakes, decodes, and wakes its own disk thread | 85 |
| write and flush, on one virtual disk that all three share | 170-240 |
| the disk thread wakes the backup's loop, which acknowledges | 80 |
| the acknowledgement waits for the program's share of the time to end | 40-180 |
| commit, tunnel, gateway, client | 120 |

The primary's one thread was busy 95% of the time with the program, and this path was about a quarter of its own work.
Each backup took 0.26 of a core, mostly to be woken. A call that wakes another core costs the caller 15-45 µs; the next
datagram to a process that is awake costs 4.

**Measuring.** Runs of one binary differed by 30% from minute to minute, more than any option did. So one build switched
options every 100 ms, and answers were sorted by option: 14,000 each. Cores are from whole runs. The build had an early
form of the program's private memory, and the heap was 32 MB.

| | p50, µs: Redis, `dispatch` | p90 | cores of both backups, Redis | MB/s to a backup |
|---|---|---|---|---|
| as landed | 1575, 1343 | 2376, 2088 | 0.18-0.23 | 3.3, 4.6 |
| both backups get each epoch at once | 1651, 1427 | 2557, 2187 | 0.29-0.30 | |
| backups sync on their disk thread | 1648, 1414 | 2441, 2097 | 0.25-0.29 | |
| no compression | 1541, 1228 | 2348, 1881 | 0.22-0.25 | 5.4, 8.6 |
| *not kept:* an acknowledgement interrupts the program's share | 1532, 1313 | 2336, 2060 | | |
| *not kept:* release before new packets are read | 1563, 1321 | 2419, 2044 | | |

p99 in those slices followed the shared disk's hiccups, and says nothing. On an AMD machine, two runs each, the three that
landed took Redis's p99 from 3.9 and 4.2 ms to 3.4 and 3.8, `dispatch`'s from 3.1 and 3.4 to 2.4 and 2.9, and 0.2-0.3 of a core.
dc0fca7 has none of them.

**One backup is spared** (`replica/src/primary/thrift.rs`). A commit needs one, so the other gets a batch every 8 ms. We feared
for the tail, since the faster of two is faster than either. So a commit that takes twice the usual time goes to both, and each
batch is a race for who is spared next. That has no timer of its own, because setting one costs 10 µs here: an overdue commit
is seen at the next packet, or after 10 ms. A first version also spared a backup that was falling behind. Its progress then came
in lumps, and the primary took it for stopped.

**A backup syncs on its own loop** (`Store::sync_here`), in `disk` mode, where it is no use to anyone until then. That saves two
wake-ups. After a flush of over 10 ms it goes back to the thread, so a disk that turns slow stops the loop once. The primary keeps
its thread, which no longer wakes the loop while an acknowledgement is still to come.

**Not built: asynchronous writes.** This disk has no write-through command, so Linux finishes an `O_DSYNC` write on a kernel
thread that is bound to the interrupt's core. With that core busy, `io_submit` took 3.1 ms at p50 (p99 9.9), where a blocking
write took 0.27 (3.7). `io_uring` shares that code; we did not measure it. A flush takes less than the time between
epochs, so several in flight would gain little.

**Not built: segmentation offload and `sendmmsg` for the tunnel.** Under `redis-benchmark` with 500 connections, small packets already
share datagrams, and the tunnel's system calls were 2.4% of the primary's thread. The gateway used a third as much as that thread,
and over half of it was the client's own TCP, which runs inside the write to the device.

**Freeing disk blocks stalls everyone.** After a checkpoint the log's thread removed its unused segments. Each took 3 ms, once 35,
and the other replicas' writes waited too; four checkpoints of 1 GB brought 40. Now another thread shortens them in steps of 512 KiB
(0.16 ms for half of that, 0.31 for twice). A checkpoint itself adds a tenth to a flush at p50, and a third at p90.

**Idle.** Redis wakes ten times a second and reads a file in `/proc`. With every cache cold that cost 0.58-0.67% of a core in all,
against a target of 0.5. Nine tenths of the primary's part went on serving those calls, and each backup took 0.02-0.03%.

**Open: the first seconds after 1 GB is loaded.** In two tries the first of three runs of 6 s had p99 of 9 and 13 ms, and the
later ones 2.3-5.9; a third try's worst run had 60. In the one that we traced by the second, a replica was writing a checkpoint, in gentle steps, and one flush in twenty took
4 ms; the next checkpoints did no such harm. We suspect blocks that the virtual disk had never held, and have not shown it.
