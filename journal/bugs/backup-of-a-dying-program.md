# A backup that was taken during a restart restored a service that stayed down
Area: Commands and control

- **Showed.** The restored program finished its shutdown, and stayed `exited`. An export did the same.
- **Found by** an independent check of backups, by a model.
- **Cause.** A primary refused to export in the middle of a stop. But a backup replica sends the state, and it did not look.
- **Fix.** Every replica refuses. `backup` and `export` wait out the grace, and `backup` looks again afterwards whether the service was changed.
- **Test.** `life::dying_programs::those_that_are_taken_*`.
- **Cost.** Such a backup waits for up to the grace.
- **Left.** An export of a service that has lost its majority during a stop still has that stop, and so have backups that e60a440 took then. The program ends in order, with its files, and `start` runs it again.
- **Later.** With `--every`, one long grace then kept all other services from their next round. Such a round no longer waits: `*::a_long_grace_keeps_*`.
