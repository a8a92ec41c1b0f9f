# Another machine could take a connection's route by guessing its position
Area: Security

- **Showed.** A segment through a second gateway, with the client's address and ports and numbers that were 4 MB off, drew the service's next bytes there. To come that near takes 65,000 tries.
- **Found by** review of [an earlier fix](stolen-route.md), and then shown on a bench.
- **Cause.** Any segment within 8 MB of a connection moved its route. And two far ones pushed the real carrier out of the route altogether.
- **Fix.** To take a connection from a gateway that is well, a segment must acknowledge something between the last that was acknowledged through that gateway and the last that was sent.
  Others still reach TCP, whose answer goes to the real client. Of two former carriers, the one near the service's last packet is kept (`delivery/src/routes.rs`).
- **Test.** `a_segment_that_is_only_near_to_a_connection_takes_no_route`, in `replica`'s `routing`.
- **Cost.** Eight bytes for each route. A client that changes gateways with an old acknowledgement is followed at its next one.
- **Left.** A guess at an idle connection has one chance in 2^40, and one more for each byte in flight. While no gateway carries a connection, as just after a failover, its segments are [tried through each](../../docs/reference/threat-model.md) that reaches the address.
