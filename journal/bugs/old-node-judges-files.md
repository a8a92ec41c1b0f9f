# During the upgrade, `update` and `cp` destroyed a program's data
Area: Commands and control

- **Found by** an independent check of the operator's tools, by a model.
- **Showed.** With the new command and a primary of e60a440, `update --overwrite FOLDER` put a seed in the place of a synced ledger, and `cp` replaced a log that Redis had open. Both reported success.
- **Cause.** The guards against both are in the primary's kernel, and the command never asked whose release that is.
- **Fix.** While any of a service's nodes is of that release, the command refuses an update that changes files, and a `cp` without `--overwrite`.
- **Weighed.** To have a new node rehearse the change. The second check, after the program has stopped, would still be the old primary's.
- **Test.** `operating::last_release::none_of_its_nodes_is_left_to_judge_*`.
- **Cost.** A service's files can't be updated until its nodes are upgraded.
