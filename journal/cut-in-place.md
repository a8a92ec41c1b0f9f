# The cut: in place, spared, and sent by other threads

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

A live page that has memory faults for a read only once in its window's life. So its fault is taken for a write, and it is protected without the scan that [came before that](bug-moved-page.md).

## When a program is spared

The kernel shows how many bytes have come and how many have been read. Each cut notes the first, so the budget knows how long the oldest unread byte has waited, if they are read in order.
The next epoch may last as long, up to 50 ms and sixteen times the cut's pause. That ends the moment that all is read, or the program sleeps. "A thread is awake" would have been simpler,
and would have had every answer of a program with a spinning thread wait.

## The links' threads

QUIC stays, for [its reasons](quic.md). The connection itself is lent to a thread from a backlog of 384 kB, or when as much arrives in 3 ms, and comes back 30 ms after the last such rush.
So frames can't overtake each other, turns on the machine's link are booked as before, and small epochs pay for no wake-up. The event loop still reads the socket, which the links share.
