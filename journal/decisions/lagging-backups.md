# Backups that lag, and links that crawl
Area: Failover

- **Problem.** A primary goes at its faster backup's pace, which hides the slower one until the primary dies.
- **Choice.** Save a copy as an increment, get a late link going again, and have replicas write checkpoints in turn.
- **Result.** A crash beside a backup that is 200 ms away stalls for 2 s, where it had been 19-23 s.

The primary goes at the pace of its faster backup. That hides the slower one until the primary dies, and then the service needs it.
Each of these had broken the 3 s promise, or left a service with two copies.

## A copy is saved as an increment

A backup that the log no longer reached copied what had changed in 0.16 s, and then wrote a checkpoint of 2 GB before it could
acknowledge anything: a stall of 3.71 s. Now the same export of what changed goes into its disk log, after the entries that it shares
with the new image, and recovery replays both. If over half of the pages changed, a checkpoint is still written.
An increment to the last *checkpoint* would have needed no replay, but holds all that changed in minutes.
Backups also keep as much log as the primary does, and not 16 MiB, so that a successor seldom has to order a copy at all.
Tests: `lagging::a_backup_that_must_copy_saves_only_what_it_missed`, the store's power cuts, and the simulator, which checks each basis.

## A backup that turns 200 ms away

`bench failover --fault kill-beside-slow-backup`, 200 MB, on an AMD virtual machine with 8 cores. The worst of three runs:

| | Redis | `dispatch` |
|---|---|---|
| before | 19.1 s | 23.0 s |
| a late link goes back to slow start | 5.4 s | 6.6 s |
| the next three fixes | 3.1 s | 4.4 s |
| a head start of 6 MiB by datagram (four runs) | 1.7 s | 4.5 s |
| a longer one, and a receive window that can grow (three runs, and four) | 1.7 s | 2.0 s |

1. **BBR believes its shortest round trip for 10 s,** and keeps a window to suit. CUBIC had been tried, and gave 8-10 s. Now a link that
   takes over 100 ms to have a byte acknowledged switches to Reno with no threshold, and so doubles its window in each round trip. It
   switches back 5 s after it was last late, since Reno keeps a queue. The slow backup now stays current under the old primary.
2. **Elections never ended** in some runs: 19 terms in 12 s. A voter stood aside for a better candidate for only 80 ms, and not at all after
   three tries, so both stood and the vote split, every time. It now stands aside once, for 700 ms. Test: `backups_that_are_far_apart_do_not_split_the_vote`.
3. **Megabytes flowed from the slow backup to the new primary.** With commits of 200 ms a gateway is always asking, and a relayed answer
   could take its traffic from the direct way, with a replay each time. It no longer can while direct answers come.
4. **Back-pressure allowed 1 MiB in flight,** which is 5 MB/s at 200 ms. The window now allows for a late link's measured round trip,
   and for what a small epoch takes to commit on a slow disk.
5. **The link between two backups is idle,** so TCP starts with 14 kB, and takes eight round trips to carry the backlog of a failover. Fewer
   bytes would gain one round trip for each halving, and Linux has no socket option for the first window. So on a link that has turned late, and loses
   nothing, epochs also go by datagram for three seconds, with no resending. The price is traffic that only the feed's window holds back.
6. **Setting a socket's receive buffer freezes Linux's limit on its window.** One run in four stayed at 457 kB, so the limit is now set too.
7. **The head start was first a number of bytes,** 6 and then 32 MiB, and only for an idle link. The test, whose side connections make
   25 MB/s, failed 1 run in 3: the bytes ran out, and new epochs then waited behind megabytes on the link that had long arrived by datagram.
   We first blamed the election, and then back-pressure. Now it lasts a time, and the link is given only enough to open its window:
   five runs of five passed, and the three that we read stalled for at most 2.0 s.

Fixes 2 to 4 were measured only together. Without the `tcp_bbr` module, the first can't clear a threshold that earlier loss has lowered.

## A connection that has backed off

An election took 7.3 s because the backups' connection still crawled ten seconds after packet loss had ended. Votes and beats now go both on
the link and by datagram, straight between the replica processes, and the second to arrive is dropped. A second TCP connection would have had
the same backoff. Acknowledgements take both ways only while the link is late. A link with nothing acknowledged for 700 ms is reset and dialled again.
Test: `lagging::a_connection_between_the_backups_that_carries_nothing_delays_no_failover`.

## A backup that is a little too slow, for good

One received 6% fewer epochs than were made, fell out of the log, copied, and fell behind again, so control never gave up on it.
Merging epochs for that backup alone would need a second stream of differences, and copies already are that. Pausing the program until
it caught up would let a sick disk stop a service. So the primary spaces epochs out, for both backups, from 1 ms up to 64: changes merge, a
program that fills its epochs waits, and the cost to clients is bounded. It doesn't for a backup that has stopped or is gaining,
and gives up for a minute if 64 ms doesn't help, in which control replaces the backup.
The first rule, which shortened the spacing by a quarter whenever the backup was within half a second, swung to lags of 1.1 s in a model;
shortening by an eighth, and only while the lag doesn't grow, held it to 0.3 s. Tests: `epochs_are_spaced_out_*` in `replica`.

**It did not save a backup behind a link of 36 Mbit/s** that two services shared, each with 2 GB at the reference load. The link's queue grew
until heartbeats were missed, the backup fell out of the log, and its copies were slower than the changes. Clients saw a p99 of 64 and 23 ms,
and both services stayed `degraded` until the cap was lifted. The cure for that is another machine, but control never gave up on a replica that
was copying. So after four copies in vain a replica is no longer reported as copying.

## Drains and checkpoints

A handover waited 200 ms for a successor to store the last epoch, and tried again for ever. A primary that must leave now goes on to 400 and 800 ms.

All three logs grow alike, so all three replicas wrote their checkpoints at once, and every commit waited for a busy disk. Each now tells its peers when it
writes one, and they wait, unless their own log has grown by half again. Different thresholds would have drifted back into step.
