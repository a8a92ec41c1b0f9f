# What was undone or refused came back by `apply`, `--undo` or a new service
Area: Commands and control

- **Showed.** A wrong key ended its canary and was undone, and then `spec | apply` ended that program again. After a refused update, `--undo` made that very update. So did a second `--undo`, and one after a rollout's own.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** `secret set` stored the key first, and every line of a fleet file asked for etcd's. Going back was an ordinary update, so the bad spec became the previous one.
- **Fix.** `secret set` stores last, and `apply` leaves a service its own version. An update tells the control plane its `Course`: an undo marks the previous spec as undone, and the retraction of a refused update puts the earlier one back.
- **Not chosen:** to put the last key back after a failure. An interrupted command would leave the wrong one, and a service that started meanwhile would get it.
- **Tests.** `life::reloads::a_wrong_secret_*` and `a_secret_follows_*`.
- **Cost.** `--undo` no longer goes to and fro. One service that can't take a secret keeps it from being stored.

## Found by an independent check of this fix, by a model

- **Mended.** A reload's command was interrupted, and its files were then refused. A later change of a label made that reload with its old `--overwrite`, over a file that the program had written since. An `--overwrite` now ends with the refusal. The check's script passes, and the suite has no test of it.
- **Open.** After such a refusal and a plain update, `--undo` goes back to the refused update. Only the command takes a refused update back, so the controller should.
- **Open.** A service in a crash loop can be the canary of `secret set`, and then keeps the secret from all.
