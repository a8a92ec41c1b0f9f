# Programs that write many pages
Area: Epochs

- **Problem.** A Java server with 1 GB and 50 MB/s of garbage had p99 of 254 and 286 ms, against 0.3 natively. Filling 2 GB took 10 to 11 s.
- **Choice.** One pass compares, encodes, keeps for undo and patches each page, and threads share out the granules. Comparing ahead of the cut was built, and lost.
- **Result.** Java's p99 is 154 and 169 ms, which still misses its target by far. The fill takes less of the primary's thread, and no less time.

All figures are from the test build, with the whole cluster on five cores of an Intel Xeon (Emerald Rapids) whose other cores were busy. Each is one run.

## Where the time goes

We logged each cut, commit and request with its time, beside the collector's own log and a profile. Every long wait is a pause of the collector.
It has its four carriers. A pause writes 25,000 to 60,000 pages, most of them for one pointer to an object that has moved, and changes 10 to 25 MB.

| µs of CPU for each such page, before | |
|---|---|
| the collector, with its faults | 2.9 |
| the primary's thread: finding it, a share of the comparing, patching the image, sending | 4.0 |
| the other threads that compare | 1.7 |
| both backups | 2.4 |
| logs and checkpoints | 1.6 |

That is 12 µs, or 75 ms of five cores for 30,000 pages if none were ever idle, and they are idle for over 40% of a pause. The collector makes it worse: natively it pauses
four times in 22 s, for 9 to 20 ms. When it sees pauses near its goal of 200 ms, it shrinks the nursery and pauses every 1.6 s.

Reading a cold page out of another process and comparing it takes 2.0 µs in a bare loop, 1.7 with the next page prefetched, and 1.0 where it lies.

## Options

| | Java's p99, ms |
|---|---|
| Threads compare, and then the primary's thread patches the image and encodes | 254, 286 |
| **One pass, on threads that each own some granules** | 133 |
| That, and pages compared ahead of the cut, while the program runs (8dbc97a) | 146 |
| That, turned on and off every 2 s, with epochs of 8 and 64 MB in turn | 126, 184 |
| No cut for 60 ms once a running program has written 4 MB | 163 |
| As it now stands, with backups that apply epochs in batches | 154, 169 |

**Comparing ahead** protects a page again, reads it, and leaves it a suspect, so that the cut compares it only if it was written once more. A pause took 3.8 to 5.3 µs a page
without it, and 3.9 to 6.1 with it. The primary's thread is the limit either way, the collector already runs while the last epoch is sent, and each scan now interrupts four cores.
It may pay with more cores than five, which we did not try.

**Leaving the collector alone** was a wrong guess. Its pause fell to 38 ms, and the requests waited for 214: the work is the same, and less of it overlaps.

Smaller things that the profiles showed:

- The scrub made every other cut patch the image before the program went on. There is no longer a second step.
- A burst of a service's own counted as a crowded link, and the primary then compressed each epoch twice, more slowly than the link would have carried it.
  Now it does so only while its turns come at under 200 MB/s.
- Each tick of 16 faults took the kernel's lock. Now only one that passes the epoch's size does.
- A scan gave 32 runs for each call, and each call flushes the TLB. It gives up to 512.
- While requests keep coming, an epoch is full at 16 MB of written pages, and not 4.

## A byte of a fill

On the primary it is read out of the process, compared, and copied into runs, an operation, the epoch and the image. It is summed when the epoch is sealed, when it is appended and in the
log, and encrypted for each backup. A backup decrypts it, puts its frame together, and sums it three times. Then checkpoints write most of it again.

New pages are now written in runs through the memfd, on both sides. A large epoch goes to both backups on two threads, sums use AVX2, and the log no longer copies a batch to align it.
Before those last two, the primary's thread had fallen from 8.4 s of CPU to 6.3. **But the fill took 10.3, 11.1 and 11.5 s, against 10.0 and 10.8.** Half of the cores' time is idle. With 8 MB in flight,
each stage seems to wait for the next, and a backup's one thread has 5 s of work. A window of 16 MB gave 8.6 and 9.4 s. It was not kept, since it doubles how long output is held when a link suddenly slows.

## Not built

[The cut](cut-in-place.md) has since got comparing in place, and threads for links.

- Comparing inside the program's process, which would halve the cost of a page.
- Links and applying on threads of their own. QUIC takes about 3 s of the primary's thread in a fill, in packets of 1,500 bytes.
- Anything for the twenty heavy writers of [fair shares](fair-shares.md).
