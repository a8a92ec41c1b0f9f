# On a slow machine, a program under `sandbox --restore-every` never ended
Area: The kernel and memory

- **Showed.** Three of the sandbox's tests ran past their two minutes on a slower machine. A short shell script with a restore every 10 ms
  took 1.5 s on four free cores, and 131 s beside six busy loops.
- **Cause.** A restore maps nothing: the program faults its memory in again, at 0.4 ms a fault on a good day. Its life was counted by the clock alone.
  Once that was shorter than the faults that lead up to its next step, every life was spent on the same faults. It did not even get to take a `SIGTERM`.
- **Fix.** A program that is still faulting when its time is up goes on until it has had two faults for each millisecond asked for, but at least 32 and at most 128.
  So the number of restores no longer grows with the machine's load. Three scripts took 102, 36 and 19 beside builds, and 91, 37 and 24 beside sixteen busy loops, where the third took 2.5 s.
- **Test.** The sandbox's `command::a_program_gets_on_though_restores_come_faster_than_its_pages`, and `sandbox::life` in `understudy`.
- **Cost.** On free cores the same scripts had 102, 77 and 56 restores, so short intervals now give fewer. Services are not touched.
- **Failed.** A flat 128 faults left the third script a single restore, which tests nothing.

`--restore-every call` had the same fault in another form. Where a restore took longer than a program's periodic timer, each life began with that timer's handler, and ended at its return,
which is a call. Four cases with a timer of 20 ms got on only when a restore happened to be quicker, and took up to 82 s. Now two lives in a row never end at a handler's return.
The test is `syscalls::pipe::a_quick_timer_leaves_time_for_other_calls::restored`. A handler that makes calls of its own can still take all the time, as a slow one can on Linux.

`syscalls::signal::signals_are_queued_up_to_the_limit::restored` was near the same deadline for another reason: it took 73 to 107 s for 4,400 restores.
Three calls in four were the C library asking for the process's own ids. It now asks once, and still queues 1,100 signals with a restore after each.

The short cases of `tests/sandbox/patches.c` used to end before their first restore, so their `::restored` twins tested nothing more. Each now sleeps for ten intervals where a restore matters most.
Waiting for a patch to go would have proved the restore, but on a crowded machine few lives were long enough to make the patch first, and one case ran past two minutes.

With the scheduler's [bounds on every lead](overloaded-threads.md), `no_fork_escapes_the_kill_of_its_group::restored` never ended in about one run of three on a busy machine. A life ends 2 ms after its first call, and the same two of ten processes made their calls in each.
About one life in eight now waits 32 ms for the others. Which of the new rules favours those two was not traced.
