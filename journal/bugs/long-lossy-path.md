# A little loss on a long path stalls a busy service
Area: Replication

- **Showed.** With 100 ms between nodes and 2% loss, the reference load got a sixth of its answers, and waited 15 s.
- **Cause.** Every loss shrank a link's window, which grows only after four round trips with none. So it stayed at 128 KiB for each round trip.
- **Open.** A loss now shrinks the window only if a queue shows in the round trip, or if a tenth of the last 1 to 2 MB was lost (`wire/src/quic/congestion.rs`). That case now waits 1.7 s at most, and 40 ms with 1% loss 0.7 s.
  At the edge of the promise, 200 ms and 5%, there was a second cause. Commits take 0.4 to 1 s there, since nearly every epoch waits for a packet that was lost. The [budget](../decisions/budget.md) took that for a queue, and shrank its window.
  It now allows two more round trips on a link that loses packets. In three runs of 20 s the reference load then got 85 to 95% of its answers, where it had got a sixth, and no connection was silent for over 2.3 s.
  But requests still waited up to 6, 14 and 16 s. The window is no longer full. What waits lies unsent in the busiest clients, whose own congestion windows (BBR) mostly stay at 11 to 62 segments after their round trip has grown 400 times.
  A third cause came and went: a gateway took the slow grants for a broken way, and sent clients' packets round by a backup, over the lossy path. A primary now answers a repeated ask at once, with no grant.
  In one of two runs before that, 7% of the gateway's datagrams went round, and in seven runs since, none. The longest waits did not change: 4 to 13 s, also when the path was long from the start, and 5 to 6 s for clients with CUBIC.
  The round trip alone doesn't explain them. A native server whose answers were suddenly delayed by an even 0.7 s kept the same clients waiting for 2.1 s at most.
  Ours come in bursts, with pauses of 1 to 3 s, and after those the busiest client's window stays too small.
- **Test.** `shortages::a_service_goes_on_with_200_ms_between_its_nodes_and_one_packet_in_twenty_lost`, which may fail. The mended part: `a_long_path_that_loses_a_little_still_carries_much`, in `wire`, and the budget's `the_wait_for_lost_packets_is_not_taken_for_a_queue`.
  In `replica`, `a_gateway_that_asks_again_is_shown_that_the_way_works_before_any_majority`.
- **Cost.** On a full link with a short queue, a replica now backs off only at 10% loss. That was not measured. On a path that is long, lossy and thin, output may be held 0.8 s longer. A repeated ask costs one more datagram.
- **Tried in vain.** Judging a queue by QUIC's shortest round trip. That is never forgotten, so a path that had become longer looked queued for good.
- **The first doubling was taken out.** Datagrams went twice on a link of 80 ms or more that lost one in 200, until it showed a queue. The test's wait fell from 4.1-5.8 s to 1.3-2.1 s, though over 30 s clients with BBR still waited up to 16 s.
  An independent check then gave it a link of 90 ms, 1% loss and 12 Mbit/s with a deep queue, which had room for one copy. Waits rose from 0.7 and 2.7 s to 5.5 and 12.3 s, with failovers. A queue that grows slowly never shows against the recent shortest round trip.
- **Datagrams go twice again, as a trial** (`wire/src/quic/doubling.rs`). It ends, for 30 s, once every round trip for 200 ms has been 50 ms over the shortest since it began, or once the path loses a tenth.
  Tests, in `wire`: `frames_on_a_long_and_lossy_path_*`, `nothing_is_sent_twice_*` and `a_long_and_lossy_path_with_room_for_one_copy_*`.
  A long and lossy path carries twice the bytes, which the machine's turns on its link don't count. A thin one gets a queue of up to 0.4 s from each trial.

| Longest wait on four cores of a busy machine, s | sent once | with trials |
|---|---|---|
| 200 ms, 5%: the test's 8 s, at full size | 4.1-5.8 | 1.4, 1.7, 1.7, 2.2 |
| the same for 20 s, with 200 MB and clients with BBR | 7.9 | 2.0, 3.6, 3.7 |
| 8 Mbit/s of epochs, 90 ms, 1%, a queue of 1.5 s: 12 Mbit/s | 0.7 | 0.6 |
| the same, 10 Mbit/s | 1.4 | 0.9 |
| the same, 9 Mbit/s | 4.4 | 2.0 |
| 200 ms, 5%, 12 Mbit/s | 5.3, and a failover | 1.7 |

**What is left.** In the two slow runs of 20 s, waits grew for 12 s from when the path became long, and were gone 4 s later. That fits BBR, which goes by the shortest round trip of the last 10 s, as it does [beside a slow disk](slow-disk-window.md).
