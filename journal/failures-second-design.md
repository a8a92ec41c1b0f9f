# What an independent check of the second design found

- **Problem.** The sandbox, the links, the budget and the jail all changed at once, and the promises had been checked only before that.
- **Choice.** Have someone who wrote none of it run campaigns on virtual machines, and a checker of their own across five separate nodes.
- **Result.** About 3,860 faults gave no reset, gap, duplicate effect or forgotten answer. The 3 s stall was broken in several ways, of which most are mended.

| Build | Rounds | Faults | Rounds by worst stall: under 1, 2, 3 s, and over |
|---|---|---|---|
| f8ec32b | 216 | 2,826 | 30, 139, 18, 29 |
| 4a21665 | 77 | 923 | 24, 35, 5, 13 |

About 115 more faults were on separate nodes. Later commits have not been checked in this way.

## Mended

- **Cold pages** held requests for up to 11 s after any failover of a saving Redis. See [live pages](live-pages.md).
- **A slow disk on the primary** paused a program that wrote files, for as long as it was slow. Only a failed disk caused a handover.
  Now a second of waiting does, for a stall of 2.5 s. Test: `files::a_primary_whose_slow_disk_*`.
- **A replica that met a disk error at its start** was restarted after waits of up to 10 s, while the others needed it. The longest is now 1 s. Test: `restarts::*_however_often_it_has_died`.

The cluster tests found two more. With every control daemon paused, a drain's target couldn't get the service's spec; it now also asks the service's
other nodes, and checks the digest (`drains::once_handed_over::*`). And a copied increment was flushed every 4 MB, though it counts only when whole
(`lagging::a_backup_that_must_copy_*`).

## Mended later

| Found | Cause | Mend | Test |
|---|---|---|---|
| Live nodes were suspected, and a gateway that returned deposed a primary (seeds 1114 and 1517) | [A gateway's start held a core](needless-failovers.md) | no queueing discipline | `gateways::*_queueing_discipline` |
| A primary went deaf while a backup copied from it: 6.3 s | Nothing suspected a node that was heard | [echoes](echoes.md) | `lagging::*_goes_deaf_*` |
| Clocks could drift apart by only 0.1% | Delays were timed between two clocks | [echoes](echoes.md) | the simulator |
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

At c286135, by someone who wrote none of it: 303 rounds with 5,924 faults and 2,880 failovers, two of them without cause, and 30 faults on separate machines, whose longest stall was 2.3 s.
No wrong answer, lost update, early release or zombie output. Rounds by worst stall: 44 under 1 s, 192 under 2, 26 under 3, 34 under 10, and 7 longer.

| Found | Cause | Mend |
|---|---|---|
| Lost writes, where huge pages are given unasked | one logged fault brought 512 pages | host processes refuse huge pages; tested |
| A `connect` that hung after an abandoned handshake | its reset came through another gateway | it is believed until the handshake is complete; tested |
| Connections closed and reset, in 8 rounds | a failover to a machine whose clock was an hour ahead ended the program's own timeouts | at most 30 s pass on the monotonic clock; tested in `clock.rs`, and three of those seeds now pass |
| 47 stalls over 3 s | 12 power cuts, 11 floods of a forking server, 6 ends held by a saving child, 2 herds of Python threads, 2 backlogs, 1 relaying gateway, 13 not diagnosed | open |
| No pointer to `recover` with one member gone and two empty | it waits to hear from all three | two are enough; tested in `health.rs` |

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
