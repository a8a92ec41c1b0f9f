# A child that was forked as its parent was killed lived on
Area: The kernel and memory

- **Showed.** `restart` of a forking server that outlasted its grace never ended. One child was left, and nothing listened.
- **Found by** an independent check of the fix for servers behind start scripts.
- **Cause.** A thread's call was still carried out after `SIGKILL` had been sent to it. So a `fork` made a child that had no signal, and nothing killed again. A program's own `kill` of a group missed it too.
- **Fix.** `fork` and `clone` fail while `SIGKILL` is pending, as on Linux.
- **Test.** `no_fork_escapes_the_kill_of_its_group`, in `tests/syscalls/signal.c`.
- **Cost.** None.
