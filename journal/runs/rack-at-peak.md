# A rack of five at peak
Area: Many machines

- **The question.** No run has lost several machines at once at the full 4,000 requests a second. The survivors then get a seventh more primaries, the repairs, and clients that give up and connect again. Does that set off a cascade?
- **The smallest cluster for that.** A rack must be several machines and an eighth of the fleet: 40 servers of 8 cores. A clients' machine carries ten services, so there are 20 of those.
- **Result.** No cascade: three services failed over from machines that lived, and the median service's p99 rose from about 50 ms to 106 for five seconds. No answer of 213 million was wrong, and no client was reset. Waits and bystanders **miss.**

This is one run of 4ffb9441. [Another entry](figures-before-0.4.md#a-rack-of-five) has its table. The clients' machines had 6 cores. Natively the same servers had waits of up to 10.6 s.

| Phase | Half, 90% and the last, s | The limit |
|---|---|---|
| The start of 200, with 81 GB of heaps | 22, 42, 68 | 25, for the busiest disk |
| The repair of 75, with 33 GB | 10, 28, 35 | 26, for the busiest receiver's budget |

## The long waits

26 services were silent for over a second.

- **Most were behind two gateways whose hosts withheld 3.5 to 4.2 of their 6 cores.** One of those had waits of 4.8 s before the loss.
- **Seven were not.** Each had just lost a copy. Six waited 1.6 to 3.4 s, between 3 and 8 s after the loss, which is when the copies began. Their failovers, if any, had been over in 0.45 s. Their clients gave up meanwhile.
  Four had one node in common, which had 3.6 idle cores and was moving under 120 MB/s. The two others had a backup whose host withheld 2.7 cores. With two copies, every commit waits for both. **We did not find what held the first node.**
- **41 of 125 bystanders passed twice their p99.** The survivors were 69% busy, and had been 62%.

There were 72 handovers in the 43 s before the loss, and no more than that rate after it.

## The return

The rack came back after about 100 s, with its disks. 84 replicas moved, and one service failed over. The longest wait was 0.87 s.
In 95 s each of the five was sent 2.3 to 2.7 GB, with the ordinary epochs of what it had regained. Whole copies of its share would have been 6 GB. We did not count the lines that had changed.
