# Twenty-four busy services on three nodes
Area: Sharing machines

- **Problem.** Eight primaries and sixteen backups on each node should keep p99 within twice that of one service.
- **Choice.** Try longer epochs, pinning and short time slices, and keep none of them.
- **Result.** The target was missed by far: with 24 services the worst p99 was 0.9-2.6 s.

**Target.** With eight primaries and sixteen backups on each node, the worst p99 is within twice that of one service alone. **It is missed by far.**

`bench density` puts all three nodes, their gateways and the clients on one machine, so the 24 services share 32 cores and one disk, and not three
machines' worth. A service takes about 1.3 cores with its gateway's part, and 24 would want all 32 before the clients have any.

Redis with 30 MB, 32 AMD cores, single runs of 3 s. The last row is c565227, over two runs; the others are 831b675.

| Services | Cores, nodes and gateways | p50, ms | Median p99 | Worst p99 |
|---|---|---|---|---|
| 1 | 1.6 | 2.2 | 5.0 | 5.0 |
| 6 | 8.2 | 5.6 | 12 | 13 |
| 12 | 15.0 | 7.5 | 19 | 21 |
| 12, disks in memory (3.8 ms alone) | 14.6 | 4.9 | 13 | 15 |
| 24 | 22 | 26, 32 | 234, 824 | 864, 2,617 |

At 24 every answer was right and nothing failed over, but queues were long. Six services are already outside the target,
with most cores idle, and the disk explains only part of that. Our guess, unproven: each supervisor is nearly always busy at this load,
so a small slowdown from sharing caches and physical cores makes it queue.

## What was tried

Each was switched on in the running cluster of 24, for one or two runs. The runs without any differed more than most of these did.

| | p50, ms | Median p99 | Nodes' cores |
|---|---|---|---|
| nothing | 26, 32 | 234, 824 | 20.0, 19.6 |
| cuts 0.5 ms apart for each epoch in flight | 30, 31 | 441, 158 | 20.1, 19.7 |
| 2 ms for each | 30, 30 | 380, 448 | 19.9, 19.5 |
| always 3 ms | 36 | 553 | 19.0 |
| each primary pinned to a core of its own | 20 | 747 | 21.2 |
| a short time slice for backups and log writers | 25 | 100 | 19.4 |

**Longer epochs save almost nothing** once the machine is full, since most of the cost is for each request and not for each epoch. With six services on 8 cores,
2 ms for each epoch in flight took the median p99 from 62 to 40 ms. None of these was kept. The short slice is the one to measure again.

**A wrong signal.** We built spacing that followed how long the supervisor waits for a core. But on an empty machine that was already 0.22
of the time, behind its own program, and only 0.3 to 0.5 on a full one.

**Loading the heaps.** A Redis of 200 MB was ready in 3 s from a saved file, and in 10 s over the network. The benchmarks still use the network, which
leaves the heap as a server's own history would, and needs no base file as large as the heap. They load all their services at once.
