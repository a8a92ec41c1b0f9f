# Starting a fleet
Area: Sharing machines

- **Problem.** Forty services on eight machines took 82 s to start with 0.3, and 54 s at 4191a199, with 34 `degraded` events. The disks implied 20 s.
- **Choice.** A backup counts as having clients only while its primary tells of leases. A program that has sent no packet waits for its slower backup.
- **Result.** On one machine, which is bound by its cores, sixteen services start in 10.8 s and not 11.8, with no `degraded` event in three runs. That is far from a third.

**Giving way to nobody.** After the small services were done, those of 2 GB went on at 40 MB/s, beside idle cores and a disk that was 40% busy. They were [heavy](fair-shares.md), and kept to a quarter of the disk for the sake of others' clients.
There were none. Any backup that applied an epoch said that a client might be waiting, and an idle service has an epoch every few seconds. No answer leaves without a lease, and each append names those that run, so a backup can tell.
A new service still makes others give way for a moment. We take that for its gateways' first leases, and did not trace it.

**Degraded for being new.** A primary goes at its faster backup's pace, and the slower is not current once it is 1 s behind. The [longer interval](lagging-backups.md) for such a backup takes seconds to grow. But nobody gains from a fill that ends before its third copy.
So until its first packet, a program waits whenever a current backup is 100 ms and 2 MB behind and still answers. One that hangs stops being current, so the first client waits 1 s at most.

| 14 services of 20 MB and two of 400; four nodes on four cores; test builds, in turn | Before | After |
|---|---|---|
| Until all are filled and protected, s | 10.9, 11.9, 12.6 | 10.7, 10.9, 10.9 |
| `degraded` events | 1, 0, 3 | 0, 0, 0 |
| Services that gave way | 1, 5, 3 | 1, 0, 2 |

The two changes were not measured apart.

**Is 0.4 slower to fill?** [One run](../runs/where-the-time-goes.md) had 17 s against 8.6. It did not come again. Forty services with 1.7 GB on four cores took 13.8 and 13.2 s against 14.4, in release builds. While it fills, a replica writes 1.1 to 1.2 times its heap in either.

**Left.** Each small service writes its first checkpoint 3 s after its fill, which takes the disk from those that still fill. On the eight machines the disks took 2.4 times the replicas' bytes in the first half of the start.
