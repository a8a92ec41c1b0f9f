# Clients that don't read shrink every send buffer

- **Showed.** Seventy clients asked for 10 MB each, and stopped reading. Another wrote 3 MB to an echo before it read, and hung. On Linux it did not.
- **Found by** an independent check of clients, by a model.
- **Cause.** Once all sockets hold 256 MB, each may queue only 32 kB. Linux has such a bound too, but a far larger one.
- **Open.** No fix has been tried. Shrinking the buffers step by step was weighed, and would only move the bound to about eighty such clients.
- **Test.** `open_bugs::peers_that_do_not_read_*` in `tcp` is expected to fail.
