# A gateway that falls behind
Area: Sharing machines

- **Problem.** A gateway that lost its CPU for one second never recovered, though it then had about as much as it had needed before. Copies of what was in its queue filled that queue.
- **Choice.** [A later one](../bugs/starved-gateway.md) stands. In dbd6775 a primary sent no copy of what a gateway had queued, and the gateway gave a backlog in its tunnel two turns in three. That was taken out again.
- **Result.** It took that stall from 4.9-6.8 s to 1.0-1.3. But a lasting shortage got worse, and the test of a flapping gateway stalled for over 3 s in 3 runs of 9, against 2 of 32 without it.

## How it was found

It was first seen on [forty machines](../runs/forty-machines.md). On one, `dev up --nodes 3 --gateways 1` ran eight `dispatch` services, each under a bursty 2,000 requests a second on 64 connections.
The gateway needed 20 to 30% of a core (dev profile, on a busy Emerald Rapids), and was held to a share of one by stopping and continuing it. Runs lasted only 8 to 12 s.

Counts at the gateway, for one second each. Copies are segments with data whose flow and sequence number it had seen before.

| Share of a core | From primaries | Copies | Bare ACKs | Replayed | Dropped for want of a lease |
|---|---|---|---|---|---|
| all | 14,383 | 0 | 528 | 0 | 0 |
| 10%, third second | 14,280 | 8,957 | 2,879 | 1,685 | 0 |
| 6%, sixth second | 15,665 | 11,586 | 3,291 | 17,865 | 17,577 |

The tunnel's socket held 11 to 16 MB, and the device dropped nothing. So the queue is on the way *to* the clients, and four things feed it:

1. Our TCP takes the delay for loss. It backs off late by design, and can't time a segment that it has sent twice.
2. The primary sent all its unconfirmed packets again, up to 1,024, when a probe was answered, and again when it gave the gateway up.
3. The gateway replays requests whose answers are in its own queue, and so do clients. Those draw bare ACKs.
4. Grants wait in the same queue. Once that is longer than the lease, output is read only to be dropped.

## Options

| Option | One second at 3%, then 24% | Then 14% |
|---|---|---|
| as it was | stalls of 4.9, 5.3 and 6.8 s; about 2,000 to 10,000 answers a second of 16,000 | 6.5 and 7.8 s |
| follow up only without progress, and only what preceded the probe | | 6.3 and 6.5 s |
| that, the tunnel first, and no overdue replay while behind | | 11 and 12 s |
| the second row, and no copies of what is queued | 1.1 and 3.7 s | 5.1 s |
| **that, and the tunnel first** (dbd6775) | 1.0 to 1.3 s in five runs | 5.2 s |
| that, no overdue replay while behind, and fresher answers to probes | | 2.2 to 4.9 s; too close to tell |

These were measured before a segment that opens the window was exempted. After that, three runs of the first column stalled for 1.0 to 1.2 s.

## Open

Reading the tunnel first moves a lasting backlog to the device, which overflows. Replay can't mend that loss, and it seems to leave clients backed off by the long round trips that they have seen.
After eight seconds at 10% and then 6%, the longest stall was 8.9 and 13.1 s, where it had been 7.7 and 8.8 s. With sixteen turns for the tunnel, and nothing else, it was over 20 s.
A window of unconfirmed packets for each gateway would keep the queue at the primary, where copies cost nothing. That was not built. None of this has run on separate machines.

## Larger batches while it is behind

A thread with half of the CPU that it needed still overflowed its tunnel, and some connections were silent for 4 s. Its work goes by segments, and a program answers requests that come together in one.
So while answers pile up, it now reads known connections' segments quickly, keeps them for up to 0.2 s, and passes them on at once (`gateway/src/daemon/deferral.rs`).

Six `dispatch` services had a bursty 4,000 requests a second each, for which their gateway took 0.4 of a core. A real-time loop then left it 0.2 for 6 s.

| | Longest wait, s | p50, s | Datagrams dropped |
|---|---|---|---|
| as it was | 5.3, 5.6, 5.6 | 0.77, 0.84, 0.60 | 1,108, 900, 629 |
| segments kept back, one run | 3.7 | 0.45 | 344 |
| that, for 0.1 s, and for 0.5 s after it has caught up, one run | 5.4 | 0.63 | 764 |
| **kept back, with their ACKs noted at once,** so that copies are dropped | 0.78, 1.3, 0.92 | 0.10, 0.15, 0.20 | 0 |

With 0.1 of a core nothing helped: the longest wait was 6.1 s without this, and 7.4 s with it, in one run each.

**Wrong turns.** Keeping segments back gained nothing while the rings were read no faster than the tunnel. And stopping the process to starve it measured the signals, which took half of its time.
