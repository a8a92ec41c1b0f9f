# What an `exec` had left running kept a dead service `protected`
Area: Commands and control

- **Showed.** After `exec kv -- sh -c 'sleep 1000 &'`, Redis ended with status 0. Clients were refused, and `--restart always` did nothing.
- **Found by** an independent check of the operator's tools.
- **Cause.** A process counted as an operator's only while its session was open. Later it passed for a daemon that the program had left.
- **Fix.** It is marked for life, and so are its children.
- **Test.** `life::inside::what_a_command_has_left_running_does_not_pass_for_the_program`.
- **Cost.** A record of a new kind, 123. A server that an operator starts with `exec` ends with the program, even if it has made itself a daemon.
