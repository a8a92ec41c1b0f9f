# Packets between a replica and the gateways multiplied
Area: TCP and gateways

- **Showed.** In one of 100,000 fresh seeds, a primary sent a gateway 200,000 packets in 10 ms, and the simulator ended the run. No answer was wrong. It has not been seen on real daemons.
- **Found by** the simulator: seed 830014504 of the usual mix.
- **Cause.** A client's packets came through one shared gateway, and its output went through another, where some hundred repeats were in doubt. Its ACKs were older than what that carrier had seen, so they took no route.
  Yet each ended the doubt, so all the repeats were routed again, to the same carrier, and were in doubt again. Each copy drew another such ACK.
- **Fix.** A segment that leaves its connection with another gateway ends no wait (`replica/src/output/mod.rs`). So it no longer puts off the try through the other gateways either.
- **Tests.** `a_segment_that_takes_no_route_neither_repeats_*`, in `replica`, and `seeds::messages_between_*`.
- **Cost.** None.
