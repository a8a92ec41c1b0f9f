# Output went for ever to a gateway that had lost its clients
Area: TCP and gateways

- **Showed.** A gateway lost its link to the clients, and the router withdrew it. A client that only waited, as in `BLPOP`, never got its answer.
- **Cause.** A gateway was given up only if it stopped confirming. This one confirmed every retransmission, and wrote it to a dead link.
- **Fix.** When the service asks a silent client again, with data or a probe, and 400 ms pass with no word, the packet is also tried through the other shared gateways (`delivery/src/search.rs`).
  So is the reset of a connection that the service aborts, which it never sends twice.
  It still goes the old way too, so a wrong doubt loses nothing. Gateways on clients' own machines take no part, so no other machine with that address is shown anything.
- **Test.** `a_client_that_stays_silent_is_tried_through_the_other_shared_gateways` and `a_reset_which_nothing_would_repeat_is_tried_through_the_other_shared_gateways`, in `replica`. On a local cluster the answer now comes in 0.5 s.
- **Cost.** For a client that has vanished, each try also costs up to two questions to every gateway, and a copy through those that reach its address. So does each abort.
