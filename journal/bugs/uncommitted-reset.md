# A quiet service never committed a peer's reset
Area: TCP and gateways

- **Showed.** Ten workers waited in Redis's `BLPOP`, and aborted. Up to 30 s later the primary and a gateway died. The new primary still had some of those connections, and gave them 1 to 6 of the next ten jobs. A gateway's restart and a drain did the same.
- **Found by** an independent check of clients.
- **Cause.** Nothing answers a reset, so no epoch was cut for it unless unacknowledged bytes came before it. Its only copy was in its gateway's memory.
- **Fix.** A reset that ends an open connection with the outside asks for a cut (`Stack::wants_cut`). One that is replayed, ends a handshake or meets no connection does not.
  A kernel that falls asleep no longer saves ahead of the cut for that alone (`runtime/src/saving.rs`).
- **Tried in vain.** The change to TCP alone. That early save cleared the wish for a cut, and left the supervisor no output to cut for. The same could undo the cut for [bytes before a reset](request-before-a-reset.md).
- **Test.** `takeover::a_peers_reset_is_committed_once_*`, in `tcp`, and `resets::*`, in the sandbox's tests.
- **Cost.** At most one epoch for each connection that its peer resets, as for a FIN.
