# Files at the cost of disk
Area: Running a program

**Problem:** files were kept as memory, so a log in the end killed its service, and one byte written to a base file copied all of it.
**Choice:** a file's pages are unchanging blocks in one page file for each replica, found through a persistent map. A checkpoint names their places.
**Result:** under `--memory 256M` a program wrote a log of 5 GB through a crash and a drain, and no replica held more than 475 MB.

## The shape

Only the last of these was built, so the others have arithmetic and no timings.

| Option | |
|---|---|
| A host file for each of the program's | Small files would cost what they do on Linux, but undo, exports and checkpoints all need a file as it was, which ext4 can't give. Two million files would be two million flushes. |
| Frames of the memory arena that can be on disk | Reuses its tables, but a snapshot of those costs by their number, and each page would take about 100 bytes of index. |
| Unchanging blocks and a persistent map | Chosen. Undo is the map of an earlier epoch, an export is a copy of the map, and a checkpoint holds on to one. 72 bytes for each page. |

The log is what makes a write durable, so the page file needs no order of its own: a restart trusts only the places that
the checkpoint names, and those are not used again until the next checkpoint has replaced it. A byte is written twice, to
the log and to the page file, unless it is overwritten or deleted while it is among the newest 16 MB.

Writes go past the host's page cache, from a thread of their own. Buffered writes would have been simpler, but the host
may put a writer to sleep for 200 ms, and a checkpoint's flush would have had gigabytes to wait for. Reads do use that
cache, which the host can take back, and each is checked against the page's checksum.

## What a backup has to read

A difference needs the page that it applies to. So a page is shipped as a difference only while its old bytes are still in
the primary's memory, and otherwise whole. A backup then rarely waits for its disk, and never for a base file.

## When the disk is slower than the program

No new controller. While more than 48 MB wait, the program or the import pauses, and the store reports no more syncs as
done, so the rules for a slow disk hold the entries back. If that disk is also refusing writes, a primary hands over.

## The limit

The kernel keeps each file's extents, so the count is exact and is the same on every machine: the old estimate grew with
each overwrite of a sparse file. They also answer `SEEK_HOLE`. The extent at a file's start is in its inode, so an
ordinary file has no record for this.

## Measured

`UNDERSTUDY_TEST_MEGABYTES=5120` with the cluster's tests `files::`, once each, in the test build on a busy machine. The
disks were ext4 on a loop device in memory, for want of room, so the speeds say nothing of a real disk.

| | |
|---|---|
| appending 5 GB, a megabyte for each request | 65 to 68 MB/s, the same through the crash and the drain |
| the longest wait for an answer | 0.3 s |
| one byte to a copied file of 3 GB, with `fsync` | 8 ms, and 2.5 kB to a backup |
| a replica's peak, with no fault | 75 to 102 MB, at 1.7 GB |
| the same, while a new backup was copied to | 378 to 475 MB, of which up to 256 MB is the log that is kept for it |

That last figure leaves little slack under 512 MB, and a larger file passes it: the index takes 18 MB for each gigabyte.

100,000 files of 100 bytes took `understudy sandbox` to 120 MB, where they took 576 MB before. In a profile of making,
reading and removing them, the file objects had about 2% of the time, and the traps over half.

## What went wrong

- The first design checked no page at a restart. The store's test of damage then found a replica that opened well and
  failed later. Now the first 16 MB are checked at once, which is all of most services.
- A backup that met a damaged page while applying an epoch would have ended, replayed its log and met it again. Whatever
  ends a replica now sets its files aside if a page was found damaged.
