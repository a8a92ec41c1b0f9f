# `restart` killed a daemon that `exec` had started again, with no signal
Area: Commands and control

- **Showed.** Redis ran beside another daemon, and an operator restarted it through `exec`. A later `restart` signalled the other daemon, killed Redis when that had ended, and succeeded. All 100 confirmed keys were gone.
- **Found by** an independent check of real programs, by a model.
- **Cause.** A command's descendants are [marked for life](leftover-of-an-exec.md). A stop skipped them, and the kernel killed them once nothing else was left. `start` of a staged service did so at once.
- **Fix.** A stop has one test of who gets its signal and its grace (`is_to_stop` in `kernel/src/task/stop.rs`). That is everyone but checks, the stop's script and commands that are still running, and of the last two, any process that listens, with its children.
- **Test.** `life::last_saves::a_daemon_that_exec_has_started_*`, with a program in the foreground, one in the background and a staged one.
- **Cost.** A leftover that ignores the signal now uses up the grace, and the stop reports the kill.
- **Not built.** Adopting such a process as the program's would again keep a dead service `protected`. So it is still killed when the program ends by itself. Waiting for running commands would have each open shell use up the grace.
- **Faults of the first fix,** found by an independent check, by a model. A staged service's `start` gave the signal too, so a server that had only been tried saved its old memory over the data that was moved in, and answered clients meanwhile. It is killed again. And a detached shell, which ignores `SIGTERM`, used up the grace and failed the stop. Such a process is no longer waited for. The same test has both.
