# A primary whose disk hung stayed `protected`
Area: Disks and files

- **Showed.** An independent check of real file systems froze ext4 under a primary. Clients were served from the other two disks, but `status` counted three copies, and `drain`, `update` and `cp` did not end.
- **Cause.** A primary judges its backups, and nobody judges its own disk unless a write fails. And a daemon saves each assignment before it passes that on, so the replica heard of no drain or update.
- **Fix.** A primary whose disk has finished no sync for 10 s hands over. Its successor sees that it is behind, so `status` says `degraded`, and control replaces it. Time in which the whole process stood still counts for 2 s at most.
  In the check's case `update` then took 1 s, and no client waited for over 0.1 s.
- **That fix stopped a service in memory,** as an independent check of the core found. With a second disk hung or a machine dead it served until the handover, whose election then lacked two saved votes.
  Now the primary stays until the others have committed something that its own disk lacks, and while they are a majority that can save.
  A second check had a backup's disk hang after that commit, where nothing asked it to sync. So the primary first says hello for 2 s, and each hello has the backups write to their disks.
  One that hangs in the last second still holds up the election, as it would any other.
- **The node's daemon** waits for that disk too. So its `drain` never ended, and control chose it for new replicas, gave each up after 45 s, and moved it back for balance.
  A daemon that has spent 10 s on one change of its folder now says so in its record. Such a node gets no replica, one that lags there is replaced after 8 s, and a drain doesn't wait for its deletions, as with a node that is down.
  Its primaries hear of no drain or `stop` either, unless their programs sync. So control has them hand over, by way of their backups, once both of those have saved the news.
- **A `cp` took 15 s longer,** since it waited for each node to take its files. Once the primary and a majority of current copies have them, the others now get as long again, and at least a second. They fetch what they lack.
- **Open.** A `cp` still waits if the disk is the primary's, and a hang is not noticed until the daemon has something to change. If that node is the first of a `run`, the command [waits for it](import-cut-short.md).
  A drain that has moved its backups in half a second ends only after 10 s, since until then a hang looks like a long deletion. Once it is known, and all have left, the tests allow 3 s.
  With `--durability memory`, the primary of a program that never syncs stays, since nothing shows that the other disks work.
- **Tests.** `disks::a_primary_whose_disk_hangs_*`, and `replica`'s `a_primary_whose_disk_hangs_stays_*`. For the daemon, `file_systems::the_drain_of_a_node_whose_disk_hangs_*` and `control`'s `*_whose_disk_hangs_*`.
  For `cp`, `file_systems::a_copy_into_a_service_does_not_wait_*`. For what is open, `the_drain_of_a_node_whose_disk_hangs_ends_once_*`.
- **Cost.** A handover after a hiccup of 12 s. A new field in a node's record. A drained node may still have its old copies, which `drain` says.
- **Not built.** Reporting the wait as an error of the disk: a new replica's first sync waits for its whole image, and control would replace it for that.
  Waiting for the program to sync again: one that seldom does would go on for hours with two disks, as `protected`.
  Leaving etcd while the disk hangs: control would have the node's primaries hand over, also into elections that can't be saved.
  Saving and deleting on a thread of their own: a deletion must not overtake a later assignment of the same service.
