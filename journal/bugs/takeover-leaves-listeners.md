# A takeover never reset a client that only listened
Area: TCP and gateways

- **Showed.** A subscriber still waited 45 s after its route had moved to the standby.
- **Found by** an independent check of the archive and the second site, by a model.
- **Cause.** An import drops connections in silence, and the standby's gateways have never seen them.
- **Fix.** At its own address, an import sends each connection a keep-alive. The primary saves those, and repeats them every 16 s for an hour, or until it has answered that client (`primary/src/orphans.rs`). The client's answer is reset if it comes here.
- **Weighed.** A reset has stale numbers, and where they fit it would end a connection with an original that lives. The list is the primary's because the kernel has few kinds of record left.
- **Test.** `sites::rivals::a_cluster_that_has_forgotten_*`, and the unit test in `orphans.rs`.
- **Cost.** Up to 233 small packets for each client that never answers.
- **Left.** A connection that is newer than the copy is known to nobody.
