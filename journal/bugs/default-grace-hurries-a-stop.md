# A plain `start` cut short the grace of a stop
Area: Commands and control

- **Showed.** A program needed 20 s to save, and was stopped with `--grace 60`. A `start` 3 s later had it killed after 10 more, and all that it had confirmed was lost. No fault was needed.
- **Found by** an independent check of the operator's tools.
- **Cause.** Of two deadlines the sooner counts, and every command brought one of 10 s unless it was given another.
- **Fix.** A command without `--grace` takes that of a change which is still under way, if it is longer (`control/src/client/revisions.rs`). That goes for `start`, `stop`, `restart`, `update`, `apply` and `rm`.
- **Test.** `life::overlapping::a_command_that_names_no_grace_does_not_hurry_a_stop`.
- **Cost.** To hurry a stop, a second command must now name its grace.
- **Then,** a second check gave `stop` while all nodes were down. It took a finished command for one under way, and so its grace of an hour. It now judges by the nodes' answers.
  Test: `life::overlapping::a_stop_that_waits_for_a_reboot_takes_no_grace_from_a_finished_command`.
