# After `rm`, a client that had yet to read its answer waited for good

- **Showed.** A program wrote 300 kB and closed, and its service was removed. The client read 51 kB two seconds later, and then got neither an end nor a reset.
- **Found by** an independent check of clients, and one of operations.
- **Cause.** A removal sent only the resets that [abrupt closes](bug-answer-before-a-reset.md) owed. A connection with bytes behind a closed window just vanished.
- **Fix.** Once the program has ended, the removal waits for what is left of the grace, while any peer has yet to acknowledge its bytes (`replica-process/src/program/updates.rs`).
  It doesn't wait for a peer that has taken nothing for 3 s, nor for the ACK of a bare FIN. Then it resets every peer for which there is more to send (`tcp/src/calls.rs`).
- **Test.** `life::updates::a_client_that_reads_slowly_*`. In `tcp`, `a_peer_that_reads_slowly_*`, `a_peer_that_takes_nothing_*` and `a_stack_that_is_about_to_go_resets_a_peer_*`.
  The last also expected no reset for a peer that is still reading, since it might get all in time. Such a peer is now expected to be waited for.
- **Cost.** A slow reader can make `rm` take its whole grace, and one that has just stopped or died 3 s. An answer that is on its way adds up to 50 ms after its ACK.
  With `--force`, or if the program has used up the grace, a reader is reset at once, even if it would have had the rest in the moment before the service is deleted.
- **Tried first.** To reset only a peer whose window had stayed closed for a whole timeout. One that was still reading was left alone, since most finish in that moment, and one that didn't was never told.
- **Later.** An independent check of the operator's tools found that `rm` of an `exited` service skipped all that, and deleted it at once. It now takes the same way as for a running one, and so waits for a commit, or for the grace and a little more: 25 s with all its disks hung, where it took 0.2 s.
  Test: `life::updates::a_client_that_has_stopped_reading_*`.
- **Open.** Nothing repeats a last packet that is lost once the service is gone. A failover begins the grace anew, and the service is deleted 15 s after the first grace all the same, so after a failover late in a longer grace a reader may not be told.
  An independent check of the fix saw that, and the same when the majority was lost. With two clusters on one core, 6 removals of 89 left a client untold, and 5 of 86 before the fix; the cause of that is not known.
  `life::updates::a_client_learns_of_a_removal_though_*` is expected to fail. The same check's reader of 10 kB a second was reset after 3.5 s, since its window opened too seldom.
- **Weighed, and not built.** A gateway could reset a removed service's clients. But a later record can outdo a tombstone, and those resets would then end sound connections. And a gateway that has restarted knows no idle client.
