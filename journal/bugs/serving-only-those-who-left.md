# A forking server served only the clients that had left

- **Showed.** 700 clients reset a connection whose answer is 1 s late, and open another after 0.3 s. After a failover on crowded cores the server [took 13 to over 40 s](../runs/checks-of-cold-copies-and-the-machine.md) to recover, at times.
  With a real-time loop taking 40% of each core from the fault on, it never did: under a fifth of its requests were answered, for as long as we watched.
- **Causes.** Counters in the runtime, printed every 0.5 s, showed four.

| Cause | How it showed | The change |
|---|---|---|
| Clients came back at 540 a second, and a fork, a first turn and an exit allowed about 450. So the backlog's wait stood at over 1 s. | 500 to 1,100 unaccepted connections, and as many exits as first turns | A backlog counts as full while half of its first 64 have been reset, and the first has waited 250 ms. It empties, and the next to come are served in time. |
| Spare host processes were ended after 3 s, while the dead connections were worked off. | 1,001 fell to 522, and 480 were then made again, with 1,100 changes of hands | Their time counts from when the program was last behind. |
| A restored child that took the spare of one that had just ended left its own warm process unused, for good. | 156 stayed warm while 156 others were made | It becomes a spare. |
| [Needless handovers](../runs/second-check-of-moves.md), to a backup with few warm processes. | One came in the second in which the server had recovered, and it all began again | Trials must agree. |

- **Figures.** Development builds, with the cluster and its clients on six cores of a Xeon whose idle time went to compilers. Each is one run.

| | Before | After |
|---|---|---|
| Only the spares: 1,000 clients, and all nodes paused for 2 s | well after 7 s | 5 s, twice |
| Only the spares: 700 clients, a kill, 40% taken | still down after 30 s | the same |
| And the backlog's rule: answers a second from the 6th to the 15th | 400 to 1,400 | 2,100 to 3,400, until a handover |
| All four, in turn with the old build: answers a second in the 15th | 0; 288 | 2,387; 2,840 |
| Handovers | 4; 5 | 0; 0 |
| Well again | not after 30 s, twice | not after 30 s, at 3,200 a second; after 19 s |

The warm processes were not measured by themselves. At 40% the server may be near its limit with no fault too, which was not tried.

- **Not built.** Dropping the reset connections, or serving the newest first, is what servers do for this. But a reset connection's requests are still read, as on Linux, and passing them over would let an old write undo a newer one.
  Holding back SYN-ACKs would spare patient clients a second. But released together, oldest first, they would all be late again.
- **Tests.** `segments::a_backlog_*`, in `tcp`, and `turns::spare_host_processes_are_kept_*`. An assertion in `unbind` has the warm processes, and `plans::with_drawn_plans_nothing_stale_*` reached it without the fix.
- **Cost.** A patient client that comes to such a backlog waits for its next SYN, which is 1 s at first. A program that is behind every few seconds keeps as many host processes as it has had at its peak.
- **Open.** A child's exit takes 1.2 ms, with a flat profile, so 1,000 take over a second before the first new one runs. With 500 children in line, a round takes most of the clients' second.
  In four of nineteen runs a child carried out a write that had been given up, after its successor's newer one. One had no fault and the old backlog's rule, and three had the new. The unchanged build showed none, but it confirmed few newer writes.
  Linux has that race between processes too, with a shorter line.
