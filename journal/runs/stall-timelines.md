# Where a failover's time goes on a full machine
Area: Measurements

**In short.** Give the busiest connection more turns, and keep pulses on.

- **Problem.** At peak a kill cost 311 to 353 ms, against a target of 250, and a drain up to 241, against 100.
- **Found.** Three things were wrong, and the rest is waiting for cores. The busiest connection got too few turns. And for two reasons a crash often took 200 ms to notice, and not 50.
- **Lost.** An early home for the new primary, and pacing copies by idle time.

The runs had five or six threaded servers at 4,000 requests a second on six cores, of a guest whose idle time went to compilers. Their p99 with no fault was 25 to 200 ms, so only large differences show.

## The timeline

| ms | A handover, with cores to spare | Kills, on the full machine |
|---|---|---|
| Noticing | | about 50 to 110, or 160 to 200 |
| The election and the first entry: three flushes in a row | 3.4 | 18 to 40 |
| The kernel loads itself | 3.1 | 6 to 27 |
| The first epoch is cut, and commits | 6 | 14 to 22 |
| The backlog | | 150 and more, in epochs of 20 to 50 |

The work is the same in both columns. A local cluster also frees the dead node's memory on the survivors' cores, just then: the command takes 0.4 s.

## The busiest connection's share

The threaded server hands each request to a pool, so each connection gets through one in each round of the queue. The one with 8% of the requests got a 64th of the turns.

| Option | |
|---|---|
| New input waits for the backlog | A busy client's congestion window keeps most of its backlog at home until the first answers. That then comes as new input, and would wait too. Not measured. |
| Run threads by the age of their oldest input | The same bytes look young, and a worker has no input. Not built. |
| **A faster line for the longest queues** | A thread whose socket has a 32nd of all that is unread goes there when a futex wakes it, and so do those that it wakes. Every ninth turn is the usual line's. |

The sandbox alone, on one core at 10,000 requests a second, was stopped for 200 ms:

| The longest wait, ms | |
|---|---|
| Equal turns | 217, 390, 370, 242, 295, 295, 494, 263 |
| The faster line | 240, 235, 232, 229, 246, 232, 242, 218 |

It does nothing for a server that reads all of a socket at once, which has no such trouble.

## Pulses that were off

- **Only a primary with 50 epochs a second sent them.** One with a backlog cuts 20 to 40, and one with many processes 16. In one kill, two services of the node were promoted before the heartbeats' timeout, and the third was not. Packets now count too.
- **A node that lost its seat took their end for a pause.** It is told nothing more of that service, so it went on expecting pulses until it suspected the primary. If a heartbeat for another service came meanwhile, that counted as a delay of up to 190 ms, for five minutes.
  Pulses now go on for 600 ms.

One real delay of 25 ms still doubles the time for five minutes. That is kept, since noisy machines have had needless failovers even so.

## Together

`bench machine --services 5 --heap 200M --test kill,drain` on six cores of a quieter machine, by turns. The builds have no profile, and differ by other changes too.

| The longest wait, ms | Before | After |
|---|---|---|
| A kill | 213, 237, 174 | 173, 147, 173 |
| A drain | 168, 155, 194 | 214, 98, 94 |

In the second run with the changes, one connection was silent for 492 ms before the kill. That was not traced.

One service of 200 MB, by `bench failover --program threaded`, as the median and the worst of three: a drain's longest silence went from 170 and 340 ms to 50 and 68, and a kill's from 199 and 258 to 236 and 240.
In two of those three kills, one backup never found the primary late. It had been restarted just before, so it probably had no record of pulses yet.

## What lost

| The longest wait, ms | Without | With |
|---|---|---|
| Kills: the new primary takes a home at once, and one carrier | 290, 196, 210, 276 | 383, 343, 300, 305 |
| Drains: a copy beside three others slows to 64 MB/s as the machine's idle share falls to 5% | 253, 228 | 300, 387 |

I had guessed that several carriers on full cores mostly wait for the kernel's lock. But a backlog needs more than the one core that the old primary has left.
With the slower copies, the median service's p99 during the drain was 81 and 160 ms, against 69 and 128. Copies already slow down when their threads wait for cores. Both trials are in the history.

**Not built.** Idle priority for copies can't be taken back without privilege when a second copy is lost, and most of a copy's work is on the replica's own thread.
