# Checking every answer
Area: Testing

- **Problem.** With many connections on the same keys, a lost or repeated write leaves no trace.
- **Choice.** Use each key on one connection, and have each write return the value that it replaces.
- **Result.** Every request has exactly one right answer, which is checked as it comes.

With 64 connections on the same hot keys, many answers are legal, a lost write is hidden by
the next one, and a repeated `SET` leaves no trace.

**Choice.** Each key belongs to one connection, and a write returns the value that it replaces
(`SET … GET` in Redis). Then each request has exactly one right answer, checked as it comes, and a final
read-back covers each key's last write. A search for a linearization afterwards would let connections
share keys, but would still miss repeated writes; it was not built. The prices: a write's answer is 256
bytes longer, and the connection with the hottest key carries more than its share.

Values follow from their key and a stamp, so the checker keeps 16 bytes a key, and a later run can
check values that an earlier one left. Order *across* connections is checked on `dispatch`: every
answer has a number, a random value, both clocks and the hash of the answer before, and together they
must form one chain. So a service can have only one load at a time.

**The generator's own jitter** is reported beside the latency as "send lag". It sleeps on a timer
descriptor, because epoll's timeout is in milliseconds. In a quiet moment the lag was 0.024 ms at p50 and
0.07 ms at p99. On a busy machine it reached 2.5 ms at p99, and was nearly all of a native server's measured p99.
Sharing one core with two spinning processes, three runs each:

| | p99 of the lag, ms |
|---|---|
| normal priority | 7.2, 6.8, 7.2 |
| nice -20 (chosen, where permitted) | 0.23, 0.04, 0.04 |

On a machine that was overloaded as a whole, priority made no clear difference: distrust a p99 whose lag is large.

**A wrong first try.** The mid-transfer connections sent one 512 kB echo at a time. With 25 ms epochs
they reported stalls of about 280 ms all the time: the upload's slow start, during which no answer
could come. A transfer is now 32 echoes in a row, and those stalls are gone.

**Heap size** for Redis is 400 bytes a key: `--heap 1G` gave 1,016 MiB used. `dispatch` fills 2 GB in 1.7 s.
