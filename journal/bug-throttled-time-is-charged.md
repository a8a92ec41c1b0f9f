# A program is charged for time that it waited for a core

- **Showed.** Under `--cpus 0.3`, a program's CPU clock read 2.31 s where the host had counted 0.71. A loop under `--cpus 0.2` is charged 99% of a core. The limit itself holds.
- **Found by** a check of the promises.
- **Cause.** A thread is charged for the length of its turns, by the monotonic clock (`runtime/src/scheduler.rs`). The host throttles or preempts a carrier in the middle of a turn, and our kernel hears nothing of that.
- **Open.** `getrusage`, `times`, `/proc` and the CPU clocks say too much, and `RLIMIT_CPU` and timers on those clocks strike early. No clock goes back.
- **Test.** `limits::a_program_is_not_charged_*` is expected to fail.
- **Tried, and undone.** Each carrier read its own CPU clock from the host after a span of 1 ms, and charged no more than that had gained. The loop was then charged 18%.
  But no carrier can read another's, so a computing thread was charged only at its own traps. A tester found that a sleeping thread then read 0.30 s where the process had used 0.89, with no limit set, and that the rest was lost at its exit.
  A fix must bring in a process's other threads whenever its time is read, or it ends. To allow other carriers' clocks in the filter would let a program name any process of its jail.
- **Seen beside it.** While the thread that asks computes, other threads' time is stale. With two threads, an `RLIMIT_CPU` of 1 s struck after 2 s of CPU time. Neither has a test.
- **Weighed, and not built.** Scaling each turn by `--cpus`: a thread that runs now and then is never throttled, and would be charged too little.
