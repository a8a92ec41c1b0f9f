# A recovery went ahead beside a living majority that a gateway still heard from
Area: Replication

- **Showed.** `recover --accept-loss` was waiting, because a gateway still got leases. It founded a new group at once, and confirmed saves were lost, when the majority handed over to another primary
  (one seed of the simulator in 100,000), or when its own replica woke from a pause of 2 s.
- **Cause.** It went by each gateway's latest answer. A gateway forgot its lease at a new term, and an answer lapsed while the replica asked nothing and read nothing.
- **Fix.** A gateway counts leases of any term, and word of one stands for 1.5 s whatever follows. Time for which a replica is late with its next question counts against no gateway, in a rally too.
- **Test.** `scripts::a_recovery_waits_while_a_living_majority_changes_its_primary`, `scripts::a_recovery_that_was_held_up_asks_the_gateways_again`.
- **Cost.** A recovery waits until about 3 s after the last lease.
