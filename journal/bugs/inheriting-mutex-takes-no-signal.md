# A thread that waited for an inheriting mutex ran no handler
Area: The kernel and memory

- **Showed.** `setgid` hung for as long as the mutex was held.
- **Cause.** The wait deferred signals, since it must never fail with `EINTR`.
- **Fix.** It runs the handler and always starts again, as on Linux.
- **Test.** `syscalls::cut_short::a_thread_that_waits_for_an_inheriting_mutex_runs_handlers_and_waits_on`.
- **Cost.** None.
