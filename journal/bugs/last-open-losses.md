# The last open losses
Area: TCP and gateways

**In short.** Three misorders, three lost last requests, two damaged blocks, and two clocks that jump.

Earlier checks had left [three misorders](queues-of-one-gateway.md) that were found by reading, [three losses of a last request](lost-last-requests.md), one of [a log's last batch](../runs/checks-of-0.4-disks.md), and one of [the archive](../runs/check-archive.md).

## Requests that pass deferred ones

- **Cause.** A gateway that is short of CPU kept back only the segments of connections that it had answered, and gave them their places when it passed them on. So a newer request of another connection got an earlier place in the same queue.
  Two more ways did the same: a datagram in a ring, and a call by another service of that thread, which was booked to the device's queue.
- **Fix.** While anything of a queue is kept back, all of it is, but for a bare SYN. Services' calls are a queue of their own.
- **Not chosen.** To give each segment its place as it is read. The order would be safe, but each last request that was passed would be lost.
- **Test.** `no_request_passes_one_that_is_kept_back_*`, in `gateway`.

## A gateway with no round trip

- **Cause.** A gateway's quickest message is taken for its path. Its first ones may all have been held up, so they were doubted for 50 ms, or for 1 s without a round trip. After either time the doubt ended, with no evidence.
  The test showed that a first round trip is no evidence either, since it may have lain in the same relay.
- **Fix.** Both times have gone. A first copy counts as older by as much as the shortest round trip exceeds the path that the last primary knew, until a round trip has begun after the gateway's first message.
  If that is over 50 ms, the primary asks that gateway for one, with a request for a replay that reaches back no time, and input waits for the answer. Gateways of 0.3 answer that too. It saves the last requests that the doubt used to cost.
- **Cost.** One round trip of all input, once for each run of a gateway. A plain failover has none, since the replay's own round trip is as short as the known path.
- **Tests.** `a_gateways_first_messages_vouch_*` and `a_new_gateways_first_request_*`, in `ingress`. Five older tests there now wait for that question's end, and the far gateway of their bench makes a second round trip. Their verdicts are the same.

## A gateway of 0.3

Its code shows more than the 50 ms that were known. It reports a doubt only for its own thread's standstills of 0.1 s, and not when it is merely behind. So what it has kept may have come 50 ms before its date, or as late as its message.

| Where | Now |
|---|---|
| Against all input before a replay, and outside of one | It is judged as 50 ms older, and moves the horizon to when its message was made. That covers its unordered queues too. |
| Within one replay | Its dates are taken as told. |

The second can't be mended. Three requests with one date, each with its reset, are a crowd's last requests if the gateway was prompt. If it was behind, the third may have been given up for the first. The messages are the same, and nobody can be asked.
To drop them would lose nearly all last requests in each failover beside a healthy gateway of 0.3, which that release carried out. `within_one_replay_the_dates_of_release_0_3_*` pins that choice. The fault model has it, and the upgrade's steps put the gateways first, which avoids it.

The translation of protocol 6 marks such a packet with the highest rank, so no message grows. Tests: `a_repeat_from_release_0_3_*` and `what_release_0_3_has_kept_*`.

## A gateway that answers late, or whose path has just grown

We took these for two bugs, and looked for the second in the dates. But both showed in the wait, and one change ended both. The wait for a replay was 50 ms beyond the round trip that the last primary had seen, and an idle gateway shows none.

A late gateway looks like a dead one until it answers. So whatever lateness is survived is also the stall beside a dead one, and the question is whom to wait for.

| Option | |
|---|---|
| Every gateway, for 0.5 s | It would delete a constant. But where each machine has a gateway, every crash kills one, and would take that long |
| Those that nodes have lately heard | A gateway that dies with the primary has been heard too |
| **Those that carry the service's connections, for the length of a lease** | A busy one that dies holds all output about that long already, and its own clients wait for their routes |

The carriers are saved in a record that changes only when they do. One that the primary has given up, or that has let a replay's wait run out, is struck off until it is back.

- **Cost.** None while all gateways answer. Beside a carrier that has died idle, one failover or drain takes 0.3 s.
- **It hid the fence from a test.** The wait outlasts most leases, so the simulator found a primary that ignores them in only 1 of 1,600 seeds, and `a_primary_that_ignores_old_leases_is_caught` failed. That deliberate bug now lifts both waits, and the test is unchanged.
  `a_holder_with_a_long_lease_is_waited_out` shows the fence by itself.
- **Tests.** `a_gateway_that_carries_a_connection_*`, `a_last_request_is_not_lost_because_its_gateways_path_*` and `a_gateway_that_has_been_given_up_*`, in `ingress`.

## A gateway that relays through the drained node

- **Cause.** A far gateway's questions to all nodes were still under way when the successor announced itself. An answer to one came through the drained node, and passed for a sign that the direct way had failed.
- **Fix.** No time is needed. A backup's answer counts against the direct way only if its question was put after that way was known, and a term's first direct message wins over a relay in either order.
- **Cost.** If the direct way works only towards the gateway, it takes one more question to find that out.
- **Test.** `a_new_terms_direct_way_is_kept_*`, in `gateway`. Seed 72000146 of `old-bytes` failed just before these changes, and passes with them, though it then plays another run.

## Two damaged blocks

| Guard of a batch of n blocks | Blocks more | Fatal pairs | Of neighbours |
|---|---|---|---|
| A double, as in 0.3 | n | n² | 1 |
| One parity | 1 | n(n + 1)/2 | n |
| Two interleaved parities | 2 | about n²/4 | 0 |
| **A sum and a weighted sum,** as in RAID 6 | 2 | 0 | 0 |

Neither block has a header, so recovery must still find a batch whose first block is one of the two. Five bytes of any header are zero. What the two sums leave in those bytes names the other damaged block, so each place costs one look and not 64.

A run of three blocks within one copy is still mended only by a double. No guard in the same flush covers all damage, since a torn write leaves the same blocks. So the rest is told: if the first block is left, the node logs a warning, and `recover` prints one before it takes `--trust-disks`.
It doesn't refuse, or an honest torn write would force `--accept-loss`.

- **Cost.** 4 kB more for each flush, which an earlier estimate put at 3 MB/s on top of 32 for a full machine. It was not measured.
- **Tests.** `parity::any_two_blocks_*` tries every pair, with three kinds of damage. `a_last_batch_that_is_beyond_mending_*`. The two warnings were seen once on real daemons, with three of 21 blocks damaged on two disks, and have no cluster test.
  Two older tests tore a write by too little, since it is now mended, and tear more.

## Two clocks that jump

- **Deletion.** A removed service now stays until the archive has also run for its `--archive`. The count is in the name of its end's mark, so it outlasts restarts, which was the objection to this rule.
- **Dates.** If both clocks jump while the uptime doesn't, they may be wrong, or have been set right, or the machine may have been paused. To follow misdates points in the first case, and to count on does in the others. To take no points risks the data itself.
  So points go on with the greatest lag, which stands for no time, until the clocks are back or the operator restarts the archive.
- **Left.** An archive that starts under two equally wrong clocks looks like one that was off for that long. It deletes nothing by that.
- **Tests.** `no_jump_is_followed_*` and `an_ended_service_stays_until_the_archive_has_run_*`, in `archive`.

## Fresh seeds

With these changes, 3,200 fresh seeds of `old-bytes`, 2,000 of the usual mix and 300 of each other mix all passed, with 94,000 last requests. The simulator has no gateway of 0.3 and no deferral, so those rest on the unit tests and on `old_bytes::mixed_releases`.

Of the next 7,000 of `old-bytes`, three failed. Each also fails without any of these changes. With these three mended, 5,000 more passed.

| Seed | Cause | Now |
|---|---|---|
| 82001009 | A gateway froze just after a drain. When it woke, a message that the drained node had relayed lay first in its queue. The direct way seemed to have been silent for 0.7 s, so the whole backlog went to a replica that had been deleted | That silence counts up to when the relayed message can have come. Test: `a_gateways_own_standstill_*`, in `gateway` |
| 83003628 | After a hold of 3.7 s, a frozen gateway's request was sorted ahead of a healthy one's last request, which it could precede by 93 ms. The verdict then added 3.5 ms for drift, and took that for stale. Counting the drift did not mend the seed: two copies of the first request were dated 1 ms apart, and the earlier pulled the other along | The sorting allows for both. Test: `a_last_request_goes_ahead_of_a_frozen_*`, in `ingress`, for the drift |
| 82001481 | A false alarm. The request had gone in, but no client had yet seen a later epoch, since the gateway was far and the program never slept | The check waits up to 3 s for that before it fails. A request that is lost never passes it |
