# Stalls in copies and restarts
Area: Replication

- **Problem.** A failover beside a slow disk stalled for up to 6.5 s, one beside a far backup that was copying for 6.9 s, and a power cut with 2 GB for 7.5 s. A copy that lost its source began again.
- **Choice.** Let the window open for a disk that commits in lumps, send a far backup its increment over the link that it has, resume copies, and load past the page cache.
- **Result.** The first now takes 1.6 to 1.9 s, and the second 2.6 to 3.5 s. **The third is not mended.**

All figures are of `dispatch` at the reference load, from the optimized test build, on five cores of an Intel Xeon (Emerald Rapids) whose other cores and disk were busy.
Clusters' folders were in memory, but for the heap of 2 GB. A stall is a connection's longest silence unless it says otherwise.

## A disk whose syncs take 120 ms

The guess was that the window stays at 1 MB because no commit counts as unloaded. A trace of each cut and commit showed that, and three more causes.

1. **No commit was unloaded,** so the aim stayed below what any commit took. Now one that misses the aim at the smallest window stands in for it.
   The price: behind a backup that takes only 10 MB a second, a heavy writer's output is held longer, though for under 500 ms in the model.
2. **The window followed the first epoch of each lump,** which has the least ahead of it, and so settled near 1.4 MB. It now follows the best rate of the round.
   Doing that after a late commit too made it a round slower to shrink on a link that fell from 100 to 2 MB a second, so then only that commit counts.
3. **An entry of over 256 kB waited for two flushes.** It set out before its sync was asked for, and the sync then joined the next batch. This held for any disk.
4. **A deaf primary had a second,** like a backup, though a silent one has 200 ms. It now has 400 ms more than its silence would, for two of a backup's slow heartbeats.

A new primary also starts with a window that is larger by what its path holds, since it begins with a backlog. At first we took the time of any first commit for the path's latency. On a thin path it is mostly bytes:
in the model, with a round trip of 50 ms and 2 MB a second, the longest commit went from 0.75 s to **3.4**. Now only a small first commit counts, and it is 0.75 s again, with stalls of 1.8 and 2.0 s in the test below.
One of the window's tests demanded the window that had stuck, with commits under 350 ms at 3 MB a second over a 200 ms path. It now demands 7 MB a second, and allows 800 ms, as for a path whose length is known.

| `lagging::*_beside_a_slow_disk_*` | Runs | Stall |
|---|---|---|
| before | 4, and one here | 3.9 to 6.5 s, and 1.8 s |
| a first version of 1 | 4 | 1.8, 3.0, 3.2 and 3.2 s |
| 1 to 3 | 13 | 1.7 to 2.8 s |
| all | 6 | 1.6 to 1.9 s |

`lagging::a_backup_that_must_copy_*` went from up to 2.7 s to 0.9, 1.2 and 1.3 s.

## A far backup that is copying

Its 26 MB took 4 s on a new TCP connection, whose window starts at 14 kB. The options:

| | |
|---|---|
| acknowledge entries during the copy | Only one machine could then run the state that clients were told of. |
| keep more log for a backup that is away | It only moves the edge, at 256 MB for each service of a lost rack. |
| many connections at once | Each doubling gains one round trip of twenty. |
| the replicas' link for every copy | Gigabytes would be encrypted on the thread that cuts epochs. |
| the link, for an increment whose dial takes over 20 ms (built) | The dial costs a round trip, but the link between two backups is idle, and knows no round trip of its own. |

The copy now takes 1.5 s, and the promotion follows 0.4 s later. Two more round trips pass before the last client is answered, since clients send the rest of their backlog only after the first ACK.

| The backup is late by | over TCP | over the link |
|---|---|---|
| 120 ms | 3.8 s | 1.5 and 1.6 s |
| 150 ms (`lagging::*_a_far_backup_begins_to_copy`) | 4.2 s | 1.9 to 2.1 s in eight runs |
| 200 ms | 6.0 s (6.3 to 6.9 s with the old window) | 2.8 s three times; 2.5, 2.6 and 2.6 s earlier |

The test began at 200 ms, **which the system does not reliably pass**: of eleven more runs, on four or six cores, eight took 2.6 to 2.8 s, and the others 3.1, 3.2 and 3.5 s.
A larger copy still takes longer, by its bytes.

## A copy that loses its source

The pages that have arrived are the service's state at the first export's index. So the next source sends, up to the last of them, only what changed since then (`image/src/resume.rs`).
The protocol needs the image as it was before the copy, so the torn one is kept aside, and dropped as soon as the image moves. A source that is behind the first, or of another timeline, sends everything.
A restart of the receiver still begins again. Without this, a copy of 96 MiB that lost its source half way received 153 MB. Tests: `reprotection::a_copy_whose_source_is_lost_*`, and `image`'s model.

## Loading

