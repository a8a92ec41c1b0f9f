# `update` overwrote files that had been renamed, linked or copied in
Area: Commands and control

- **Showed.** A dump that `cp` had put in the place of a base file was replaced by the next `update --copy`, with no line in the log. So were a renamed file, a hard link and a symbolic link that pointed elsewhere.
- **Cause.** A file counted as untouched if it had never been written, whatever it held.
- **Fix.** It is untouched only if it has the very contents, or target, that the old base has at that path. The kernel asks the old base, which it still sees, so no format changes.
- **Test.** `life::unasked::an_update_leaves_files_that_were_renamed_linked_or_copied_in`
- **Cost.** A file of the machine's that the program opened, and whose package has been upgraded since, is left as it is by a copy over it, with a line in the log.
- **Modes and owners.** A file that the program had only given another mode or owner was replaced along with those, so a private file became readable, and a server lost the right to write its own. The new contents now come with whichever of the three the program had changed. To leave the whole file would let one `chown -R` stop all updates. Test: `life::unasked::an_update_keeps_the_modes_and_owners_that_the_program_has_set`.
