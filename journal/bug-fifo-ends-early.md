# A FIFO's reader can see an end before its writer has begun

- **Showed.** A writer waited in `open`, and was stopped. A reader then opened the FIFO and read its end, where Linux waits. The same happened if the writer had run out of descriptors meanwhile.
- **Cause.** A writer that waits lets a reader's `open` return, but has no open file until it runs again.
- **Open.** Nothing has been tried. The waiting `open` should keep its file and its descriptor from the start, as on Linux.
- **Test.** `open_bugs::a_fifo_does_not_end_while_its_writer_is_stopped`.
- **Cost.** The reader misses what is written.
