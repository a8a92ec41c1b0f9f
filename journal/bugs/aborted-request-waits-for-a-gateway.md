# The primary delivered a request that the program had aborted, after its successor
Area: TCP and gateways

- **Showed.** A program's 40 threads wrote rising numbers to an outside server, and closed with a linger of zero after a timeout. With one gateway killed, up to 24 keys went back. With both away for 1.5 s, nearly all did.
- **Found by** an independent check of clients.
- **Cause.** TCP gave the bytes up, but the primary has its own copies, of what a gateway has not confirmed and of what has no route. The reset only queued behind them, and the next connection found its way sooner.
- **Fix.** Such a reset has a window of 1, which peers ignore. The primary then drops its copies for that connection (`replica/src/output/mod.rs`). An answer to a client is kept as before.
  A connection that the program opened is reset in the same way when it times out, as by `TCP_USER_TIMEOUT`.
- **Test.** `last_words::only_the_reset_of_a_request_*`, in `tcp`; `a_request_that_the_program_has_taken_back_*`, in `replica`.
- **Cost.** An aborted request is lost if its gateway is, as it would be on Linux with its network down: 111 of 200 that were aborted after 0.15 s, and none before.
  One that is aborted before its first repeat, at about 70 ms, still has a second to find another. Linux sends no reset at a timeout.
- **Left as it is.** So with a timeout of 60 ms, 17 of 40 keys still went back: that looks just like a program that writes and leaves. And a gateway that stands still may let out for 2 s what it was given before.
  Both are part of [an open bug](aborted-write-comes-late.md).
