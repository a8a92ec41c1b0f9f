# A stopped process swallowed a futex's wake-up
Area: The kernel and memory

- **Showed.** Two processes waited on one shared semaphore. The first was stopped, and the semaphore posted. The second slept on.
- **Found by** an independent check of clients and real servers.
- **Cause.** A stopped process's threads stayed in line for their futexes. Linux takes them out.
- **Fix.** Waking and requeueing pass them over (`kernel/src/task/futex.rs`). They look at the word again when they continue, as they always did.
- **Test.** `syscalls::thread::a_stopped_process_keeps_no_wake_up_from_another`.
- **Cost.** Two look-ups for each thread that is woken.
- **Mended later.** One that continued after its deadline did not look, and said `ETIMEDOUT` though it had been posted in time. An independent check of system calls found that. The call now notes the stop.
  Test: `a_post_counts_for_a_waiter_that_was_stopped_*`.
