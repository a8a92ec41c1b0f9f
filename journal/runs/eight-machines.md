# Eight machines at the reference load
Area: Many machines

- **The question.** One machine can't show what a real network does to short rounds, large packets in fragments and detection in 50 ms. Does full density hold over one, through a drain and the loss of a rack?
- **The smallest cluster for that.** Eight servers of 8 cores, each a rack, so that a loss moves an eighth of the work. Each has five threaded services of 200 MB at a bursty 4,000 a second. Four more machines have the clients and their gateways.
- **Result.** In the runs whose records we have, no answer was wrong and no client was reset. Three of nine lost racks had waits of over 3 s. The hosts were too noisy to judge latency. Copies begin too late.

The build is c980ca9, under `scripts/fleet`. The machines are virtual, with round trips of 2 ms through tunnels that take about one core of each, and links of 375 to 485 MB/s.

| | native, 30 s | calm, 6 min | a drain | a lost rack | another |
|---|---|---|---|---|---|
| Cores withheld from a server, mean | 0.29 | 0.26 | 0.52 | 0.44 | 0.76 |
| From a clients' machine | 1.13 | 0.85 | 0.81 | 0.26 | 1.21 |
| The median service's p50, ms | 3.2 | 9.3 | 11.4 | 8.9 | 14.6 |
| Its p99, before any loss | 124 | 131 | 34 | 18 | 37 |
| The best service's p99 | 6.9 | 16.8 | 15.7 | 11.7 | 12.6 |
| Longest stall of any, s | 1.6 | 2.1 | 0.16 | 0.71 | 2.2 |
| Of the five that lost their primary: median, s | | | | 0.32 | 0.30 |
| Failovers without a fault | | 0 | 0 | 1 | 0 |
| Until all had three copies, s | | | 14 | 22 | 24 |
| Of 25 bystanders, within twice their p99 | | | | 18 | 18 |

Replicas and programs took 0.57 cores a service, and gateways 15 µs a request. Each server wrote 139 MB/s to its disk with no fault. The first copy began 15 s after each loss, and the copies then took 7 to 9 s.
In the calm run a machine was shown as down three times, and the one needless failover was not diagnosed.

**A first trial is unexplained.** It had the same plan on other machines, and we released those without its records, which were in another folder than we gathered. Its calm run and its drain passed. In its lost rack, two of the four loads reported a violation.
That word covers a wait of over 3 s, as well as a reset or a wrong answer, and we can't tell which it was. Two more losses showed none. Repeat this with more losses.

## Seven more losses

At c808b7b, with the same plan, 73 million answers had no wrong one and no reset.

| | three runs | four runs |
|---|---|---|
| Longest stall, s | 4.8, 19.6, 4.0 | 0.22, 0.27, 0.26, 0.39 |
| Cores withheld from a clients' machine | 1.6 to 2.2 | 0.75 to 1.7 |
| Of 25 bystanders, within twice their p99 | 13, 17, 17 | 25, 25, 18, 21 |

The first also had five needless failovers. Three copies were back after 21 to 27 s. Those stalls were not traced.

**The next question.** Are such stalls ours, or the hosts'? One machine has no tunnels and no hosts of different moods, so it can't tell.
`scripts/fleet` now records when each core was away, and the packets that were dropped or resent, and lists those beside each long stall. The same twelve machines will do.

## Five more, traced

At e2ee374 without its profile, 52 million answers had no wrong one and no reset. This time two servers' hosts withheld half of their time.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Longest stall, s | 1.09 | 2.27 | 0.82 | 0.63 | 0.48 |
| The worst p99 until all had three copies, s | 5.5 | 7.9 | 0.87 | 0.66 | 0.39 |
| Cores withheld from a server, mean | 1.49 | 1.35 | 0.93 | 0.81 | 0.84 |
| Failovers from machines that lived | 8 | 7 | 4 | 7 | 5 |

So in the first two, requests waited for over 3 s behind backlogs, though no connection was silent for so long. Every stall of over 1 s had one of the two slow machines as its primary or its only heirs. No core was away for long during them.

**Balance fed the slow machines.** Their primaries failed over, and 30 s later they were handed new ones, since they had the fewest. A node now counts as fewer cores while its host withholds time.
We count that time twice: those machines were overloaded with three primaries, which half of their cores should have carried. Doubling the 30 s at each relapse would cover other causes too, but only after they had hurt several times; it was not built.

**One thread of each gateway had all the work.** To bring back the earlier stalls, real-time loops took 50, 70 and 85% of three clients' machines for 8 s. Their longest waits were 0.9, 7.1 and 8.4 s, and the last two gateways' sockets dropped 100,000 datagrams each, beside idle cores.
In the one that we looked into, one forwarding thread had used 216 s, and the other three 1 s each. A service's thread was its address modulo four, and each machine's clients called every fourth service.
The address is now multiplied by the golden ratio first. That thread needed 0.6 of a core, so a host that halved its speed would overflow it. We infer that this caused the three earlier stalls, whose records had no such counts.

**The next question.** With copies after 2 s, primaries that are shed one at a time, and all of a gateway's threads in use: how soon are three copies back, and what do bystanders feel?

## Three more, with those changes

At 90a21db, 35 million answers had no wrong one and no reset. [Capacity](../../docs/operate/capacity.md) has the figures. Copies began 2.0 s after the first loss, and ran near their budget.
The same real-time loops now cost 0.13, 0.29 and 4.1 s, and the four threads of a gateway had used 35 to 46 s each. The hosts were others, so no change's own gain is known but that one's, roughly.

**Why two targets were missed,** by reading and arithmetic. A repair has about 3.5 s that no byte explains: 2 s until copies begin, and then the reports and a look at the fleet each second. With 5.4 s of bytes, that alone passes the target.
The rest is [copies' yielding](../decisions/rebuild-bandwidth.md) to cores and disks, which is what spares the bystanders. p99 rose with the time withheld, and with the evening out after the loss before.

**The next question.** What are p99 and the repair's time on the final build, if the fleet is at rest before each loss? It needs a real network and disks of their own, so the same twelve machines.

## Two more, from rest

At 1f2ad3c8, 21 million answers had no wrong one and no reset, and the longest waits were 0.57 and 0.78 s. p99, the bystanders and the repair's time all **missed.**

| | native | a loss | another | target |
|---|---|---|---|---|
| cores withheld from a server, mean | 0.80 | 1.01 | 0.97 | |
| and from a clients' machine | 1.34 | 1.03 | 0.85 | |
| the median service's p50 before the loss, ms | 6 | 16 | 15 | |
| its p99 | 41 | **59** | **62** | native + 15 |
| the worst service's p99 | 99 | **250** | **235** | |
| the longest wait of any request, s | 1.9 | 0.57 | 0.78 | 1 |
| bystanders within twice their p99 | | **16 of 25** | **21 of 25** | nine in ten |
| until all had three copies, s | | **19** | **16** | 1.5 times the next row |
| the busiest receiver's bytes at its budget, s | | 5 | 5 | |

- **p99 can't be judged well on these hosts.** The same servers without Understudy had 41 ms, and a stall of 1.9 s. We added 17 and 21 ms to that, and 8 to 10 ms to p50. So it was not only the evening out.
- **Repairs took 19 and 16 s,** and the median service's 11 and 9. The survivors used 6.2 and 5.4 of their 8 cores, so we infer that copies were yielding. Letting them take more was not tried: the bystanders miss already.
- **Bystanders did worse than before,** 16 and 21 of 25. The first loss also had two failovers from machines that lived.
