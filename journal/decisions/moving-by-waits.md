# Moving by what clients feel
Area: Operating and security

[Trials and margins](room-by-trials.md) have since been added.

- **Problem.** A machine that lost about half of its CPU kept its primaries while clients fell 5 to 9 s behind, since a [trial](slow-machines.md) had to find it three times as slow as a backup's.
  Meanwhile the same trials deposed sound primaries: 109 times in 150 s beside twenty heavy writers, where all nodes had the same cores.
- **Choice.** The primary reports how long its clients wait. Only then do the machines measure their room, and a backup that has some welcomes the primary, which hands over. The trials are gone.
- **Result.** A machine that loses 90% of its time is left within 0.2 to 0.75 s, and the needless failovers have nearly ended. **The target of no wait over 0.5 s is missed** where the backups' machines have little room to catch up in.

## Figures

Each is one run of `bench uneven --impatient`, and is the longest wait in ms. "Before" is 4ed835b2.

| | Flushes of 400 ms | 10 Mbit/s | `steal` 30% | 60% | 90% | `freeze` 30% | 60% | 90% |
|---|---|---|---|---|---|---|---|---|
| Three nodes of one core, 8,000/s, test builds: before | 78 | 1,349 | | 1,756 | 2,253 | | 1,681, and it stayed | 378 |
| The first draft, the same | | 943 | | 1,218 | 1,444 | | 835 | 1,242 |
| The same nodes at 4,000/s, with the board | | 150 | | 208 | 420, 693 | | 281 | 328, 508 |
| Four nodes of two cores, eight services, 10,000/s: before | | 3,129 | 6,975 | 3,465 | 2,738 | | 6,865 | 1,614 |
| After | 1,204 | 1,385 | 2,535 | 1,708 | 1,309 | 2,558 | 1,897 | 1,371 |
| After, at 5,000/s, on a noisy host | 157 | 1,287 | 828 | 606 | 1,794 | 849 | 607 | 1,197 |

The last three rows are from virtual machines with 32 cores of an AMD EPYC. **At 10,000/s their nodes were full before any fault:** 0.05 to 0.2 cores were idle, and p99 was 0.2 to 4.5 s in both builds.
Three nodes can't carry that load. With patient clients and a loss that grew from 35 to 60% in 50 s, both primaries left, and the longest waits were 3.0 and 28.7 s. At 5,000/s, a loss that grew to 90% cost 0.7 s either way.

| No move can help | Changes of primary |
|---|---|
| Twenty heavy writers and Redis, four nodes on the same four cores | 1 in 135 s, where there were 109 in 150 |
| All nodes lose 35 to 60% to real-time loops, 50 s | none of 8 |
| All are frozen for 55% of the time, 50 s | 3 of 8; and 1, a failover, once frozen time no longer counted as room |

## What is left of a wait

At 90%, in ms from the fault:

| | A good case | A bad one |
|---|---|---|
| The primary says that clients wait 100 ms | 193 | about 550. Its process hardly ran, and what it had yet to read was not timed |
| It is told to hand over | 214 | 601 |
| Its heir runs | 224 | 739 |
| The slowest answer | 382 | 2,031, as two cores caught up beside two other primaries, and clients reconnected |

To try next: let every busy primary leave a machine that has lost two thirds of its time, without waiting for its clients' word. And rounds still take frozen time for idle time, so they stay short on a frozen machine.

## How to tell a machine's room

| Option | |
|---|---|
| Idle time alone | A frozen machine looks idle. It is used, less the frozen time. |
| How late heartbeats wake | Their period falls into step with the stops, and then sees none. Not built. |
| An ordinary thread that naps | It would also see quotas, but a busy node's own group makes it late, which was the trials' fault. Not built. |
| The time that other programs take | It needs the node's own time at each reading, from every replica. Not built. |
| **A real-time thread that naps for 2 ms, on each core in turn** | It read 0.90 to 0.95 where 90% was taken, and up to 0.11 where nothing was. It runs only while clients wait. |

A primary's machine is judged by its best reading of three, and a backup's by its worst. The primary's idle time is over a span that includes the backup's, so nodes on the same cores can't differ by a factor of four.

## What failed, and what each change gained

- **Word of the waits as a notice.** At 10% of a core, the daemon's ordinary thread read six notices at once, 0.45 s late. The *board* is a page that the heartbeats' thread reads.
  It came together with a timer for that thread, whose `poll` timeout did not run while frozen, so that a pulse of 10 ms took 100. The two took `freeze` at 90% from 1,187 ms to 328. They were not measured apart.
- **Cores that are set aside for a fixed 2 s.** In `detector/tests/fleet.rs`, one backup with room for four primaries took six, since its average had yet to show the first. Now they decay as the average catches up.
- **A slow disk needed nothing.** The two backups' disks are a majority. A backup that is slow to store is no heir.
- **Handing over a slow link** was not built: the backups' answers cross that link twice. They depose the primary after three late heartbeats, in the place of sixteen, if its clients wait for the network. That took 0.22 s.
- **Release 0.3** reads the new part of a heartbeat as padding. Beside it, backups depose as they did, and we say what a trial would have found. Only `detector`'s tests have tried that.
