# Eight machines at the reference load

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
