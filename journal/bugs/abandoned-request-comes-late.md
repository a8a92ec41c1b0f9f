# A gateway that came back brought requests that their clients had long given up
Area: TCP and gateways

- **Showed.** 300 clients of Redis each wrote a rising number, and aborted after a timeout. A rack was cut off for 10 s. When it came back, 5 to 12 keys went back to an aborted value. After a pause of one gateway, about 140 did.
- **Found by** an independent check of clients.
- **Cause.** A gateway keeps a segment for 150 s, unless its client's reset passes. That reset was lost, took the other gateway, or was never sent, as with `TCP_USER_TIMEOUT`. TCP took a segment of any age.
- **Fix.** New bytes that have waited 2.5 s, while other packets reached the service, are turned away, and their peer is probed (`tcp/src/abandoned.rs`). One that is still there answers, and its gateway sends them again right behind that ACK.
  A new primary knows from its connections until when the service went on.
- **Test.** `provenance::a_request_that_newer_ones_may_have_overtaken_*` and `after_an_outage_for_everybody_*`, in `tcp`; `a_request_that_has_waited_long_*`, in `gateway`.
- **Cost.** One more round trip for clients whose only gateway was away for that long. The last of 8,000 had its answer 2.5 s after a pause, in a debug build, and 1.05 s before in a release build.
  A client that has sent a request and reset at once can't answer, so such a request is now lost if its gateway is away for 2.5 s while others are served.
- **Tried in vain.** To leave the second copy to the gateway's timer. That brings 256 segments in 300 ms, and those 8,000 took 9 s.
- **Open.** A request still comes late if it has waited under 2.5 s, or if the service had no other packet until the last second. The peer sees what it would if its network had kept the packet, as Linux does for 3 s while it seeks the next hop.
  A lower limit would shut out all clients of a gateway that runs that far behind, since their answers are late too. And the last second looks just like the end of an outage for everybody, when a probe for each client would lengthen the stall.
  `nor_is_a_request_taken_unasked_*` is expected to fail.
- **Open, and new with this fix.** If the clients' router has turned to another gateway, their answers pass that one, and only the timer brings their requests again. A second check's 3,000 clients waited 3.9 s after the gateway's return, and 8,000 waited 14 s, against 0.3 and 1.1 s before.
  The fix stays, since it keeps updates from being lost. To have TCP keep what it turns away has not been tried. `a_crowd_that_has_answered_*`, in `gateway`, is expected to fail.
- **After a move,** 20 keys of 20 still went back for an independent check of clients, if the newer writes' connections had been closed. A new primary looked only at open connections to learn until when the service went on.
  Now it also looks at the last that has ended. That costs the same round trip in more cases. Newer requests over UDP are still missed. Test: `provenance::a_new_primary_knows_that_*`, in `tcp`.
- **Since then,** [one rule](../decisions/old-bytes.md) has replaced these thresholds and their tests. What it leaves is a [limit](../../docs/internals/delivery.md#limits).
