# Two tests failed by chance

- **A read was interrupted.** `a_removal_ends_its_connections_*` got `EINTR` in place of its reset. A read with a timeout is never restarted, and the tests share one process, whose children end all the time.
  Every such read in the cluster tests is now made again. They expect what they did.
- **A copy came from the primary.** `a_copy_whose_source_is_lost_*` parts a copy's source from its target, and expects the primary to order another. On a busy machine the other backup was behind, so the primary was itself the source, as it should be.
  The test now begins the copy again until a backup sends it. What it then demands is unchanged, but it no longer notices if the primary is the source in four tries of five.
- **Found by** a run of the suite beside other work.
