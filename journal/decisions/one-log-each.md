# One log for each replica, not one for the node
Area: Epochs

- **Problem.** A full machine has 24 logs, and each commit flushes two of them. One log for the node could share flushes between services.
- **Choice.** Keep a log for each replica, and have [the budget](budget.md) make epochs rarer where flushes are dear.
- **Result.** In a model the shared log saved no CPU on a real disk, and was slower on a slow one. It would also be a hole in every replica's jail.

## The model

Sixteen threads each commit 12 KiB at a set rate, to files that were filled beforehand, with `O_DIRECT`. For the shared log they hand it, through shared memory
and a futex, to one of three threads that write whatever has gathered and flush once. Four cores, a virtual disk shared with other work, 3 s, two runs where there are two figures.
The CPU and wake-ups include the writer's own timer, which alone is 15-23 µs and one wake-up.

| A commit every 2 ms | flushes a second | µs of CPU | wake-ups | p50, µs | p99 |
|---|---|---|---|---|---|
| **own log, `fdatasync`** | 7,649; 7,568 | 68; 79 | 3.4; 3.5 | 638; 530 | 4,056; 4,262 |
| own log, `O_DSYNC` | 7,667; 7,109 | 67; 78 | 3.4; 3.4 | 601; 562 | 3,993; 7,660 |
| own log, `io_submit` with `O_DSYNC` | 6,511; 7,222 | 49; 61, without the kernel's worker | 1.7; 1.9 | 1,204; 626 | 5,907; 6,571 |
| shared log | 4,767; 5,396 | 77; 86 | 3.5; 3.7 | 577; 531 | 4,835; 3,357 |

| Flushes 1 ms slower | flushes a second | µs of CPU | wake-ups | p50, µs | p99 |
|---|---|---|---|---|---|
| **own log, every 4.5 ms** | 3,545 | 129 | 5.0 | 1,574 | 4,242 |
| shared log, every 4.5 ms | 1,805 | 101 | 3.8 | 2,350 | 7,017 |
| shared log, every 2 ms | 1,738, and it kept up with two thirds | 75 | 2.4 | 2,909 | 6,845 |

A shared log trades the two sleeps of a flush for the two of a hand-over, and a commit first waits for the flush that is under way. Linux already merges
the cache flushes of writers that ask at the same time.

`raft-engine` was not tried. It shares a log among the groups of one process, and ours are separate processes on purpose, so it would sit behind the same hand-over.
Its owner would hold every service's memory in the clear, and one slow or full log would stop 24 replicas where it now stops one.

A disk that can do only a few hundred flushes a second in all would change this: there, sharing is the only way.
