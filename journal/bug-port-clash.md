# Behind shared gateways, a second machine could end the first's connection

- **Showed.** Two machines had containers with one address, and gateways that were not told `clients = []`. The second connected from a port that the first was using, and the first was reset.
- **Cause.** The fix for [a refused port](bug-refused-port.md) took every SYN through another shared gateway for the same client's, showed it the connection's numbers, and believed its reset.
- **Open.** TCP now answers such a SYN with a probe too, which a living client must answer. For 900 ms it goes only the old way, and if an answer comes, the newcomer is refused (`replica/src/output/routes.rs`).
  At first a client that no gateway remembered, after a failover and its gateway's restart, was not asked at all. It is now sought through every gateway but the newcomer's.
  If one of those reaches the newcomer too, its reset can still come first.
  What is left besides is a first client that can't be reached for that long, just as the second connects. No rule can mend that. A client that lost its reset with a gateway, and connects again
  through another, sends the very same packets, and is owed its port. Only the gateways' setting tells the two apart.
  By reading, the second can also still end the first's unfinished handshake just after a failover, which [only a gateway of the client's own prevents](bug-foreign-reset.md).
- **Test.** `behind_shared_gateways_a_client_that_is_cut_off_keeps_its_port`, in `replica`, which is expected to fail. The mended part: `behind_shared_gateways_a_client_that_answers_keeps_its_port`,
  `behind_shared_gateways_a_client_that_no_gateway_remembers_is_asked_for_its_port`,
  and `gateways::containers_with_one_address_behind_shared_gateways_are_told_apart`.
- **Cost.** A port whose reset was lost with its gateway connects after 2 s, and not at once. A Linux before 6.5 takes 3 s.
