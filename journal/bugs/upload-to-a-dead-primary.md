# `cp` and `update --copy` hung if the primary failed during the upload
Area: Commands and control

- **Showed.** With 60 MB, the command took 75 s in place of 1, and with 150 MB 166 s. The file was right, and clients did not wait.
- **Found by** an independent check of recovery, by a model.
- **Cause.** The command looked at the service once. It waited for the primary of that look, and a machine that has lost its power ends no connection. So the upload ran into its limit: 15 s, and one for each megabyte. Sending the files again to a primary that had missed them had the same flaw.
- **Fix.** Both look again every second (`control/src/client/blobs.rs`). The first waits for the present primary, and the second ends once there is another.
- **Test.** `uploads::a_copy_does_not_wait_*` and `uploads::a_copy_does_not_wait_for_a_primary_that_died_while_it_was_sent_the_files_again`.
- **Cost.** One survey of the service for each second of an upload.
- **Not taken.** Giving up on each node that seems down. If no majority has the files and no other node could take them, it may still come back, and the upload then goes on.
