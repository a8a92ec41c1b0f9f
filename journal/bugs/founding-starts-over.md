# A recovery or import never ended if its copies took a minute, or one disk failed
Area: Replication

- **Showed.** With 75 MB on links of 20 Mb/s, the controller discarded the successor after 10, 20 and 40 s, and the command gave up. So it did for 5 MB beside a disk that took no writes.
- **Found by** an independent check of storage, by a model.
- **Cause.** The controller saw copies only through a leader that had committed its first entry. No gateway witnesses a pending service, so that entry waited for all of those very copies. The source's own saving and loading showed no progress at all.
- **Fix.** A leader reports its members from the start. Each node also reports the megabytes that it has read and written for a founding (`node/src/daemon/progress.rs`), and neither the controller nor a command gives up while they grow.
  A recovery, restore or import goes live with a majority if the other members' disks fail. A gateway then witnesses the first entry. Of equal copies, the source is one that has not failed at that.
- **Weighed.** Letting a pending group commit with a majority would change the rule on which rallies rest. Judging the copies in the controller doesn't.
- **Tried in vain.** Avoiding a source by its `disk_error` alone. An idle replica doesn't know that its disk fails, and the new one ends before it can report. Counting every byte also took a failing disk's retries for progress.
- **Test.** `long_foundings::*`.
- **Cost.** While a service is founded, its nodes' reports change every 2 s. An import can succeed as `degraded`.
- **Left.** The source saves its copy anew under the successor's id, so a recovery waits if the best copy is on a disk that takes no writes. `status` says so. Another node would have to fetch that copy and found from it.
  That alone would not be safe. The source must also save the successor's record, or a restored etcd can have it give its copy to a second one: the model of the records finds two histories without that wait (`Flaw::SourceIsNotAwaited`).
  The test with a failing disk once struck before the wiped node had made its store. What that replica held was then unknown, and the recovery waited, and said to stop that node.
  The test now waits until the replica has loaded its store. An independent check, by a model, found it as strict for this bug.
- **A store that was never made.** That other order is mended too. If the folder has no format, log or checkpoint, and has had none for a lease's length, the node reports that the replica has nothing (`node/src/daemon/keeper.rs`).
  Test: `a_recovery_does_without_a_replica_*`. A store that exists and can't be opened may have the best copy, so a recovery still waits for that.
- **A store whose syncs fail** now [opens](failing-disk-after-a-power-cut.md), and says what it has. Test: `a_recovery_goes_on_beside_*`. The marked test has a disk that gives no reads in its place.
