# What an independent check of the second design found
Area: Replication

- **Problem.** The sandbox, the links, the budget and the jail all changed at once, and the promises had been checked only before that.
- **Choice.** Have a model that wrote none of it run campaigns on virtual machines, and a checker of their own across five separate nodes.
- **Result.** About 3,860 faults gave no reset, gap, duplicate effect or forgotten answer. The 3 s stall was broken in several ways, of which most are mended. [The third check](#the-third-check) lost answers to a rolled-back disk.

| Build | Rounds | Faults | Rounds by worst stall: under 1, 2, 3 s, and over |
|---|---|---|---|
| f8ec32b | 216 | 2,826 | 30, 139, 18, 29 |
| 4a21665 | 77 | 923 | 24, 35, 5, 13 |

About 115 more faults were on separate nodes. Later commits have not been checked in this way.

## Mended

- **Cold pages** held requests for up to 11 s after any failover of a saving Redis. See [live pages](../decisions/live-pages.md).
- **A slow disk on the primary** paused a program that wrote files, for as long as it was slow. Only a failed disk caused a handover.
  Now a second of waiting does, for a stall of 2.5 s. Test: `files::a_primary_whose_slow_disk_*`.
- **A replica that met a disk error at its start** was restarted after waits of up to 10 s, while the others needed it. The longest is now 1 s. Test: `restarts::*_however_often_it_has_died`.

The cluster tests found two more. With every control daemon paused, a drain's target couldn't get the service's spec; it now also asks the service's
other nodes, and checks the digest (`drains::once_handed_over::*`). And a copied increment was flushed every 4 MB, though it counts only when whole
(`lagging::a_backup_that_must_copy_*`).

## Mended later

| Found | Cause | Mend | Test |
|---|---|---|---|
| Live nodes were suspected, and a gateway that returned deposed a primary (seeds 1114 and 1517) | [A gateway's start held a core](../decisions/needless-failovers.md) | no queueing discipline | `gateways::*_queueing_discipline` |
| A primary went deaf while a backup copied from it: 6.3 s | Nothing suspected a node that was heard | [echoes](../decisions/echoes.md) | `lagging::*_goes_deaf_*` |
| Clocks could drift apart by only 0.1% | Delays were timed between two clocks | [echoes](../decisions/echoes.md) | the simulator |
| A handover chose a machine that was 200 ms late, which was then deposed: 3.4 s | Any current backup would do | One that is slower than the other goes last, and gets no handover for balance | `a_primary_does_not_hand_over_to_*` |
| A replica restarted when it was placed on a node that had not yet removed it (seed 1305) | It ended itself, for no need: a dismissal changes none of its state | It goes on | `drains::*_wanted_again_*` |
| `status` didn't point to `recover` when every copy was lost (seed 1704) | Each replica only knew that it had no group | Control adds that up | `disks::recover_goes_on_*` |
| A peer's spec was refused after `--cpu-features` | Nodes hold the features that were granted, and the digest has those that were asked for | The service's record keeps those too | `a_peer_is_believed_only_if_*` |
| A primary queued up to 256 MB for a dead backup, which worked through it all on its return | Entries that left the log no longer counted against the window | They shut it | `a_dead_backup_is_sent_no_more_*` |

The last was found by a test that waited for a copy that never began.

**A release build faulted for ever** on the first touch of a new page that lay beside pages which only the image had. The supervisor filled that hole by reading a byte of it,
and the optimizer dropped the read, which tests' builds keep. `bench scale` showed it twice in two runs with 192 services: one service took a whole core, and never answered again.
The read is now volatile.

**A backup that must copy** (`lagging::a_backup_that_must_copy_*`) now has its new primary about 1 s after the kill, where it took 1.7 to 2.3 s: with its window shut, it finds the old primary's order to copy
as soon as it wakes. The stall stayed at 2.2 to 3.0 s, because the budget then held the program back behind the backup's slow disk. Two causes showed. A burst of the service's own counted
as a contended link for a second, and so the link was blamed for the disk; it now counts for 50 ms (no test). And a new primary has no unloaded commit to learn the disk's time from, so its first one now stands in, up to 50 ms.
With both, the stalls were 2.7, 1.0, 1.8 and 2.5 s, on a host that had also grown quieter. With only a version of the second they were 2.6, 3.2 and 2.7 s, and with only the first 1.2 to 3.1 s (six runs).

## The second check

At c286135, by a model that wrote none of it: 303 rounds with 5,924 faults and 2,880 failovers, two of them without cause, and 30 faults on separate machines, whose longest stall was 2.3 s.
No wrong answer, lost update, early release or zombie output. Rounds by worst stall: 44 under 1 s, 192 under 2, 26 under 3, 34 under 10, and 7 longer.

| Found | Cause | Mend |
|---|---|---|
| Lost writes, where huge pages are given unasked | one logged fault brought 512 pages | host processes refuse huge pages; tested |
| A `connect` that hung after an abandoned handshake | its reset came through another gateway | it is believed until the handshake is complete; tested |
| Connections closed and reset, in 8 rounds | a failover to a machine whose clock was an hour ahead ended the program's own timeouts | at most 30 s pass on the monotonic clock; tested in `clock.rs`, and three of those seeds now pass |
| 47 stalls over 3 s | 12 power cuts, 11 floods of a forking server, 6 ends held by a saving child, 2 herds of Python threads, 2 backlogs, 1 relaying gateway, 13 not diagnosed | open |
| No pointer to `recover` with one member gone and two empty | it waits to hear from all three | two are enough; tested in `health.rs` |

## The third check

By a model that wrote none of it, on release builds, with fresh seeds and one round at a time on each machine of 8 cores (AMD EPYC). No round was repeated.
*Full size* is two or three services of 200 MB, each at the bursty 4,000 requests a second. Later commits have not been checked in this way.

| | 4577ca9 | dbd6775 |
|---|---|---|
| faults on one machine, rounds | 7,899 in 324 | 3,955 in 162 |
| of those, at full size | 1,251 in 61 | 719 in 35 |
| answers, packets checked | 110 M, 204 M | 54 M, 108 M |
| failovers (without a cause) | 4,099 (10) | 2,025 (8) |
| stalls while servable: 0.1-0.5 s, to 1, to 2, to 3, more | 11,747, 1,378, 1,825, 57, **59** | 4,713, 611, 909, 15, **32** |
| rounds by worst stall: under 1, 2, 3, 10 s, and over | 15, 238, 31, **25, 15** | 6, 120, 10, **19, 7** |
| rounds with a stall over 3 s: default settings, full size | 7 of 228, **26 of 61** | 5 of 110, **17 of 35** |
| faults on five separate machines, at full size; stalls over 3 s | 296; 3 | 80; 0 |
| simulator seeds, from 50,000,000; failed | | 1,005,000; **3** |

**Answers were lost three times, each time with a rolled-back disk.** None is mended. There was no early release, zombie output, panic or difference between copies.

- **Campaign, seed 9337016.** The primary came back with an old disk, and the faster backup with an empty one. Only they had the last five epochs, so the third copy rallied them and
  went on without: a forked history, a reset, and a connection that never went on. That is a stated limit, but the third copy needed no fault to lag. A spared backup is up to 40 ms behind.
- **Simulator, seeds 50068137 and 50237470: one rolled-back disk was enough.** A drain changed the members and deleted a replica, while one backup lagged. The primary's disk was rolled back to before
  that change, and a later drain put an empty replica on the node that had left. Those three rallied as the *old* group, and the node with the last epochs was not asked.
  A rally might also wait for every node that control names; that is untried.

The third seed, 50133611, is a stall of over 3 s after a storm that ended with a dead gateway. It was not diagnosed.

| Stalls over 3 s | Seconds | Cause, from the records and not from experiments |
|---|---|---|
| 30 | 3.0-26.2 | Redis's FIN on one connection came late, as when its saving child holds the socket. It needs no fault. |
| 18 | 3.2-18.8 | More silences of Redis with 200 MB, most of them while requests were answered. Their captures were not kept. |
| 20 | 3.3-11.6 | Most of a service's machines had lost power. Loading took up to 3 s, and then came the backlog. All but one had 200 MB. |
| 10 | 3.2-13.5 | A flood of connections to the forking server. Most ended with a late FIN. |
| 4 | 3.1-4.5 | Redis at full size answered almost nothing for 1.5 to 2 s after its new primary was in place (9119001, 9119006). Why is not known. |
| 3 | 3.3-4.1 | At full size, with one copy out and another's disk 400 ms slow, a service carried less than its load (9118060). |
| 7 | 3.0-6.6, and 48 | One each: jitter of 30 ms at full size (9317025), 1,000 Python threads ending (9327023), an overload of Node.js (9130040), a new primary that stayed overloaded on 4 cores, two not diagnosed (9320012, 9322009), and the forked history. |

The checker reports three stalls at most for a service in a round, so two are not in this table.
Of the 18 failovers without a cause, 14 came 2 to 3.5 s after a power cut of three machines, when the checker has forgotten it. In the other four a primary stood again, within seconds of other faults.

Four more records failed, and we don't hold that against the system. In three (9138027, 9332007, and one on separate machines), a service in `memory` mode rightly held, and the checker took
a client's own `connect` timeout, two minutes later, for a reset. In the last, the harness killed a daemon just before its replica, which logged that.
Once, `run` was refused for lack of nodes just after `nodes` had shown all four up.

## Open

- With Redis saving 200 MB, one connection is silent for 3.5 to 10.7 s in a third of the rounds, while requests are answered.
  It looks like the child that holds a closed connection open. That is not confirmed.
- After a long outage, loading the image and serving the backlog took 3.4 to 6.6 s. [Measured again](two-stalls.md).
- With one backup paused and the other's syncs 120 ms slow, the budget held `dispatch` below 4,000 requests a second after it had written a large file.
  Single connections then waited 2.6 s and more with no failover, and 3.5 and 4.7 s across one. The test of a deaf primary lost its slow disk when it failed so, which made it easier and mended nothing.
  That setup is back as a test of its own, which fails with waits of 3.9 to 6.5 s, and is ignored until this is mended. The budget's window is the first suspect.
  It was, and [is mended](restart-and-copy-stalls.md).
- `campaign --seed 2 --faults 20 --only gateway` fails `stall`, after seconds with no gateway at all. In one case (3.16 s, twice in two runs) the client's resend went to the dead gateway, a millisecond
  before the router knew better. In the other (6 s, once) a Linux client sent new data for 5 s, had it all acknowledged by SACK, and did not resend the hole before it. Why is not known.
