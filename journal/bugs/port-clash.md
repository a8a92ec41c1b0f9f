# Behind shared gateways, a second machine could end the first's connection
Area: TCP and gateways

- **Showed.** Two machines had containers with one address, and gateways that were not told `clients = []`. The second connected from a port that the first was using, and the first lost its connection.
- **Cause.** The fix for [a refused port](refused-port.md) took every SYN through another shared gateway for the same client's, showed it the connection's numbers, and believed its reset.
- **Fix.** No packet tells the two apart: a client that lost its reset with a gateway, and connects again through another, sends the very same. So the operator says it, and the default is the safe one.
  A gateway gives each client a *scope*: private, unique (`unique_clients`, and other services), or unknown. A SYN can succeed a connection only if both came as unique (`delivery/src/routes.rs`).
  Any other gateway is a [realm](foreign-reset.md) of its own, so TCP takes no bare reset from another, which also covers an unfinished handshake just after a failover.
  In case the setting is wrong, the old client is still asked first: TCP answers the SYN with a probe, which for 900 ms goes only the old way, or through every gateway but the newcomer's. If an answer comes, the newcomer is refused.
- **Test.** In `replica`: `behind_shared_gateways_a_client_that_is_cut_off_keeps_its_port`, `gateways_are_one_realm_only_if_their_clients_addresses_are_unique`, `behind_shared_gateways_a_client_that_answers_keeps_its_port`
  and `behind_shared_gateways_a_client_that_no_gateway_remembers_is_asked_for_its_port`. And `gateways::containers_with_one_address_behind_shared_gateways_are_told_apart`.
  On a local cluster, a first client that was cut off lost its connection before the fix. With it the second was refused, also across a failover.
- **Cost.** A new setting, which local clusters have. Without it, a port whose reset was lost with its gateway can't connect through another while the program keeps the old connection, and each connection saves one more record.
  With it, that port connects after 2 s, or 3 s on a Linux before 6.5.
- **Tried in vain.** The probe alone: a first client may be cut off for longer than any wait. Not built: knowing the machine by its initial sequence numbers, which follow its clock.
  That is a guess, and fails behind a NAT. Nor keeping both connections: their numbers could meet, and one's bytes pass for the other's.
- **Since then,** [realms are declared](../decisions/realms.md), and the shared one is the default.
  That [no longer holds](twin-ends-a-connection.md).
