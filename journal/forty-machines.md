# Forty machines, and a rack lost

- **Problem.** The second design had never run as a fleet on separate machines. A first trial failed over with no fault, and left primaries piled up after a loss.
- **Choice.** Don't take a queue of a machine's own making for a slow link. Even out primaries at once, but not onto a node that has just lost some.
- **Result.** No wrong answer, and the lost rack's failovers took at most 1.5 s. Latency, the rebuild's time and the bystanders all **miss**, and an overloaded gateway collapses: [the figures](../docs/capacity.md).

`scripts/fleet` is the harness. Each machine runs its own part, and the load keeps a histogram for each second, so p99 can be taken afterwards over any stretch.
The trials had eight machines in eight racks, with the same load for each.

## Mended

**Heartbeats queued behind the machine's own work.** A primary is replaced when its packets turn 10 ms late, unless some node's link is full. But a node knows only the speed that it was told,
and one pair of machines here carries a fifth of that. So a service that filled its 2 GB was failed over. So were three on a busy machine, when all clients read everything back at once.

| Option | |
|---|---|
| raise the 10 ms | gives up primaries whose links turn slow or jittery, which tests hold us to |
| excuse any throttled primary | a bad link throttles a light service too, which would then never leave it |
| excuse a node that sends more than it usually does | a long fill becomes usual |
| **excuse a node that is pressed** (built) | it is copying, overloaded, or holding back a heavy writer. Delays of 200 ms still count, and so does loss |

The first trial had 67 suspicions of links and one failover in its start and its loss of a machine. The next had none, but it was also the first with `link_mbit` set, so the shares are not known.
Tests: `detector`'s `nodes.rs`.

**Balance undid such a failover at once.** The slow node now had the fewest primaries, and was handed three within a second. A node that a primary has failed over from must now settle again first.

**Primaries stayed piled up for 37 s after a loss,** eleven on each of two nodes. Balance waited for all repairs, though a handover copies nothing, and a new controller trusted no node for 30 s. It was lost with the rack.
On the forty machines, handovers then began within a second. There were about 35, since the first go by reports that are still coming in.
Running the timers on every control daemon was written and dropped: they start afresh when etcd's leader goes too.

**Balance moved the largest replica,** since services were in the order of repairs. It copied 2 GB, while that was being filled, to even out a count. Each of these three has a placement test.

## Open

**An overloaded gateway collapses.** In one run a client's machine lost half of its four cores to its host. Answers took 200 ms and more; within two seconds they fell to a tenth, while the gateway and the tunnel used
more CPU than before. All 16 of its services stalled, for 4 to 10 s, and no other did. At 4,000 a second the same befell exactly the services of six gateways. We guess that both ends' retransmissions, on
1,024 connections, feed the queue that caused them; no packets were captured. [Counts on one machine](gateway-backlog.md) later bore that out, and it is partly mended. One of the 16 also failed over, after its replica was twice busy for 0.4 s, and so did three at 4,000. Why is not known.

**Failovers from machines that their hosts starved.** At least thirteen under load were of machines that had 3.4 to 4.6 of their 8 cores withheld, and whose heartbeats were late. Four more just after a start were of one with 3.3 withheld.
That is the rule for a machine that turns slow. One service also lost its term and won it again just after the loss, which was not diagnosed.

**Latency.** An answer takes two round trips, and waits up to 6 ms for its epoch. On machines that were 55-65% busy a service's p99 was 13-20 ms, and at 75-80% it was 40 to 200. There, primaries waited for a core
twice as long as they ran, though a fifth of the cores' time was idle. The scheduler's settings could not be changed on these machines, so why is not known.

**Bystanders** suffer most on the machines that were slow already, once those get a seventh more to do. In one profile of a survivor during the rebuild, the copies' threads had under 1% of the machine, and checkpoints 2.4%.
The rest of the rise was in replicas and programs, of which it had three more. Placement counts the time that a service runs, and not how long it waits, so it takes a starved machine for as good as any.

**The rebuild** ends with its copies of 2 GB. One stream carries about 70 MB/s here. The new replica then writes its first checkpoint, gently, and catches up, before it counts. Writing that while the copy arrives
should save most of those 13 to 19 s. The 15 s before the first copy are the lease and the grace, and 3 to 4 s more when the controller is lost too.

**A mistake of the harness.** The first start waited for sizes that nodes report only roughly, and so left the fleet idle for three minutes before its load. Its 26 s are from the control daemon's log.
