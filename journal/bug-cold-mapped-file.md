# A large mapped file comes back one page at a time

- **Showed.** A request read every page of a mapped file of 1.1 GB in random order, in 0.1 s. After a failover it took 5 s, and as long just after the file was written. From the heap it took 0.7 s. Nothing was lost.
  That was with the nodes' folders in memory. On a crowded machine whose disk was busy, the first such request took 56 to 90 s.
- **Found by** an independent check of the core.
- **Cause.** Each cold page costs a round trip to the supervisor, of about 18 µs. When there are many, a heap is [brought in bulk](live-pages.md), but a file is not (`sandbox/src/memory/paging.rs`).
- **Open.** All of it.
- **Test.** `open_bugs::first_reads_all_over_a_large_mapped_file_*` is expected to fail.
- **Weighed, and not built.** Bringing files in bulk too. A heap is in memory and fits there. A file may be on the disk and far larger, so each batch could wait for the disk, and push out the last.
