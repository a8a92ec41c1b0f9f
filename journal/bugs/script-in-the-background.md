# A stop killed a server whose start script ran in the background
Area: Commands and control

- **Showed.** With `sh -c 'nohup /start.sh &'`, Redis got no `SIGTERM`, was killed after the grace, and lost all since its last save.
- **Found by** an independent check of the operator's tools.
- **Cause.** [The rule for scripts](server-behind-a-script.md) covered only the first process, and not the daemons that it had left.
- **Fix.** A stop notes each daemon. If one then dies of a signal, its descendants get `SIGTERM` (`kernel/src/task/exit.rs`).
- **Test.** `life::updates::a_server_behind_a_script_in_the_background_*`.
- **Later.** At first any failure counted. An independent check of the fix had a script pass the signal on, and exit with 143. The server got a second one, and the child that was saving for it was killed.
  Test: `life::updates::a_server_whose_background_script_*`.
- **Cost.** A record of kind 125 for each daemon, during a stop.
- **Not built.** Signalling all others, as for the first process. The death of any helper would take a server's workers from it.
- **Then open.** A third check put the script under `su`, which catches the signal and passes it to the script alone. The server is never told, and neither is one whose script catches it and just exits. `a_server_behind_a_background_script_that_*` was expected to fail.
  The first try covered that, and killed a saving child. To do both needs a record of each process that has had a `SIGTERM`, which was not built.
- **Closed.** The kernel now [notes who has had the signal](../decisions/main-process.md), and tells all others once.
