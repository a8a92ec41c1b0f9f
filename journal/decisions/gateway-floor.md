# How much of a gateway's work can be avoided
Area: Failover

- **Problem.** Gateways take 22 µs of a request's 175 on an Intel machine, and should forward three times as much for each core as d2666eb did.
- **Choice.** Before building each design that would avoid work, we measured the most that it could gain, with a switch that skipped the work outright. None was worth its price.
- **Result.** Two small savings were kept. **The aim is still missed,** and can't be met while the client's kernel runs inside the gateway's calls.

All figures are from four threaded servers at a bursty 4,000 a second on four cores, with two gateways and logs in memory, in runs of 10 s. For each answer a gateway makes one write, 1.4 reads that bring a packet
(the rest are bare ACKs), 0.6 sends to a primary, and 0.2 turns.

| Share of a gateway's time | there | `bench gateways`, where batches are large |
|---|---|---|
| the write of each answer: the client's TCP, and waking the client | 21% | 25% |
| the same write: the switch, and the gateway's own kernel | 14% | 28% |
| sending to primaries, with their kernels | 20% | 5% |
| reading the device | 6% | 8% |
| sleeping, and asking what is ready | 7% | under 2% |
| our code, in which no function passes 2% | 27% | 26% |

The same code takes 7 µs a request in large batches. So two thirds of the 22 are cold caches and wake-ups, and only waiting longer removes those.

| What was skipped or changed | gateways, µs a request | p50, ms | So |
|---|---|---|---|
| nothing | 21.2-23.5 | 2.9-3.5 | |
| bare ACKs: nearly all dropped | 21.2, 21.7, 21.4 | 2.9 | Primaries and backups gained under 1 µs too. Holding an ACK until a request overtakes it was not built. |
| a datagram only on every fourth turn | 19.8, 19.4 | 4.0 | The most that a primary could gain by telling gateways when it will next take input. See below. |
| turns of 1 ms | 17.4, 18.0 | 3.6, 3.7 | |
| answers wake the gateway, and requests wait up to 1 ms | 22.6, 21.8 | 2.8, 2.9 | 0.2 ms better at p50, and no better at p99. With many services it would need a second mode. |
| the same, with 500 µs | 24.9, 25.2 | 2.7, 2.8 | |
| no turns: each packet wakes it | 28.6, 29.3 | 2.5 | |

**Telling gateways when.** The news could go free of charge with the answers, but those leave a third of the way into the interval, and the gateway must send a turn early. That covers half of the sends, or 1.5 µs.
Guessing the rest would make a request that just misses the guess wait for a whole epoch.

**Writing answers in batches** (`io_uring`, a packet ring, `sendmmsg`) saves only the entry into Linux, since each packet still goes through the stack alone. It would also loosen the fence:
a gateway that is paused now has one admitted packet in hand at most.

**Wrong guess:** that bare ACKs mattered. They are a quarter of what clients send, and each changes two records.

**Kept.** A busy gateway reads its sockets on each turn without asking `epoll` first, which was 1.6% of its time, and 3.5% at 500 requests a second. On a primary, the packets of a train share one allocation.

`bench gateways --gateways 1 --services 8` did not move: 292,000 and 278,000 packets a second for each core at c956810, and 290,000 and 286,000 at b758e15.

## What bounds a transfer, and the stock servers

In `bench stream` the primary's thread is 87-100% busy, and half of the cores are idle. On the way down, the links to the two backups take 43% of it, the records of the socket's buffer 13%, and the tunnel 13%.
On the way up the links take 33%, the tunnel 14%, and the cut 16%; two thirds of the bytes are shipped, because the cut comes before the program has read them.
Moving a deleted record into the undo log, where it had been copied, and the shared allocations each took about 3% off that thread. More would take a second thread for the links.

Under `bench stock`, more than half of the cores are idle as well, and gateways do 6% of the work for nginx and 19% for Redis. The 256 clients each wait for an answer, and travel as one convoy:
the client, the program, the cut and the commit take turns, in 8 ms for Redis and 21 for nginx.
