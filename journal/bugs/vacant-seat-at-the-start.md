# A new service can not lose a disk in its first moments
Area: Replication

- **Showed.** One backup's disk was wiped within 50 ms of the founding. `run` waited, and the service stayed `starting` until `recover`. It had answered nobody.
- **Found by** an independent check of other fixes.
- **Cause.** The group is founded as soon as one other has answered, with the third seat vacant. That was [mended for imports](import-cut-short.md) only.
- **Fix.** The import's rule: the founder waits a second for all three (`replica/src/founding.rs`). Only a node that is slower than that still leaves a vacant seat.
- **Test.** `a_new_service_can_do_without_the_first_backup_that_answers`, in `replica`.
- **Cost.** A service whose third node is silent starts a second later.
- **Later.** A service in memory may now have only its first entry on disk. The simulator blamed a recovery from such a copy, in seed 930003163 of the mixes with bad disks, for starting the program afresh. It now judges that like any other recovery.
- **Tried before.** The same, and taken out because two other tests failed. Both were at fault. `a_primary_without_a_majority_holds_*` counted from the last entry that a running primary had settled,
  and a group that is founded whole has none. It now begins with an epoch. `trials::a_recovery_that_only_its_founder_knows_*` expected its open bug to reach a client first. With or without this fix, it reaches an operator first in half of the trials.
