# An interrupted `update` was carried out by half
Area: Commands and control

- **Showed.** `update --copy` was interrupted while the old program shut down, and the service moved. The old program ended, and the new one never started. Neither `start` nor the same `update` helped.
- **Cause.** The new files joined the image only after the old program had ended, so new members lacked them. A repeated command sent nothing, since etcd had that list of files already.
- **Fix.** The image needs the new files from the epoch of the `SIGTERM` on. A primary that lacks an update's files fetches them from the service's other nodes. A repeated `update` sends them while a revision is pending.
- **Test.** `life::overlapping::an_interrupted_update_is_finished_by_a_primary_that_joined_after_it`, `life::out_of_touch::cp_and_update_reach_a_primary_that_missed_their_files`
- **Cost.** A backup that missed the upload fetches the files while the old program still has clients. They wait for that only if the other backup is missing. Not measured.
