# Without etcd and one node, quiet services' calls failed or stalled
Area: TCP and gateways

- **Showed.** etcd was down, and one of three nodes. A service that had been quiet for 3 s got `ECONNREFUSED` for each name query, and the name server got that query up to nine times. Three quiet services in a row took 3.02 s to answer.
- **Found by** an independent check of clients.
- **Cause.** A gateway then [holds output for a second](unaware-gateway.md), and said nothing meanwhile. The primary gave it up after half of that, sent again, and found no way to the name server.
- **Fix.** The gateway confirms what it holds for that reason, and goes on answering (`gateway/src/forwarder.rs`).
- **Test.** `output_that_waits_for_a_dead_node_is_confirmed_*`, in `gateway`.
- **Cost.** Such output no longer moves to a gateway that has etcd, and so takes the whole second.
- **Open.** The seconds still add up along a chain. `three_quiet_services_in_a_row_*` is expected to fail.
- **Weighed.** One service's wait could count for the next. But the network may have healed just in between, and the next one's replaced primary would then answer. That risks a lost update to save a stall.
  So it is if only a call from the waiting service inherits its wait: that service may have got a new client through another gateway meanwhile, and this one can't know.
