# Who gets a CPU, and how a carrier waits
Area: Running a program

- **Problem.** A thread that woke went to the back of one queue, behind every computing thread's slice. And two processes that
  answer each other each slept in the host between messages.
- **Choice.** Woken threads go before those that compute, and take their CPUs. A carrier watches for its summons before it sleeps, ever more seldom if none comes.
- **Result.** Beside 16 spinners on four CPUs, `usleep(100)` takes 0.6 to 1.5 ms, where it took 9, and 26 in the first design.
  A pipe to a process and back takes 6 to 24 µs, where it took 55.

## Two kinds of thread

| Option | Why, or why not |
|---|---|
| Order all threads by the CPU time that they have had, as Linux does | Not built. It also reorders requests where nothing computes, which is the usual case. |
| A quantum for each thread and round, with the woken first | Not built. A chain of new processes would starve the others for ever. |
| **Two queues. A thread that has run for 1 ms without blocking is computing** | With no such thread, nothing changes. |

A computing thread gives way at once to input or a timer, and after 300 µs of its turn to a thread that it woke itself, so that a producer
doesn't switch for each item. If woken threads keep the others waiting for a whole slice, one of those joins them. `sched_yield` goes behind computing threads,
since it may be waiting for one. The supervisor is told when only computing threads are left, because then nobody else will notice a deadline.

Linux takes 0.17 ms for that `usleep` on idle cores, and 0.4 to 0.5 on the busy ones of these runs. Most of our excess is the supervisor's timer and its kick.
`tests/sandbox/turns.c` counts turns: before, 100 of 100 sleeps waited for the spinners.

**What went wrong.** With more processes than host processes, a thread spent its slice on faults, lost its host process, and began again.
On a crowded machine 400 shells then took over two minutes. While host processes are scarce, a turn now counts from its last fault,
which took the supervisor's CPU time from 7 and 22 s to 3 and 5.

## Watching

A carrier used to watch only if it had woken the other just as it stopped, but the waking is usually done a call earlier. And 400 turns of the loop are
less than an idle core takes to wake, so two carriers that had once slept went on sleeping. It is now 3,000, and after each failure twice as many sleeps go unwatched.

Natively the same exchange takes 27 to 48 µs between idle cores. On one core it takes 4.4 against our 16, and on busy cores 7 to 11 against our 15 to 20: there, twice is still missed.
