# Mending a folder on a full disk stranded a sound store
Area: Disks and files

- **Showed.** A node started with a damaged inode on a full ext4. Its store stayed in `replicas/ID.damaged-*`, where `recover` didn't look and `rm` didn't delete.
- **Found by** an independent review of the design, and shown by an independent check of storage, both by a model.
- **Cause.** The rename needs no room, and the new folder does. Only the call that had renamed the folder knew its new name.
- **Fix.** The name is the record of the work. `finish_mending` moves in whatever such folders still hold: at the node's start, before an assignment, and before each process, which doesn't start until that has succeeded.
  A store whose place has been taken since counts as set aside. Removing the replica takes those folders too.
- **Test.** `mending::*` in `image`, and `a_replica_whose_folder_is_being_mended_*` in `hosting`.
- **Cost.** One listing of `replicas/` for each process that starts.
- **Not taken.** Making the new folder first, and exchanging the names. The moves after that can be cut short all the same, and the folders that the last release stranded would need a second way.
