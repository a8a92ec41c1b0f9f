# What other projects' tests found in the new sandbox
Area: The kernel and memory

- **Problem.** The conformance suites had not run since the kernel moved, and no test ran a release build.
- **Choice.** Run them, stress-ng and stock servers on a release build, plain and with restores.
- **Result.** Two bugs, both mended. What still differs from Linux is in the known failures, or is a race or a timeout in the test.

| Of the cases that pass natively | Plain | With restores or failovers |
|---|---|---|
| CPython | 4,545 of 4,551 | 4,543 |
| libuv | 398 of 398 | 398 |
| Open POSIX | 1,357 of 1,360 | 1,357 |
| Redis, through 125 failovers | | 1,868 of 1,869 |

They ran on four crowded cores. PostgreSQL, MariaDB, nginx, sshd, Java with four collectors, Go, Node and a static program that uses the vsyscall page gave
the same answers with and without a restore every 100 ms.

- **`epoll_wait` reported 2,048 events at most,** because it stopped after a turn's work. After a restore, those that weren't ready used up the turn too.
  Only a wait that has found nothing stops there now (`an_epoll_reports_tens_of_thousands_at_once`). CPython's run with restores came before the second half of that fix.
- **A forked child could fault on one page for ever,** in release builds only: the read that filled a hole was optimized away. A dozen of stress-ng's stressors hung.

These failed once each. The first two fail natively too, and are now in the known failures. The others make `make conformance` fail when they do:

| Case | Why |
|---|---|
| `pthread_mutex_lock.3-1` | It sends a signal before its handler may be set. Under the same load it failed natively in 1 of 12 runs, and on d2666eb in 2. |
| `pthread_detach.4-3` | It ran out of its minute. Its senders can wait for a signal that no thread is left to take. Under that load, 11 of 12 native runs failed or took over 4 s. |
| `mq_timedsend.5-1` | By its source, the child's signal can come before the parent sleeps. Not reproduced. |
| asyncio's `test_subprocess_communicate_stdout` | Ten Pythons start at once, with a restore every 50 ms, and print nothing for two minutes. The other three watchers' cases passed. |
