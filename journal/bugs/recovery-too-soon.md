# A recovery went ahead before the gateways could have heard from a majority
Area: Replication

- **Showed.** With 200 ms between all machines, `recover --accept-loss` on a stale copy went ahead beside an idle majority, and 58 confirmed answers were lost. That was seen once.
  The simulator does it every time, and also with gateways that are paused for 2 s, or a primary that is busy for seconds.
- **Found by** an independent check of [an earlier fix](asker-evicts-the-primary.md). The other two ways were found by review.
- **Cause.** The order went ahead if no word of a lease had come within 1 s. An idle service has no lease until it is asked for one, which takes three round trips. So "none" in a gateway's first answers meant only "not yet",
  and no answer at all counted the same. A primary that is busy, as with a long restore, grants nothing, though its majority lives.
- **Fix.** Each gateway must be seen to search in vain for two longest leases, 2.4 s. That is counted from its own answers, each for at most the 100 ms between two questions, and afresh after word of a majority.
  So a slow or lossy way, or a gateway that stands still, lengthens the wait by itself (`replica/src/lookout.rs`). A gateway is done without only when it has been silent for as long.
  It also shows its answer to all of the service's nodes, and any replica whose primary has a majority sends it a sign of life, which counts as a lease does and opens nothing.
- **Test.** `scripts::a_recovery_waits_beside_an_idle_majority_that_is_far_away`, `scripts::a_recovery_waits_for_gateways_that_are_slow_to_answer`, `scripts::a_recovery_waits_beside_a_majority_whose_primary_is_busy_for_long`.
- **Cost.** A recovery takes 2.4 s where it took 1, and waits until 3.9 s after the last lease where it waited 3. No message changes its form: the sign of life is an `Answer` in no term.
  An earlier gateway asks for none, and an earlier replica sends none, so until both are upgraded only the busy primary is still missed.
- **Left.** Silence can't be told from death. A majority is not noticed if every gateway that reaches it is silent for 2.4 s, or if it is without a primary for that long.
- **Later** [the search was made longer, and lasts until the commit](recovery-beside-a-pause.md).
- **Weighed.** To need an answer from every gateway would leave no way on after the loss of a site, with its gateway and etcd.
