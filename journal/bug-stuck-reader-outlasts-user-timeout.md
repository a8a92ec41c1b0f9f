# `TCP_USER_TIMEOUT` does not drop a peer that never reads

- **Showed.** A server with a timeout of 5 s wrote to a client that never read. It still waited in `send` after 24 s. Linux ends the connection after 5.5 s.
- **Found by** an independent check of clients.
- **Cause.** Each answer to a window probe clears the sum of silence (`heard_peer`, in `tcp/src/connection/timers.rs`). A timeout under 2 s does strike, but late.
- **Open.** A second sum, which only progress clears, has not been tried. It must not end a slow reader whose window update was lost with a gateway.
- **Test.** `segments::a_user_timeout_ends_a_connection_whose_peer_never_reads`, in `tcp`, is expected to fail.
