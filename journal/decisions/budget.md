# One budget, and work paid for by the batch
Area: Epochs

- **Problem.** Eight controllers slowed a program, each with its own numbers. A lone request paid for a whole epoch, and every packet woke the primary.
- **Choice.** One crate, `budget`, plans when a primary takes input, cuts and waits. Epochs are three times as far apart as one costs, and input waits as long.
- **Result.** A primary wakes for input once in an epoch, and the second backup 25 times a second.

## Where the wake-ups were

For one service at 500 requests/s, before (d048cb4), with 440 epochs a second:

| for each epoch | wake-ups | host calls | µs of CPU |
|---|---|---|---|
| the primary's thread, which then also served the program's calls | 6.9 | 45, besides 57 readings of the clock | 720 |
| its log's thread | 3.5 | 4 | 170 |
| both backups | 4.8 | 8.5 | 435 |
| the gateways | 4.6 | | 290 |

It flushed 2.4 times. The machine was busy, and these times are about twice a quiet one's. No function stood out: a wake-up costs 30-60 µs, in the
hypervisor and in cold caches. So the cure is fewer epochs, and fewer wake-ups between them.

## The rules

- **The interval** is three times the median time from a cut to its commit, less the network's round trip, between 1.5 and 6 ms. That time grows when cores are short or
  a disk is slow, so no service has to be told about the others.
- **Input waits too.** Until the interval is over the gateways' socket is out of `epoll`. Then all that has come is delivered at once, and the epoch is cut when the program is idle.
- **Unless the clients are waiting for us.** With a fixed gap, a client that waits for each answer would be held to a few hundred a second. Such clients show themselves:
  one epoch has requests from half of those that were active in the last 100-200 ms. Then input is taken as it comes, and an epoch is cut as soon as the last has committed.
  The old sign, that no output came while an epoch was in flight, can't tell 64 such clients from a steady stream.
- **The other backup** gets a batch every 40 ms, not 8, which saves a fifth of the flushes. A first version did so from the start. A crawling backup's progress then came in
  lumps of four seconds, and it was taken for stopped. Now batches grow only while each is stored before the next is sent.
- **The window of bytes,** the slowing for a backup that falls behind, and the judging of heavy services are as they were ([fair shares](fair-shares.md), [lagging backups](lagging-backups.md)), with their numbers in `settings.rs`.

The simulator's primaries follow the same `Budget`.

## Measured so far

Both are with the kernel still in the replica's process, on a machine that other work kept busy. Neither shows the latency that a quiet one would have.

- Eight threaded servers at a bursty 500/s each, on six cores, with a disk that flushed in 4 ms: 2,128 flushes a second for 4,014 answers, where there had been 2.4 for each epoch.
  The backups switched 1.6 times for a request, against 4.2. The worst p99 was 328 ms, on 0.74 cores a service, most of it the program's calls.
- Applying epochs is a third of the backups' time, nearly all of it cache misses, and it follows the acknowledgement. The second backup now applies 40 ms at a time. Doing so on the first too was not built.

## A sweep on a full machine

Eight threaded servers of 200 MB, single runs of 10 s; p99 in ms, and cores a service:

| Interval | Zen 5, 4,000/s | Zen 3, 4,000/s | Zen 3, 500/s |
|---|---|---|---|
| **by cost, as above** | 10.2; 0.65 | 19.5; 0.79 | 7.4; 0.47 |
| at most 3 ms | | 24.3; 0.83 | 6.6; 0.48 |
| 4 ms | 11.6; 0.60 | 24.1; 0.80 | 8.3; 0.43 |
| 5 ms | 10.9; 0.54 | | |

So shorter epochs lose in queues what they gain, and the rule stays. Twice the cost in place of three times was no better. An epoch of under four packets may now gather for 4 ms,
which took 500 a second from 0.45 cores to 0.29 on Zen 5 with the same p99, together with this: the gateways' socket had stayed in `epoll` for urgent data, and Linux woke us for every datagram all the same.

## Open

- One run in about 25 of `dispatch_sends_not_even_an_ack_while_both_backups_are_paused` waited 60 s for its second load to start, while the service was `protected`.
  We have not found why. Reading the code then showed that output could wait for the next event if the moment to take input passed between two plans. That is mended, but should have cost a second at most.
