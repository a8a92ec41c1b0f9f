# After one crash, Squid found itself in its old pid file for good
Area: The kernel and memory

- **Showed.** `run --restart always -- squid -N`, and then one `kill`. Every later start ended with "Squid is already running", 14 times in four minutes. `exec` could not remove the file, since no program ran.
- **Found by** an independent check of stock servers, by a model.
- **Cause.** Each run handed out the same process ids from 2 on, and `/run` outlasts a run. So the id in the old file was the new process's own. On Linux a restart has another id.
- **Fix.** A run's ids go on from the last run's, and a record says which was its first. A service that is still in state version 2 keeps the old ids, because a replica of e60a440 takes process 2 for the first.
  A program that is imported with only its files begins at 2 again, and so may need one restart.
- **Cost.** A script that signals process 2 by number reaches only the first run. `understudy kill` reaches any.
- **Test.** `life::daemons::a_pid_file_that_a_killed_run_has_left_*`.
