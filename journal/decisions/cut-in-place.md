# The cut: in place, spared, and sent by other threads
Area: Epochs

- **Problem.** One thread read each written page out of its process, compared, encrypted and sent it, and served the program's kernel. The program stood still meanwhile,
  and was cut every 6 ms however far behind it was. One service shipped 120 MB/s, and a busy Java server fell behind for good.
- **Choice.** Memory that is written much becomes live pages, which the supervisor compares through its own mapping. A program that leaves its input unread is cut less often.
  A link that has much to do gets a thread.

## Where pages are compared

| | |
|---|---|
| **Hot granules become live pages** | Both mechanisms existed, the supervisor still does all of the comparing, and it can use its own threads. |
| The stopped carriers compare against a read-only image (not built) | It needs a second hand-over in each cut, a carrier woken in every process that has written, and the supervisor would have to touch the same lines again for undo. |
| All memory live (as [before](live-pages.md)) | A promotion would copy 2 GB again. |

A granule is adopted when its drafts have been read 64 times, and twice more for each of its pages: about what the copy costs. That takes at most a thirty-second of the time.
After 2,048 drafts a space's new memory is live from its first write, so a program that has never moved pays for few copies. Its memory is as before, since every page that it wrote was a draft.
Granules that a parent or child shares are left alone, or a crowd of workers would each copy the heap.

"In place" is one copy, from the mapping into a buffer that stays in the cache. The epoch, the undo log and the image are all made from that copy, so a store that races with it can't make them differ.

A live page that has memory faults for a read only once in its window's life. So its fault is taken for a write, and it is protected without the scan that [came before that](../bugs/moved-page.md).

## When a program is spared

The kernel shows how many bytes have come and how many have been read. Each cut notes the first, so the budget knows how long the oldest unread byte has waited, if they are read in order.
The next epoch may last as long, up to 50 ms and sixteen times the cut's pause. That ends the moment that all is read, or the program sleeps. "A thread is awake" would have been simpler,
and would have had every answer of a program with a spinning thread wait.

## The links' threads

QUIC stays, for [its reasons](quic.md). The connection itself is lent to a thread from a backlog of 384 kB, or when as much arrives in 3 ms, and comes back 30 ms after the last such rush.
So frames can't overtake each other, turns on the machine's link are booked as before, and small epochs pay for no wake-up. The event loop still reads the socket, which the links share.

## What each gained

All is from an AMD Zen 5 guest whose other cores were saturated by compilers, with logs in memory. Each figure is one run, and like runs differ by a tenth in rate and by far more in p99.
"Before" is 48fbbcd9. The writer rewrites 256 MB as fast as it may, either whole pages of noise or one word in each, with its whole cluster on twelve cores.

| MB/s of pages written | whole pages | one word |
|---|---|---|
| 7ba0775 | 142 | |
| Before, release build | 120 | 738 |
| All but the links' threads, release build | 154 | 1,003 |
| **All, test build** | 246, 240, 237, 234; 267 with the backups' batches | 1,055, 942 |
| That without the links' threads | 160 | |
| That without adoption, and so with scans | | 764 |
| With eight arenas in the allocator, not one | 297, 288, 279 | |
| With one arena that is never trimmed | 280 | |
| With a window of 32 MB, not 8 | 210; 302 with both changes to the allocator | |
| With the kernel waiting for the supervisor only at a full epoch | 237, 234, against 244 | |

On a full machine at 4,000 requests a second, one pair of runs of 10 s without the links' threads: the primaries took 62 µs a request, against 92, and the worst p99 was 0.55 s, against 12 s.
The older build had fallen behind, and its other parts were dearer too, so that overstates the gain. The flat tables, the vectors, the pool and the spared scan were not measured apart, nor was sparing a program.

| A Java store of 300 MB at 10,000 requests a second, on eight cores | p50 | p99 |
|---|---|---|
| Before, release build | 15 s | 30 s |
| All but the links' threads, release build | 6.9 s | 20 s |
| **All, test build** | 108, 171 ms | 6.4, 6.5 s |
| With a window that doesn't shrink while commits are in time | 1.0 s | 9.3 s |
| That, 32 MB, epochs four times as long as input has waited, and no trimming | 0.7 s | 9.7 s |
| That window, 32 MB, eight arenas and no trimming | 33 ms | 0.30 s |

The last three ran in different minutes, and this load is on the edge of what the cores carry, so they prove little.

## What is left

- **The aims of 450 MB/s and of 250 ms for that server are missed.** At 240 MB/s the four links' threads take 2.0 cores, checkpoints and their sweeper 1.5, the three event loops 1.4, logs 0.5, comparing 0.5 and the program 0.3.
  No thread is busy for more than 60% of the time. An eighth of the links' time is AES-GCM, a seventh is copying, and most of the rest is quinn's work for each packet of 1,500 bytes.
- **The allocator's one lock** is the clearest next step: a fifth more, in every run. More arenas were not kept, because only the first can give all of its memory back, and what that costs idle replicas was not measured.
  An allocator that has heaps for each thread and can empty them would give both.
- A larger window, and the later wait of the kernel, gained nothing and were not kept. I had expected the window to be the limit, since no stage is saturated.
- The interval is still counted from the cut, and still at most 6 ms.
