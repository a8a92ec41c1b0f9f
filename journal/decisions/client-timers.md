# A client's own timer
Area: Failover

- **Problem.** What dies with a gateway only the client can send again, and it may wait many seconds to do so.
- **Choice.** After an outage, send first the ACK that covers everything. Don't hurry a client by ICMP, which can show it an error.
- **Result.** A client's timeout after a hold of 2 s fell from 3.9-5.3 s to 0.2-1.7 s. A time with no gateway still costs as long again.

What dies with a gateway only the client can send again, when its own timer says. The campaign saw that take up to
13.5 s, on a connection that had stalled just before.

**A timeout that an outage inflated.** Linux times a segment until its acknowledgement, unless it has sent it twice. After an outage
it has sent only the first again, and the others are acknowledged late, epoch by epoch. Sixteen clients each sent twelve requests of
1 KB into a hold of 2 s; then `ss` showed:

| | round trip | timeout |
|---|---|---|
| acknowledgements in the order of their epochs | 440-780 ms | 3.9-5.3 s |
| the one that covers everything first (`gateway/src/late.rs`) | 1-42 ms | 0.2-1.7 s |

The 1.7 s is plain backoff, and lasts until the next request is answered. With tiny requests we saw no inflation at all, and nearly
dropped the idea: presumably Linux sends those again all in one segment. TCP timestamps would not have helped, since Linux
prefers its own timing when it has both.

Two smaller causes showed in one capture. A SYN that the tunnel lost was replayed after 0.5 s, which made the first timeout 1.6 s:
the first replay now comes after 120 ms. And the client's tail probe was a bare FIN, which we didn't report in a SACK block.

**Hurrying a client that has backed off.** We played the server over a TUN device, let 3.9 s of a client's tries go unanswered, and then sent:

| | it sent again after |
|---|---|
| nothing | 2.9 s |
| ten duplicate ACKs; a zero window and then an open one; data; a keep-alive probe; a D-SACK; ICMP "fragmentation needed" | 2.9 s each |
| ICMP "host unreachable" (RFC 6069) | at once |
| the same, to a socket with `IP_RECVERR` | at once, and **its next `recv` failed** with `EHOSTUNREACH` |

So the one thing that works can show a client an error, and we can't tell which client. It would also need the service to know whom
to hurry, and an idle one never learns that its gateways were away. We don't send it. After a time with *no* gateway, a client that
sent meanwhile therefore waits for up to as long again. A gateway on the client's own machine has no such time but its own restart.
