# Reading a long file of `/proc` panicked every primary, or had the server killed
Area: The kernel and memory

- **Found by** an independent check of our kernel's answers to programs, by a model.
- **Showed.** A server with 120,000 mappings read one line of its `smaps`. The next save panicked with "no message is that long", on each new primary too, and the service held.
  With 60,000 mappings the text counted 72 MB against `--memory`, and the server was killed.
- **Cause.** The whole text was made at the first read, and saved as one row of a table that counts twice its bytes.
- **Fix.** The tables of mappings, sockets, locks and System V objects, `cmdline` and `environ` are made in pieces of 64 kB, one in a turn. An open file keeps one piece, and the key of the next row.
  At most 17 long and 17 short files keep their text, which is not counted. The others are bounded by the number of threads or groups. Debug builds assert a bound on every saved row.
- **Tests.** The sandbox's `multiplying::nothing_is_left_of_many::*`, for the size and the count; `many_areas.c`, for what is read.
- **Cost.** A new kind of record, in state version 5. Until the image is upgraded, a failover in the middle of a long file goes on by its offset, and may cut a row if the table has changed.
  Each piece of a table of sockets or locks still looks at all open files.
- **Not chosen.** Saving only the position. A row would then be cut or lost whenever a failover met a table that had changed.

**Open.** An independent check, by a model, had 32 threads read `/proc/self/maps` while the map changed, and 1,245 of 1,732 readings had a torn row. With 8 none had. A text that has been evicted is made again, and resumed by its byte offset. Release 0.4 does that too.
