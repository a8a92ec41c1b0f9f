# A busy thread took the main thread's signal, and a stop lost the save
Area: The kernel and memory

- **Showed.** A threaded Python server that saves on `SIGTERM` was stopped under load. It served on until its grace ran out, and started empty: 10 of 18 stops, with no fault. A worker that blocked `SIGCHLD`, forked and waited for it was never told.
- **Found by** an independent check of system calls, by a model.
- **Cause.** A process's signal woke its first thread, but any thread that entered the kernel sooner took it. The first then slept on with no `EINTR`, and Python runs handlers only there. No signal could be addressed to another thread than the first.
- **Fix.** Only its taker acts on a signal (`kernel/src/signal/choice.rs`). That is the thread that it was addressed to, or the oldest that doesn't block it.
  The addressee is the first thread, unless a record names another: the one that forked, the one whose id `kill`, `sigqueue` or `F_SETOWN` was given, or one that runs, for a CPU timer.
  So an older image with a signal pending needs no record. Its children's `SIGCHLD` goes to the first thread, as before.
- **Found on the way.** A thread in `sigwait` now accepts what it waits for: before, `SIGTERM` killed such a process if any worker had not blocked it. A thread's own signals come before its process's. `SIGCHLD` has `si_utime`, and the signal of a parent's death names the parent.
- **Test.** `tests/syscalls/signal_threads.c`. Thirteen of its sixteen cases failed before, and the others guard what the new rule could break.
  The case for `SIGCHLD` at first failed on Linux itself, 23 times in 1,000: the first thread was still in `pthread_create`, whose last change of mask took the signal. It now waits for that, and failed in none of 1,000.
- **Cost.** Two kinds of record. A handler waits until its thread has a turn.
- **Rejected.** Saving each choice as it is made. That needs a record for every signal, a repair at each change of a mask, and a guess for older images.
- **Left.** Where the addressee blocks a signal, Linux prefers the thread that took the last such one, and we the oldest.
- **Later.** An independent check of this fix, by a model, found that an image of state version 2 could leave a pending signal with no taker. The tests are `takers::*`, in `kernel`.
- **Later still.** While the first thread was in `vfork`, all signals waited for it. Linux passes over a thread that has one pending already, so a second signal now readdresses all to another thread.
  To pass over that thread from the first signal on would have been simpler, and would have taken Python's signal from it again.
  `syscalls::late_signals::*_in_vfork` replace the test that was marked as expected to fail.
