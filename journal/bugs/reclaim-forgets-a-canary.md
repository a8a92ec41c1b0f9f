# After `reclaim`, a repeated rollout went past its failed canary
Area: Commands and control

- **Showed.** A canary failed its check, and was left running. etcd was wiped, or restored from before the rollout. After `reclaim` the canary showed as unhealthy, yet the same `apply` restarted the next service with the bad release.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** A service with no verdict is judged by its looks, but only if it has been updated. The sign of that was its previous spec, which `reclaim` loses with the verdict.
- **Fix.** The intent, which nodes keep, shows an update too: each leaves an earlier memory limit there (`Service::has_been_updated`). Its revision would not do, since a `restart` raises that too.
  A server with no verdict that has exited with 0 was taken for a finished job, and now counts as failed. The refusal offers no `--undo` where there is nothing to go back to.
- **Test.** `life::canaries::a_failed_canary_stops_the_next_command_after_a_reclaim`.
- **Cost.** A rollout asks a replica for the ports of each unchanged service that has been updated and has no verdict.
- **Left.** The verdict itself stays lost, so a canary that looks well again passes, and one that was undone does not go first.

What was left here has ended with [declared jobs](../decisions/declared-jobs.md).
