# A gateway that lacked one service stayed out of the route for all
Area: TCP and gateways

- **Showed.** A gateway without etcd left the route when a new service was called, [as meant](unaware-gateway.md). Then the other gateway died. No client of any service got through until etcd was back.
- **Found by** an independent check of clients.
- **Cause.** Only an answer from etcd made it healthy again.
- **Fix.** It is unhealthy for 1.2 s after each such client's packet, and no longer (`gateway/src/daemon/hold_down.rs`). Out of the route it gets none, and so returns.
- **Test.** `unaware_gateways::a_gateway_that_lacks_one_service_takes_over_for_the_others`.
- **Cost.** While the new service is in use, that gateway goes in and out of the route, and some of that service's packets have to be sent again. The other gateway's death may cost 1.2 s more.
