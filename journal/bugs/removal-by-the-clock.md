# `rm` cut a program's last work short if its service held or failed over
Area: Commands and control

- **Showed.** Both backups were away for 17 s just after `rm`. The service was deleted, and a client's last request was never answered. An `rm` that came during an election gave no signal at all.
- **Found by** an independent check of stops, by a model.
- **Cause.** The primary and the controller both counted all time in a removal's grace, since [a grace that stopped for slow commits](grace-runs-in-an-outage.md) had outlasted the controller's deadline. And the command deleted any service that had no primary at that moment.
- **Fix.** The primary counts as for a stop, except that slow commits count for as long as one comes each second (`Program::is_held`).
  The controller counts only while one primary has its majority, and waits for the longest that the grace can be stretched (`placement/countdowns.rs`).
  The command waits up to 15 s for an election if most copies answer, and says so when it deletes a service that has no majority.
- **Test.** `life::overlapping::time_without_a_majority_is_not_taken_from_a_removal` and `a_removal_that_finds_no_primary_*`, and `a_removal_waits_for_as_long_as_*` in `control`.
- **Cost.** A service that loses its majority during `rm` stays until that is back, or until another `rm`. The command fails after a minute of that, and says so.
  A primary that serves and never confirms is waited for ten times as long.
