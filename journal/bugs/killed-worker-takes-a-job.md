# A killed worker took one more job
Area: The kernel and memory

- **Showed.** A worker was stopped in `accept`, `read`, `msgrcv` or `semop`. Work came, and then `SIGKILL`. The work was gone with it, where Linux leaves it for the next worker.
- **Found by** an independent check of system calls, by a model.
- **Cause.** A woken thread made its call again, and only then looked at its signals.
- **Fix.** `Kernel::resume` takes a fatal signal first. A futex's waiter that has been woken is the exception: it has to take an inheriting lock in order to pass it on.
- **Test.** `a_killed_worker_takes_no_job` and `a_terminated_worker_takes_no_job`, in `tests/syscalls/signal_threads.c`.
- **Cost.** A look at pending signals at each wake-up, if there are any.
- **Tried in vain.** Looking after the call's record had been taken. A thread in `sigwait` then no longer counted as waiting, and died of the signal that it had waited for. Only the runs with a restore at every call showed that.
