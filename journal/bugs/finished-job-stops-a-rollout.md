# A job that has finished well stops the rollouts of its file
Area: Commands and control

- **Showed.** A job listened while it ran, got a label, and exited with 0. `apply` then refused to change another service: "job has failed since its update". It did not before cf4b9079.
- **Found by** an independent check of commands, by a model.
- **Cause.** `earlier_trial` asks `is_server` of each updated service that has no probation, and a port stays lost after any exit.
- **Open.** The commit stays, since it keeps a bad release from healthy servers. To try: ask only if `previous_spec` is absent, as after a `reclaim`.

What was left here has ended with [declared jobs](../decisions/declared-jobs.md).
