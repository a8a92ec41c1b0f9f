# A program is charged for time that it waited for a core
Area: The kernel and memory

- **Showed.** Under `--cpus 0.3`, a program's CPU clock read 2.31 s where the host had counted 0.71. A loop under `--cpus 0.2` is charged 99% of a core. The limit itself holds. A freeze of all nodes for 6 s charged a thread 6.0 s.
- **Found by** a check of the promises.
- **Cause.** A thread was charged for the length of its turns, by the monotonic clock (`runtime/src/scheduler.rs`). The host throttles or preempts a carrier in the middle of a turn, and our kernel hears nothing of that.
- **Fix.** A carrier's own CPU clock bounds what it charges (`runtime/src/meter.rs`). It reads that at most every 250 µs, charges the turns in between by their length, and makes up for any excess.
  A carrier that has to sleep for the kernel's lock first leaves its CPU time where the holder can read it. So a call that reads a clock, a timer that is due, and a process's end
  stop the threads that have computed elsewhere for over 4 ms uncounted, and charge them. Linux is as stale, by a tick. A timer on a process's clock is looked at as if that had every CPU.
- **Cost.** One more host call in the filter, for the caller's own clock only. A round trip between two threads over pipes took 6.05 µs at best, against 6.01.
  The four runs, on a busy machine, gave 6.05 to 7.93 against 6.01 to 6.14. A null call took 0.34 µs at best, against 0.35.
- **Tests.** `limits::a_program_is_not_charged_*`, `charges::*`, and `cpu_time.c` in `tests/syscalls`.
- **Tried, and undone.** Each carrier read its own CPU clock from the host after a span of 1 ms, and charged no more than that had gained. The loop was then charged 18%.
  But no carrier can read another's, so a computing thread was charged only at its own traps. An independent check found that a sleeping thread then read 0.30 s where the process had used 0.89, with no limit set, and that the rest was lost at its exit.
  A fix must bring in a process's other threads whenever its time is read, or it ends. To allow other carriers' clocks in the filter would let a program name any process of its jail.
- **Mended with it.** Other threads' time was stale while they made no calls. With two threads, an `RLIMIT_CPU` of 1 s struck after 1.97 s of CPU time.
- **Weighed, and not built.** Scaling each turn by `--cpus`: a thread that runs now and then is never throttled, and would be charged too little.
