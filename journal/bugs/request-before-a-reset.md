# A failover lost what a peer had sent just before its reset
Area: TCP and gateways

- **Showed.** Clients sent a request and closed with an earlier answer unread. In a drain, up to 116 of 800 requests never happened. A server that answered the program's calls in that way left up to 423 of 800 with `ECONNRESET` alone.
- **Found by** an independent check of clients.
- **Cause.** A gateway dropped a connection's unacknowledged segments at its peer's reset, so a new primary got only the reset. It is the mirror of [the program's own abrupt close](answer-before-a-reset.md).
- **Fix.** They are set aside for 5 s, and go first in any replay (`gateway/src/aborted.rs`). They outlast a new SYN from that port. They are not retried when overdue, since nothing would ever acknowledge them.
  That left one request of 800 lost, in 3 drains of about 50. The new primary's first ACK had crossed it, and drawn a second reset, which Linux routed through the other gateway, and which came first.
  So for its first 1.5 s a primary believes such a reset only from the connection's carrier (`delivery/src/routes.rs`). A peer that has rebooted says it again at the next retransmission.
- **Test.** `what_a_client_sent_before_its_reset_*` and `junk_with_resets_*`, in `gateway`; `a_reset_through_another_gateway_*`, in `replica`.
- **Cost.** Up to 16 MiB more for a service in a gateway. A peer that gives up within 50 ms, or 0.1 s behind a quiet gateway, may have its request carried out up to 5 s later, as if the network had delayed it.
- **Left as it is.** Such bytes are lost if the outage lasts 5 s beyond the reset, or if the gateway or the tunnel loses them, or if such a reset overtakes them at another time. They were never acknowledged, and a Linux server that is away, or whose network drops them, misses them too.
  To keep them for longer would let a gateway that was cut off bring [an aborted write](aborted-write-comes-late.md) long after a newer one.
- **Later.** An independent check of this fix cut one gateway off. A `SET` timed out and was aborted, a newer one was confirmed through the other gateway, and the old one then overwrote it. Bytes are now kept only if the reset came within 50 ms of the last, and that had not been sent again.
  Test: `a_request_that_its_client_has_given_up_*`.
- **Open, since no rule is exact.** A peer that waits longer before an abrupt close looks just like one that has given up, so a failover loses what it sent. `a_request_outlasts_a_failover_though_*` is expected to fail.
- **Two more finds of independent checks.** Each replay brought 5 s of bytes that the primary had long had, which filled a thin link. They now go once it has had something a second younger. Test: `nor_is_a_request_replayed_*`.
  On a link that is full, requests were still lost. And the rule of 1.5 s [leaves dead connections open](unheard-reset.md).
- **One call in 800** still lost its answer in one of seven crashes. A capture of such a crash showed which: the first through its gateway after a silence, with a reset 0.3 ms behind it.
  A gateway knows only that a packet came after it last found its queue empty, which a quiet one looks for every 50 ms. It timed the peer's wait from that look, so the silence before the bytes counted too.
  Now it counts from when it read them (`gateway/src/replay.rs`), so only a wait that has surely passed. Test: `the_silence_before_a_request_*`.
- **240 calls of 800** lost their answers when the crash came 2 s after them. Bytes with a reset behind them get no ACK, so if the program wrote nothing either, no epoch was cut, and after a second the gateway took them for safe.
  Now they have one cut (`Stack::wants_cut`), which costs an epoch. Test: `takeover::what_a_peer_sent_before_its_reset_*`, in `tcp`.
- **Since then,** [one rule](../decisions/old-bytes.md) has replaced these thresholds and their tests. What it leaves is a [limit](../../docs/internals/delivery.md#limits).
