# `backup --keep` deleted the only good backups
Area: Commands and control

- **Showed.** During `rm`, a backup of the dying program replaced the good one. And a new service with a removed one's name pruned all of that one's.
- **Found by** an independent check of backups, by a model.
- **Cause.** Pruning counted files under a name, whatever they held.
- **Fix.** It takes only backups that are known to be the same service's: by id, by time of creation across a recovery, or as the one that it was restored from (`understudy/src/retention.rs`). The last in which the program ran stays. A service that is being removed is not saved.
- **Test.** `life::dying_programs::the_last_backup_*`, `*::a_service_that_is_being_removed_*`, and those in `retention.rs`.
- **Cost.** A stopped service keeps one backup more. Those that e60a440 made before a recovery can't be told from a namesake's, and stay.
- **Later.** An independent check, by a model, found that the last release's backup of a crashed program passed for a running one, so the good one before it was pruned.
  Those don't say which they are, and now stay until a later one has the program running. Test: `backups_that_do_not_say_*`.
  The same check found that a program in a loop of restarts passed for a running one. Its primary now says whether it waits for a restart, or has run for under 30 s since one.
  Test: `life::dying_programs::those_of_a_program_that_keeps_restarting_*`. It costs one more call for each backup.
- **Later.** An independent check of that, by a model, let the program fail 36 s after each start. Backups now count restarts, and the last that follows none stays. Test: `the_last_backup_before_a_slow_loop_*`.
  One run that spanned two backups, the later of them 30 s into it, still counted as sound.
- **Closed.** No age shows that a run is sound, so none is asked for. Once a program has been restarted, the last backup of the run that an operator began stays. So does that of each later run, until another has lasted as long: backups now have their run's age.
  The test above had asserted that pruning, and now asserts that the backup stays. See also `the_last_backup_of_a_restarted_run_*`.
  It costs up to eight more backups of a service, until an operator restarts or updates it.
