# A second check of moves, and what a slow machine's neighbours can carry

By a model that wrote none of [the rules](../decisions/room-by-trials.md), and then changed them. Unless it says otherwise, each figure is one run on a Xeon whose idle time went to compilers. Development builds counted that time as idle.

## The waits of 33 to 50 s

Four nodes of two cores have eight `dispatch` services at a bursty 10,000 requests a second, and one loses 35 to 60% of its time. At the end two nodes lead three services each.

| Cores for one service | Its primary and program | Both backups | A node with three primaries and three backups |
|---|---|---|---|
| Development build, with short rounds | 0.50 to 0.55 | 0.14 | 1.8 |
| The same while it is behind, and its rounds are long | 0.30 to 0.43 | 0.07 to 0.12 | 1.0 to 1.5 |
| Release build, on full cores | 0.34 | 0.09 | 1.2 |

**Overload does not feed itself:** a request costs a third less once the service is behind. All eight fitted on four cores in a release build, with waits of up to 0.3 s once they had settled.
So the layout can carry the load, and on a quiet EPYC a release build of 9a8c8ef4 waited **0.84 s,** with four changes of primary where two would do. The script's limit is 0.75 s, and the target 0.5: both are **missed.**

The runs of 33 to 50 s had builds without link-time optimization or a profile, on nodes that were full before the fault. We infer that three primaries did not fit there, and could not repeat them.
Waits of 12 to 90 s did come here in three runs, beside idle or yielding cores on the nodes. In the two that were looked at, the gateway's one thread shared a core with the load's, which is least nice, and got 0.2 to 0.3 of the 0.5 that it needs.
The load's one thread needs 0.85 of a core. With a core each, the longest wait fell from 12.4 s to 0.7.

One development build's run, in s from the fault. One node's cores also had another cluster, so three led 3, 3 and 2 at first:

| | | Longest wait |
|---|---|---|
| 0.6, 1.2 | Two primaries leave the slow node, after waits of 0.17 and 0.11 s. One goes to the node that has three, since its other backup was not prompt | 0.5 s |
| 15 | The third leaves, at 46% | 1.1 s |
| 17 to 24 | One of the four on one node goes to the shared node, and comes back | 1.4 s |
| 27 | **It goes to the slow node,** which has no clients left to keep waiting, and where a trial gets 0.44 against 0.21 | 1.3 s |
| 29 | It leaves again | 1.6 s |

With room, the target is met. `bench uneven --cores 4 --services 4 --rate 4000 --duration 6s --impatient`, before the changes below, had these longest waits:

| `steal` 30% | 90% | `freeze` 30% | 90% | Flushes of 400 ms | 10 Mbit/s |
|---|---|---|---|---|---|
| 80 ms | 221 | 51 | 347 | 118 | 142 |

So a slow link still ends in a failover: it costs no more than the other faults' handovers.

## Moves with no fault

On nodes that share their cores, every move is needless. Each departure's evidence was logged.

| Found | The change |
|---|---|
| Trials on the same cores differ by two to three times in about one pair of ten, and by up to six. They were repeated for as long as clients waited. That was 13 of 16 departures in one run. | The first trial counts only if this machine is full and the other's clients keep up. After it the means of up to five are compared. Ten times still counts at once. |
| A primary and its program wait for each other on their home core, so any backlog looks like being denied 80 to 90%. That passed for being shut out, which needed no comparison at all: 3 of the 16. | It takes 98%. A quota shows in the trials. |
| A machine that all had fled from "kept up". | It doesn't, while it counts as slow. |
| At a load's start, a difference of 0.13 idle cores between two moving averages passed for lasting. | It takes a quarter of a core. Not measured. |

| Handovers | Before | After |
|---|---|---|
| Twelve services on four shared cores that lose 10% in bursts, 45 s; the host was busier before | 11, and waits of 4.2 s | 0, and 0.8 s. One came as the load began |
| [A forking server](../bugs/serving-only-those-who-left.md) on cores that lose 40%, 35 s, in turn | 4, 5 | 0, 0 |
| `detector/tests/fleet.rs`, 300 s: like machines whose trials scatter; a primary beside idle cores | 3; 10 | 0; 0 |

The changes were not measured apart. **The cost:** beside idle cores, or if the other machine's clients are behind too, a difference of three to ten times waits for the second trial, which ends about 0.9 s after clients begin to wait.

**In vain.** Five times for any single trial kept a primary beside twenty threads for 1.4 s, where three were elsewhere. Making no trial beside idle cores would have kept one under a quota for good.

## Left

- **No way to lose an answer was found.** A move is an ordinary handover, or an election.
- **One trial can send a machine's primaries away all at once.** `drains::every_node_of_a_full_cluster_*::full_size`, which is meant for eight cores, ran on six beside compilers. Twelve primaries went to one node in 0.7 s, and several came back. One waited 3.2 s.
  Each got 0.01 of a core. The heir counts an arrival as one more thread among all of its cores, and the machine that they leave does not count what it gains. The old rules asked for no more, so we infer that they would have done the same.
  Not tried: letting only a part of them go for each trial, which would keep the last in a real crowd for seconds.
- The first bursts on machines with no record of scatter still move primaries: two handovers and a failover among eight, in the first second. That left three on one core, with waits of 0.66 s, for 17 s.
- Spells of a second or more move primaries by design, so forty on noisy hosts may still miss one in twenty. That was not run again.
- An heir is chosen among the backups that were prompt in the last second, and by idle time, which shorter rounds use up. So primaries can pile up on one machine, and then move once more.
- A handover takes no account of what it costs. A server of 700 processes whose children have just changed finds few warm processes, and stalls for seconds.
