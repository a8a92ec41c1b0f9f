# Comparing the copies while the service runs
Area: Epochs

**Problem:** nothing checked that a backup's image equals the program's live state, so one missed write stayed hidden until a failover.
**Choice:** two comparisons ride on the cuts: live state against the primary's image, and checksums of that image against each backup's. A difference is shipped again.
**Result:** a planted skipped page is found in seconds with no failover, and every cluster test now fails if the scrub finds anything.

## Two comparisons

A change can be lost in two places: between the program and the image (write tracking, or a table that wasn't marked),
and between the image and a backup (encoding, applying, a copy, a flipped bit).

- **Live state** (`sandbox/src/scrub.rs`). With the program stopped, a slice of its own pages is compared with the image,
  whether or not they are marked as written. The kernel encodes a range of its records afresh (`state/src/sample.rs`).
  What differs goes into the same epoch, since the live state is what clients have seen.
- **Backups** (`image/src/image/scrub.rs`). The epoch ends with checksums of the next regions, of 256 kB each. They are in
  the log, so a backup compares at exactly that epoch, however late it is, with no snapshot and no protocol of its own.

## The repair

| Option | |
|---|---|
| The backup that differs takes a whole copy | Rejected. A page that the primary left out is wrong on both backups, so both would lose their votes at once. A copy of what changed wouldn't even contain it. |
| The primary ships the region whole | Chosen. It is an ordinary epoch, so it mends both backups and all three logs, and costs at most 512 kB, or 8 MB in a file. |

The primary is taken to be right. If a bit flips in its image, the first comparison mends that.

## The pace

A pass takes at most five minutes. A cut compares what is owed since the last slice, once that is 128 kB, or every
100 ms, so a small and busy service has passes of seconds. A quiet service is cut for the scrub's sake whenever 2 MB
are owed: about once in three seconds at 200 MB.

With passes of three minutes, a 2 GB service that had just been under load and then did nothing else took 1.7% of a core on
its primary and 0.6% on each backup, in each of two spans of 20 s, on a busy machine and in the test build. That includes
the scrub's own epochs and their flushes, which a busy service has anyway. Together it was 2.8%, and the aim is under 2%,
so a pass now takes five minutes. That gave 1.2 to 1.5% and 0.5%, or 2.2 to 2.5% together, which is less of a gain than
the arithmetic said. These are the replicas' whole times, so they are upper bounds: the scrub's own part was not separated.

## What went wrong

Ranges of records assume that a key's packed form sorts as the key does. Negative keys (interval timers) didn't, and
the "missing" records would have been deleted from the image. Packing now keeps the order, and the sampler asserts it.
