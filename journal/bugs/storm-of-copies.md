# Copies for slow gateways bred further copies
Area: TCP and gateways

- **Showed.** On 300 machines, a bulk read filled the path into some gateways with a queue of seconds. Minutes later all twelve still received 60,000 to 140,000 datagrams a second, also those whose clients had gone. Clients waited for over 108 s, and no answer was wrong.
- **Cause.** A packet that is tried through a guessed gateway goes on waiting for a route. When that gateway confirmed nothing for 0.5 s, its copy was routed again: it joined the waiting packets a second time, and went to every guess.
  Late confirmations found nothing to retire. So the copies multiplied, with no help from TCP. We saw only sizes on those machines, and infer that this was their cause.
- **Fix.** A packet and its copies share a count (`delivery/src/tries.rs`). One that TCP would repeat is sent four times, and any other sixteen. A further gateway that is tried gets only a flow's first packet, or all up to a reset. No timer has changed.
- **Test.** `copies_die_out_though_every_gateway_answers_too_late`, in `delivery`, has twelve gateways that answer after 3 s. Its 1,536 segments were sent 1,473,998 times in a minute, with no end in sight. Now they are sent 5,664 times, and it is quiet a second after TCP is.
- **Cost.** An allocation for each packet, which was not measured. After four losses in a row, a segment waits for TCP's own timer, and [was lost](reset-after-spent-tries.md) if its connection was reset first.

**Not tried.** Timers that back off would slow the storm and not end it, and would delay the recovery after a long outage.

## That was not enough

In [the third run on 300 machines](../runs/three-hundred-machines.md#the-third-run), we slowed three gateways for 15 s. Within 10 s all twelve had 40,000 to 80,000 datagrams a second, and later up to 190,000, where 6,000 are usual.
It lasted until the loads ended. The machines' tunnels drop nothing, and held up to 650 MB for one gateway. We had guessed that bounded copies die out. They do, but not while clients keep bringing new requests.

- **Each packet still used all its tries.** Behind a queue of over 1.2 s no lease comes in time, so nothing is confirmed. Each late claim set off another round, and a bare ACK has sixteen.
- **TCP's repeats gathered** while a connection had no route, and then all went.
- **Searches went to every gateway.** We infer that this carried the jam to the sound ones, since the slow ones' services had nothing else for them.

A gateway that has let out nothing in six rounds now counts as *jammed* for 5 s, and gets no copies of segments or ACKs. Of the packets for one place in a stream, only the last is routed again.
After a burst, searches are 100 ms apart, and gateways that have had none of the service's clients get one in 0.8 s.

In `a_jammed_gateway_gets_few_copies_*`, in `delivery`, 64 connections send 2,000 segments in 30 s.

| | Searches at that gateway | At each other | Segments sent |
|---|---|---|---|
| bounded copies | 2,236 | 2,236 | |
| and searches 100 ms apart, as in that run | 343 | 343 | |
| and narrow searches, and no gathered repeats | 319 | 47 | 7,208 |
| and no copies while it is jammed | 319 | 46 | 2,017 |

The first two rows are of an earlier form of the test, whose gateways all reached the clients, and confirmed late. The third has our first rule for a jam, two give-ups in a row. It never came true, since each claim starts that timer again.

**On one machine,** six services had 30 requests a second each, for which their only gateway gets 290 datagrams a second. `tc` gave its tunnel an endless queue, and a cap in packets each way, which was 100 a second for 10 s.
The load went on for 28 s after that. These are the longest waits, in single runs but for the two shown, on crowded cores.

| The cap | As in the third run | No gathered repeats | And no copies while jammed |
|---|---|---|---|
| 2,400 | 14 s | | |
| 1,600 | 43 and 42 s: jammed until the load ended | 16 s | 17 s |
| 1,000 | not done after 60 s | 48 s | 41 s |
| 700 | | not done | not done |

So the last rule showed little gain of its own there. On 300 machines, with all of these, the same fault [ended within 6 s, and did not spread](../runs/three-hundred-machines.md#the-fourth-run).

With room for only three or four times its usual packets, a path that drops nothing still stayed jammed. The queue does drain. But the first leases bring every service's replay and backlog at once, which fill it again, and the leases lapse.
A window of unconfirmed packets for each gateway, and replays that take turns, were not built.

## A gateway that knows of its queue

A gateway now [times its probes](overtaken-request.md#routes-stayed-with-a-late-gateway), so routes leave it. While most answers take over 0.5 s, it replays nothing that is only overdue (`gateway/src/daemon/jam.rs`).
While they outlast any lease, its stamps say so, and primaries send it no output and no searches. The queue then acts like a cut, which they get over.
The tests are `a_choked_gateway_*`, in `delivery` and `gateway`. The cost is that a segment which such a path loses waits for its client's timer, until 2 s after the queue has gone.

The fault was as above: 100 packets a second for 10 s, and then 1,000. Each service had 30 requests a second. Each figure is of one run, on four cores.

| | Before | Now |
|---|---|---|
| 6 nodes, 8 services, two of three gateways slowed | With all these fixes taken out: 6,400 packets still queued after 34 s, and 161,818 replayed by one gateway | no queue after 2 s, and 1,316 replayed. The longest wait was 1.2 s |
| 3 nodes, 6 services, their only gateway slowed | the longest wait was 27 s | 19 s, and then 0.5 to 0.7 s until the load ended |

With 24 nodes, six gateways, 36 services and the fixes taken out, one queue grew to 84,000 packets, and a sound gateway got up to 15 times its usual packets. Those cores were overloaded, and that size was not run with the fixes.

**Tried, and taken out.** To pass segments on in batches during a jam gave 31 s beside the gateway's restraint alone, and 20 s with the primaries' too. Newer input could overtake a batch, and so cost a request before a reset.

**Open.** An only gateway takes about as long again as such a fault has lasted. Its word that it is choked lies in the same queue, and the clients' backlog fills that once more.
