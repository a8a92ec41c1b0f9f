# A gateway that could not save its table said that it knew of a removal
Area: TCP and gateways

- **Showed.** A gateway's disk took no writes. A service whose nodes had lost etcd was removed, and imported at its address. The gateway then restarted without etcd, and took its share of clients to the removed one.
  Of 12 confirmed updates, the service kept 5.
- **Found by** an independent check of clients.
- **Cause.** An address is given out again once [every gateway has heard](unaware-gateway.md) that it is free. They answered from memory, and a save that had failed was not tried again.
- **Fix.** A gateway names only a revision whose routes are on its disk (`control/src/routes.rs`), and tries a save until it succeeds (`kept_file.rs`). It still answers roll calls meanwhile.
- **Test.** `unaware_gateways::an_address_is_not_given_out_again_until_every_gateway_has_saved_*`.
- **Cost.** The address is free up to 0.2 s and one flush later. While a gateway's disk takes no writes, it stays unused.
