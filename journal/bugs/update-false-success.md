# `update` reported success for a server that had ended, and for a variable that stayed
Area: Commands and control

- **Showed.** A server's new command ended at once with 0, and `update` said "is updated and restarted". `--unset TOKEN=old` and `--unset A,B` said "has those options already", and left the secret in place.
- **Found by** an independent check of rollouts, by a model.
- **Cause.** Status 0 was always taken for a job that had finished. And nothing looked at whether a key had matched.
- **Fix.** If the old program had a port, an end with 0 fails the command, as it does a rollout. A key that matches nothing is refused if it has `=`, a comma or a space. Any other gets a warning, since the command may be a repeat.
- **Test.** `life::canaries::a_server_must_come_back_*` and `unset_takes_only_a_variables_name`.
- **Cost.** An update that restarts a program asks a replica for its ports first. Turning a server into a brief job makes the change, and exits with 1.
