# After `rm`, a client that had yet to read its answer waited for good
Area: TCP and gateways

- **Showed.** A program wrote 300 kB and closed, and its service was removed. The client read 51 kB two seconds later, and then got neither an end nor a reset.
- **Found by** an independent check of clients, and one of operations.
- **Cause.** A removal sent only the resets that [abrupt closes](answer-before-a-reset.md) owed. A connection with bytes behind a closed window just vanished.
- **Fix.** Once the program has ended, the removal waits for what is left of the grace, while any peer has yet to acknowledge its bytes (`primary/src/updates.rs`).
  It doesn't wait for a peer that has taken nothing for 3 s. Then it resets every peer for which there is more to send (`tcp/src/calls.rs`).
- **Test.** `life::updates::a_client_that_reads_slowly_*`. In `tcp`, `a_peer_that_reads_slowly_*`, `a_peer_that_takes_nothing_*` and `a_stack_that_is_about_to_go_resets_a_peer_*`.
  The last also expected no reset for a peer that is still reading, since it might get all in time. Such a peer is now expected to be waited for.
- **Cost.** A slow reader can make `rm` take its whole grace, and one that has just stopped or died 3 s. An answer that is on its way adds up to 50 ms after its ACK.
  With `--force`, or if the program has used up the grace, a reader is reset at once, even if it would have had the rest in the moment before the service is deleted.
- **Tried first.** To reset only a peer whose window had stayed closed for a whole timeout. One that was still reading was left alone, since most finish in that moment, and one that didn't was never told.
- **Later.** An independent check of the operator's tools found that `rm` of an `exited` service skipped all that, and deleted it at once. It now takes the same way as for a running one, and so waits for a commit, or for the grace and a little more: 25 s with all its disks hung, where it took 0.2 s.
  Test: `life::updates::a_client_that_has_stopped_reading_*`.
- **Later again.** Nothing repeated a last packet that was lost once the service was gone, as when no gateway ran. A removal also counted as done when its last epoch had committed, which is before its packets have left.
  That may be why 6 removals of 89 left a client untold with two clusters on one core; those runs were not repeated.
  A removal now has a last step (`primary/src/farewell.rs`). It ends when every FIN is acknowledged and gateways have confirmed all segments, or after 3 s. Time with no gateway or no majority doesn't count, here or at the controller.
  Nothing acknowledges a reset, so those of the last minute are repeated for all 3 s. To trust their gateway's word was tried first, and left a client untold just after the gateways had started.
  If it waits for a gateway, `rm` says so after 3 s and returns, and the controller finishes. `--force` skips the step.
  Tests: `life::updates::a_client_learns_of_a_removal_though_*` and `a_removal_waits_for_a_gateway_*`.
  A client that has vanished, or is reset, makes `rm` take 3 s longer. With no gateway, a service with clients keeps its name and its replicas until one is back.
- **Open.** A service with no majority is deleted and tells nobody: `a_client_learns_of_the_removal_of_*` is expected to fail. Nor is a client told that no gateway reaches for those 3 s, while some gateway answers.
  An independent check's reader of 10 kB a second was reset after 3.5 s, since its window opened too seldom.
- **Weighed, and not built.** A gateway could reset a removed service's clients. But a later record can outdo a tombstone, and those resets would then end sound connections. And a gateway that has restarted knows no idle client.
