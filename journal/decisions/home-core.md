# A home core for each primary
Area: Epochs

- **Problem.** On a full machine a program, its primary and its backups each waited about as long for a core as they then ran, while a tenth of the cores was idle. Each start was on a cold core.
- **Choice.** On a machine that is over half busy, a primary that takes 0.15 to 0.9 cores keeps its own thread and its program on one core. Its woken threads get no second carrier.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Who gives out cores? | A lock on the core's folder in `/sys`. It is exclusive for the whole machine, and ends with its process. | A table in the node's shared memory: it needs an expiry, and a local cluster has three nodes on the same cores. Each core's idle time: backups fill an empty core, so under full load all look alike. |
| More primaries than cores? | The rest float, with one carrier. | Two at one home: they need 1.2 cores together. |
| Which threads? | The replica's main thread and the program. | All: a checkpoint would take the home for seconds. |
| When does it move? | When it is overloaded while 15% of the machine is idle, takes over 0.9 cores, or has several threads that compute. | Never: a core with a bad neighbour then holds its service for good. |

## Results

Eight threaded servers of 200 MB at 4,000 a second, pinned from outside between runs of 6 s, with builds on all other cores:

| | p50, ms | worst p99, ms | cores a service |
|---|---|---|---|
| Floating | 72, 55 | 1,965, 2,052 | 0.91, 0.90 |
| A core each | 14 | 149 | 0.90 |

In the three runs that followed, all 24 replicas wrote checkpoints to memory and no core was idle. Then p99 was 4 to 7 s, pinned or not: a home makes no room.

On a quiet machine the gain is **within the noise**. c6af1ba and f37d830 took turns on 32 idle cores of an AMD EPYC, with logs on its disk:

| | Floating: worst p99, ms | cores a service | With homes: worst p99 | cores a service |
|---|---|---|---|---|
| The full machine, 25 s | 17, 139, 19 | 0.71, 0.75, 0.75 | 20, 19, 22 | 0.74, 0.70, 0.75 |
| Ten of 200 MB, 12 s | 74, 46, 144 | 0.71, 0.68, 0.72 | 54, 76, 284 | 0.67, 0.67, 0.72 |

It is kept for what it does when the host is busy, and for the one bad run in three that it may have spared.

**A run in which the host withheld a third of the CPU** had p99 of 2.8 s with homes, and a kill then cost 3.0 s. No floating run met as much, so whether homes made that worse is not known.

**A starved primary gave its home up,** since it ran for under 7% of the time, as a light one does. Its test showed that beside spinning threads, at idle priority on saturated cores.
Time that it waits for a core now counts towards keeping a home, though not towards getting one: on a crowded machine every light primary waits.
