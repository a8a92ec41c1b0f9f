# What was undone or refused came back by `apply`, `--undo` or a new service
Area: Commands and control

- **Showed.** A wrong key ended its canary and was undone, and then `spec | apply` ended that program again. After a refused update, `--undo` made that very update. So did a second `--undo`, and one after a rollout's own.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** `secret set` stored the key first, and every line of a fleet file asked for etcd's. Going back was an ordinary update, so the bad spec became the previous one.
- **Fix.** `secret set` stores last, and `apply` leaves a service its own version. An update tells the control plane its `Course`: an undo marks the previous spec as undone, and the retraction of a refused update puts the earlier one back.
- **Not chosen:** to put the last key back after a failure. An interrupted command would leave the wrong one, and a service that started meanwhile would get it.
- **Tests.** `life::reloads::a_wrong_secret_*` and `a_secret_follows_*`.
- **Cost.** `--undo` no longer goes to and fro. One service that can't take a secret keeps it from being stored.
