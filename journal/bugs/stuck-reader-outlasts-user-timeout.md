# `TCP_USER_TIMEOUT` did not drop a peer that never reads
Area: TCP and gateways

- **Showed.** A server with a timeout of 5 s wrote to a client that never read. It still waited in `send` after 24 s. Linux ends the connection after 5.5 s.
- **Found by** an independent check of clients.
- **Cause.** Each answer to a window probe clears the sum of silence (`heard_peer`, in `tcp/src/connection/timers.rs`). A timeout under 2 s does strike, but late.
- **Fix.** A second sum, which only progress clears. A wait is added to it only when the peer answers that its window is still closed.
  So a slow reader whose window update was lost with a gateway is not charged for the outage. The end comes at the first answer after the timeout, which is up to 2 s late, and a failover starts the sum again.
- **Tests.** `segments::a_user_timeout_ends_a_connection_whose_peer_never_reads` and `*_spares_a_slow_reader_*`, in `tcp`.
