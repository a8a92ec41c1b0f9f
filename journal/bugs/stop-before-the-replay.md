# A stop overtook the replay, and a client was reset
Area: Commands and control

- **Showed.** `rm` of a service whose primary had no etcd reset an idle client, in one run of twenty.
- **Cause.** Such a removal comes with a handover. An accepted connection that has carried nothing is in no epoch, and rests on the gateway's copy of the handshake's last ACK. The new primary signalled the program while it still gathered that replay, so the listener could close first.
- **Fix.** Operators' steps wait until the replay has gone in (`replica-process/src/lib.rs`).
- **Test.** `life::out_of_touch::a_removal_that_comes_with_a_handover_*` has a dead gateway lengthen the wait. Its first form, with a Redis that looks for signals 500 times a second, failed six times of six without the fix.
- **Left.** That form still failed twice in sixteen on overloaded cores. Either the signal reached Redis before its `accept`, which resets the connection on Linux too, or the replay came after its 50 ms. The test now accepts after the signal.
- **Then.** Each accept now asks for a cut, which ends both: only one that is younger than an epoch can still be undone, and no client can tell that from a signal that came just before it. That costs an epoch for a client that connects and waits. Test: `an_accepted_client_that_has_sent_nothing_*`.
- **Cost.** A command can take up to 0.5 s longer just after a hold.
