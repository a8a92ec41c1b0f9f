# A probe's answer let an aborted request in behind a newer one
Area: TCP and gateways

- **Showed.** One of two gateways was 80 ms further from the nodes, the primary failed now and then, and 160 clients of Redis gave up after 0.3 s. In two runs, 26 and 19 writes were undone by one from 0.29 to 0.43 s before.
- **Found by** an independent check of the promises, by a model.
- **Cause.** TCP kept a stale request back, and probed. The client answered through the far gateway, gave up, and wrote through the near one. The answer came last, was not late enough to be stale, and let in bytes of any age.
  A sign of life also spoke for any stale bytes in the next 0.1 s.
- **Fix.** An answer counts only if nothing at all that may be newer has gone in, by a round trip's bound. A busy service would never get such an answer. So from the cut that has the probe, other input is delayed by the gateways' lag, until the answer or a reset comes.
  Only the request's progress depends on that delay. The queue sees the probe in the epoch's output, as a segment that doesn't acknowledge the stale bytes. A client's own fresh retransmission brings in its own bytes, as on any network.
- **Weighed.** To hold all other input until the answer needs the client's round trip, and a dead client would stop everyone. With a delay, it costs them the lag and 0.1 s, for some seconds.
- **First try: 54 and 37 undos,** on two overloaded cores, and none on four. Captures showed the old request in a connection that Redis had yet to accept. When the delay ended, it went in together with the newer one, which Redis read first.
  Resets had waited in the delay too, and so prolonged it. Now they end it, and it shrinks no faster than time passes, so requests keep half of their distance.
- **Also wrong at first.** A gateway's lag decayed while it was silent, as it is between a request and the answer. A unit test showed that the delay could then end before the answer came.
- **After.** No write was undone in three runs, among 4,976, 2,459 and 3,841 resets. The first and last were on those two cores.
- **Tests.** `old_bytes::no_abandoned_request_follows_a_newer_one_that_has_passed_*`; `probes`, in `ingress`; `stale::an_answer_that_anything_has_overtaken_*`, in `tcp`.
