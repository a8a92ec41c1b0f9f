# A gateway that lost its route failed calls that another could carry
Area: TCP and gateways

- **Showed.** With `unique_clients`, a gateway lost its route to a server. Two of the program's calls failed with `EHOSTUNREACH`, though the other gateway reached it.
- **Found by** an independent check of clients.
- **Cause.** That gateway's Linux answered the SYN with "unreachable", long before [the others were tried](calls-through-a-withdrawn-gateway.md).
- **Fix.** The primary keeps that error back, and tries the others at once. The program gets it if none brings an answer (`delivery/src/search.rs`).
- **Test.** `a_call_fails_for_want_of_a_route_*`, in `replica`.
- **Cost.** With `unique_clients`, a call to a host that no gateway reaches fails 0.3 s later. A host that takes longer than that to answer may still cost the first call.
