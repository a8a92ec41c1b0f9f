# The disk log: flushes that change no metadata
Area: Epochs

- **Problem.** Every answer waits for a flush on two machines.
- **Choice.** Write past the page cache, into segments that were filled beforehand and are reused.
- **Result.** A flush takes 0.12-0.16 ms at p50, against 0.30-0.36 for an append.

In `disk` mode every answer waits for a flush on two machines, so the flush is in the client's p99.

**Options,** 1,500 writes of 4 KiB each, interleaved, two runs, ext4 on a shared virtual disk:

| µs | p50 | p99 | CPU |
|---|---|---|---|
| append, `fdatasync` | 303, 355 | 531, 1102 | 107, 104 |
| `fallocate` first | 235, 272 | 433, 843 | 77, 74 |
| filled with zeros first | 132, 178 | 304, 665 | 52, 56 |
| the same, `O_DIRECT` | 121, 158 | 285, 640 | 41, 44 |
| the same, `O_DIRECT` and `O_DSYNC` | 118, 157 | 274, 633 | 39, 42 |

**Chosen.** Segments filled beforehand and then reused, `O_DIRECT`, and `fdatasync`. Having been written before is
what counts; `fallocate` gives less than half of the gain. `O_DSYNC` adds nothing worth a second way of syncing.
Segments are not even renamed when they are reused. From the event loop, with both wake-ups, a commit of 3.5 kB took
0.16 ms (p99 0.32) in the quietest run. While other work loaded the machine and its disk, p99 reached 3-6 ms with or
without a checkpoint: on a shared disk the tail is not ours to control.

**Torn or damaged?** Each batch is synced before the next is written. So recovery searches every block, and any
trace of a later batch proves that a bad one had been synced: that is damage, and the folder is refused. Only the
very last batch is ambiguous, and a folder that was rolled back or cut short can't be told at all, which is why a
restarted replica must not trust its disk alone.

**Checkpoints are always full** (a copy from a peer need not be: see `lagging-backups.md`), once the log is half the image's size. Increments would need chains and merging;
we didn't build them. A checkpoint is written in synced steps of 256 KiB, resting as long as each took: 1 GB takes
5-6 s, and the log's median commit stays at 0.2-0.3 ms.

**A wrong guess.** A new checkpoint first replaced the old by a rename. In both runs that printed the slow commits,
three or four in a row took 30-57 ms just as the old 1 GB file went, probably while the disk discarded its
blocks. Now two files swap names and are overwritten in place; in two more runs that burst was gone. It costs a second
image's worth of disk all the time, and not only during a checkpoint.

**Votes wait while an image is installed.** We meant to let them pass, and didn't, since it gains nothing: a term
begins with a roster entry, which in both modes needs the disk, and that entry is worthless on a disk without the image
beneath it. The price is in `memory` mode with disks that can't keep up: a failover then waits for them.

**Disk use** (now part of `make soak`): `dispatch` with 100 MB in each mode, 4,000 requests/s each, for 30 minutes, with 25 ms
epochs of whole pages. 14.8 million answers were checked; none was wrong, and no connection was reset.

| most on any node, MB | 0-5 min | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| `disk` | 791 | 592 | 417 | 430 | 445 | 430 |
| `memory` | 812 | 574 | 419 | 403 | 409 | 443 |

It levels off at four times the image, and not at the two and a half that we expected: the log also grows while a
checkpoint is written, and spare segments are kept for a round. The early peak came while other work was saturating the
machine and its disk, and the room was given back. The same work makes this run's latencies worthless.

**Base files** are collected by claims: a user leaves an empty file before it looks for a blob, and a replica's claims
stand while its folder exists. Asking the replicas what they need would fail for one that can't start, and would race
with one that has just found an old blob and is about to need it.
