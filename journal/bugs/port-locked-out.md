# A client was locked out of its port, or refused as if two machines had its address
Area: TCP and gateways

Found by an independent check of the clients' record of 0.4, by a model.

- **Showed.** With `blocks = false`, a `connect` from a port on which the service still had a connection hung for 133 s: its SYNs took one gateway, and its resets the other. And behind a network that reorders, one `connect` in 250 of a lone client was refused.
- **Cause.** Once a SYN had come for a port, a reset was believed only through that SYN's gateway, even if that SYN was a late copy from long ago. An old ACK that a new SYN had overtaken was taken at once for a second machine.
- **Fix.** Within a realm, a reset is believed through any gateway, unless a second machine has asked for that port in the last 1.8 s. Nobody of the same realm is refused before the old client has had its 0.9 s to answer (`delivery/src/routes.rs`).
- **Test.** In `replica`'s `routing::twins`: `a_client_that_wants_its_port_again_*`, `a_late_copy_of_a_syn_*` and `only_what_a_living_connection_sends_*`. The last demanded a refusal at once, and now demands none before 0.9 s, and the same verdicts then. Two tests beside it that expect no refusal now look after that time.
- **Cost.** If two machines of one realm do have one address, the second is refused 0.9 s later.
