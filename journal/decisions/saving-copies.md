# Copies that are saved as they arrive, and that end
Area: Sharing machines

- **Problem.** A new replica first took its whole copy into memory, and then exported all of it again for its checkpoint. It counted only after that.
  And a program that rewrote 520 MB on links of 1 Gb/s outran each copy: there were nine in 150 s, and it stayed `degraded`.
- **Choice.** Write a copy's chunks to the spare checkpoint file as they come. Space out a program's epochs once half of the log that is kept for a copy is used.
- **Result.** 1 GB is rebuilt and counts 2.8 s after the wipe, against 5.4 s. The budget of 500 MB/s implies 2.1. That writer's copy is ready after 34 s.

Each figure is one run, with disks in memory, on 12 cores of a Zen 5 guest whose other cores were full. The two changes meet different cases, so each gain is its own.

## Saving

A checkpoint's header names a place in the log, and a copy has none until it is installed. The options were a header at the file's end, which a restart needs first;
room for one at the start, though it has no fixed size; and a second file. [Chains](incremental-checkpoints.md) gave the third for nothing. The copy is a whole image with an empty header.
The install adds an increment with the real header, the places of files' pages, and whatever was applied meanwhile, and only then gives the copy its name.
So a power cut finds the old chain or the new one, and a copy that is given up needs no cleaning.

A copy waits for its disk, with 32 MB between them. Dropping the file whenever the disk was behind would have dropped nearly all, since a disk that gives way to logs is slower than the budget.
It is dropped after an error, or after 3 s without room. So are resumed copies and those under 32 MB, which are saved afterwards as before.

The new replica also used to take its own applying for a busy neighbour's, and saved gently on an empty machine. It applies nothing until the copy has ended, so that is gone too.

**Not built: idle scheduling classes for a copy's threads.** They share the allocator's one arena, and the image's ledger, with the thread that acknowledges epochs.
One that lost its core with such a lock would hold up commits, and a jailed thread can't leave that class when the service is down to two copies.
Saving is now behind the copy's own throttle, which slows it when cores are short.

## Slowing

Live migration halves a guest's speed after each round that fails. Done only so, the first copy is always wasted. Done from the start, a short copy would slow a program for nothing.
So the first half of the log is free, and the rest may be used in no less than 4 s, which makes it last. A floor of 8 MB/s keeps an ordinary server out of it, however long its copy queues.
A copy that has been outrun slows nobody, since that would not save it. The next is slowed from its start, twice as much.

## Loading

A checkpoint's pages are written by up to four threads, through the mapping, 16 MB at a time. `pwrite` is cheaper for one thread, but a memfd takes one writer at a time. A probe wrote 2.5 GB/s so, against 0.8 to 1.4.

**Not built then: loading first the replicas that complete a majority** (see [what came of it](load-order.md)). After a site's power cut every replica has lost its vote, and a service then waits to hear all three.
Sharing the disk evenly already brings the small services back first.
