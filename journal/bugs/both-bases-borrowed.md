# A thread that takes both of another's bases gets that one's results
Area: The kernel and memory

- **Showed.** A thread wrote another's fs and gs bases into its own registers, as a scheduler of fibers might. Its next `gettid` gave the other's id.
- **Cause.** A patched call finds its carrier by the gs base, and tells [a borrowed one](borrowed-gs-base.md) by the fs base. With both borrowed, it can't.
- **Fix.** Each carrier of a process keeps a pair of selectors of its own in ds and es, which 64-bit code has no use for, and they are part of the mark that a trampoline checks.
  A program that loads other selectors only makes its next call by a trap. To pass for another thread it must now copy these two as well as both bases, which only an attack on its own kernel would.
  No register is left that differs between threads and that a program can't write, so for a proof the host would have to be asked at every call.
- **Test.** `patches::a_thread_can_set_both_bases_that_another_has_read` and `the_program_can_load_ds_and_es`.
- **Cost.** Seven more instructions in a patched call, about 2 ns, and a trampoline of 73 bytes for one of 59. A thread may see a selector in ds or es, where Linux shows zero.
