# Booking the disk ahead
Area: Epochs

- **Problem.** Beside twenty programs that each try to dirty 400 MB/s, a service's p99 was 110 to 840 ms, against a target of twice its quiet one.
  `why` put nearly all of that in the commit, with half of the cores idle. Heavy replicas were meant to have a quarter of the disk's time, and the disk took 1,000 to 1,200 MB/s, which is most of what it can.
- **Tried, and [taken out again](#why-it-is-out).** A heavy replica books its turn before a large write, and up to 250 ms ahead. The wait doesn't count as a slow flush.
- **Result.** p99 of 6.6 ms, where the old rule had 110. **The writers pay for it:** they dirty 56 MB/s together, and had 195.

## Why the share was not kept

We found these by reading, and mended them together, so we don't know each one's part.

- A turn was booked *after* a write, for the same file's next one. Each new segment and each checkpoint began with a free write of up to 4 MB.
- A booking ended 50 ms from now at the latest. Once writes took longer than that, nothing was held back, and so they took longer still.
- The log timed the wait with the write. From 20 ms it takes its disk for a slow one, and guards large batches with a double. From 200 ms its primary widens its window.
  That may be why [longer bookings alone](room-for-rounds.md#an-independent-check-by-a-model) once made things worse.

## The variants

`bench alone --heap 20M --test neighbours --duration 10s`, on eight cores of a quiet virtual machine with 32 (AMD EPYC). It was one build of `make quick` with switches, and each row is **one run**.

| Booked | At most, ms | Share | p99 beside them; quiet, ms | They dirty, MB/s | The disk takes, MB/s |
|---|---|---|---|---|---|
| Afterwards, as it was | 50 | 1/4 | 110; 10.0 | 195 | 1,090 to 1,230 |
| **Ahead** | **250** | **1/4** | **6.6; 5.7** | **56** | **230** |
| Ahead | 250 | 1/12 | 9.2; 8.0 | 28 | 90 to 100 |
| Ahead | 700 | 1/8 | 8.8; 7.1 | 26 | 120 to 130 |
| That, and turns for freeing blocks too | 700 | 1/8 | 6.1; 9.0 | 30 | 130 to 140 |

Nothing failed over. A smaller share or a longer queue buys the neighbour nothing more. **A wrong guess** was that discards hold up the log: they were under 60 MB/s throughout.

The product differs from the second row in that a backup which takes turns never writes on its event loop, which would stand still for the wait.
Its debug build had p99 of 17.4 ms beside them and 17.6 without, at 2,000 requests a second on four cores of a machine that was overloaded with compilers. One of the 21 services changed its primary in that run, and we don't know why.

## What is left

- While the writers start, and are not yet judged heavy, the neighbour's slowest 1% still wait up to 0.2 s, in its socket. The benchmark measures after that.
- A heavy service's own commits may each wait 250 ms, where they waited 50.
- Three nodes on one disk each take a quarter. Pages of files are written without a turn.

## Why it is out

With it, `lagging::a_backup_that_must_copy_saves_only_what_it_missed::full_size` waited 3.04 s in a whole run of the tests. Eight copies of that test then ran side by side, on four cores each:

| Build | Runs with a wait of over 1.8 s | The longest, s |
|---|---|---|
| With the rule | 3 of 13 | 3.0 |
| The same, and clients without TCP timestamps | 6 of 9 | 3.0 |
| The same, and no merging at a start | 2 of 8 | 3.1 |
| Without the rule | 0 of 24 | 1.4 |

Timestamps and merging were the first guesses, and both were wrong. In the slow runs the only backup took 1.1 to 1.3 s from its copy to the promotion, and otherwise 0.4 s, on a disk that flushes in 50 ms.
**Inferred, and not traced:** that backup has been paused since its service was heavy. It wakes, hears so, takes its own clients for a light neighbour's, and gives way to itself, with turns of up to 250 ms.
The rule can return once no replica takes turns while clients wait for it. Commit 09e22826 took it out, and has its code.

## A second try

[A patch](../patches/disk-turns-unless-awaited.patch) for 9a8c8ef4 has it. **It is out too,** since a heavy service then stayed degraded in one run.

**The cause above is now traced.** With every booking logged, the test ran 14 times. In the five runs that waited 2.7 to 3.4 s the woken backup had 22 to 64 bookings that lay ahead, often by about 250 ms, and some after the promotion. The eight runs of at most 1.4 s had 6 to 9, as when its service fills.
The other run waited 13 s, on cores that other work had taken.

Two rules were added. A replica takes no turns while its service stands still, or can't commit without this backup. And it doesn't take its own clients for a neighbour's.
In 24 runs the test then waited 0.9 to 1.5 s in 14. Ten in a row waited 2.1 to 3.9 s, and four of those failed. In the two failures that we read, the promotion came 0.3 s after the copy, and one primary said that it got 0.05 cores.
The cores were shared, so we put those down to other work, but the 24 were not repeated on cores of their own.

| Release builds, in turn | p99 beside them; quiet, ms | They dirty, MB/s |
|---|---|---|
| Without, 9a8c8ef4 | 165; 6.0, 108; 4.5, 185; 3.8 | 132, 152, 136 |
| With | **5.6; 3.9,** no result, **5.6; 4.1** | 68, 47 |

**The run with no result** waited 300 s for all twenty writers to be protected at once, before any load. At the end one had a backup that was behind.
**One guess,** which the next table neither shows nor rules out: a backup is behind once it lacks what there was 500 ms before, and its primary slows for it only to an epoch in 64 ms (`budget/src/lag.rs`). So turns of 250 ms on one node alone can leave it behind for good, and that is a fleet's usual case.
A replica that is behind must take no turns either, and only its primary knows that it is.

### When the writers were there first

`make quick` builds took turns on the same eight cores and one disk. The twenty writers ran for 14 s with no client anywhere, and so gave way to nobody. Then the neighbour's load began, and was measured from its 5th to its 22nd second.

| | Without | With |
|---|---|---|
| The neighbour's p50, s | 10.2, 1.3, 0.17 | 0.64, 0.74, 0.004 |
| Its longest wait, s | **23, 14, 5.9** | **6.7,** 2.2, 0.08 |
| The most services of 21 that were not protected, before the load | 12, 20, 20 | 19, 16, 20 |

The host withheld 89 s of CPU from the first run, and under 1 s from each other. We kept only the load's line of latencies.
So both builds are degraded in spells with no turns at all, and **both miss the 3 s**. In four of the six runs all twenty never gave way at once while the load lasted, and most services stayed unprotected. `status` slowed too, and etcd shares that disk.
**Not traced.** A guess is that the disk stands still for seconds, and that a replica which then cuts or applies nothing renews neither its claim to be light nor its word that it is heavy. `bench alone --test neighbours` misses this, since it first waits until all are protected.
