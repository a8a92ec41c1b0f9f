# Near the memory limit, `cp` and `update` stopped halfway, and deleted the old file
Area: Commands and control

- **Showed.** With no fault. A `cp` of 50,000 files failed, and left 44,205. One byte that was copied over a file in a large folder deleted that file, and left Redis so little memory that it was killed.
  An `update` lost a file in the same way, and said that the program had changed it.
- **Found by** an independent check of the operator's tools.
- **Cause.** The check for room counted files, and not their names, nor all the other names that a folder of the base brings in when one is removed from it. The old file went before the new one was refused.
- **Fix.** All of that is reckoned first, and nothing is refused afterwards (`kernel/src/fs/import.rs`). A file that takes another's place no longer has its folder read in.
- **Test.** `life::unasked::a_copy_near_the_memory_limit_is_made_whole_or_not_at_all`, and `an_update_that_lacks_memory_changes_no_file_*`.
- **Cost.** An update lists each folder that it changes twice.
