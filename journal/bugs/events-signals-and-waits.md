# inotify, signals' information, and calls that were told not to wait
Area: The kernel and memory

An independent check of programs, by a model, found one wrong answer in each. So each kind was gone through whole, with a table of cases that Linux judges: `every_event.c`, `signal_information.c` and `no_wait.c` in `tests/syscalls`.
Of their 36 cases, 23 failed on release 0.3.

| Kind | What was wrong | Cause and fix |
|---|---|---|
| inotify | No event for a device, or for a FIFO in `splice`, `tee`, `vmsplice` and `sendfile`. None for a write that a signal cut short. A copy gave two for each chunk, and one though nothing had moved. | Regular files reported in their own code, and others in `read` and `write`. Now each call reports once, whatever the file. |
| | A program that was run was not read, and went by another of its names. A core was never written or closed. | They report as other opens do. |
| | `IN_DELETE` came before `IN_DELETE_SELF`, and a replaced file's `IN_ATTRIB` after `IN_MOVE_SELF`, without `IN_ISDIR`. An `O_TMPFILE` didn't keep its directory. | Linux's order. |
| | No `IN_ATTRIB` when a write took a set-user-ID bit, and one for a `chown` that changed nothing. None for `readv` at the end. Masks were checked otherwise. | |
| | A queue overflowed at 512 KiB, which is 4,096 events with names of 100 bytes, while `/proc` said 16,384. | Events are counted. |
| Signals | signalfd had no descriptor, band, call or `addr_lsb`, and a value where there is none. | It and the layout for i386 each guessed the union's member. `SigInfo::layout` now says it once. |
| | `F_SETSIG` named its own descriptor, and not the one that had asked for `O_ASYNC`. With `SIGCHLD` or a fault's signal, its code read as that signal's own. | A new kind of record, and `SI_SIGIO`. |
| | `waitid` wrote past the status. `pidfd_send_signal` took two numbers that differed. A store to a read-only mapping past its file's end gave `SIGBUS`. | |
| No wait | `splice` waited for a unix stream and for standard input, despite its flag or a pipe with `O_NONBLOCK`. `vmsplice` of nothing waited for room. `RESOLVE_CACHED` made files. | |

Reads, writes, `accept`, `connect`, locks, queues, semaphores and `wait` were right for every kind of file.

**Left as they are.** `io_submit` reports its writes, where Linux is silent. `RWF_NOWAIT` is obeyed by files for which Linux refuses it, a list that changes with each release.
Watches in `/proc` and `/sys` are refused. A bound socket doesn't keep its removed file.
