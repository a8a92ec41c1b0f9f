# Junk from many ports crowded out a client's lost segment
Area: TCP and gateways

- **Showed.** By reading, and then in the test. Segments that are never acknowledged took all 256 places of each retry, and pushed others out of the room. A real client was left to its own timer.
- **Cause.** Retries and evictions went by age alone, and each new flow got a place.
- **Fix.** Segments of connections that the service has not answered through this gateway are evicted first, and retried last. Flows take turns in a retry, the one that has waited longest first (`gateway/src/replay.rs`).
- **Test.** `junk_from_many_addresses_neither_pushes_out_nor_holds_up_a_clients_lost_segment`, in `gateway`.
- **Cost.** One more look-up for each packet to a client, and a sort for each retry; not measured. A SYN, and the first segments after a change of gateway, still compete with junk.
