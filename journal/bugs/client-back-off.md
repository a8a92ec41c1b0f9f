# After seconds with no gateway, a client waits about as long again
Area: TCP and gateways

- **Showed.** The only gateway is down for 7.5 s, and a client sends a request meanwhile. It gets the right answer, but about 6 s after the gateway is back.
- **Cause.** The request exists only in the client, whose TCP doubles its wait at each try.
- **Open.** Only the client can send it again. [The guide](../../docs/operate/routing.md#which-gateways-are-chosen) gives the setting that caps its timer. In the test a client with that setting has its answer after 0.3 s, and one without it after 5.9 s. What we added to that wait is mended: [a hidden gap](hidden-gap.md), and [junk in the replay](junk-crowds-replay.md).
- **Test.** `returning_gateways::a_client_goes_on_soon_after_seconds_with_no_gateway`, which asserts the bound for the first, and may fail for the second.
- **The time is the client's.** A server on plain Linux, behind a firewall that dropped everything for the same 7.5 s, answered 5.82, 5.75 and 5.75 s after that ended.
- **With two gateways.** A campaign paused one 0.35 s after the other had restarted, so for 0.9 s the router had neither. In one capture, the SYN-ACK of a new connection had lain 0.5 s in the paused one, which the client will have taken for its round trip.
  Its request went there too. After 1.1 s it repeated only its FIN, and the request 1.6 s later, though seven SACKs showed the gap: 3.2 s in all. That has no test of its own.
- **Cost.** None.
- **Tried in vain.** [No segment hurries](../decisions/client-timers.md) a client that has backed off. ICMP does, but shows some clients an error.
- **Weighed.** A gateway's device could keep its queue while the process restarts. That would not help when its machine is off or cut off, as in the test: then no machine of ours ever had the request.
