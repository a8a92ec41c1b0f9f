# Leaving a machine that is slow
Area: Operating and security

The trials of cores have since [been replaced](moving-by-waits.md).

- **Problem.** A primary that shared one core with 8 or 40 busy loops was never replaced, and clients waited 6 to 22 s. Frozen host processes cost 11 s, and the loss of large packets up to 5 s.
- **Choice.** One comparison, made by each backup: do the primary's clients wait because of its machine, and would another backup's do better? Cores are compared by trying them.
- **Result.** One run each, on cores that other work kept full:

| The longest wait, s | Before | After |
|---|---|---|
| 8 busy loops, at 4,000 requests/s | 6.5, 12.8 | 1.2 |
| 40 busy loops | 21.6, 21.9 | 2.2 |
| The program's processes are stopped | 11.2, 10.7 | 0.24 |
| The primary's large packets are lost | 0.1 to 5.2 | 0.37 |

The floor for cores is about 1.2 s: two looks at the threads 250 ms apart, a trial of up to 290 ms, and 400 ms for which the verdict must hold. With 40 loops the daemon's own threads wait too.

**Backups decide, and not the primary.** A handover needs three turns of a process that may get no core at all. Heartbeats run in real time, and an election now costs about what a handover does.

## How to compare cores

| Option | |
|---|---|
| The idle share | Says nothing once every machine is full, and counts work at idle priority as load. Not built. |
| Run queues, from `/proc/schedstat` | The kernel that we test on lacks the file. Pressure figures are for a whole host or control group. Not built. |
| Each replica's own waits | A backup runs for 50 µs at a time, so its ratio of waiting to running is large on any busy machine. Not built. |
| **A trial** | A thread spins for 8 ms, three times. It sees priorities, quotas and stolen time alike. The primary's best must be three times the backup's worst. |

A trial costs 2.4% of one core, and only while a primary of that machine is short of cores; its backups' machines try only if that trial was bad.
The waits of the program's threads count with the replica's, since a starved service cuts few epochs and its replica needs little. A service that gets half of its own `--cpu` limit is not short.

## One primary at a time

On 300 separate machines of two cores, with 2,400 services and about 60% busy, the copies after a rack's loss made some machines short of cores. Each then lost all of its 8 to 12 primaries within half a second, and their heirs' machines
became short in turn: 151 needless failovers in 4 s, and 112 in a run of drains. Each backup judged alone, and all came to the same verdict at once.

| Option | |
|---|---|
| Backups wait for a random time | Both must agree, and neither knows how many others are leaving. Not built. |
| Strictly one at a time | The last of twelve would wait 9 s on a machine that is really starved. Not built. |
| **The machine tells of one shortage, and then of two, four and eight** | It needs no new message. At seven times too slow it tells of all. |

The longest wait there, 2.5 s, was of a service whose third copy was still being made. The suspicion broke that copy off, though no election could be won without it. A starved primary now has a verdict of its own, which leaves copies alone.
Both changes have tests without real daemons. Neither has been measured on those machines.

## What is still separate

- **Frozen processes** are the replica's to see, since only it knows that the sandbox owes it something. It looks at the awaited threads every 50 ms, and gives the sandbox up if none is runnable. The back-off for failed sandboxes keeps that from going round.
- **Disks.** No client waits for a primary's log. Its files' backlog (1 s) and a hung disk (10 s, for the sake of the third copy) keep their timers.

The watchdog's 10 s for a process with no core went.

**A wrong guess.** The first runs passed with no failover, and we looked for a fault in the trial. The replica had left the crowded core: it remembered the cores that it had had before it took a home, and so undid `taskset`.
