# Late segments made a client forget a gap, and what only its own timer can mend
Area: TCP and gateways

- **Showed.** Against a scripted server, Linux sent new data for 4 s, and not the gap before it. After a time with no gateway at all, a client waits about as long again.
- **Cause.** The first is ours. After the client's timeout, a gateway that had stood still delivered original segments. Our SACK of them made Linux undo the timeout (F-RTO), and leave the gap until the next.
  The second is Linux's. What a dead gateway was sent exists only in the client, whose timer doubles.
- **Fix.** TCP drops a segment that has lain in a gateway for 2.5 s, and would land beyond a gap. A replay goes in each connection's order, so that it makes no gaps of its own.
  For the second, [the guide](../../docs/operate/routing.md#which-gateways-are-chosen) gives the client's setting: with `tcp_rto_max_ms=1000`, a client that had backed off sent again after 0.85 s, and not 2.9.
- **Test.** `a_late_segment_beyond_a_gap_is_not_reported`, in `tcp`. That Linux then fills the gap at once was seen against the scripted server, and not on a cluster.
- **Cost.** If a datagram of so late a replay is lost, what follows it on that connection waits for the next retry, 120 ms later.
- **Tried in vain.** [No segment hurries](../decisions/client-timers.md) a client that has backed off: not duplicate ACKs, a reopened window, a probe, data or a D-SACK. ICMP does, but shows some clients an error.
  Dropping from 200 ms on made a [starved gateway](starved-gateway.md) worse, whose device has made real gaps: waits of 7.3 and 8.6 s, against 4.1 and 5.0.
