# `apply` restarted services, and then refused its file
Area: Commands and control

- **Showed.** A new line had an address that was taken. `--dry-run` passed, and the changed services lost their memory before the refusal.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** Admission came after the rollout. The control plane's own refusals of an update, such as of `--replicas 5` on three nodes, also came only in their turn.
- **Fix.** New services and updates are both tried at the control plane first, in `--dry-run` too. `stop`, `start` and `restart` look up all their names first.
- **Test.** `life::reloads::a_secret_follows_*`.
- **Cost.** A call for the new lines, and one for each hundred updates. A new service must fit before the updates have made room.
