# Twelve machines, against release 0.3
Area: Many machines

**In short.** Moves and rounds on uneven hosts.

- **The question.** Moves now follow what clients wait for, and rounds are set by it too. Both were built on one machine, where no packet is delayed and all nodes share one host's moods.
  Do they hold on uneven hosts with real delays? Release 0.3 deposed ten of forty primaries there in 45 calm seconds.
- **The smallest cluster for that.** Eight servers of 8 cores, each a rack, so that a loss moves an eighth of the work, and four machines with the clients and their gateways. Native, 0.3 and this build take turns on them.

## The first turns, at 4191a199

The machines are virtual, with 8 cores of an AMD EPYC, under Linux 7.3. Links carried 189 to 502 MB/s, through tunnels that take about a core of each machine. An idle round trip took 1.0 to 3.2 ms.
Forty threaded servers, three of 2 GB and the others of 200 MB, each took a bursty 4,000 requests a second from impatient clients. The nodes' system files were cut down to 1.2 GB, and the budget for copies was 100 MB/s.

| | Native, four runs of 20 to 25 s | 0.3, 35 calm s | 4191a199, 300 calm s |
|---|---|---|---|
| Cores withheld from a server: mean | 1.3, 1.5, 1.9, 2.1 | 1.5 | 0.9 |
| The median service's p50, ms | 4.3, 3.7, 3.1, 5.1 | 14.7 | 11.8 |
| Its p99 | 34, 24, 43, 42 | 66 | 52 |
| Failovers with no fault | | 0 | **3** |
| Handovers | | 21 in the whole run | **about 100** |
| A server writes, MB/s | | 206 | 75 |
| A lost machine: the longest wait of its services, s | | 0.40 | **1.83** |
| Until all had three copies, s; the limit was 26 | | 41 | 43 |
| The start: half, 90% and the last, s | | 23, 38, 82 | 18, 28, 54; and 21, 58, 85 |

No answer was wrong and no client was reset, in 17 and 63 million. One server's host withheld up to 5.3 of its 8 cores, and most of what went badly had to do with that one.

- **Short spells emptied machines.** Three times one lost four or five primaries within a few seconds. [Balance then filled it again](../decisions/balance-after-flights.md), and the starved machine too.
- **All three failovers blamed the link** of a machine that was short of cores just then. Each cost 0.3 to 0.4 s.
- **The starved machine won an election,** beside a backup with 3.8 idle cores. That was the wait of 1.83 s.
- **It was also given the copy of 2 GB,** and two small ones besides, by both builds.

## Three sets, at 4ffb9441

That build has [trials of heirs](../decisions/room-by-trials.md), the new rule for balance, and quicker repairs. Three sets of twelve machines ran at once, each with native, 0.3, native again and the new build in turn. Their cores were slower than the first's (Zen 3).
[Another entry](figures-before-0.4.md#eight-servers) has the figures, and [where the time goes](where-the-time-goes.md#on-separate-machines-at-4ffb9441) the breakdown.

- **No primary failed over in three times 300 s,** and there were 48, 19 and 4 handovers. The hosts withheld less than in the first turns, so not all of that is the build's. No change's own gain was measured.
- **No client gave up,** in 190 million answers. Under 0.3 they did 183, 159,000 and 962,000 times, and without Understudy up to 174,000 times in 25 s: a native server can't leave a starved machine.
- **The higher native figures** were p50 of 7.8, 5.6 and 7.4 ms, and p99 of 486, 183 and 215. Against those any p99 would pass, so we compare with the lower of each pair.
- **Bystanders still miss.** Their calm p99 is now low, and the survivors are 70% busy while they repair.
- **A start still has 56 to 74 `degraded` events,** as 0.3's had 72 to 77, and one to three failovers. A third of 0.3's time is less than the disks need for the heaps.

## Mistakes of the harness

They cost four runs. The test in namespaces shows none of them.

- Markers were put in `/run`, which is no tmpfs on these machines. The nodes ended at once, and the script waited for them. It now says so after a second.
- The clients' namespace had addresses with a `peer`. These machines set `arp_ignore`, and Linux then answers for no such address. Five calm minutes ran with no client.
- A second cluster from the same plan was taken for the first with its etcd wiped, since the operator's home had been used. Each now has a copy of its own.
