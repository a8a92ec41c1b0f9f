# One handshake for each node and gateway
Area: Failover

- **Problem.** Every replica shook hands with every gateway, with the node's key, on the thread that forwards. A gateway that restarted among 2,400 services stalled clients for 23 s.
- **Choice.** Only daemons shake hands. A daemon derives a ticket for each replica process, and a gateway derives the same keys from a datagram's header.
- **Result.** A restarted gateway makes 300 handshakes where it made 7,200, on a thread of their own. From 2 gateways to 160, an idle node's CPU and traffic don't change.

| Option, by reasoning | Why not |
|---|---|
| One tunnel process for the node | Another wake-up each way for every packet, and one process that sees every service's traffic. |
| Handshakes only on demand | With shared gateways every primary needs all of them, and a takeover would wait for them. |
| Keys from the control plane | etcd would be on the path of a gateway's restart. |
| A replica's key and a gateway's key that agree with no messages | That takes public-key arithmetic for each pair again. |

The header names the service, so a replica can speak for no other. It is 8 bytes longer than before, which the largest message just had to spare.

**A ticket must become a session once only,** or nonces would repeat. So the daemon numbers its processes, one lock covers handing tickets out, the thread's lane is
part of the derivation, and a gateway keeps a session for as long as its master. A node hands out tickets only after the gateway has shown that it has the master.

**Rotation.** A session is replaced after 15 minutes and refused after 30. A replica that has been silent all that time would be unreachable, so the gateway moves on to the latest master by itself.

**Idle cost,** of a node with eight replicas, over 20 s, one run each:

| gateways | daemon | each replica | the node's traffic |
|---|---|---|---|
| 2 | 0.90% of a core, 2.8 MB | 0.07%, 1.1 MB | 17.7 kB/s |
| 160 | 0.89%, 4.6 MB | 0.06%, 1.4 MB | 17.7 kB/s |

With 200, in three pairs of runs with eight `sleep` services on three nodes: the daemon took 0.56-0.61% of a core against 0.61-0.65, and 4.2-4.5 MB against 2.8-2.9. A replica took 0.016-0.020%
against 0.016, and 2.2 MB against 1.8. The node's traffic was 16.4-16.7 kB/s against 16.4-16.5.

**Floods of openings.** Twenty a second are believed. Beyond that the sender gets a cookie, and each address that proves itself has the same allowance. With 50,000 replayed openings a second,
Redis's p99 at 2,000 requests a second was 16.0 and 19.2 ms, against 15.0 and 18.9 without (20 s each, on a busy machine). An opening took 10 µs, with the sending of its cookie, where it took 413.

**Among 2,400 services,** the return of a rack with its gateway stalled clients for 1.9, 2.2 and 1.7 s.
A gateway is healthy once it has met every node in its table, or none has newly answered for 500 ms.
