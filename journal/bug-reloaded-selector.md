# A 32-bit program that saved gs and loaded it again got the wrong segment

- **Showed.** A program that swapped fs and gs, copied one to the other, or put gs aside while it used another segment, then read the wrong memory.
- **Found by** an independent check by a model.
- **Cause.** [Segments are emulated](i386.md), and the register held the same stand-in for each. So a selector that was read back did not say which segment it was.
- **Fix.** There are three stand-ins, which differ in their privilege bits, for a thread's first three segments.
- **Open.** Loading a stand-in does not fault, and clears the base. The kernel sets it again at its next entry, or when an access near address 0 faults.
  An access at a larger offset may find mapped memory first. Real segments from the host would end it, and have not been tried.
- **Tests.** `segments_of_both_tables_*` in `tests/syscalls/i386`. The sandbox's `open_bugs::a_selector_that_is_read_*` is expected to fail.
