# On separate virtual machines
Area: Many machines

- **Problem.** One machine hides real networks, clocks and power cuts.
- **Choice.** Run the faults on three servers and a client, under the reference load.
- **Result.** No reset and no wrong answer. Some stalls passed 3 s, and the entry has each.

Three servers with 6 cores each (AMD EPYC), each with a node, an etcd member and a control daemon, and a client with
4 cores and its own gateway, set up as in `docs/start/three-machines.md`. The network between them is a software tunnel that uses
their cores, and their speed varies, so the latencies say little about real machines. `dispatch` and Redis ran side by
side in `disk` mode, **each** at the reference load, with 8 idle, 4 opening, 2 half-closed and 1 transferring
connection beside the 64. Unless it says otherwise, the build is e39fad1, the first with adaptive epochs, plus that
hour's disk work. It barely carried this load here: a trap costs 24 µs on these processors.

**No run had a reset, a wrong answer or a request left unanswered.**

## The primary's machine fails

| heap | program | failovers: killed, paused 10 s, isolated | answers checked | p50 | slowest main request | longest stall of any connection |
|---|---|---|---|---|---|---|
| 200 MB | `dispatch` | 3, 1, 2 | 628,959 | 24 ms | 0.74 s | 1.64 s |
| 200 MB | Redis | 2, 1, 3 | 607,867 | 39 ms | 0.71 s | 0.83 s |
| 2 GB | `dispatch` | 1, 1, 2 | 1,238,873 | 23 ms | 1.53 s | **4.28 s** |
| 2 GB | Redis | 1, 1, 1 | 1,185,993 | 67 ms | 0.63 s | 0.72 s |

**One run broke the promise.** After the first isolation at 2 GB, four of `dispatch`'s side connections stalled for
3.05 to 4.28 s. The new primary was in place within about a second, on the machine that already ran Redis's primary,
and for the next five seconds stalls of about 1 s kept coming. The other three failovers of that run stayed under 1.8 s.
Our guess is that the new primary was overloaded while it touched its memory for the first time and worked off its
backlog, and that a side connection needs several round trips. We did not confirm that. Later commits make traps cheaper
and give a busy program its share of the supervisor, and the run was repeated with them: see the last section.

With 2 GB, all three copies were current again 2-4 s after an isolation or pause ended, and 10 s after a restart.

## Everything loses power

All three servers, etcd included, lost power at once and were started again 2 s later, four times in each of two runs,
with Redis on `appendfsync always` and 1% of `dispatch`'s requests syncing its journal.

| build | heap | answers checked | outage that the main connections saw | longest stall |
|---|---|---|---|---|
| 25 ms epochs | 50 MB | 603,716 | 3.7-4.0 s | 4.9 s |
| adaptive | 200 MB | 566,045 | 4.1-4.9 s | 8.2 s |

A file that was written and not synced before each cut was empty after it, 24 times of 24, and no replica found its
files damaged. These cuts test base files, assignments and etcd. They can't test the log's `fdatasync`, since direct
writes survive them anyway; the faulty disk of the local tests does that.

After such a cut every primary is on the same node, the first by name, until the controller spreads them out.

## The two modes

One program at a time, no side connections, one run of 6 s each: too short and too noisy to choose a default by.

| p50 / p99, ms | `disk` | `memory` |
|---|---|---|
| `dispatch`, 200 MB | 2.8 / 40 | 2.4 / 6.5 |
| Redis, 16 MB | 27 / 105 | 3.2 / 262 |

## The last check, with a whole record

Three virtual machines of 8 cores and a client of 4, with the same two loads and side connections, in `disk` mode; Redis always
had 200 MB. This time packets and commit traces were kept too, and `campaign --check` judged them on a fifth machine. Each server
struck itself, and only while both services were `protected`: by dropping packets, by SIGSTOP, or by SIGKILL with its packets
dropped (so no power was lost). Clocks differed by up to 9 ms, and an earlier release by less than that can't be seen.

| build | `dispatch` | faults | failovers (without cause) | answers checked | worst stall of each fault |
|---|---|---|---|---|---|
| b743cfc | 2 GB | its primary: 3 isolated, 2 killed, 3 paused 10 s | 9 (0) | 2,535,926 | 0.37-0.86 s, and one of **3.71 s** |
| b743cfc | 200 MB | 16 at random | 16 (4) | 3,480,402 | at most 1.52 s |
| adf86d2 | 2 GB | its primary: 2 isolated, 1 killed, 1 paused 10 s | 4 (0) | 1,536,083 | 0.54-0.86 s |
| adf86d2 | 200 MB | 3 at random | 1 (0) | 2,018,676 | at most 0.40 s |

