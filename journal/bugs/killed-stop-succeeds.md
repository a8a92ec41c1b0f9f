# A rollout killed every program before it had saved, and succeeded
Area: Commands and control

- **Showed.** A server that needs a minute to save got `SIGKILL` from any `apply`, `restart` or `rm` that lacked `--grace`. The command warned, went on to the next, and exited with 0.
- **Found by** a reading of the journal and the known issues, by a model. It had been left with a warning.
- **Cause.** The grace belonged to the command, and a kill or a failed script was only printed.
- **Fix.** A change returns its `StopTroubles`, which no caller can drop. The command finishes with that service, begins no other, and fails. `--grace` is saved by `run`, a line and `update`, and a restart for health has it too.
- **Choices.** A grace of 0 asks for the kill, so it fails nothing and `update` doesn't save it. `apply --grace` is not saved, since it would update every line.
- **Tests.** `life::last_saves::a_command_that_ends_in_sigkill_*` and `a_grace_is_saved_*`; `life::stopping`.
- **Cost.** A script that stops a program which ignores its signal must give `--grace 0`, or a `--stop-signal`.
- **A fault of the first fix.** An independent check, by a model, hurried one update with `--grace 1s`. That was saved, and a later `stop` killed the server. A shorter grace is now saved only if it is the update's sole change.
