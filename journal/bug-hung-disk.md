# A primary whose disk hung stayed `protected`

- **Showed.** A tester of real file systems froze ext4 under a primary. Clients were served from the other two disks, but `status` counted three copies, and `drain`, `update` and `cp` did not end.
- **Cause.** A primary judges its backups, and nobody judges its own disk unless a write fails. And a daemon saves each assignment before it passes that on, so the replica heard of no drain or update.
- **Fix.** A primary whose disk has finished no sync for 10 s hands over. Its successor sees that it is behind, so `status` says `degraded`, and control replaces it. Time in which the whole process stood still counts for 2 s at most.
  In the tester's case `update` then took 1 s, and no client waited for over 0.1 s.
- **That fix stopped a service in memory,** as a tester of the core found. With a second disk hung or a machine dead it served until the handover, whose election then lacked two saved votes.
  Now the primary stays until the others have committed something that its own disk lacks, and while they are a majority that can save.
- **Open.** The node's daemon still waits for that disk. So a `drain` of it moves its services, and then waits until it can delete their copies, and a `cp` takes 15 s longer. Power the node off.
  With `--durability memory`, the primary of a program that never syncs stays, since nothing shows that the other disks work.
- **Tests.** `disks::a_primary_whose_disk_hangs_*`, and `replica`'s `a_primary_whose_disk_hangs_stays_*`. For what is open, `file_systems::the_drain_of_a_node_whose_disk_hangs_*`.
- **Cost.** A handover after a hiccup of 10 s.
- **Not built.** Reporting the wait as an error of the disk: a new replica's first sync waits for its whole image, and control would replace it for that.
  Saving and deleting on a thread of their own: a deletion must not overtake a later assignment of the same service.