**No reset, gap, repeated effect, forgotten answer, early release or zombie output.** The five isolations at 2 GB cost 0.86 s at most,
so the 4.28 s above did not come back. We had aimed at 100 random faults, and the first of these two breaches kept us from it.
Both are taken up in `lagging-backups.md`.

- **A backup stayed behind for good** (`re-protection`; 4 min 43 s, until the run ended). The primary goes at the pace of its faster
  backup. The slower one received about 6% fewer epochs a second than were made, fell out of the log, copied the difference from
  the other backup, and fell behind again, about once a minute. We think that its link was too slow: one short reading later gave 37 MB/s, and 40 to 105 for the others.
  Clients noticed nothing, but there were two current copies, and `status` gave the wrong reason ("a primary is being elected").
  **It happened again with adf86d2,** between the same two machines, for the last 3 minutes of the run at 200 MB. The 2 GB service
  went in and out of `degraded`, which cost that run its last faults.
- **A failover with a lagging backup took 3.71 s** (`stall`). The election was over in 0.2 s, but the loser was 460 epochs behind, and
  the winner's log didn't reach back so far. The difference was copied in 0.16 s. A copy ends by writing a whole checkpoint, though,
  and nothing is acknowledged until that is on disk: 1.8 s for 2 GB. Working off the backlog took 1.5 s more.

With no faults and no side connections, one program at a time with 200 MB, 13 s each, at adf86d2:

| | p50 | p99 |
|---|---|---|
| round trip of a datagram, client to server, six readings | 1.1-2.2 ms | 2.5-6.8 ms |
| `dispatch` | 5.4 ms | 14.2 ms |
| Redis | 4.8 ms | 9.9 ms |

With both programs and their bulk transfers on these links, p50 was 20-24 ms for `dispatch` and 12-15 ms for Redis.

## After the work on lagging backups

Three servers of 8 cores and a client of 4, in `disk` mode. Both programs ran at once, each at the reference load, with the same side connections
as above. The server with a primary struck itself, by SIGKILL with its packets dropped, by SIGSTOP for 10 s, or by dropping packets for 6 s, whenever
both services were `protected`. Every answer was checked, but no packets or traces were kept. The hosts stole about a quarter of one server's busy time.

| build | heap | program | its primary killed, paused, isolated | answers checked | longest stall of any connection after each: least, median, worst |
|---|---|---|---|---|---|
| cdb5fd1 or just before | 200 MB | `dispatch` | 4, 6, 3 | 994,208 | 0.38, 0.49, 0.81 s |
| | | Redis | 3, 7, 4 | 942,684 | 0.32, 0.39, 0.66 s |
| f18a55f | 2 GB | `dispatch` | 2, 4, 3 | 1,401,694 | 0.73, 0.90, 1.51 s |
| | | Redis | 3, 5, 4 | 1,369,107 | 0.56, 0.68, 1.41 s |
| f18a55f, with only opening connections beside the 64 | 2 GB | `dispatch` | 2, 0, 0 | 678,704 | 0.40, 0.69, 0.98 s |
| | | Redis | 3, 0, 3 | 673,641 | 0.32, 0.60, **2.18 s** |
| 509c352 | 1 GB | `dispatch` | 2, 2, 3 | 851,699 | 0.37, 0.45, 0.77 s |
| | | Redis | 3, 3, 3 | 810,838 | 0.34, 0.38, 0.71 s |

**No reset, no wrong answer, and no stall over 3 s.** The target of 500 ms at 2 GB is **missed** here, though one machine of the same kind meets it
(`failover-stall.md`). We don't know why one isolation took 2.18 s: its logs were overwritten. (Preloading 2 GB did report a gap in `dispatch`'s history.
We had started a second load on it too early, and the checker takes itself for the only client. The load in the table began afresh.)

**Latency,** one program at a time, with no side connections, 8 s a run. The least of one datagram's round trips to the client was 1.1-2.0 ms.

| ms | round trip of a datagram: p50 / p99 | `dispatch`: p50 / p99 | Redis: p50 / p99 |
|---|---|---|---|
| 509c352, 1 GB, three runs | 1.4-1.8 / 2.8-3.3 | 3.6-3.8 / 6.1-6.3 | 4.2-4.8 / 8.1-9.6 |
| f18a55f, 2 GB, four runs | 2.9 / 4.5 | 8.4-9.9 / 20-29 | 5.1-6.6 / 14-18 |
| the same, one backup paused, two runs | | 27 / 67, then 8.1 / 21 | 8.5 / 20, then 5.5 / 14 |
| the same, one backup 200 ms late, two runs | | 18 / 44-46 | 9.7-10 / 21-23 |

