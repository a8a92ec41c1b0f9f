# What an independent check of the second design found

- **Problem.** The sandbox, the links, the budget and the jail all changed at once, and the promises had been checked only before that.
- **Choice.** Have someone who wrote none of it run campaigns on virtual machines, and a checker of their own across five separate nodes.
- **Result.** About 3,860 faults gave no reset, gap, duplicate effect or forgotten answer. The 3 s stall was broken in several ways, of which three are mended.

| Build | Rounds | Faults | Rounds by worst stall: under 1, 2, 3 s, and over |
|---|---|---|---|
| f8ec32b | 216 | 2,826 | 30, 139, 18, 29 |
| 4a21665 | 77 | 923 | 24, 35, 5, 13 |

About 115 more faults were on separate nodes. Later commits have not been checked in this way.

## Mended

- **Cold pages** held requests for up to 11 s after any failover of a saving Redis. See [live pages](live-pages.md).
- **A slow disk on the primary** paused a program that wrote files, for as long as it was slow. Only a failed disk caused a handover.
  Now a second of waiting does, for a stall of 2.5 s. It has no test yet.
- **A replica that met a disk error at its start** was restarted after waits of up to 10 s, while the others needed it. The longest is now 1 s. No test yet.

The cluster tests found two more. With every control daemon paused, a drain's target couldn't get the service's spec; it now also asks the service's
other nodes, and checks the digest (`drains::once_handed_over::*`). And a copied increment was flushed every 4 MB, though it counts only when whole
(`lagging::a_backup_that_must_copy_*`, which still passes by only 0.1 s).

## Open

- A backup that copies from a primary that can send but not receive takes no part in an election until the copy ends: 6.3 s, once.
- A handover chose a machine whose packets were 200 ms late, which was then deposed: 3.4 s.
- With Redis saving 200 MB, one connection is silent for 3.5 to 10.7 s in a third of the rounds, while requests are answered.
  It looks like the child that holds a closed connection open. That is not confirmed.
- After a long outage, loading the image and serving the backlog took 3.4 to 6.6 s.
- Control can place a replica on a node that has not yet removed the last one, which restarts it (seed 1305).
- A gateway that returns can depose a healthy primary (seeds 1114 and 1517).
- The detector follows clocks that drift apart by 0.1%, and no more. With the 1% that the simulator gives leases' clocks, seed 0 fails
  ("an idle service is not silent"), so it gives heartbeats' clocks 0.1%. Following faster would also hide a link that turns slow.
- When every copy is lost, the service rightly holds, but `status` doesn't point to `recover` (seed 1704).
- On a crowded machine, a live node is now and then suspected by both its peers for a moment, and a primary changes for nothing. That has failed
  `a_clock_that_jumps_and_returns_deposes_nobody` twice, and `a_supervisor_that_crashes_touches_no_other_service` and
  `a_program_that_passes_its_memory_limit_*` once each. The cause is not known: the log should say why a node is suspected, and when a heartbeat was late.
