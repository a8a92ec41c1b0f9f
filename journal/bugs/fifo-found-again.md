# A waiting `open` lost its FIFO, and a waiting `sendfile` its place
Area: The kernel and memory

- **Showed.** A FIFO was renamed while a writer waited in `open`. A reader came by the new name, and the writer made a regular file under the old one and wrote there.
  And when another thread moved a file's position while `sendfile` waited for its client, the client got the file's start twice, and never its end.
- **Cause.** A woken call is made again, and [kept only its descriptors](reused-descriptors.md). It walked its path again, and read the position again.
- **Fix.** `open` keeps the FIFO that it waits for. `sendfile` and `copy_file_range` note where they began to read.
  Other calls that wait with a path have had no effect by then, so to them the rename simply came first.
- **Test.** `syscalls::reused_descriptors::open_keeps_the_fifo_that_it_waits_for` and `sendfile_goes_on_where_it_was_though_another_seeks`.
- **Cost.** One more open file while such an `open` waits. A call that was saved without these looks once more.
