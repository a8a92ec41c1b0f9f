# Transport: TLS between replicas, Noise to the gateways
Area: Failover

- **Problem.** All traffic must be authenticated and encrypted, and never accepted twice, even after a restart.
- **Choice.** Use mutual TLS between replicas, and Noise over UDP to gateways and for heartbeats.
- **Result.** One set of certificates serves both. They were not benchmarked against the alternatives.

Everything between machines must be authenticated and encrypted, and a packet recorded
earlier must never be accepted again, even after either end has restarted. A node has one TCP port, and
each replica is its own process. These choices were made by reasoning; none was benchmarked against its alternative.

**Between replicas: mutual TLS 1.3, ended in the replica process.** A connection opens with 16 plain bytes
that name the service. The daemon reads only those and passes the socket on, so an epoch never goes through
the daemon. The hello inside TLS repeats them and states the protocol version, so a peer of another version is
refused with its name in the message. A port for each replica would have made addresses change with each restart.

**To the gateways, and for heartbeats: Noise IX over UDP** (the `snow` crate).

| Option | Why not |
|---|---|
| One cluster key and counters | A restarted receiver forgets its counters, and would accept a recording. No roles. |
| QUIC datagrams | Congestion control and acknowledgements beneath the client's own TCP, and timers for idle peers. |
| Noise IK, as in WireGuard | Every process would need its peers' keys beforehand. |
| Noise XX | One and a half round trips. |

Each process makes a Noise key at start and signs it with its certificate's key, so one set of files serves both
transports. An opening can be replayed, so the responder trusts a session only when data arrives under it.
The tunnel has no timers. A restarted end answers data that it can't place with nine bytes that make the sender shake hands
again; that costs one datagram, and a forged one ends no session.

rustls marks its ring provider deprecated, for lack of post-quantum key exchange. We keep it, so that `snow`, `rcgen`
and rustls share one library.
