# One machine's pruning spoiled the backup that another was making
Area: Commands and control

- **Showed.** In a test, with a sweep that had a lock of its own, as on a mount whose locks are local. The backup succeeded, and its chunks were gone.
- **Found by** a model that read the documented limits.
- **Cause.** Only `flock` kept a sweep from the chunks of a backup that was not listed yet.
- **Fix.** Each save and each sweep makes a folder in `incoming`, and then looks for the other kind's (`vault/src/turns.rs`). A sweep yields to a save. A save removes a sweep's folder, and that stops it, since it deletes by renaming into there.
  A save that is taken for dead is stopped in the same way, and fails.
- **Weighed.** A lock file with a lease. A holder that is paused for longer goes on deleting.
- **Test.** `a_machine_that_shares_no_locks_*` and `a_save_stops_a_sweep_*`, in `vault`.
- **Cost.** A rename for each deleted chunk. A save that is killed keeps other machines from freeing room for a day, or until its own machine prunes.
- **Left.** It needs a mount that shows each machine the other's new names at once, and the new release on both.
