# Two tests failed by chance
Area: Testing

- **A read was interrupted.** `a_removal_ends_its_connections_*` got `EINTR` in place of its reset. A read with a timeout is never restarted, and the tests share one process, whose children end all the time.
  Every such read in the cluster tests is now made again. They expect what they did.
- **A copy came from the primary.** `a_copy_whose_source_is_lost_*` parts a copy's source from its target, and expects the primary to order another. On a busy machine the other backup was behind, so the primary was itself the source, as it should be.
  For a while the test began the copy again, up to five times, and so would have passed a primary that was mostly the source. Now it first has 200 answers wait for that backup alone, and demands it as the source at the first try.
  That still failed once in about ten runs: a backup is also passed over, rightly, if its latest flush took 100 ms, and all tests share one disk. So that backup's disk is now in memory.
- **Found by** a run of the suite beside other work.
