# Letting a starting program's rewrites merge
Area: Epochs

**Problem.** OpenSearch gave its first answer after 60 s, and natively after 14. It ends with about 0.7 GB, and each backup was sent 5.6: the JVM fills the same young generation again and again,
and an epoch was cut every few MB, though nobody waited for one.

**Choice.** Until such a program listens or sends, an epoch may be as large as can be committed in 0.8 s, up to 256 MB, and 2 s long. It is an ordinary epoch, so a failover needs nothing new.

**Result.** A start takes a fifth to a third less time. The target, twice the native time, is **missed**: it is three to five times.

All figures are from the development build, with the whole cluster on four cores of a machine that builds kept overloaded. Compare only neighbours. OpenSearch's times are from the end of `run`, which uploads it.

## What the bound is worth

A trial with fixed bounds, one run each:

| Largest epoch, and longest | OpenSearch's first answer, s | Sent to a backup, GB | That request's wait, s |
|---|---|---|---|
| As before | 60 | 5.6 | 1.4 |
| 256 MB, 2 s | 38 | 2.3 | 2.3 |
| 512 MB, 4 s | 31 | 2.0 | 3.6 |
| 1,000 MB, 8 s, on a busier machine | 36 | 1.6 | 2.8 |

A page merges only if it is written twice in one epoch, and a young generation has hundreds of MB. So only epochs near the heap's size come close to the target.
Those would keep the first client waiting for over 3 s, hold the primary's thread for seconds, and not fit a frame for a heap over 1 GB.

## As built, in turns

| | Native | Before | After |
|---|---|---|---|
| OpenSearch: s | 14 | 96, 65 | 72, 42 |
| GB to a backup | | 5.2, 5.1 | 3.1, 2.9 |
| The primary's own CPU, s | | 63, 55 | 37, 33 |
| `javac` compiles 200 classes in a server that then listens: s | 11 | 68 | 56 |
| The same, with its primary killed after 9 s | | | 47, on two replicas, and the same checksum of its classes |

## When it is left off

| | Why |
|---|---|
| A fill | Nothing merges. So a program must first have written 64 MB more than nine eighths of its size. |
| Another service of the machine has clients | Their commits would wait behind a flush of 200 MB. That was not measured. So **a full machine gains nothing.** |
| The link is contended, a disk is slow, or a backup lags or must catch up with a copy | Those rules count on small epochs. |
| An operator's command or a stop is under way, or the program sleeps | Someone waits, or there is nothing more to merge. |

**Cost.** Log lines and refusals of connections are up to 2 s late. The slower backup is sometimes over a second behind: `status` said `degraded` in 0 to 4 of about 50 looks.

**Not built.** Sending the final state in many epochs while the program stands still. An image between two of them could not be restored, so backups would have to keep them aside, which is a new protocol.
