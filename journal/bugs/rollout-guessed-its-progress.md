# Repeated and interrupted rollouts got past their failed canaries
Area: Commands and control

- **Showed.**
  1. A lower `--memory` killed its canary. Each repeat of that `apply` passed over the dead one, and killed the next.
  2. Each repeat of `update -l v=1 --label v=2` broke one more service, since the failed canary no longer matched.
  3. After an interruption, a server that had exited with 0 counted as passed.
  4. After an interruption in the last batch, the repeat exited with 0, though that batch was dead.

  The new tests showed a fifth: a server could exit with 0 under a new limit, and pass while it was watched.
- **Found by** an independent check of rollouts, by a model.
- **Cause.** [Nothing recorded a rollout](../decisions/rollouts.md). A repeat guessed from how services looked, and what it needed was gone: the ports and labels that a canary had had, and that it had failed.
- **Fix.** A watched update saves a `Probation` in its service's record, in the same transaction. Only a command that has watched it to the end turns that from open to passed or failed, and no pass replaces a failure.
  It outlasts an undo, so that service goes first again, and alone. [The manual](../../docs/operate/rollouts.md#interrupting) has what a repeat does with each verdict (`understudy/src/rollout/progress.rs`).
- **A first try** asked only the plan whether the canary still ran. That comes from etcd, which hears late, and one run of the test in about four passed a dead canary. Its nodes are now asked too.
- **Test.** `life::canaries::a_canary_that_ends_*`, `a_limit_that_has_ended_*` and `a_failed_canary_counts_*`.
- **Cost.** One more write to etcd for each watched update, and a copy of the labels in its record. A canary that has failed and recovered must be restarted, stopped or undone before the rollout goes on.
  A control daemon of the release before drops the field, and `reclaim` can't bring it back. Such a service is judged by its looks, as one that was updated singly is.
- **Not built.** Mending each guess, as the check proposed, would still pass a canary that looks well again. A record for the whole rollout would have to be cancelled and expired; one in the service's goes with the service.
  The undo of a limit does not start a program that the limit has ended, since that update needed no `--allow-restart`, and an empty server would answer wrongly.
