# The bytes in an epoch
Area: Epochs

- **Problem.** Epochs took 5.4 MB/s for Redis and 8.6 for `dispatch`, mostly the same values several times over.
- **Choice.** Compress each epoch alone, with LZ4.
- **Result.** 3.3 and 4.6 MB/s. That meets Redis's target, and misses the other.

Deltas of words still came to 8.6 MB/s for `dispatch` and 5.4 for Redis, against targets of 1.8 and 4.6.
We recorded 3,000 epochs of each at the reference load.

| bytes in an epoch | `dispatch` | Redis |
|---|---|---|
| pages | 5,435 | 4,821 |
| of which those that we take for stacks | 2,145 | 602 |
| vector registers | 1,937 | 339 |
| send queues | 1,463 | 1,486 |
| connections | 280 | 331 |
| all | 9,401 | 7,194 |

We had blamed whole records, but records already travel as deltas. The bulk is the same 256-byte values several times over: in the
read buffer, the heap, the stack, the registers, the write buffer and the queue. A dead stack can't be left out, since a program
may keep anything below its stack pointer, and a system call must preserve the vector registers.

**Options,** on those recordings, with the core's cache spoiled between epochs:

| bytes, and µs to compress | `dispatch` | Redis |
|---|---|---|
| each epoch alone, LZ4 | 4,737, 17 | 4,269, 12 |
| each epoch alone, zstd -1 | 4,574, 17 | 4,095, 17 |
| a stream, zstd -1, 512 KiB of history | 3,875, 24 | 2,895, 23 |
| a stream, zstd 1, 4 MiB | 3,567, 47 | 2,486, 49 |
| a stream, zstd 6, 4 MiB | 3,338, 111 | 2,350, 92 |

**Chosen: LZ4, each epoch alone** (`image/src/packing.rs`). It is done once, for both links, all three disks and the log in memory,
and needs no state. A stream belongs to a link, so the primary would pay for it twice, and no row reaches the target for `dispatch`.
Epochs above 128 KiB are still compressed only while the link is the limit.

It costs 35 µs at p50 for Redis and 115 for `dispatch` (`commit-path.md`). That is more than the work, because the program's respite
after a cut was a multiple of it.

**The miss.** Redis now ships 3.3 MB/s and `dispatch` 4.6. For `dispatch`, 1.8 MB/s is 450 bytes a request. Half of the requests bring
256 random bytes, and every answer carries 256 more and a header with a hash, a random number and two clocks. That is over 400 bytes
before any address, register or packet header. Only an answer's reference into the image could go lower, and finding it would take an
index of the whole heap.

**Not done: encoding after the program has resumed.** The program runs on the supervisor's core, and needs it for every call, so work
that is put off is not done beside it. It would take a second thread, and a wake-up that costs as much as the compression.
