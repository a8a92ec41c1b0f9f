# `exec` succeeded though it had cut its command short
Area: Commands and control

- **Showed.** A script that began with `exec > >(sort | tee FILE)` gave none of its lines, with status 0. `exec ... | head -1` hung up on the command, and exited with 0.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The session ended with its first process. And every command took a broken pipe for success.
- **Fix.** A session ends when its outputs have no writer, or when what is left has been silent and asleep for 2 s, which it says. A reader that leaves gives 141.
- **Weighed.** To wait for the last writer, as ssh does, would hang `exec -- sh -c 'daemon &'`.
- **Test.** `life::inside::a_command_has_not_succeeded_*`.
- **Cost.** Starting a daemon that keeps the output takes 2 s. With one that keeps writing or working it takes 10 s.
- **Later,** further checks by models found that a filter which slept for 2 s was still cut off, with status 0. So was one that wrote every 0.7 s, since output never began the count anew.
  Now it does. And a filter is told from a daemon: it reads from a pipe that the command has made, and writes to the session. One whose input has ended may be silent for a minute. If any is cut off, the status is 141.
  Test: `life::inside::a_filter_is_waited_for_*`.
- **That took daemons for filters,** as another such check found: `daemon | tee log &` and `echo secret | daemon &` gave 141, and a daemon that kept writing kept `exec` for ever.
  Now a filter's pipe must be one that the command opened by name or held as it exited, and all else gets 10 s. Those pipes are not saved, so after a failover any counts. Test: `life::inside::a_command_that_starts_a_daemon_*`.
