# A replay in steps sets off further steps
Area: TCP and gateways

- **Showed.** Redis ran beside a job that never sleeps, with clients that abort after 0.2 s. After a pause of 1 s, they timed out for 1 to 1.5 s longer than before 2276ba6d. It always ended by itself, and nothing was lost.
- **Found by** an independent check of the order of input, by a model.
- **Cause, by reading.** While steps keep cuts off, gateways repeat requests and more clients abort. `Backlog::note` takes that for a new backlog, and each cut renews the limit.
- **Open.** The commit stays, since it keeps aborted writes from undoing confirmed ones. To try: ignore repeats of bytes that have gone in, or renew the limit only after a spell without steps.
- **Also seen.** Clients that can't leave a gateway with a queue of 0.9 s waited 3.4 to 7 s after a fault, with and without steps.
- **A lead, only read.** `carry_out_due_commands` runs during steps, so a stop that is due could pass input that waits.
- **Ended,** with [the one queue](../decisions/horizon.md), in which commands wait too. Repeats no longer count as a backlog. The simulator still showed three rounds of steps in a row beside a far gateway, so steps also get only an eighth of any longer time.
  Tests: `steps::the_repeats_and_resets_*` and `steps::steps_that_have_taken_*`, in `ingress`.
