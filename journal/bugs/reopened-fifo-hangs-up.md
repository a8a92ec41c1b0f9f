# A FIFO that was opened anew reported an earlier writer's end
Area: The kernel and memory

- **Showed.** A server opened its FIFO again before it closed the old descriptor. `poll` gave `POLLHUP` at once, so it did the same again, for ever.
- **Found by** an independent check of clients and real servers.
- **Cause.** Whether a writer had come and gone was kept for the FIFO. Linux keeps it for each reader.
- **Fix.** Such a reader is marked until a writer comes (`kernel/src/fs/open.rs`). The mark is in its unused position, so saved state keeps its form.
- **Test.** `syscalls::pipe::a_new_reader_of_a_fifo_is_not_told_of_an_earlier_writers_end`.
- **Cost.** A FIFO's first writer looks through the open devices and FIFOs. `/proc/PID/fdinfo` shows the mark as position 1.
