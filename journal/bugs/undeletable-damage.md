# Damaged data that could not be deleted was in the way for good
Area: Disks and files

- **Showed.** A store whose folder can't be listed is set aside as `store.damaged`, and could then not be deleted. A later damaged store on that node was deleted, though `recover` might have needed it.
  If that one could not be listed either, the replica ended at every start.
- **Found by** review of [an earlier fix](unreadable-sector.md), and then shown by its test.
- **Cause.** The name was freed only by deleting all that was under it. A process that ended in the middle of that left half a store in the same way.
- **Fix.** Such a folder is first renamed to `store.rubbish-*`, which needs nothing of its contents, and is then deleted if it can be (`hosting/src/damage.rs`).
- **Test.** `damage::tests::a_folder_that_cannot_be_deleted_is_in_the_way_of_no_later_store`, in `hosting`.
- **Cost.** One rename on the replica's main thread. What can't be deleted takes room until the file system is repaired.
