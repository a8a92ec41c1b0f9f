# Live pages, with the image as their twin
Area: Epochs

- **Problem.** With the kernel beside the program, the supervisor no longer sees what is written. The old private mappings
  of the image also made each first write a copy, and each cut a round of remapping.
- **Choice.** The program maps *live pages*, a cache of the image in one memfd. A log of faults names the pages that may have
  changed, and a cut compares those with the image. Pages that keep changing stay writable.
- **Result.** A first write costs 13 to 15 µs, about half of it the host's finding memory, and a later one 3.5 to 5 µs with
  its share of the cut. The price is a second copy of every page that the primary touches, and cold pages after a promotion.

[Private pages](private-pages.md) have since replaced this, but for shared memory. The design that this replaced is in [drafts.md](drafts.md), and e1f5386 is its last commit.

## Bounding an epoch

The old strict mode trapped each write once an epoch was large. Without it, a heavy writer ran far past its share before the
supervisor looked. Now a second perf event interrupts a thread at every 16th fault, and the kernel checks the size there.

## Cold pages

Nothing is copied at a promotion, which takes 4 ms. We took that for the whole cost, and it wasn't. A request to Redis touches
about three pages, and each was a round trip to the supervisor: 83 µs a request against 10 warm, and 257 while a forked child was saving.

| What a fault on a large heap brings | Longest stall: Redis with 2 GB, 4,000 requests a second, three failovers |
|---|---|
| Up to 64 pages around it | 3.6 to 5 s, on a crowded machine |
| Its own page | 9.2 s. With 200 MB and a saving child, on separate machines, 4 to 12 s |
| Its own page, and after 512 such faults, 32 MB in bulk at every 32nd, on up to eight threads | 5.0 s on a crowded machine, and once under 3. With 200 MB and a saving child, 1 to 1.8 s |
| **Its own page, and from the 48th such fault in 250 ms, 256 MB in bulk at each** | Only the test's own limit of 3 s has been checked |

That was not enough for a server with a thread for each connection, or one that reads a connection to its end: given a whole
failover's backlog at once, it answered the last connection's oldest request only after all the others. So for six seconds
after a start, packets are given in slices of 256, oldest first. Then a handshake waited for
the backlog at each of its steps, so a connection's first eight packets pass. With all this, `dispatch` with 2 GB stalled for 2.1 s, and not 4.2;
with more runnable threads than cores, and without the last change, for 3.3 s. Warming takes 0.7 s of it, half of that on a lock in the host.
The slices went again in 79a46fd, with their test, which [cost little](../bugs/backlog-after-outage.md) where it was measured.
That is still far from the first design's 0.34 s, which had no cold pages, and too near the promise.

The bulk copy is done between two requests, with its windows closed, so no thread can see half a page and nothing can change
under it. A copy in the background would spare the program those pauses, but must be undone whenever its pages change.
Keeping a backup's live pages warm would avoid the problem, for a third more memory in the fleet. Neither was built, and the second is what to build next.

Ways to fill 384 MB of a memfd, in ms, on one, three and eight threads: through a mapping 423, 189 and 124; with `pwrite`, which takes
the file's lock, 288, 310 and 304; after `fallocate` 421, 313 and 276; after `MADV_POPULATE_WRITE` 413, 197 and 179.

## What went wrong

- Pages that a forked child only reads are copies too. With a bound of twice the image, six workers that read their parent's
  200 MB evicted each other, and ran 60 times slower than two. The bound is now at least `--memory`. Beyond that they still will:
  sharing clean pages between parent and child is not built.
- The host's limit on one process's mappings was applied to the sum over all processes, and reaching it unmapped everything.
- A fault on a read-only window was dropped from the log. But the host logs a fault before it looks at the mapping, which
  may be writable by then, and the write would never have been shipped. Only faults on code are dropped now.
