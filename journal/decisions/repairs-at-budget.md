# Repairs at their budget
Area: Sharing machines

- **Problem.** On twelve machines a copy of 2 GB ran at 55 MB/s, with a budget of 100 and a link of 300. With 10 ms of jitter between nodes, copies fell to 3 MB/s.
- **Choice.** A repair's disk writes grow with their backlog. Lost budget is made up for. A busy source declines. A connection that reorders is given up for the replicas' link.
- **Result.** On one machine a repair of 600 MB runs at 92 MB/s of a budget of 100, where it ran at 22 to 34. A drain under that jitter takes 4 s, and not over 40.

## Why half

The first guesses were the yield to busy cores, whose floor of 64 MB/s is suspiciously near 55, and one TCP stream's limit. On a disk with quick flushes the old code reached 78 MB/s. On one whose flush takes 3 ms it fell to a third of its budget.

**The gentle pace.** While another service has clients, a new replica saved its copy in durable steps of 256 kB, and rested as long as each had taken. That is 43 MB/s at 3 ms a flush, whatever the budget, and the copy waits for its disk.
After 15 s it turned to steps of 16 MB with no rest, which is the worst for neighbours. Now a repair's step is a quarter of what waits, between 256 kB and 4 MB, so it settles at the smallest that keeps up. A drain is as gentle as before.

**Lost time.** A chunk was booked from the present, so each moment that either end's thread was late was lost for good, and there are two throttles in a row. Up to 40 ms may now be made up for.

**The floor** under the yield to cores is now 160 MB/s for a service that lacks a copy, above the budget that we recommend for a large fleet. Drains keep 64.

Four nodes on four shared cores and one disk in memory with such flushes, test builds, in turn. Four services of 600, 50, 50 and 50 MB take 1,500 requests a second each, and a node is killed.

| | Before | After |
|---|---|---|
| The large copy, s; its budget implies 6.3 | 28.7, 18.9, 18.5 | 6.9, 6.7, 6.8 |
| Until all are protected, s | 32.3, 21.8, 21.2 | 10.3, 9.4, 9.8 |
| The bystander's p99 over the run, ms | 281, 69, 101 | 200, 130, 90 |

Builds shared those cores, so the last row shows nothing either way. The three changes were not measured apart: by arithmetic the disk's steps are most of the gain.

## Which receiver

On eight machines the copy of 2 GB twice went to the one whose host withheld half of its cores, with two small ones beside it. Each 512 MB on the way to a node now counts as one more replica there, and so does a copy's own size if the node is hot or slow.
With 1,000 nodes, one whose link lost packets never caught up, was emptied, and so was chosen again. It is now the last choice for ten minutes. Both have only placement tests.

## Which source

Every copy came from the backup. After a rack's loss some node is the backup of two large services, and they share its budget while their primaries' nodes send nothing.

| | |
|---|---|
| Both survivors at once, half each | Not built. Their images are of different epochs, so it takes a third increment to join the halves, and the copy could not be saved as it arrives. It helps only where one pair of machines carries less than the budget. |
| The primary chooses, by what its backups report | Not built. A rack's copies all begin within a second, so each would choose by the same stale figures. |
| **The source declines** | Each node has one time up to which it has promised its budget. Checking and adding to it is one atomic step, and it runs out by itself if a process dies. It costs up to two more dials. |

Its gain is not measured. A source of release 0.3 is asked in the old way, and never declines.

**Which first.** The controller already began the most exposed services first, and the large ones among equals. But a node favoured its three oldest copies, so a large one could wait behind small ones at its other end. It now favours the largest and the two smallest. That has only a unit test.

## Reordering

BBR sizes its window by the shortest round trip, which jitter leaves near zero, and [Reno does worse](reordering.md). The link [puts packets in order first](../bugs/reordered-packets-are-dropped.md), and already carried increments to far replicas.
So the receiver reads Linux's count of packets that came out of order. If that is over a quarter, and the connection brings under 64 MB/s in 0.4 s of waiting, it asks again over the link. Sources of 0.3 understand that.
All copies over the link would be simpler, but it seals each packet by itself, on the replica's own thread until it is busy. Many connections would each get their 3 MB/s.

A drain of 200 MB under 10 ms of jitter took 4 s, where it had not ended after 40: one run each, on four cores that were full. The link's receiver used not to keep to its node's budget, and now does.