An answer takes two round trips, one to the gateway and one to a backup, so at 1 GB they are most of it. A paused or slow backup moved Redis's p99 by less
than half, but **doubled or trebled `dispatch`'s** in three runs of four. Our guess is a checkpoint on one of the two disks that every commit then needs.
At 1 GB with 509c352, one run with a late backup gave 5.3 / 11.9 for `dispatch` and 5.4 / 14.3 for Redis, which is also more than half as much again.

### Open: beside a backup that is 200 ms late and not current

One run, 509c352, 1 GB, with idle, opening and half-closed connections. All that one server sent was delayed by 200 ms, and `dispatch`'s primary was then killed.
Nothing was reset or answered wrongly, but it **stalled for 5.1 s, and for 5.7 s when the killed machine came back.** On one machine the same fault costs 1.9 s.

- The late backup never kept up with `dispatch`: the service was `degraded` from the load's first second. The backup copied three times, for 3 to 4 s each, since
  a copy's connection is new and gets no head start. Each time the log had left it behind again within 2 s. We guess that it was silent for a second, and so was owed
  only 16 MiB. The kill came during the third copy, and the successor had to wait for its end.
- The returning replica then copied *from the late backup*, on which every commit depended. The second stall lasted as long as that copy. When that backup's
  link is late, the copy should come from the primary.
- Redis's late backup was current, and Redis stalled for at most 0.43 s. Control then handed its primary to the late machine, for balance.

## The final code: f5b7eaa

Two clusters, each of four servers with 8 cores (so that a drain has somewhere to go), three of them with etcd and a control daemon, and a client with 6 cores
and its own gateway. A test build ran both programs at once, each at the reference load with the side connections above. `dispatch` was in `disk` mode,
and Redis, with 200 MB and no saves, in each mode by turns. `campaign --check` judged the histories, packets and traces of seven runs of 4 to 5 minutes.

Every 4 s, if both services were `protected`, a fault was drawn, and the machine with the drawn role struck itself, two times in three a primary's. That made 223:
20 kills, 14 more with an emptied disk, 22 pauses (7 of 10 s), 12 pauses of the gateway, 22 isolations, 34 partial and 20 one-way partitions, 17 of loss (1-30%),
26 of delay (5-600 ms), 19 of duplication and 17 drains. In the last run the servers lost power, and their unsynced writes: twelve times one, and then all four together.

| | `dispatch` of 200 MB | `dispatch` of 2 GB | power, 200 MB, both in `disk` mode |
|---|---|---|---|
| faults | 115 | 108 | 12, and 4 at once |
| answers, packets checked | 7.5 M, 13.0 M | 8.2 M, 17.0 M | 2.8 M, 5.2 M |
| failovers (without a cause) | 53 (0) | 58 (1) | 15 (0) |
| stalls while servable: 0.1-0.5 s, to 1, to 2, to 3, more | 2,846, 42, 28, 0, 0 | 756, 29, 24, 0, 0 | 997, 8, 7, 1, 0 |
| longest stall: while servable, in all | 1.94 s, 2.35 s | 1.61 s, 1.99 s | 2.31 s, **8.87 s** |

**No reset, gap, repeated effect, forgotten answer, early release or zombie output, no stall over 3 s while servable, and every service ended `protected`.**

- **The only stalls over 3 s came when all four lost power,** for 4.5 to 4.9 s each: 7.8 s for Redis and 8.9 s for `dispatch`. That had its primary 1.6 s after its last machine
  was back, and its last connection went on 2.3 s later. So it passes counted from when two copies had votes, and **took 3.9 s counted from the machines' return.**
- The failover without a cause came after the load, as `rm` removed a primary just before its backups.
- After a fault on its primary, the longest stall of `dispatch` had a median of 0.41-0.56 s in each of the six runs, at either size. The slowest single fault is a primary that can send but not
  receive: 1.5-1.8 s, in a trial of 21 such faults at 82d9d06.
- With the bulk transfers on these links, p50 was 18-36 ms for `dispatch` and 9-21 ms for Redis, and stalls of 0.1 s came without any fault.

**What this doesn't show.** Clocks differed by up to 1.5-4.9 ms, about the time of a commit, so only a grossly early release could be seen. Waiting for `protected` kept
most faults from overlapping. No fault was like the open breach above, which needs a backup that stays late.

**Two mistakes of the harness,** found in the first trial and mended before these runs. The servers' clocks were 70 ms ahead until after the services had started, which looked like
early releases. And the last `status` was taken during a move for balance; it now waits up to 60 s for moves to end, as the campaign does.

**At 4dd1bcb,** one change later, a release build had one more such run at 2 GB: 26 faults, 4 of them drains, 13 failovers and 2.7 M answers. Every promise was kept, and the longest stall was 1.69 s.
