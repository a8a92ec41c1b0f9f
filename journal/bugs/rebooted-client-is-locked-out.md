# A rebooted client was locked out of its port, though both gateways were well
Area: TCP and gateways

- **Showed.** With no realm declared, a client's route moved, and its machine forgot a connection. Its next `connect` from that port was refused. After a change of primary it failed for all of the 40 s watched, and Redis went on counting a dead subscriber.
- **Found by** an independent check of the gateways, by a model. It came with [the fix for two machines with one address](twin-ends-a-connection.md), and was in no release.
- **Causes.** The port was called taken before the old client could answer. Each SYN drew a probe through the other gateway, after which no reset counted there for 5 s.
  With no carrier, TCP took a reset only through the saved gateway, and the release had saved none.
- **Fix.** The port is taken only once its client has answered, or has had 0.9 s.
  At a doubted reset, each other gateway that is being tried gets a probe with an old ACK number of its own (`delivery/src/echoes.rs`). A reset that echoes it shows that this gateway's machine has no such connection, by whichever way it returns. That probe is never repeated through another gateway.
  A connection with no carrier and no saved gateway takes a reset through any undeclared one, unless a gateway has declared the shared realm in that term.
- **Test.** `twins::a_port_is_not_called_taken_*`, `twins::the_machine_that_the_carrier_*`, `twins::what_asks_*` and `twins::*a_reset_counts_for_*`, in `replica`; `provenance::a_gateway_with_no_realm_*`, in `tcp`.
- **Cost.** A probe for each tried gateway, and a round trip. A connection that has been idle since the release, and that no gateway remembers, is as open to another machine's reset as it was then. So is one of the shared realm, while none of its gateways has spoken to the primary.
  A peer that is still in its handshake answers such a probe with a reset too.
- **Since then,** [a realm is required](../decisions/required-realms.md), and the echoes are gone.
