# A long write to a unix stream timed out while its reader kept up
Area: The kernel and memory

- **Showed.** With `SO_SNDTIMEO` at half a second, a write of 30 MB came back short, though its reader took some every 50 ms.
- **Found by** an independent check of clients and real servers.
- **Cause.** The timeout counted for the whole call, as it does for TCP. For a unix socket, Linux starts it anew at each wait.
- **Fix.** Any progress starts it anew (`kernel/src/net/unix/mod.rs`).
- **Test.** `syscalls::unix_socket::a_timeout_for_sending_counts_from_the_last_progress`.
- **Cost.** None.
