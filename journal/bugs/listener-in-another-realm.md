# After a failover, a UDP listener heard nothing more
Area: TCP and gateways

- **Showed.** Two sites each had a gateway with a realm of its own. After the primary died, a host that only listened got no datagram in 20 s.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** Both gateways claimed every address, and the new primary kept the first claim. It looked for a better one only in that gateway's realm.
- **Fix.** Each writer is saved with its realm, or with its gateway if that declares none. A new primary takes a claim only from there (`delivery/src/homes.rs`). Outside a named realm, any gateway will do after 0.1 s, and the right one is sought again later.
- **Test.** `twins::a_new_primary_finds_each_listener_*` and `a_listener_whose_gateway_is_away_*`, in `replica`.
- **Cost.** Up to 11 bytes more in a writer's record, which the release ignores. One search for each listener after a change of primary.
- **Left as it is.** If a realm is renamed, its listeners must write again after the next change of primary. Writers that the release has saved have no realm until they write again.
