# A grace ran out while the program waited for a core, and nothing said so
Area: Commands and control

- **Showed.** A last save took 2 s of a core, beside eight busy processes for each. `restart` killed it after 10 s, and said only "is restarted". Its count went from 20 to 0.
- **Found by** an independent check of the documents' limits, by a model.
- **Cause.** The grace counted all time in which we did not hold the program. Only its log told of the `SIGKILL`.
- **Fix.** While the program wants a core, only its CPU time counts (`primary/src/grace.rs`). A tenth of the time always does, so that every stop ends.
  A stop that ends in `SIGKILL` is saved and reported, so the command warns of it and `status` shows it. The exit status stays 0, since scripts that stop a program with no handler count on that.
- **Test.** `life::last_saves::time_without_a_core_is_not_taken_from_the_grace` and `a_command_that_ends_in_sigkill_says_so_and_so_does_status`, and that file's own.
- **Cost.** A busy program that ignores its signal can take ten times its grace to be killed. An interrupted `rm` that ends in `SIGKILL` leaves its service listed for up to 15 s more.
- **Left.** A removal's grace is [not stretched](grace-runs-in-an-outage.md), and nor are the 5 s of a restart for health.
