# A FIFO's reader can see an end before its writer has begun
Area: The kernel and memory

- **Showed.** A writer waited in `open`, and was stopped. A reader then opened the FIFO and read its end, where Linux waits. The same happened if the writer had run out of descriptors meanwhile.
- **Cause.** A writer that waits lets a reader's `open` return, but has no open file until it runs again.
- **Fix.** One that can't run is nobody's partner, and looks again when it can. That is how Linux does it, where a stop interrupts the call.
  And a waiting `open` reserves its descriptor, so that it can't fail once it has been met. `dup2` onto that number gives `EBUSY`, as on Linux.
- **Test.** In `syscalls::pipe`: `a_fifo_does_not_end_while_its_writer_is_stopped`, `a_reader_that_is_stopped_in_open_is_no_reader_yet` and `an_open_that_waits_has_its_descriptor_already`.
- **Cost.** A new kind of record, 52. A call that was saved without one looks for a descriptor when it is woken, as before.
