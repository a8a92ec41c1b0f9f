# A machine with a client's address got its bytes, and ended its connection
Area: TCP and gateways

- **Showed.** Two machines had one address, each behind a gateway with default settings. The first's gateway was frozen for 2 s. The second, which had never connected, was sent the first's answer, and its kernel's reset ended the connection.
  The first was told nothing, and still waited 30 s later. A SYN from the same port did the same.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** Gateways that declared nothing were [taken for one realm](../decisions/realms.md). And for a minute after a peer's reset, TCP answered its segments with nothing.
- **Fix.** Such gateways are still tried, but nothing is presumed of whom they reach (`delivery/src/routes.rs`).
  - Another gateway gets a probe in place of the data. Only the real client can acknowledge it, and then the data follows.
  - A bare reset counts through the carrier. It counts through another gateway if nothing of that connection has gone any other way for 5 s, since no other machine can then know its number.
    It also counts if a connection of that address has moved between the two (`moves.rs`), and then a SYN may take over a silent client's port as well.
  - TCP saves each connection's gateway, for when the primary knows no carrier.
  - A segment that comes well after its peer's reset draws a reset.

  `unique_clients` declares the shared realm, as local clusters do. On the wire that is a named realm, so an earlier release's default counts as undeclared.
- **Test.** `twins::*`, in `replica`; `gateways::*_no_realm*`; `patience::a_client_whose_connection_*`, in `tcp`.
- **Cost.** With no realm declared, each connection saves one more record. A client that only listens waits a round trip more when its gateway is lost, or TCP's next try if Linux has just answered another probe.
- **What the shared default had mended.** Calls and datagrams still leave a gateway that has lost its link. A rebooted peer is believed, and a port can be used again, while the carrier still reaches that machine.
  With the carrier gone, and no connection moved, [they are not](unheard-reset.md).
- **Why both can't be had.** The carrier is silent, and a probe through another gateway draws a reset. Either the peer has rebooted, or it lives on behind the carrier and another machine has answered.
  The packets are the same for as long as the carrier is away. To wait costs the first case time, and to believe costs the second its connection.
- **Weighed, and not built.** To believe that reset after some seconds: a gateway may be away for longer. To ping each client through each gateway beforehand, and see by which the answers come: many answer no ping, and a new gateway would have no proof.
  To take gateways that one router checks for one realm: two sites' routers may have one address too, so routers would need names on the wire.
- **Since then,** [a realm is required](../decisions/required-realms.md), and these proofs are gone.
