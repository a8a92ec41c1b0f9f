# A backup acknowledged a history that contradicted what it had committed
Area: Replication

- **Showed.** By reading: entries at or below its commit were skipped without a look at their terms, and acknowledged.
- **Cause.** Raft never contradicts a commit, but a rally of old disks can.
- **Fix.** A backup compares those terms, and its commit with the first index of the term. If either shows a fork it stops, keeps its files and says so, and control does not replace it.
- **Test.** `restart_tests::a_backup_that_has_committed_what_its_primary_lacks_stops_and_keeps_its_log`.
- **Cost.** The service is `degraded` until that node is drained or emptied. If the log no longer reaches the backup and the primary has changed again, the fork is not seen, and the backup copies the image.
