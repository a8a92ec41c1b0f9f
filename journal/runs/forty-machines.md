# Forty machines, and a rack lost
Area: Many machines

- **Problem.** The second design had never run as a fleet on separate machines. A first trial failed over with no fault, and left primaries piled up after a loss.
- **Choice.** Don't take a queue of a machine's own making for a slow link. Even out primaries at once, but not onto a node that has just lost some.
- **Result.** No wrong answer, and the lost rack's failovers took at most 1.5 s. Latency, the rebuild's time and the bystanders all **miss**, and an overloaded gateway collapses: [the figures](#the-figures).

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
1,024 connections, feed the queue that caused them; no packets were captured. [Counts on one machine](../decisions/gateway-backlog.md) later bore that out, and it is partly mended. One of the 16 also failed over, after its replica was twice busy for 0.4 s, and so did three at 4,000. Why is not known.

**Failovers from machines that their hosts starved.** At least thirteen under load were of machines that had 3.4 to 4.6 of their 8 cores withheld, and whose heartbeats were late. Four more just after a start were of one with 3.3 withheld.
That is the rule for a machine that turns slow. One service also lost its term and won it again just after the loss, which was not diagnosed.

**Latency.** An answer takes two round trips, and waits up to 6 ms for its epoch. On machines that were 55-65% busy a service's p99 was 13-20 ms, and at 75-80% it was 40 to 200. There, primaries waited for a core
twice as long as they ran, though a fifth of the cores' time was idle. The scheduler's settings could not be changed on these machines, so why is not known.

**Bystanders** suffer most on the machines that were slow already, once those get a seventh more to do. In one profile of a survivor during the rebuild, the copies' threads had under 1% of the machine, and checkpoints 2.4%.
The rest of the rise was in replicas and programs, of which it had three more. Placement counts the time that a service runs, and not how long it waits, so it takes a starved machine for as good as any.

**The rebuild** ends with its copies of 2 GB. One stream carries about 70 MB/s here. The new replica then writes its first checkpoint, gently, and catches up, before it counts. Writing that while the copy arrives
should save most of those 13 to 19 s. The 15 s before the first copy are the lease and the grace, and 3 to 4 s more when the controller is lost too.

**A mistake of the harness.** The first start waited for sizes that nodes report only roughly, and so left the fleet idle for three minutes before its load. Its 26 s are from the control daemon's log.

## The figures

`python3 scripts/fleet --help` says how to repeat this. Forty virtual machines of 8 AMD Zen 5 cores, in 8 racks, ran 320 threaded servers in `disk` mode: 307 of 200 MB and 13 of 2 GB.
Each took **2,000 bursty requests a second: 640,000 in all, or half of the reference load.** Twenty client machines of 4 cores had a gateway each.
Round trips took about 2 ms, through tunnels that use about one core of each machine. A link carried 450 MB/s (189-628), and the rebuild budget was a third of that.

After 50 or 60 s, the five machines of one rack were cut off and killed, in three runs with an etcd member. **The hosts got busier from run to run,** and withheld ever more of the machines' time.
So the runs can't be compared with each other, and only the first is close in time to a native one.

| | native | b7e84aa | 8c5a058 | 8c5a058 | 8c5a058 | native again |
|---|---|---|---|---|---|---|
| cores withheld from a server, mean | 0.65 | 0.34 | 0.68 | 0.74 | 1.01 | 1.31 |
| cores that the median server used, with those | 2.2 | 4.7 | 5.0 | 5.2 | 5.5 | 2.8 |
| the median service's p50 before the loss, ms | 1.7 | 9.3 | 11.5 | 13.3 | 15.6 | 3.2 |
| its p99 | 6.6 | **21.8** | **29.2** | **43.5** | **55.0** | 21.0 |
| longest stall of the 40 that lost their primary, s | | 0.75 | 1.02 | 0.93 | 1.46 | |
| longest stall of any, s | 0.22 | 0.75 | 1.02 | 1.23 | **10.0** | 0.58 |
| until half of the 120 had three copies, s | | 31 | 32 | 30 | 33 | |
| until nine in ten had | | 40 | 42 | 42 | 47 | |
| until all had | | **71** | **75** | **84** | **over 94** | |
| of the 200 that lost nothing, p99 meanwhile stayed within twice for | | **146** | **112** | **116** | **106** | |
| their median p99 meanwhile, ms | | 33 | 68 | 67 | 98 | |
| failovers beyond the rack's 40 | | 0 | 6 | 1 | 1 | |

These four runs checked 432 million answers, with **no wrong one and no reset.**

| Target | |
|---|---|
| p99 within 10 ms of native | **Missed:** 15 ms more in the best run. |
| Every stall under 3 s | Met in three runs, and by every failover of the lost rack. **Missed** in the fourth, for the 16 services of one gateway whose machine was left half of its cores. |
| Three copies within 1.5 times what the bytes imply | **Missed.** 35 GB were copied, and the 2.6-2.8 GB of the busiest receiver imply 17-19 s. In the first run nothing moved for 19 s, a copy of 2 GB took 26-34 s, and it counted 13-18 s later. |
| Nine bystanders in ten within twice their p99 | **Missed:** 53-73%. |
| Starting all 320 at once fails none over | Met in four starts of five, which took 26-52 s. In the other, one machine fell silent for 200 ms and lost two. Seconds after another start, a starved machine lost four. |

**Other loads,** for 20 s, once each. At 1,000 a second the median service's p99 was 24 ms, with 0.9 cores withheld. At 4,000 it was 343 ms, and 96 services stalled for 3 to 20 s: all those of six gateways.
**d2666eb** had 84 ms at 500 a second, on 6.2 cores. On eight such machines, at 2,000, its median answer took 32 s.
