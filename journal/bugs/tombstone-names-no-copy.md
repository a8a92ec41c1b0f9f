# A node that returned after a recovery and a `reclaim` deleted the newest copy
Area: Commands and control

- **Showed.** A recovery went on from an older copy, and etcd was then lost and reclaimed. The node with the newer copy came back, and deleted it.
- **Found by** a model that read [the fix which keeps such copies](unread-copy-taken-for-none.md).
- **Cause.** A tombstone that named no chosen copy was taken for an operator's removal. But so look all that `reclaim` makes again, and all of the last release's.
- **Fix.** A removal's tombstone now says outright that the service was given up. One that says nothing has the files moved to `kept/`, unless the node's own record is of that very generation and not suspended, which rules a recovery out (`Tombstone::chosen`).
- **Test.** `salvage::a_newer_copy_is_kept_though_etcd_has_forgotten_*`.
- **Cost.** After such a tombstone, a node may keep the files of a service that was simply removed or restored. Its log names the folder.
