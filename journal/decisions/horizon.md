# One queue and one horizon for a primary's input
Area: Failover

**In short.** Bytes are stale if input that may be newer has gone in.

- **Problem.** A client gives a request up, and has a newer one confirmed. A replay or a frozen gateway then brings the old one, which undoes it. But a request just before a reset may also be a last one, which should go in.
  Nine rules dealt with that, in three queues of `replica-process`, with two estimates of each gateway's clock. The simulator ran none of them. Their last two fixes had each bred a bug, and two undos were still open:
  behind two frozen gateways (9 of 10 writes), and [by a probe's answer](../bugs/probes-answer.md).
- **What is ours.** The same clients and servers were run on plain Linux behind two routers. It undoes 10 of 10 behind a lasting queue, and in a server with `poll` or threads after a standstill.
  What we add is replay, which revives bytes that a dead link would have dropped, and our own queues. So the guarantee is about those: our machines never put an aborted request behind one that reached a gateway over 0.1 s later.

## Options

A model played 8,257 schedules of up to two faults against 40 scripts. These are its failing runs.

| Design | Undos, with no queue | Last requests lost to a node's fault | Stalls over 3 s |
|---|---|---|---|
| Replay everything | 11,484 | 0 | 0 |
| Drop what was held, and replay nothing | 2,384 | 4,816 | 0 |
| Ask the client about all that was held | 2,436 | 5,312 | 0 |
| One sequencer, with no clocks | 136 | 6,996 | 6,051 |
| All input always waits for each gateway | 0 | 0 | 298 |
| **The horizon** | 0 | 0 | 0 |

## Chosen

The horizon, in the crate `ingress`, which has no I/O. [Delivery](../../docs/internals/delivery.md#a-clients-old-bytes) has the rules.

- **Gone:** the waits for late and for reordering gateways, inherited clock offsets, the primary's clock on its backups, a gateway's message every 30 s, three of four saved records, and the second estimate of a clock.
- **Kept:** the steps of a replay, and the age of 3 s with its excuses. A first version dropped both, and three cluster tests failed. Commands now wait in the same queue, so none passes a step.
- **Given up:** order behind a queue that has lasted 15 to 30 s, which is time for routes to leave it. And the last requests in two frozen gateways, which can't be told from abandoned ones.
- **Protocol 7** marks repeats. Its longest message had no byte to spare, so a service's id and a term now take eight bytes each, where they could take ten. A gateway of 0.3 marks none, so its wait of 0.1 s counts as a repeat.
- **A primary of 0.3** leaves the horizon's record as it finds it. So that record counts only while none of 0.3's exists, and we delete those. Otherwise the horizon is the promotion.

| | Before | After |
|---|---|---|
| Lines of the queues and clocks, without tests | 1,325 | 1,230 |
| Constants of time | 21 | 15, of which 5 are derived from others |

The translation of protocol 6 adds 130 lines, and the gateway and TCP have lost about 50.

## What failed

- **A reused bit.** The first version marked repeats with the bit that excuses the age of a request that a stuck primary has had. Both are needed.
- **A gateway's first message passed for prompt,** however long it had been frozen with it, since no earlier one showed the delay. The simulator found that. All that comes just then is now judged by a round trip.
- **"A packet goes no later than any that follows it in its connection"** let a repeat of old bytes pull a newer request to the front of a replay. That overtook other clients' last requests, in 5% of the simulator's failovers. Requests now go by their own dates.
- **One allowance for drift.** With the fault model's 2%, a hold of 3 s would drop last requests though the clocks are perfect. With 0.1%, a packet's greatest age could be understated. So the order allows 0.1%, and the age 2%.

## Found later

By an independent check of the order of input, by a model. Clients that gave up were bound to one, two or three gateways, before Redis and servers with `select` or threads.

- **A silent gateway's clock moved the saved horizon back.** The horizon is saved as the most that each gateway's clock can have read, and a new primary takes the least of those. But that bound widened only at a message, and a service's second gateway is often silent.
  With its clock 50 ppm fast for ten hours, the horizon was 1.8 s early, and an aborted request passed after a failover. Found by reading, and shown only in the queue's tests. The bound now widens during the silence too.
- **A frozen gateway's backlog had no steps if it came during a replay.** A server with `select` took about 110 of 630 aborted requests behind newer ones, one of them confirmed. There were two causes, and mending the first alone changed nothing.
  All of such a backlog has one date, so nothing seemed 30 ms newer: the newer side now counts by its latest date. And the gateway dates an aborted request one look later than its queue, which was just outside the range in which it sought a standstill, so those copies had no doubt. The simulator found that too.
  With both mended, none of 505 was out of order. The price is that a frozen gateway's last requests are always in doubt: if its first copies go to a primary that has died, only one of them goes in. Release 0.3 lost none of 120 there, and we lose 89.
  Saving them needs the gateway's order of arrival, for which no message has room.
- **In a replay, a request in doubt went first,** and so made stale the last requests of a gateway that was well. It now goes after those whose clients can't be asked, as it did in 0.3.
- **A client that had vanished delayed all others by 0.1 s for 8.4 s,** since its gateway's repeats and TCP's probes each renewed the wait. It now ends 3 s after the first probe that the client has not followed with anything.
- **Not mended:** a gateway with a round trip of 60 ms loses 5 or 6 of 60 last requests in a handover, and 16 to 27 in a failover. With 0.3 it was 0, and 3 to 14. At 30 ms none is lost.
  Sorting a replay by the middle of each date's bounds would move that limit from 50 ms to about 90. It was not tried.

The last requests that these two lost are [saved now](../bugs/lost-last-requests.md).

## Cost

Gateway 1 gets a queue, and clients are bound to their gateways. One run, of a debug build on a host that was overloaded. The figures are waits, in seconds.

| Queue | Its clients: median | longest | The other gateway's: median | longest |
|---|---|---|---|---|
| 0.3 | 0.61 | 1.71 | 0.057 | 0.44 |
| 0.9 | 2.31 | 2.51 | 0.007 | 1.05 |

The nine rules made the other gateway's clients wait 0.3 s, in the median, beside the first queue. The late gateway's clients now cross their queue twice, with the request and with the probe's answer.
Behind 0.9 s they wait 0.5 s longer than that explains, perhaps for a lease or a second probe. That was not traced. Two earlier builds had longest waits of 3.2 and 2.97 s, so there is little margin.
The queue's cost in CPU was not measured.
