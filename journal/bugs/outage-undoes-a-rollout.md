# An outage made a rollout restart the sound services
Area: Commands and control

- **Showed.** With `--undo-on-failure`, the first service passed, and the second lost its majority for over a minute. The first was restarted, and forgot a confirmed key. The message said "0 of 2 updated", though the second kept its update.
- **Found by** an independent check of rollouts, by a model.
- **Cause.** Any reason to stop was taken for a failure of the update: an outage, another command, or an error of the control plane.
- **Fix.** The sound ones are undone only if some program has ended, been unhealthy or been late. The same mistake was one step further down: a check that failed in an outage of the gateways counted against the update.
  A primary now reports whether it holds the trouble against the program, [by the rule for restarts](outage-restarts-a-program.md), and a rollout waits while it doesn't.
- **Test.** `life::canaries::a_rollout_that_stops_with_no_failure_undoes_nothing`, which stops it by another command, as that takes no minute; `a_failure_that_an_outage_may_have_caused_*` in `understudy`.
- **Cost.** A rollout takes up to 5 s longer to act on a failed check, and up to 30 s after a failover. A primary of the release before excuses nothing.
- **Left.** A program that exits because of an outage has failed, as far as a rollout can tell.
