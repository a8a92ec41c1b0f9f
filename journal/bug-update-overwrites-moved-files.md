# `update` overwrote files that had been renamed, linked or copied in

- **Showed.** A dump that `cp` had put in the place of a base file was replaced by the next `update --copy`, with no line in the log. So were a renamed file, a hard link and a symbolic link that pointed elsewhere.
- **Cause.** A file counted as untouched if it had never been written, whatever it held.
- **Fix.** It is untouched only if it has the very contents, or target, that the old base has at that path. The kernel asks the old base, which it still sees, so no format changes.
- **Test.** `life::unasked::an_update_leaves_files_that_were_renamed_linked_or_copied_in`
- **Cost.** A file of the machine's that the program opened, and whose package has been upgraded since, is left as it is by a copy over it, with a line in the log.
