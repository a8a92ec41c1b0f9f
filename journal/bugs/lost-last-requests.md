# A fault of a node lost last requests that nothing conflicted with
Area: TCP and gateways

A last request is one that its client sends together with a reset. Nobody has acknowledged it, and its client can't be asked about it. So it is lost once [the horizon](../decisions/horizon.md) takes it for stale.
That is right only if a request has gone in that may be over 0.1 s newer. The first horizon lost many more, which release 0.3 had carried out.

## Causes

In each, we knew less than we could have, or looked too early.

| Showed | Cause | Now |
|---|---|---|
| One frozen gateway and a crash: 91 of 120 lost | All of a backlog has one range of dates, and repeats didn't tell their order. So the first made the rest stale. | Each copy tells its **place** in its gateway's order, and the horizon saves the last place. |
| A primary's standstill of under 2 s (seed 6003396) | A date could be 75 ms early, and the margin was 50 ms, since half of the 0.1 s was kept for the other packet's doubt. | Each packet tells both of its bounds, so the margin is 97 ms. An idle gateway looks every 10 ms, and not every 50. |
| A round trip of 60 ms: 5 to 27 of 60 lost | The same margin, less the whole round trip. And a replay was sorted by another date than it was judged by. | A held packet is dated half a round trip after its earliest bound. A replay goes by the middles of the bounds. |
| A gateway without a lease, 10 ms further away (seed 5002036) | Input went on 3 ms after the others had replayed. | Only input from within 50 ms of the last that went in goes on then. The rest waits for all gateways, or for 50 ms beyond their known round trip. |
| Found by the stricter check (seed 8000188) | After a standstill, what a backup had relayed was read before older input in the socket. | The queue merges by date, and waits while the socket has older messages. |

The gateway's record of its standstills has gone, and so has its shift of an aborted request's date.

## Options

| Question | Not chosen | Chosen, and why |
|---|---|---|
| Room for the order | A counter of 32 bits, for which the longest message has no room | A rank within the millisecond, in 13 bits beside the flags. With the date it is a total order, and never wraps. A bundle's packets count up from its first. |
| A far gateway's date | By its quickest message, as for first copies. That loses nothing at any distance, but a standstill during a new primary's first round trip would pass for a path, and undo a write. And our sorting would put a request behind one that is a whole path newer. | Half of the shortest round trip. That is exact on an even path, and otherwise late by less than the network's own delay. A new primary credits no more than its predecessor saw, until it has a second round trip. |
| A silent gateway | Always wait 50 ms, which each failover and drain beside a dead gateway would pay | The watermark. Those that wait have waited least, so a busy service's longest stall is as before. A service that had no input for 50 ms waits up to 50 ms more, beside a dead gateway only. |
| A standstill under 2 s | A replay after each. A primary can't tell a short one from its own sleep. | Merging, which needs no message. |

## What no design can save

Say that X and its reset are still at gateway A, or on their way from it, while Y goes in through B and is confirmed. If X came over 0.1 s before Y, it may have been given up for Y, and must not go in.
So X can be saved only if we can know that it came later than that, or if Y waits for A.

- **A is frozen or cut off.** Linux dates no packet in a TUN device or a ring, so a frozen gateway knows only that X came during the freeze. One run with X early and one with X late bring the same packets. Y can't wait for A beyond a bound, since A may be dead.
  If Y is a last request too, or lay in a second frozen gateway, either may be the older, and one of them is lost.
  A gateway is cut off too if it sends through a backup, and that fails. Seed 8202674 showed it, for a gateway that had restarted 1.4 s before and had yet to find the direct way. The check excuses such a request. To find that way sooner was not tried.
- **A is over 80 ms away, and the primary fails.** X is on its way for that long, so an input that is 0.1 s newer, less the dates' 15 ms, can be committed first. Only a delay of all input by A's path would prevent that, at every request.
  A first copy would have gone in behind Y, as on Linux. A repeat is ours, so the promise forbids it.
- **A primary or gateway of 0.3** saves no horizon, or tells no place.

