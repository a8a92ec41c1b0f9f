# A kept copy that was deleted for room left its base files
Area: Disks and files

- **Showed.** A kept copy had a file of 100 MB from `cp`. The disk ran short and the copy was deleted, but the file stayed, and a live replica found the disk full.
- **Found by** [an independent check](../runs/checks-of-kept-copies.md#what-it-found), by a model.
- **Cause.** Only the collector removed base files. It comes every ten minutes, and spares what has had a user in the last ten.
- **Fix.** Whatever a kept copy is deleted for, its portion of the pool goes at once, with each file that no other portion has (`node/src/daemon/blobs/upkeep.rs`). A file that a command has asked about within the grace is left to the collector, since that command is about to use it.
- **Tests.** `kept_copies::a_kept_copy_that_is_deleted_for_room_*`, and `blobs::a_portion_that_is_taken_away_*` in `image`.
- **Cost.** A service that comes back just after its copy has gone fetches those files again.
- **Not taken.** A shorter grace on a disk that is short of room. It would delete uploads that are under way.
