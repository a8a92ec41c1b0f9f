# A stop killed a server behind a start script, with no grace
Area: Commands and control

- **Showed.** Redis was started by a script without `exec`. `stop --grace 60` returned at once, and after `start` all since its last save was gone.
- **Found by** an independent check of the operator's tools.
- **Cause.** Only the first process gets the `SIGTERM`. The shell died of it, and the failure of the first process kills all others.
- **Fix.** If that happens during a stop, all others get `SIGTERM`, and the rest of the grace (`kernel/src/task/exit.rs`). The kernel's state says that a stop is under way, so this holds across a failover.
- **Test.** `life::updates::a_server_behind_start_scripts_*`.
- **Cost.** A new operation, which a replica sends only to its own kernel, and a record of a new kind, 125, during a stop. A leftover process that ignores `SIGTERM` now makes a stop take its whole grace.
- **Not built.** Signalling the others when the first process exits with 0: it may have told them itself, or have left one to finish a save. They have the grace, as before.
  Signalling all at the start: a server that ends its workers in order would lose them first.
- **Limit.** A first process that passes `SIGTERM` on, and then exits with an error before its server has finished, gets that server and its children a second one. That can cut a save short. Have such a script wait again.
- **Later.** [One rule](../decisions/main-process.md) has replaced this one, and ended that limit.
