# A call failed for want of a route, though a good gateway carried it
Area: TCP and gateways

- **Showed.** One of two gateways had lost its route to a server, which was slow to answer a SYN through the other. The service's `connect` failed with `EHOSTUNREACH` after 0.7 s.
- **Found by** an independent check of the network's paths, by a model.
- **Cause.** The primary kept the bad gateway's refusal until it had tried the others, and then took their silence for agreement. A refusal that came later, or for a query to a name server, went straight to the program.
- **Fix.** A call fails only when every gateway that has had it has refused it (`delivery/src/calls.rs`).
- **Test.** `no_call_fails_while_a_gateway_*`, in `replica`.
- **Cost.** If one gateway refuses and another drops the call in silence, the program waits for its timeout.
