# After a move, a NAT forgot an idle client's connection
Area: TCP and gateways

- **Showed.** A client behind Linux's NAT waited in `BLPOP`. Five minutes after a failover, the server's answer drew a reset from the NAT, and the job was lost.
- **Found by** an independent check of the network's paths, by a model.
- **Cause.** We had sent the same bare ACK four times: two for a long request, one at each takeover, and one through each gateway that was tried. Linux takes those for retransmissions, and cuts the entry's life from five days to 300 s.
- **Fix.** If a bare ACK is the last packet of a connection, a probe follows after two to three minutes (`tcp/src/connection/reminders.rs`). The client's answer restores the entry.
- **Test.** `reminders::a_silent_peer_is_probed_*`, in `tcp`.
- **Cost.** One probe for each such pause, or four for a dead peer.
- **Weighed, and not built.** To vary the window in each ACK, or to probe at once. Copies through several gateways would still be alike, and Linux answers only the first.
