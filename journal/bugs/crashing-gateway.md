# A gateway that kept crashing stalled clients for up to 112 s
Area: TCP and gateways

- **Showed.** One of two gateways died each time that it was back in the route. The stalls were steps of the clients' back-off.
- **Cause.** A gateway that had just started was healthy at once, and so drew each next try.
- **Fix.** It is held down for 1.2 s from its start. It is then out of the route from about 0.4 to 1.2 s after each crash, and one of a client's tries falls into that, whatever its first timeout up to 1.2 s.
  After a standstill the time is 600 ms, and doubles with each relapse within 10 s, up to 2.4 s. In 34 crashes the longest stall was 1.1 s.
- **Test.** `returning_gateways::a_gateway_that_flaps_by_the_clock_stalls_no_client`, whose faults don't wait for the route (6.8 s without the fix); `a_start_holds_a_gateway_down_and_each_relapse_does_for_longer`, in `gateway`.
- **Cost.** A gateway forwards while it is held down. But a router that drops its last route has none for that much longer, so the guide says to keep it.
