# A program that put its gs base back entered the kernel as another carrier

- **Showed.** `gettid` gave another thread's id.
- **Cause.** Once a call site is patched, `rdgsbase` shows the carrier's base. A thread that had moved and wrote it back passed the trampoline's check.
- **Fix.** A carrier shows the fs base of the thread that it runs, and the trampoline compares that with its own. Any stop with a gs base of the
  program's also ends patching in that process (`runtime/src/patches.rs`). Threads that share an fs base have only this second guard.
- **Test.** `patches::a_thread_can_set_the_gs_base_that_another_has_read`.
- **Cost.** Four more instructions in a patched call, and one trap after a program has changed its fs base itself. Not measured.
