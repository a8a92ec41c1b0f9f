# A reset that was committed and not released was never sent
Area: TCP and gateways

- **Showed.** A server closed 2,000 idle clients with resets while its primary failed. Up to 23 of them heard nothing, and waited for good.
- **Cause.** An aborted connection left no record. Its reset was only in output that is not saved.
- **Fix.** An abort is remembered in TIME-WAIT. A new primary sends the last minute's resets again, and their connections' segments are answered with resets. The last bytes before such a reset are [another matter](answer-before-a-reset.md).
- **Test.** `a_reset_that_may_not_have_been_released_is_sent_again`, in `tcp`.
- **Cost.** Two records for each abort, one of a new kind, and [up to 65,536](crowd-of-resets.md) more packets at a takeover.

At first every segment between such ports was answered with a reset. During a SYN flood that could end a *new* connection: a cookie leaves no state, so a segment that overtook the first
looked like the old connection's. While cookies are about, those segments now get no answer, as between any other ports (`a_cookies_connection_is_not_taken_for_one_that_was_reset_between_its_ports`, in `tcp`).
So an old connection's client that asks then is told only after the flood.
