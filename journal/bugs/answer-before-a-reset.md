# A failover turned an answer into a bare reset
Area: TCP and gateways

- **Showed.** A server answered and closed, with a byte of the request unread or with a linger of zero. With its primary killed ten times, up to 21 clients got a reset and no byte, though the server had counted their requests.
  With the primary's packets to the gateways dropped three times for 1.5 s, 26 did.
- **Found by** an independent check of clients and real servers.
- **Cause.** Such a close ended the connection at once, as on Linux. Its last bytes were then only in output that is not saved, and a new primary repeated [only the reset](lost-reset.md).
  The same went for a connection that had been closed in order, and then got more data.
- **Fix.** The connection stays until those bytes have left, so that a new primary can send them (`tcp/src/connection/last_words.rs`). That it owes a reset follows from what is saved already.
  The reset then waits for a client's ACK, for 3 s at most. It doesn't wait at all on loopback, when the sockets hold over 256 MB, or when the service is removed.
  The first form waited for the ACK as any orphan does, which was [wrong](aborted-write-comes-late.md).
- **Test.** `last_words::*`, in `tcp`. Two older tests expected the reset in the same cut as the bytes. They now expect the bytes alone, and the reset after their ACK.
- **Cost.** The reset comes a round trip later, and up to 60 ms more if the client delays its ACK. An earlier build that takes over such a connection never resets it.
- **Left as it is.** `connect` with `AF_UNSPEC` resets at once, since its socket may be used again.
