# One failing disk held a service after a power cut
Area: Disks and files

- **Showed.** All nodes lost power and came back, and one disk failed its syncs, or its reads too. The service held beside two sound disks. With syncs of 10 s, the first answer took 13 s.
- **Found by** an independent check of the replicas, by a model.
- **Cause.** When all have rebooted, a rally must hear each replica. This one synced its log as it opened its store, and the error ended its process before its first hello.
- **Fix.** The writer's thread makes that sync, before anything else, and tries until it succeeds (`Log::confirm`). The replica counts neither its log nor its vote as saved before that.
  If the sync has failed once, the last batch is read back, since a disk that resets may drop its cache. If it is gone, the process ends.
  If the store can't be opened at all, the second such process says hello for 2 s, as one that has nothing and can't save. It counts as loading, so it founds nothing, and reports nothing to its node.
- **Why that is safe.** It says what an emptied disk says, and less, since it never pledges. It can't save from its first hello on, so no founder counts it.
  A replica with a marker doesn't do this. To speak under a new id would cost it its vote, which a passing error must not.
- **Weighed.** Staying until the disk gives reads would have spared the restarts. But the node mends damaged folders, and finds that a store was never made, only between two processes.
- **Tests.** `disks::one_disk_may_fail_its_syncs_*`, `a_store_opens_on_a_failing_disk_*` in `image`, and `a_replica_repeats_no_vote_*` and `a_disk_that_has_only_failed_*` in `replica`.
- **Cost.** A store that couldn't be made for a full disk is tried every 3 s, and not every second.
- **Left.** A disk whose reads hang, or that doesn't even give the node's own files, is a machine that has not come back.
