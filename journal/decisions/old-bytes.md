# One rule for a client's old bytes
Area: Failover

**In short.** Let them age except in a hold, ask the client about stale ones, and put the replay first.

Two bugs were opposite mistakes. A gateway [brought requests that their clients had long given up](../bugs/abandoned-request-comes-late.md), and a failover [lost what clients had sent before a reset](../bugs/request-before-a-reset.md).
Their first fixes guessed what the client meant: from 50 ms between bytes and reset, 2.5 s of waiting, 5 s of keeping, and gaps of 1 s in other traffic. Each guess left a known issue, and an idle service looked like one that held.

[The rule](../../docs/internals/delivery.md#a-clients-old-bytes) asks the client, and asks the replica whether it has held.

## What was chosen, and what was not

Only the chosen ways were built. The others fell to the counterexample beside them.

| Question | Chosen | Not chosen |
|---|---|---|
| Who knows of a hold? | Every replica notes when it knew of no primary, stood still or had not started. A new primary keeps what of that lies after the last epoch (`replica-process/src/holds.rs`). | The gateway: it can't tell a hold from its own broken link. All time since the last epoch: a newer write 1 s after the old one, a minute of peace and a drain would then bring the old one in. |
| For how long does a hold excuse? | Until newer input goes in. So nothing is saved. | For good: a gateway that wakes 2 s after a minute's hold would undo what was confirmed in those 2 s. |
| What waits for the replay? | All input, which is then sorted by its arrival at the gateways (`intake.rs`). | SYNs alone: a client with a pool writes its newer value on a connection that it already has. |
| Who keeps stale bytes? | TCP (`tcp/src/connection/stale.rs`), so the answer to a probe may take any gateway. | The gateway, as before: 8,000 clients had waited 14 s for its timer. |
| What shows that the client is there? | A segment that is prompt, or that came after the doubt began. | Any that is not stale: a frozen gateway's queue also has the repeats that the client sent before it gave up. |
| When does a gateway drop bytes before a reset? | At the primary's receipt for an epoch that was cut a second later (`receipts.rs`). | A second after any lease, as before: a primary grants leases while its sandbox stands still, and while a handover waits for a slow disk. |

## Wrong guesses

- That a packet waits only in its gateway. A former primary that wakes passes on all that lay in its socket, and each message says that it has hardly waited.
  The existing bound on a packet's age could not serve, since it is infinite for the first packets of a term. The primary now also has a lower bound, from its quickest recent message (`delivery/src/age.rs`).
- That every hold shows in `status`. A primary whose sandbox stands still is `protected` for 10 s. So a gateway marks what a primary has had in time, and if no epoch followed, that primary was stuck.
- That one grant would mark them all. A reset that crossed the grant kept the requests behind it unmarked, and one run in six lost 2 of 24. A reset is now filed under the time of its bytes.
- That a message had room for that mark. The largest was one byte too long for the tunnel, so the mark shares a number with the wait.

## Results

On four cores of a crowded machine, 7ba0775's release build beside an optimized debug build. Each is one run.

| | 7ba0775 | Now |
|---|---|---|
| Of 20 confirmed writes, undone by a gateway that was frozen for 10 s | 9 and 11, in an earlier check | 0 |
| Of 900 requests before a reset, lost in a drain or a crash | 116 to 542, in an earlier check | 0 |
| 48 clients write rising numbers, and abort after 0.03 to 1 s. Numbers that went back when all nodes were cut off for 5 s | 4 | 0 |
| The same, when a gateway was frozen for 5 s | 3 | 0 |
| The same, in eight other faults | not all recorded | 0 |
| The last of 3,000 answers, after all gateways were frozen for 8 s | 0.26 s | 0.75 s |
| An answer after 35 s of a cut link, with the replay lost once | 0.37 s | 0.47 s |

## An independent check

A model that wrote none of this tried 27 cases on real daemons, and had five findings.

| Finding | Outcome |
|---|---|
| An old write undid a newer one after 5 s of peace and a power cut, since a new process takes all time since the last epoch for a hold. | A hold no longer excuses a packet that newer input has overtaken by 0.2 s. |
| The same after a freeze of 20 s that began just after the newer write. | The same. |
| A stuck program lost 1 request of 500, at the moment when it stopped. | That 0.2 s now applies there too. |
| A primary that was deaf to its gateways lost 103 of 500, until they went round by a backup. | It now asks for a replay of what has come since its last input. What other input has overtaken stays lost: with one gateway's link cut, a client may have given up and had a newer write confirmed through another. |
| A request before an orderly close comes however late. | As on Linux, where the client's kernel repeats it. The promise now says so. |

## Cost

- A probe for each stale connection. After a freeze it takes two, 0.6 s apart: a gateway can't date what it reads in its first 0.1 s, and Linux answers one probe in 0.5 s.
- A new primary's first epoch waits for a round trip to the gateways. A listed gateway that is silent adds 50 ms to a handover, and up to 0.5 s to a hold.
- A datagram that nothing answers now has an epoch cut, as a segment has for its ACK. Before, a drain could lose minutes of them.
- Two small messages a second for each gateway that carries a busy service.
- A request whose client waited and then reset is now replayed to a new primary. If its gateway misses that primary's start and is back within 3 s, it can follow a newer one.

## The other direction

A request that the program had aborted could [come after its successor](../bugs/aborted-write-comes-late.md), whose new connection found a gateway sooner. That SYN now waits for the earlier connection's ACK or reset, a second at most (`tcp/src/aborted_calls.rs`).
With 40 threads that abort after 0.06 or 0.3 s, 66 writes went back in six deaths of a gateway on 7ba0775, four of them with the primary's. None does now.
To reset the request at once would lose a write that a failover has parted from its close. What is left is a [limit](../../docs/internals/delivery.md#limits).

## Tests

`old_bytes::*` in the cluster's tests, `stale::*` in `tcp`, and `intake::tests` in `replica-process`. All six of the first fail on 7ba0775's daemons. These earlier ones tested what is gone:

| Earlier test | Its case is now in | Why that is as strict |
|---|---|---|
| `tcp`: `a_request_that_newer_ones_may_have_overtaken_*` | `a_stale_request_goes_in_as_soon_as_*`, `a_new_primary_keeps_*` | The same steps, with no other traffic and no second copy. |
| `tcp`: `nor_is_a_request_taken_unasked_*` (marked), `a_new_primary_knows_that_*` | `packets_age_while_the_service_is_idle_and_through_a_handover`, `an_idle_service_gets_*` | Bytes are kept back whether or not anything has overtaken them. |
| `tcp`: `after_an_outage_for_everybody_*` | `a_request_that_has_only_waited_for_a_hold_*`, `a_hold_does_not_count_*` | The same for a hold. The old test also demanded it of an idle service, which was the bug. |
| `tcp`: `a_request_that_is_aborted_just_after_a_failover_is_reset_at_once` (marked) | `*_stays_ahead_of_its_successor` | It asserts the order that the reset was meant to give, and delivery too. |
| `tcp`: `an_answer_that_the_client_has_dropped_*` (marked) | `an_answer_is_sent_again_for_three_seconds_*` | That has the same steps and must have the opposite result, which is the counterexample. It bounds the delay. |
| `gateway`: `*_reaches_a_new_primary_first_but_never_late` | `*_first_until_it_expires`, `a_stale_request_is_dropped_at_a_reset` | The primary refuses after 3 s what the gateway did after 5. |
| `gateway`: `a_request_that_its_client_has_given_up_is_not_replayed` | `*_but_not_after_the_gateways_own_outage`, `*_go_ahead_of_newer_ones` | For a cut link, which that bug was, it holds at any wait. A new primary must now get the request, ahead of newer ones. |
| `gateway`: `a_request_that_has_waited_long_*`, `a_crowd_that_has_answered_*` (marked) | `a_crowds_stale_requests_need_no_second_copy_*` | All 8,000 are read at their clients' answers. |
| `gateway`: `nor_is_a_request_replayed_that_the_primary_has_long_had` | `*_until_the_primary_has_committed_it` | The same, once it is committed. Dropping it sooner was a loss. |

## Since then

Age alone let [an aborted request undo a newer one](../bugs/overtaken-request.md) within those 3 s. Overtaken bytes are now stale too.
