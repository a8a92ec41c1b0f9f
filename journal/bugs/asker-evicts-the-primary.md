# A recovery went ahead beside a majority that the gateways heard
Area: Replication

- **Showed.** Two replicas reached only each other and the gateways, and served. `recover --accept-loss` on the third was carried out all the same, and confirmed answers were lost.
  Beside an idle service that took 1.5 s. While a gateway's word [needed an attestation](false-witness.md), it happened beside a busy one too, after 11 s.
- **Found by** an independent check of that fix. The simulator has no such table.
- **Cause.** A gateway keeps one address for each replica process, and told them apart by their numbers, which each node counts for itself. So the asker's question pushed out the primary's address,
  and the ask that follows it at once was lost.
- **Fix.** It compares the node too (`gateway/src/daemon/replicas.rs`).
- **Test.** `recoveries::an_order_to_recover_waits_beside_a_majority_that_only_the_gateways_reach`.
- **Cost.** None.
- **The same, elsewhere.** The same check had it go ahead beside an idle primary that gateways could reach only through its backup: a gateway asked only by the way that it had used last.
  It now asks every node of the service too (`gateway/src/forwarder.rs`), at six more datagrams for each question. Test: `recoveries::an_order_to_recover_waits_beside_an_idle_primary_*`.
- **Later.** Nine restarts of one replica pushed out an idle primary's address too, since the oldest went first. Now an address goes first if its node has a later one. Review found that.
  Test: `the_restarts_of_one_replica_do_not_push_out_*`, in `gateway`. With 200 ms between all machines, the order also [went ahead too soon](recovery-too-soon.md).
