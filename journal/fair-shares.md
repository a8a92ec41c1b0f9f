# Neighbours that dirty more than the link can carry

**Problem.** A primary could have 16 MiB uncommitted, in epochs of up to 32 MiB. With twenty offenders behind 1 Gb/s, each connection
gets 2.5 MB/s, so that is six seconds of held output. Meanwhile TCP keeps the link's queue full, and everyone waits in it.

## What is built

- **The window is a time** (`backpressure.rs`): what has lately been committed in 50 ms, in epochs of a third of that.
- **Replicas take turns on the link** (`uplink.rs`), through one number in shared memory, at four fifths of `node --link-mbit`.
  A light sender may take eight turns in advance, so it doesn't wait. Copies and base files take turns too.
- **Messages are compressed** only while their connection waits for turns. What that gains was not measured.
- **`status` says throttled** after 200 ms of waiting in a second, and whether for the link or for the backups.

Pacing by measured delay would need no link speed, and would also protect a receiver's link. It was not built: our machine's
own scheduling noise was larger than the millisecond of queue that it would have to see.

## Measured

`bench neighbours`: twenty offenders at 400 MB/s of random bytes, 1 Gb/s, Redis beside them at 4,000 requests/s. Runs of 4 s, a development
build, disks in memory, and 32 cores that were busy with other work (load average 24-36). The quiet figures show how noisy that was.

| Build | Quiet p99 | Crowded p99, two runs | Longest hold on the node | Offenders' longest answer |
|---|---|---|---|---|
| f262394 | 7.9 ms | 23 and 20 ms | not measured | 515 ms |
| b743cfc | 11.4 ms | 677 and 8,188 ms | under 250 ms; under 1 s | 471 ms |

In all four, every offender showed as throttled, and no service was degraded or failed over. Each backup node received 50 MB/s, and held
at most 707 MiB for programs of 423 MiB, with 42 idle replicas besides.

**The target of twice the quiet p99 is missed.** Redis ships about 4.5 MB/s to each backup, which is more than an equal share. It lives on the
light sender's allowance. In the second row it fell behind once, was given one turn in a round like an offender, and never caught up.
Now it keeps eight turns unless it waits 85% of the time. That gave 96 and 10 ms against a quiet 3.1 ms, but two offenders changed node in the first of those runs.

**Not measured:** twenty offenders at 10 Gb/s, the sparse pattern with twenty, real disks, and `bench density` at its full size. Nothing shares out
processors or disks, and nothing limits what several nodes send to one.

## What went wrong on the way

- **Learning the round trip failed.** The window first aimed at 40 ms above a learned, unloaded commit time. In a model with a 200 ms round trip it never
  saw an unloaded commit, and carried 0.5 of 10 MB/s. Now it goes below 1 MiB only when the link is the limit.
- **One fault opened 64 pages,** several epochs' worth. Shortening that stride took an offender's longest hold from 232 to 132 ms at 2.5 MB/s.
- **Every offender was degraded.** Back-pressure kept the leading connection's backlog so short that it counted as light, and the other fell behind for good.
- **The end-to-end test found failovers with no fault,** twice. First, a base file went out unpaced just before a primary was deposed; base files now take turns.
  Then a primary was deposed while all three nodes sent at full rate. Late or lost heartbeats now count for nothing while any node's link is full.
  Neither cause is proven: heartbeats were then also read up to 20 ms late, while 10 ms counted as slow, and idle primaries were deposed in later runs too.
  The test is `offenders_are_throttled_and_nothing_stalls_grows_or_fails_over`.
