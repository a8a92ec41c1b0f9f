# A blocking read returned fewer bytes than it had asked to wait for
Area: TCP and gateways

- **Showed.** `recv` with `MSG_WAITALL` returned short, with no signal, error or end, on a connection within a service whose `SO_RCVBUF` was small. A program that trusts it loses its framing.
  And a blocking read took no notice of `SO_RCVLOWAT`, on TCP and on unix streams.
- **Found by** an independent check of clients and real servers.
- **Cause.** Bytes that were left after a read were taken to show that it had stopped at a boundary. But over the loopback the read opens the window, and more comes within that very call.
  The low-water mark was only used for `poll` and wake-ups.
- **Fix.** A read has met a boundary only if it took less than was there, or stands at the urgent byte. Otherwise it goes round again. A low-water mark makes a blocking read wait in the same way, for that many bytes (`kernel/src/net/socket.rs`).
- **Test.** `waiting_for_all_outlasts_a_small_receive_buffer`, `waiting_for_all_stops_at_the_urgent_byte` and `a_blocking_read_waits_for_the_low_water_mark`, in `tests/syscalls/inet_socket.c`.
- **Cost.** One more lookup in each blocking read of a stream, which was not measured.
- **Mended later.** An independent check of system calls found reads that now waited, and don't on Linux: on a unix stream whose listener had the mark, in a peek at a unix stream, at an urgent byte, and in a peek that a signal had interrupted.
  `MSG_WAITALL` could also read across the urgent byte. An accepted unix stream now takes only `SO_PASSCRED` and `SO_PASSSEC` from its listener.
  Tests: `an_accepted_stream_has_none_*`, `a_peek_at_a_stream_*`, `a_read_that_waits_for_more_*` and `a_signal_ends_a_peek_*`.
