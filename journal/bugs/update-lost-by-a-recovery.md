# A service could not be changed after a recovery had lost an update
Area: Commands and control

- **Showed.** A backup missed an `update --copy`, and `recover --accept-loss` went on from it. From then on `stop`, `update`, `update --undo` and `apply` all failed.
- **Found by** an independent check of the operator's tools.
- **Cause.** etcd named a list of files that no node had. The primary takes no later change before it has them, and every command first fetched that list to compare it.
- **Fix.** The list of an unfinished update that can't be fetched counts as different. So `--undo` and `apply` work, and any other update names them. A `stop` is carried out after that.
- **Test.** `life::updates::an_update_whose_files_a_recovery_has_lost_can_be_undone`, until [a recovery gave such updates up](recovery-owes-an-update.md).
- **Cost.** None.
