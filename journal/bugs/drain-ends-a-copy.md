# A drain broke off a copy out of a service
Area: Commands and control

- **Showed.** `cp` and `dump` of 60 MB over a slow link failed with "broke off: try again" when the sending node was drained. Nothing was lost.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The node deletes a replica that has left, though it is still sending. [Only `export` started again](drain-ends-an-export.md).
- **Fix.** The command asks another replica, twice at most. That one's archive is of a later instant, so the command compares a hash of its beginning with what it has passed on (`client/resuming.rs`). If they are alike it goes on, and the whole is the later archive.
  Otherwise a copy to a file starts again, and one into a pipe fails. This covers a crash of the sender too.
- **Not built.** Keeping the replica for its readers: one that reads slowly would hold up the drain.
- **Tests.** `life::exports::a_copy_out_outlasts_*`, and `an_archive_is_continued_only_*` in `control`.
  `files::a_copy_out_is_streamed_*` shows by a copy's failure that no node stores the archive. It now first changes the file, so that the copy can't go on.
- **Cost.** The beginning is sent twice.
