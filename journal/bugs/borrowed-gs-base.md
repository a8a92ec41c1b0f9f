# A program that put its gs base back entered the kernel as another carrier
Area: The kernel and memory

- **Showed.** `gettid` gave another thread's id.
- **Cause.** Once a call site is patched, `rdgsbase` shows the carrier's base. A thread that had moved and wrote it back passed the trampoline's check.
- **Fix.** A carrier shows the fs base of the thread that it runs, and the trampoline compares that with its own. Any stop with a gs base of the
  program's also ends patching in that process (`runtime/src/patches.rs`).
  That still let in a forked child, which has its parent's fs base, and a thread that was cloned without one of its own. So the carrier's mark includes
  its process, and patching ends in a process where two threads run at once with the same fs base.
- **Test.** `patches::a_thread_can_set_the_gs_base_that_another_has_read`, `a_thread_with_the_same_fs_base_can_set_the_gs_base_that_another_has_read`
  and `a_child_can_set_the_gs_base_that_its_parent_has_read`.
- **Cost.** Four more instructions in a patched call, and one trap after a program has changed its fs base itself. Threads that share an fs base
  make their calls by traps. Not measured.
