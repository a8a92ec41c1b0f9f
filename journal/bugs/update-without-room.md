# An update that lacked memory could not be given any
Area: Commands and control

- **Showed.** An update with many new files was refused, and the service stayed down. A higher `--memory` was said to be in force, and changed nothing.
- **Found by** an independent check of the operator's tools.
- **Cause.** The files were changed under the old limit, and the new one was set only after that. An update that starts no program did not look at how it had ended.
- **Fix.** The higher of the two limits counts meanwhile. The command fails whenever the files were refused, and so does a later `apply`, which had said "unchanged".
- **Test.** `life::unasked::an_update_that_lacks_memory_changes_no_file_and_is_made_once_it_has_that`.
- **Cost.** None.