Avoidable, and left: a gateway that has no lease and takes over 50 ms longer than usual to answer a new primary counts as frozen. And a path that has just become longer counts as a new queue for a while, so the limit is then a round trip of about 80 ms.
An independent check found [a third](queues-of-one-gateway.md#fresh-seeds), and that a place vouches for the order only within one queue. All three are [mended now](last-open-losses.md).

## Wrong guesses

- **The wait for a far gateway went by the shortest round trip ever seen.** The simulator lengthens a path after the start, and 5 of 500 seeds lost requests. The wait now goes by the recent lag too.
- **Merging by the queue's own turns** let a later packet pass an earlier one of the same gateway, since a turn never falls within a session. A unit test showed it. Entries now keep when they were sent.
- **A frozen gateway's backlog was put 1 ns behind another's last request,** and keeping the backlog's own order then moved it ahead. And a round trip that a freeze had stretched left a gateway's dates wide, though none was in doubt. Together they lost one in 6 of 3,000 seeds.
- **A gateway read its clock before a batch.** Frozen within one, it would have dated newer packets from before the freeze. That was found by reading, and has no test.

## The stalls behind a far frozen gateway

In seed 6700823 a backup had stood still with a gateway's messages, and passed them on amid prompt ones. In 6501266 the gateway itself had, and they came both directly and through backups. One such burst set the lag to 1.3 s, which delayed all input while probes were out.
Two earlier fixes had each excused one kind of burst. Now a delay is remembered only if it recurs, and otherwise lasts until a later message has come. Test: `probes::messages_that_a_relay_*`, in `ingress`.

## Behind a long queue

This is open, and older than these changes. Behind a new queue of 0.9 s a request and its probe's answer take 1.8 s, and leases add up to 0.7 s. In ten onsets each, on a crowded machine, the longest wait was 3.39 s before and 3.00 s after.
A capture showed one cause. Gateways' confirmations are late too, so the primary sends old probes again. Linux answers one in 0.5 s, so an old copy uses that answer up, and the real probe is answered only at its repeat, 0.6 s later.
To try: a gateway drops a probe whose serial it has let out, or TCP repeats a probe sooner.

## The simulator

- **Every mix** now has a client with last requests during a fault of a node. `old-bytes` checks them with gateways up to 60 ms away, and beside frozen ones, where a loss needs another gateway's request as its excuse.
- **"A keep-alive acknowledged something new"** was a false alarm in both seeds, by their numbers. In 7000421 the keep-alive acknowledged 373148740, as its connection had, and a later connection from that port stood at 244694089. The check now keeps a number for each connection, and a keep-alive must be near one and not beyond it.
- **`lives` gave a removal 5 s for each primary,** of which the grace and the farewell take 4.3 s. A pause at the very end then passed that before any promotion, in seed 39. The time for which the first primary is struck no longer counts, up to 3 s.
- **Pinned seeds have gone.** Each plays another run after any change of timing, so they showed nothing. `leader_beyond` has a script instead, which needs a wiped disk that is cut off before it hears of its seat, and the order's bugs have unit tests.
  Crossed rallies, multiplying messages, a successor that starts after its replacement, a recovery from before the first epoch and the split votes are now met only by fresh seeds.
- **A script took a copy to last over 2 ms,** which is random. It now accepts one that has arrived whole.
- **Steps that breed steps** showed in 2 of 400 seeds, so that test could fail by chance. It now plays only the episode that shows them.

## Figures

The simulator's figures are by the stricter check, with all earlier rows' changes in.

| After | Seeds of `old-bytes` that lost a last request |
|---|---|
| Places, both bounds, half a round trip and the watermark | 5 of 500 |
| The wait by the recent lag | 5 of 2,000 |
| Merging by date, and sorting again when a late gateway answers | 0 of those 2,000, and 6 of 3,000 fresh ones |
| Room for a backlog behind another's last request | 1 of 3,000 fresh ones, in a frozen backup that relayed it |

| Real daemons, lost | Before | After |
|---|---|---|
| A frozen gateway and a crash (`old_bytes::requests_before_a_reset_outlast_a_frozen_*`) | 23 of 24 | 0 in 21 runs |
| Two crashes and two handovers, with 60 ms added from one of two gateways. One run | 105 of 2,400 | 0 |

The simulator's first row's four changes were not measured apart. Each has a unit test in `ingress`. The cost in CPU of the gateways' closer looks was not measured.
