# A gateway that had lost etcd believed any node
Area: Security

- **Showed.** etcd was paused for a second, and a node with no replica sent one datagram with a later term. The service then answered nobody, long
  after etcd was back, while `status` said `protected`. A node that only told the truth in that second stayed believed afterwards.
- **Cause.** So that services could move meanwhile, a gateway whose etcd was late put any node that spoke into its table, and left it there.
- **Fix.** A gateway believes only the nodes of a placement that came from etcd, or that a control daemon has [signed](forged-placement.md).
  A replica shows its placement ahead of its first message to a gateway, when it changes, and when a gateway says that it doesn't know the sender.
  Signatures are checked off the forwarding threads (`control/src/shown.rs`). What was shown counts while it is later than etcd's record, and is kept
  in `shown.json`. A gateway no longer asks etcd four times a second whether it is there.
- **Test.** `security::placements::a_gateway_without_etcd_takes_neither_a_term_nor_a_placement_from_an_outsider`, and
  `security::placements::an_outsider_that_told_the_truth_while_etcd_was_late_is_not_believed_afterwards`. That moves still work is in
  `security::placements::a_gateway_without_etcd_learns_of_an_idle_services_moves_and_remembers_them`.
- **Cost.** Two new messages. A gateway that first hears of a node from that node drops what it says while the signature is checked, some tens of
  milliseconds by the timers (not measured), and the primary sends that again. A move that was made before placements were signed reaches a gateway only
  through etcd, until a controller has signed it.
