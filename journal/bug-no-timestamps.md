# A client can't use a port again for a minute

- **Showed.** A client that closed first and connected again from the same port got `EADDRNOTAVAIL`. With `tcp_tw_reuse=1` one machine got it after 28,230 short connections. Neither happens with a server on Linux.
- **Found by** an independent check of clients, by a model.
- **Cause.** Linux reuses ports in TIME-WAIT only if that connection had timestamps, and [our stack leaves them out](tcp.md). A server on Linux gives the same error with `tcp_timestamps=0`.
- **Open.** No fix has been built. A timestamp that went back, in a failover or a repeated packet, would make the peer drop sound segments.
- **Weighed.** One that never changes can't go back. But once timestamps are agreed, a peer may drop any segment that has none.
  So they could be offered only when no primary of the last release can take over, which the stack isn't told. The probes that gateways and primaries make would need them too, and a cookie has no bit left for them.
  A mistake there hangs a sound connection, where this bug only refuses a new one.
- **Test.** `open_bugs::a_client_that_offers_timestamps_*` in `tcp` is expected to fail.
