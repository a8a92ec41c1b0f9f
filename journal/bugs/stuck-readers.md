# Clients that don't read shrink every send buffer
Area: TCP and gateways

- **Showed.** Seventy clients asked for 10 MB each, and stopped reading. Another wrote 3 MB to an echo before it read, and hung. On Linux it did not.
- **Found by** an independent check of clients, by a model.
- **Cause.** Once all sockets hold 256 MB, each may queue only 32 kB. Linux has such a bound too, but a far larger one.
- **Fix.** Any bound is reached by enough such clients, so the hang had to go at the bound too (`tcp/src/buffers/mod.rs`).
  - The room that a full send buffer has lost goes to its receive buffer, which stuck readers don't fill. Beside 400 of them, a client can write over 4 MiB to an echo before it reads.
  - Beyond 256 MB, a send buffer gets an eighth of what is left of 32 MB more. That alone would only move the bound, from 64 such clients to about a hundred.
  - When the shortage ends, writers are woken. They had waited for an ACK, which a client that isn't reading yet never sends.
- **Test.** In `tcp`'s `floods`: `peers_that_do_not_read_leave_others_their_send_buffers`, `a_client_may_write_megabytes_*` and `a_writer_that_stuck_peers_held_up_*`. `many_such_clients_*` guards the bound of the first part.
- **Cost.** Stuck clients can make a service keep up to 64 MB more.
- **Left.** Receive buffers take that room only while they hold under 32 MB together. So in a shortage, about eight clients at once can write 4 MB before they read.
