# A service's aborted write could follow its newer one on a pooled connection
Area: TCP and gateways

Found by reading, while looking for the rest of [an earlier bug](aborted-request-waits-for-a-gateway.md)'s kind.

- **Cause.** Only a new connection's SYN waited for an aborted request. A pool's open connection may have another gateway, and its write left at once, while the aborted one could still be sent again for a second. And a gateway that woke with a request in its queue let that out, though the reset which took it back lay right behind.
- **Fix.** A write on a call that has been used before takes back the aborted requests to that server (`tcp/src/aborted_calls.rs`). A gateway drops what has lain in it for 0.1 s when it meets the reset that takes it back.
- **Tried in vain.** To have such a write wait, as a SYN does. An independent check, by a model, lost the aborted packet. The waiting write then timed out in its turn, its connection was closed normally, and it left together with its successor and undid that. Release 0.4 did not.
- **Test.** `last_words::a_write_on_a_pooled_call_takes_an_aborted_request_back_*`, in `tcp`; `a_gateway_that_has_stood_still_lets_out_no_request_that_was_taken_back_meanwhile`.
- **Cost.** A request that a program writes and leaves, beside a busy pool to the same server, has one try. A fault can lose it, as on Linux.
- **Left.** The first write on a connection that was opened beforehand takes nothing back, or programs that write and leave on many connections would lose requests in each drain. Two addresses of one server count as two servers. A gateway reads a bounded batch before it lets packets out, so a reset that lies further back in its queue comes too late.