Filling 2 GB of a memfd took 1.2 s with `pwrite`, and 2.2 to 2.3 s of processor time through a mapping, on four threads; in memory that the virtual machine had never used, one thread took 4 to 6 s.
Writes to one file take turns, so threads gain `pwrite` little. An import now writes runs of pages so, the store reads past the page cache on a thread of its own, and three more scan the log meanwhile.

With a checkpoint of 1 GB and 1.6 GB of segments, just after the heap was filled:

| | load | replay | first answer |
|---|---|---|---|
| three replicas on one disk, one thread scanning (three runs) | 3.9 to 4.2 s | 1.4 to 1.6 s | 5.4 to 5.6 s |
| the same, with three, while the disk was busier (one run) | 5.6 s | 1.2 s | 6.9 s |
| one replica, with one thread scanning, and with three | 2.1 and 1.7 s | 1.0 s | |

The worst wait after the machines' return was 6.1 to 7.7 s, which is no better than [before](two-stalls.md): the three now wait for their disk, with over half of the cores idle.
A machine with a disk to itself is near the bound, and past it with a long log, which may be half the checkpoint's size and is replayed on one thread. To keep 3 s at any size, the program would have to start
before its pages are read, and the log be replayed for each page as it is touched. Not built.

**Small heaps** load in 0.3 to 0.45 s at 200 MB, so the first answer waits for old leases, 1.3 s after the return. What follows is the backlog: 120,000 requests from an outage of 30 s took 2.3 s more.
Fourteen rounds of the campaign, with 207 faults, had no stall over 3 s. The worst, 2.8 and 2.9 s, was a power cut at the full load whose new primary went deaf at once, before cause 4 above was mended.
The earlier campaign's 3 to 9 s with small heaps, and its relaying gateway (seed 936003), did not come again, and are not explained.

## Where the seconds go in the two tests nearest their limit

Four cores for each run, with the clusters' folders on a disk that builds and other clusters kept busy. The times are from the nodes' logs, a capture at the clients (five runs), and a trace of cuts (three). This was before [a late vote](late-vote.md) and [the far copy](far-backup-that-copies.md) were made quicker.

**`lagging::*_beside_a_slow_disk_*::full_size`** waited 2.0 to 2.1 s in five runs, and **failed three, with 3.0, 3.3 and 3.8 s.**

| Step | Runs that passed | Runs that failed |
|---|---|---|
| the copy begins, until both backups suspect the deaf primary | 0.8 to 0.9 s | 0.8 to 0.9 s |
| the candidate's own vote reaches its slow disk | 0.13 to 0.24 s | 0.15 to 0.2 s |
| the voter's vote reaches its disk | 0.01 to 0.16 s | **0.5 to 0.85 s** |
| the term's first entry commits | up to 0.15 s | up to 0.15 s |
| promotion, until the first answer | 0.12 s, where captured | **0.9 s**, where captured |
| the clients' backlog | about 0.7 s | the same or more |

- The voter has just copied 67 MB, and its store takes jobs in order, so its vote can only follow that increment to the disk. A busy disk makes the difference.
- **That delay seems to count twice.** A `Vote` says how long old leases may still run. That is worked out when the vote is cast, and the candidate counts it from its arrival, however long it waited for the disk in between.
  In the captured failure, epochs committed from 0.18 s after the promotion, and the first packet left 1.0 s after the vote had arrived. This was inferred from those times and the code: the fence itself was not traced.
  Working the time out as the vote leaves should save as long as the vote waited. It is part of the fence, so it wants the simulator's checks and a test of its own. Not built.
- In that run the first commit had 243 kB, which is too large to count as unloaded, so the window began at 1 MB and not 3.5. A flush of 120 ms is also too quick to be announced as slow.

**`lagging::*_a_far_backup_begins_to_copy::full_size`** waited 2.4 to 2.8 s in six runs. The copy takes 1.2 to 1.5 s, and the election is over within it. The promotion follows after 0.47 s, and the first packets 0.17 s later.
In the run that was examined, most connections were answered after 2.1 s. The last were those that opened just as the primary died: their request follows the handshake, and joins the end of the backlog, for 0.7 s more.

A new primary's window was tried at up to twice its size for 1.5 s, earned by its answers, and dropped. The slow disk's test then took 2.6 and 2.9 s, the far backup's 2.4 and 2.7 s, and its twin at 200 ms 3.1 and 3.8 s.
In the first of those a vote waited 0.8 s and output was not held, so a late vote doesn't always count twice. The second had no late vote, and is not explained.
The window is not the main limit: in the two traced runs that passed, the program was working through its backlog for most of that time, and seldom waiting for room.

`lagging::a_backup_that_must_copy_saves_only_what_it_missed::full_size` waited 3.2 s once, in a whole run of the tests at 2518b60. The new primary began after 1.2 s, and was then held back by its only backup's disk.
Six runs straight afterwards took 1.8 to 2.2 s. Its likely causes [have since been mended](first-backlog.md).
