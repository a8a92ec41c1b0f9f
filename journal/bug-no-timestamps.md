# A client can't use a port again for a minute

- **Showed.** A client that closed first and connected again from the same port got `EADDRNOTAVAIL`. With `tcp_tw_reuse=1` one machine got it after 28,230 short connections. Neither happens with a server on Linux.
- **Found by** an independent check of clients, by a model.
- **Cause.** Inferred, and not traced: Linux reuses ports in TIME-WAIT only if that connection had timestamps, and [our stack leaves them out](tcp.md).
- **Open.** No fix has been tried. A timestamp that went back, in a failover or a repeated packet, would make the peer drop sound segments.
- **Test.** `open_bugs::a_client_that_offers_timestamps_*` in `tcp` is expected to fail.
