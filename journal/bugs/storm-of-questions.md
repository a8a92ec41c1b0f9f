# Questions kept the gateways' queues full
Area: TCP and gateways

- **Showed.** [A thousand real nodes](../runs/thousand-real-nodes.md) lost a rack, and no service answered again, even after the load had ended.
- **Cause.** Behind a queue of over 1.2 s no lease comes in time, and both ends went on asking by the timers of each service.
  A gateway asked four times in 0.4 s for each. Each primary searched at *every* gateway, about four times a second, so that part grows with the whole fleet. And a gateway's survey probed each slow node in every round.
  And while a voter was away, its primary called each of its witnesses up to five times a second, by two ways, jam or no jam. A lost rack leaves 3,750 services so.
- **Fix.** The roll call slows down while no gateway is in doubt, and so do requests to record. A choked gateway is asked once for each replay.
  A window for the gateway's questions (`gateway/src/window.rs`), restraint towards gateways that are choked or silent (`delivery/src/restraint.rs`), and a bound on the survey's repeats. No lease has changed.
  A service's timers run on while it waits for its turn, so an outage still ends with a replay, and a check of ways is only delayed.
- **Tests.** `gateway/tests/storm`, `gateways_that_are_silent_or_choked_*` in `delivery`, `a_long_repair_costs_*` in `replica`, and `the_probes_of_a_thousand_nodes_*`.
- **Cost.** Output that no client prompts may wait 2 s after a gateway's return, where it waited 0.8. A gateway that hears from none of over 64 waiting services asks each less often.
  A witness that dies during a long repair is dropped within 3 s, or 6 with many gateways, and not 1.4. One that restarts can vouch again after 0.8 s, or 2.2, and not 0.4. A reboot of a second voter in that time holds the service.
  That cost now [falls only on large repairs](slow-roll-calls.md).

## The model

It has real gateways and routers, and no I/O. Each service has a client with one request a second, which gives up after 1 s. Each gateway's path has one endless queue for both directions.
*Room* is how many times its usual datagrams that carries. An eighth of the primaries are lost, and the paths carry a twentieth for 3 s. These are the seconds from then until 95% are answered again, with the load going on.

| Gateways, services each, room | Before | The primaries' restraint alone | The gateway's window alone | Both |
|---|---|---|---|---|
| 1, 1,000, 3 | never | never | 12 | 12 |
| 4, 500, 8 | never | never | never | 8 |
| 8, 1,250, 16 | never | never | never | 10 |
| 1, 1,000, 2 | | | | 20 |
| 4, 500, 5 | | | | 18 |
| 4, 500, 3, with the lost rack alone | | | | **never:** it swings up to 76% |

"Never" is not within 30 or 40 s. The middle columns are of a slightly earlier form. With room to spare, the lost rack's longest wait was 704 ms before and after.

Before the fix, an only gateway's path carried 5,600 questions and 2,800 answers a second, and 560 packets. With four gateways, the primaries' searches and probes took two thirds.

## What was tried on the way

**Our wrong guess** was that the gateway's questions were all of it. Each row adds to those above.

| Change | What it gave |
|---|---|
| A fixed window of 64 | Questions fell from 5,500 a second to 64, and nothing recovered. A primary forgot a choke after 1 s, and only the questions had kept reminding it |
| A choke lasts until the gateway says otherwise | With 25 times the room it ended after 16 s. With less, searches filled the path before the word of the choke got through |
| A silent gateway only gets probes | Nothing at first, since one waiting SYN-ACK exempted a whole search. With those covered, and the next row, 4 gateways with a room of 8 recovered in 8 s |
| A service that waits for its turn still says "choked" | With less room it hovered at round trips of 1 to 3 s, with 2% answered: each turn brings about 40 datagrams of backlog |
| The window shrinks while the queue is over 250 ms | 25% answered, for good |
| Over 100 ms | It recovered with a room of 3, and not of 2. From 100 ms primaries probe, so that is too late |
| Over 40 ms, and a turn keeps its place for 100 ms | It recovered with a room of 2 |
| Fewer broadcasts while a carrier stays choked | It ended relapses with 8 gateways, in which 38,000 searches a second reached those that had recovered |
| All say "choked" while the line is slow | No gain. Taken out |

The window shrinks only after a queue of 0.5 s, and discounts the path's own length. A distant gateway, or a fleet that is merely slow, would else be throttled for nothing.
The line first went by real time, in which a new failover waited 3.7 s behind 1,000 dead services.

The survey's sweeps had their own loop: a sweep of 1,000 probes made a queue, in which probes seemed missed, and that set off the next sweep.

## With real daemons

8 nodes and 2 gateways ran on four crowded cores, each service with one request a second. `tc` gave each gateway one queue of 40,000 datagrams for both directions, and carried 3,000 a second, which is four to five times the usual.
A node was killed, and the paths carried a twentieth for 5 s. Each row is one run.

| Build, services | The queue afterwards | Clients |
|---|---|---|
| Before, 160 | full after 5 s, and still after 25, when we stopped | |
| All that the model had shown, 120 | 37,000 after 30 s | the median waited 69 s, and 87 requests got no answer |
| And the roll call and the replays, 120 | 20,000 at most, and empty after 25 s | the median waited 34 s, and the worst 37. All were answered rightly |

The last row had pauses of up to 2 s in the roll call. The simulator then showed that a restarted gateway of a pair was too late a witness again, so a pair now has 0.6 s.

**The model had missed the largest part,** since its primaries had no witnesses. Counted at the gateway, calls to record and their answers were about half of the jam's datagrams, and requests for replays a quarter.
