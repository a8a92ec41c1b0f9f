# A large mapped file comes back one page at a time
Area: The kernel and memory

- **Showed.** A request read every page of a mapped file of 1.1 GB in random order, in 0.1 s. After a failover it took 5 s, and as long just after the file was written. From the heap it took 0.7 s. Nothing was lost.
  That was with the nodes' folders in memory. On a crowded machine whose disk was busy, the first such request took 56 to 90 s.
- **Found by** an independent check of the core.
- **Cause.** Each cold page costs a round trip to the supervisor, of about 18 µs. When there are many, a heap is [brought in bulk](../decisions/live-pages.md), but a file is not (`sandbox/src/memory/paging.rs`).
- **Fix,** for the round trips. Once four pages of a granule are live, a fault brings up to 64, as far as they lie in a row on the disk and so take one read. That ends once live pages have had to be evicted.
- **Cost.** Such a fault reads up to 256 kB that may not be wanted.
- **In vain.** Reading ahead only while each page took under 20 µs. The first page from a disk takes longer, so it never began.
- **Open.** The marked test still takes over 4 s, in two runs of two. In its profile the supervisor and the program now work for under 0.2 s of each second, and the cores are mostly idle.
  So the rest seems to be waiting for the test's disk, to which three nodes are still writing that file. A file that is scattered on the disk still takes a read for each page.
- **Test.** `open_bugs::first_reads_all_over_a_large_mapped_file_*` is expected to fail. The sandbox's `faults_all_over_a_cold_mapped_file_*` has the fix.
- **Weighed, and not built.** Bringing files in bulk too. A heap is in memory and fits there. A file may be on the disk and far larger, so each batch could wait for the disk, and push out the last.
