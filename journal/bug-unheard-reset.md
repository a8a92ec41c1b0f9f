# A peer's reset was not believed once its gateway was gone or had forgotten it

- **Showed.** A service kept a connection to a database, whose machine rebooted. Each retransmission drew a reset, and each was dropped, so the program waited for 15 minutes, and its clients with it.
  It took the loss of that connection's gateway, or only a restart of each gateway and a drain while the connection was idle.
- **Found by** a tester of what clients see.
- **Cause.** A reset without an ACK counted only from the gateway that the primary had last heard the connection through. A peer that has lost its end sends nothing else, so no other gateway could become that one.
- **Fix.** Gateways that are told `unique_clients` are believed for each other. If no gateway remembers the connection, the reset goes to TCP, which has saved its realm.
  Neither holds while a SYN contests the port. And such a reset ends no search, since TCP may find that it is another machine's (`replica/src/output/routes.rs`).
- **Test.** `a_peer_that_has_lost_its_end_may_say_so_*` and `the_reset_of_a_connection_that_no_gateway_remembers_*`, in `replica`.
- **Cost.** If `unique_clients` is set wrongly, a machine that is shown another's packet, after that one has been silent, now ends its connection. So may a client of those gateways, if it has the address of one behind
  a gateway of its own, whose connection has carried no byte since the first release and so has no realm. A new primary keeps a route for each connection that it sends on.
- **Open.** Without `unique_clients`, a reset through another gateway is still dropped. It is the very packet that [another machine with that address](one-address.md) would send while the true peer is cut off,
  and to believe it would reset a living connection. `a_peer_may_reset_through_another_gateway_*` is expected to fail.
