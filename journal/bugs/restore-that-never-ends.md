# After etcd was restored, a service was "being restored" for good
Area: Commands and control

- **Showed.** etcd went back to the middle of a restore that had been called off. After `reclaim` the service served, but `update` was refused, and a recovery waited for an upload.
- **Found by** an independent check of backups, by a model.
- **Cause.** Only the controller's own step of calling it off cleared the note of the restore.
- **Fix.** No live record is written with one (`Changes::writes_of`).
- **Test.** `life::restores::a_restore_that_was_called_off_*`.
- **Cost.** The spec of the restore that never was may stay in etcd.
