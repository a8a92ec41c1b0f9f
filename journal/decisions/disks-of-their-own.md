# A disk in memory for each test's cluster
Area: Testing

**In short.** ext4 over FUSE, no quicker than the real disk was under the suite, with its tail.

## The problem

Three of five runs of CI failed on code that had passed `make test`. About 214 tests judge a wait on the wall clock, and eight clusters
shared one virtual disk. If each such test fails once in 230 runs, three suites of five fail.

## What the real disk does under the suite

The cluster tests of that time ran in a random order for 170 s on 32 cores of an AMD EPYC with Linux 7.3, without the 2 GB tests and three
others that take many cores. The disk is virtio, with ext4 and no journal. It did 1,550 flushes, 6,300 writes and 377 MB a second.
Builds ran beside it at idle priority, so this is if anything worse than the suite alone. A probe timed each write together with its sync.

Two stretches were left out as not healthy. In the first 30 s, build folders were being copied, and the median reached 82 ms.
In ten more, one sync took 1.3 s: the very interference that is to end. The campaign calls anything over 0.5 s a hiccup of the host.

| ms | Disk | Samples | Mean | p10 | p50 | p90 | p99 | p99.9 | Most |
|---|---|---|---|---|---|---|---|---|---|
| 16 kB, direct, every 10 ms | real, the whole run | 11,232 | 3.5 | 0.4 | 1.0 | 4.8 | 41 | 259 | 1,309 |
| | real, healthy | 9,197 | 2.1 | 0.4 | 1.1 | 4.6 | 14 | 53 | 185 |
| | in memory | 1,999 | 4.9 | 1.7 | 3.4 | 8.1 | 24 | 172 | 176 |
| 700 bytes appended, as etcd does | real, healthy | 2,165 | 2.7 | 0.4 | 1.2 | 5.2 | 19 | 92 | 201 |
| | in memory | 536 | 5.9 | 1.6 | 3.2 | 8.7 | 65 | | 178 |
| A file replaced, with two syncs | real, healthy | 548 | 8.7 | 2.3 | 6.4 | 15 | 56 | | 276 |
| | in memory | 140 | 14 | 6.0 | 9.9 | 24 | 90 | | 116 |
| 4 MB, direct | real, healthy | 227 | 5.2 | 2.4 | 3.6 | 7.6 | 41 | | 89 |
| | in memory | 59 | 10 | 4.5 | 7.1 | 17 | | | 91 |

The disk in memory had only the probe on it, for 30 s. A cluster adds its own queue.

## Options

- **Bare tmpfs.** Not tried. A sync would be free, which eases every test, and its pages would be charged to the jail that wrote them.
- **A floor in the faulty disk.** Not built. It reaches only the replicas' stores, and not etcd, the daemons' own files, base files or tests with plain disks.
  A preloaded library can't reach etcd either, since Go makes its own system calls.
- **ext4 on a loop device whose file is served through FUSE.** Chosen. It is beneath every program, and is the same file system as before.
  This kernel has no `dm-delay`, `null_blk`, `nbd` or `ublk`.

## Three models of cost

| Model | p50 of 16 kB, idle | Beside the reference load |
|---|---|---|
| One request at a time. Each flush draws from the measured times | 2.1 ms | 11.7 ms |
| Requests wait side by side, and each write draws | 4.4 | 5.9 |
| The same, with half a draw for each request | 3.4 | not measured |

The first counted the queue twice: the measured times already include waiting for others. It was ten times too slow for a busy cluster, and that is
not simply stricter, because fewer and larger epochs try fewer races. A loop device does nothing else during a flush, so the cost moved to the writes.
The second surprised us by being slower when idle. We first blamed the scheduling of the loop device's thread. In fact a synced write is two requests, for its bytes and its inode.

Independent draws would be kinder in one way: a majority hides one replica's slow write, where the real disk stalled all three. So once in 10 ms, as often as the probe looked,
a whole draw holds up the whole disk. Bytes pass at 1.4 GB/s, from the difference between 4 MB and 16 kB. Reads pay as writes do.

## Costs, and what is kinder

- The server runs on the test's own cores. Under the reference load with 200 MB it took a quarter of one, and held 2.5 GB.
- It is about twice as slow as the disk that it stands for. Nearly 1 ms of that is FUSE and the loop device.
- No stall is over 0.2 s, where the shared disk had one of 1.3 s in three minutes. Tests that want slow disks ask for them.
- A flush with nothing to write costs only 0.1 ms and a round trip.
- `shipped::*` and `power::a_write_that_no_disk_has_synced_*` stay on the real disk, one at a time. So does every cluster on a machine without FUSE, or with too little memory for it.
