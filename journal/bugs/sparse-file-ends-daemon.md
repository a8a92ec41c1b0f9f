# A replica's sparse file ended its daemon at every start
Area: Security

- **Showed.** A replica left an empty file of 2^62 bytes. When its folder was deleted the daemon ran out of memory, and again at each start.
- **Cause.** Deleting made a list with a step for each 512 kB of a file's length. A very deep tree of folders could likewise not be deleted, or
  overflowed the stack.
- **Fix.** Steps are counted by the blocks that a file has. Inner folders are moved to the top before they are emptied, so depth plays no part.
- **Test.** `a_folder_is_deleted_however_deep_it_is_and_however_long_its_files`.
- **Cost.** None.
- **Tried against it.** The test aborts with the old list of steps, and overflows its stack with the old recursion. A replica can make no link, so it can't lead the deletion out of its folder.
