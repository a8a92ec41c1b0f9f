# A thread that takes both of another's bases gets that one's results

- **Showed.** A thread wrote another's fs and gs bases into its own registers, as a scheduler of fibers might. Its next `gettid` gave the other's id.
- **Cause.** A patched call finds its carrier by the gs base, and tells [a borrowed one](bug-borrowed-gs-base.md) by the fs base. With both borrowed, it can't.
- **Open.** Nothing has been tried. It needs a mark of the carrier that no program can read and write back.
- **Test.** `open_bugs::a_thread_can_set_both_bases_that_another_has_read`.
- **Cost.** Wrong results, for such a program only.
