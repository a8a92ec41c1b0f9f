# A peer's reset was not believed once its gateway was gone or had forgotten it
Area: TCP and gateways

- **Showed.** A service kept a connection to a database, whose machine rebooted. Each retransmission drew a reset, and each was dropped, so the program waited for 15 minutes, and its clients with it.
  It took the loss of that connection's gateway, or only a restart of each gateway and a drain while the connection was idle.
- **Found by** an independent check of what clients see.
- **Cause.** A reset without an ACK counted only from the gateway that the primary had last heard the connection through. A peer that has lost its end sends nothing else, so no other gateway could become that one.
- **Fix.** Gateways that are told `unique_clients` are believed for each other. If no gateway remembers the connection, the reset goes to TCP, which has saved its realm.
  Neither holds while a SYN contests the port. And such a reset ends no search, since TCP may find that it is another machine's (`delivery/src/routes.rs`).
- **Test.** `a_peer_that_has_lost_its_end_may_say_so_*` and `the_reset_of_a_connection_that_no_gateway_remembers_*`, in `replica`.
- **Cost.** If `unique_clients` is set wrongly, a machine that is shown another's packet, after that one has been silent, now ends its connection. So may a client of those gateways, if it has the address of one behind
  a gateway of its own, whose connection has carried no byte since the first release and so has no realm. A new primary keeps a route for each connection that it sends on.
- **Mended later, without `unique_clients`.** The router may only have moved the peer, while its gateway still delivers. A reset repeats the number that the segment which drew it acknowledged.
  If only the carrier was given that number, the reset is from the machine that the carrier reaches, and counts as the carrier's. It must have come 5 s or more into this primary's term, since an earlier one may have tried other gateways.
  Tests: `a_peer_may_reset_through_another_gateway_*` and `no_reset_is_believed_that_*`. It costs one more lookup for each segment that leaves, which was not measured.
- **Open.** Once that number has been tried through another gateway, its reset is still dropped. `a_peer_may_reset_when_its_gateway_is_gone_*` is expected to fail.
- **Why no fix is possible when the carrier is gone.** Take two networks. In one, both gateways reach the peer, which has rebooted. In the other, the peer lives on behind the dead gateway, and the second reaches
  [another machine with its address](../decisions/one-address.md). Neither the rebooted peer nor that machine knows the connection, so both answer every segment alike, and nothing passes the dead gateway.
  The primary sees the same in both for as long as it waits. To end the connection in the first is to reset a living one in the second. Only the operator knows which network it is.
- **Weighed.** While the carrier lives, a segment with a made-up ACK could go through it alone, and its reset would prove the way at any time.
  But a firewall, or a peer whose handshake is not complete, answers such a segment with a reset though the connection is sound.
- **Open, also with `unique_clients`.** A new primary sends one ACK to each peer, and for 1.5 s believes the reset that this draws [only from the connection's carrier](request-before-a-reset.md). An independent check killed a primary and a gateway while 600 idle clients aborted:
  300 stayed open in the program, and 150 before that rule. It stays, since it keeps requests from being lost. A second ACK after that time has not been tried. `a_new_primary_learns_that_*`, in `replica`, is expected to fail.
- **Since then,** [declared realms and the primary's own check](../decisions/realms.md) have mended what was open.
- **Open again, in part.** That default let [another machine end a connection](twin-ends-a-connection.md), which is worse. With no realm declared, the case above in which the carrier is gone is open,
  unless that host has moved another connection. `twins::a_rebooted_peer_is_believed_though_*` is expected to fail.
- **Ended** by [requiring a realm](../decisions/required-realms.md).
