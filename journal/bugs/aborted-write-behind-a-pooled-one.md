# A service's aborted write could follow its newer one on a pooled connection
Area: TCP and gateways

Found by reading, while looking for the rest of [an earlier bug](aborted-request-waits-for-a-gateway.md)'s kind.

- **Cause.** Only a new connection's SYN waited for an aborted request. A pool's open connection may have another gateway, and its write left at once. And a gateway that woke with a request in its queue let that out, though the reset which took it back lay right behind.
- **Fix.** One rule for both SYNs and writes: whatever is sent to a server waits for the requests to it that were aborted before (`tcp/src/aborted_calls.rs`). Later aborts don't count, or a program that writes and leaves all the time would starve its pool. A gateway drops what has lain in it for 0.1 s when it meets the reset that takes it back.
- **Test.** `last_words::what_is_written_on_an_open_call_waits_*`, in `tcp`; `a_gateway_that_has_stood_still_lets_out_no_request_that_was_taken_back_meanwhile`.
- **Cost.** A pooled call waits one round trip behind an aborted request, and a second if that is lost.
- **Left.** Two addresses of one server count as two servers. A gateway reads a bounded batch before it lets packets out, so a reset that lies further back in its queue comes too late.
