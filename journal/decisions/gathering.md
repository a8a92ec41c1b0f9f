# How long packets gather in a gateway, and what they share
Area: Failover

- **Problem.** A thread with one or two services woke for each packet, and sent a datagram for each to a primary that reads once in an epoch. One with more held answers for up to 0.5 ms, however short the epochs.
- **Choice.** Requests gather for an eighth of the time that the thread's quickest service takes to answer, and 2 ms at most. Answers wake it at once, unless more than one train would come in half of that time.
- **Result.** With two services, 17% less CPU and half the wake-ups. With five, little changes.

The replay buffer knows when each request came, so the time needs no message and no setting. An overloaded machine gets larger batches just when it needs them.

`bench machine --heap 8M --duration 4s` with [rings](af-xdp.md), one run of each with one executable, beside builds. Gateways' µs a request, and their switches:

| | 2 services, 3 cores | 5 services, 6 cores |
|---|---|---|
| turns of 0.5 ms from three services on | 49.8, 0.83 | 33.4, 0.16 |
| **by the service's pace** | 41.4, 0.39 | 31.6, 0.15 |
| that, with answers waiting as long as requests | 38.7, 0.25 | 28.5, 0.12 |
| **by its pace, with [blocks](blocks.md)** | 32.7, 0.21 | 28.1, 0.12 |
| that, with answers waiting as long | | 28.3, 0.11 |

Making answers wait saves 3 µs without blocks and nothing with them, and adds to every answer's time. These runs can't tell p99s apart.
The variants are in the commit "Try ways to let packets gather in a gateway, behind switches".

**Wrong guess:** that 20 ms is long enough to count arrivals. With 32 gateways and no blocks each got 15 requests in that time, in bursts, and half of its sleeps were still those of an idle thread. It is now 100 ms, which was not measured by itself.

**Not built:** having the primary name its next intake. It would save most sends, about 3 µs, but intakes follow no fixed clock.
Nor are bare ACKs held until a request replaces them: [dropping nearly all](gateway-floor.md) gained under 1 µs.

## Several packets in one message

Each packet had its own stamp or grant, a keyed hash, an allocation and a pass through the replica. Now those that go the same way at the same moment share a message, up to a datagram's length (`wire/src/bundle.rs`).
That saves about 45 bytes for each packet but the first. `bench gateways --gateways 1 --services 1 --rate 15000`, with both running at once on the same cores, in thousands of answers a second for each core:

| | A message for each | Shared |
|---|---|---|
| requests | 61, 62, 63, 64, 71 | 60, 62, 63, 68, 74 |
| pings | 28, 42, 44, 44, 45 | 29, 45, 47, 50, 51 |

**For requests the gain is within the noise,** and so it was for the primary in seven pairs of `bench machine`. We had estimated 1.3 µs a request in all.
By a profile, the primary's whole way for packets is about 4 µs of its own code, and most of that is the first packet of each train finding everything cold.
