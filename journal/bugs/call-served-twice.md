# A gateway's fault had a service's call served twice
Area: TCP and gateways

- **Showed.** A service made short calls to a Linux server that used SYN cookies. Ten kills of a gateway had 8 of 17,092 requests served twice, and 12 calls reset. Pauses did the same.
- **Found by** an independent check of clients, by a model.
- **Cause.** A cookie is good more than once, so a late copy of a call's first segment opens the connection anew. The primary repeated all that a lost gateway had not confirmed, even what the server had since acknowledged. And a gateway that woke let out what was up to 2 s old.
- **Fix.** The primary repeats nothing that its peer has acknowledged since (`delivery/src/routes.rs`). A gateway drops a call's SYN, its first ACK and its first segment at an age of 0.4 s (`gateway/src/forwarder.rs`).
- **Test.** `what_a_client_has_acknowledged_*`, in `delivery`; `a_gateway_that_has_stood_still_*`, in `gateway`.
- **Cost.** One more lookup for each segment that comes in, which was not measured. A call's first request is lost if the program aborts it, and its gateway keeps it for 0.4 s.
- **Left as it is.** A copy that lies in a queue between the primary and a gateway isn't dated. It can come late, as on any network.
