# One failing disk held a service after a power cut
Area: Disks and files

- **Showed.** All nodes lost power and came back, and one disk failed its syncs, or its reads too. The service held beside two sound disks. With syncs of 10 s, the first answer took 13 s.
- **Found by** an independent check of the replicas, by a model.
- **Cause.** When all have rebooted, a rally must hear each replica. This one synced its log as it opened its store, and the error ended its process before its first hello.
- **Fix.** The writer's thread makes that sync, before anything else, and tries until it succeeds (`Log::confirm`). The replica counts neither its log nor its vote as saved before that.
  If the sync has failed once, the last batch is read back, since a disk that resets may drop its cache. If it is gone, the process ends.
- **Tried, and taken out.** A replica that couldn't read its store said hello as one that has nothing and can't save, and the service answered after 1.4 s.
  An independent check, by a model, lost a synced file by that. With the gateways cut off, a command's result is committed by all three disks alone. Two were then rolled back, and the intact third passed for empty.
  To the two that can be read, that is the same as a harmless power cut. So no rule of theirs can tell, unless every such commit waits for a gateway, and commands then stop working without one.
- **Tests.** `disks::a_disk_that_gives_no_reads_*`, `disks::one_disk_may_fail_its_syncs_*`, `a_store_opens_on_a_failing_disk_*` in `image`, and `a_replica_repeats_no_vote_*` and `a_disk_that_has_only_failed_*` in `replica`.
- **Cost.** None was measured.
- **Left.** A disk that gives no reads is a machine that has not come back. The service holds until it is mended or emptied, or for `recover --trust-disks`.
