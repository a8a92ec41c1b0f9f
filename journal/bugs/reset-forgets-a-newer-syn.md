# After a hold, a `connect` from a used port waited for its client's own timer
Area: TCP and gateways

- **Showed.** In a hold of 40 s a client gave up a `connect`, and made another from the same port. That one waited 29 s after the hold.
- **Found by** an independent check of the clients' record, by a model.
- **Cause.** TCP had a half-open connection for the first SYN, and dropped the second. The old SYN-ACK then drew the client's reset, at which the gateway forgot all of that flow, the new SYN too.
- **Fix** (`gateway/src/replay.rs`). A kept SYN outlasts a reset or a SYN-ACK that has another's number, and goes again behind that reset.
- **Test.** `a_syn_follows_the_reset_that_ends_an_earlier_handshake_*`, in `gateway`.
