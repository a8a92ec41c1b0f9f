# A client couldn't use a port again for a minute
Area: TCP and gateways

**In short.** TCP timestamps that never change.

- **Showed.** A client that closed first and connected again from the same port got `EADDRNOTAVAIL`. With `tcp_tw_reuse=1` one machine got it after 28,230 short connections. Neither happens with a server on Linux.
- **Found by** an independent check of clients, by a model.
- **Cause.** Linux reuses ports in TIME-WAIT only if that connection had timestamps, and [our stack left them out](../decisions/tcp.md). A server on Linux gives the same error with `tcp_timestamps=0`.
- **Fix.** Connections with the outside have timestamps, in both directions of opening (`tcp/src/connection/timestamps.rs`).

| Question | Not chosen | Chosen |
|---|---|---|
| Our timestamp | A clock that is saved with each epoch. It would not go back in a failover. But a primary sends committed packets again as they are, through other gateways, and a gateway puts a late ACK ahead of earlier packets. The peer would drop those | A constant. RFC 7323 wants a clock, to guard the peer against numbers that have come round, and gateways already drop output that is 2 s old |
| The peer's | To drop old segments by it, which would drop each replay | No check. A packet's age does that |
| The echo | The peer's latest timestamp, and zero after a failover or for input that has waited. That was built first, and [made Linux take a hold for a round trip](../runs/checks-of-timestamps.md#an-echo-that-was-held) | Zero, from which Linux takes no time. Only the end of a call's handshake echoes, and that value is saved, since a server's SYN cookie keeps options there |
| SYN cookies | One more bit | The client's ACK has timestamps just if its SYN-ACK had. A repeated cookie offers none |
| Release 0.3 | | They are agreed only once the image has state version 4, when no primary of 0.3 can take over |

- **Gateways** joined only segments with no options into one write, and now join those whose options are equal. One of 0.3 writes each by itself. The keep-alive that a gateway sends for a replaced service has no timestamp, which Linux accepts.
- **Cost.** 12 bytes in each segment, of 1,308, and one record for each connection.
- **Not tried:** any peer but Linux and our own stack.
- **Tests.** `timestamps::*` and `linux::a_client_that_closes_first_uses_its_only_port_again`, in `tcp`. The transfers with Linux under loss and takeovers now have timestamps, and so do three in four of the simulator's clients.
