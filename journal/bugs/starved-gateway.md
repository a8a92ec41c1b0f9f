# A gateway that was short of CPU collapsed
Area: TCP and gateways

- **Showed.** After one second with little CPU, a gateway never recovered, even with a third more than it had needed. Beside a sound one, a starved gateway kept returning to the route. Stalls were 4 to 20 s.
- **Cause.** [Copies filled its queue](../decisions/gateway-backlog.md): the primary's, whenever a probe was answered, our TCP's, and the ACKs that its own replays drew. And its health ignored its queues.
- **Fix.** While a gateway is behind, it drops data that the client has acknowledged, and replays nothing but to a new primary or way.
  The primary sends no copies to a gateway that is making progress, and a segment that has lain in a gateway takes no route. A thread that lags with less than half a core makes its gateway unhealthy,
  for twice as long at each relapse.
  With one gateway, the longest wait is now 1.5 to 1.8 s in three runs. With one of two held to 1 ms in 100, it is 1.6 s.
- **Test.** `shortages::the_only_gateway_gets_over_a_shortage_of_cpu`; in `gateway`, `a_gateway_that_is_behind_makes_no_more_work_for_itself` and `a_thread_that_lags_is_starved_only_if_it_gets_little_time`;
  in `replica`, `a_gateway_that_is_working_through_its_queue_gets_no_copies` and `a_segment_that_has_lain_in_a_gateway_takes_no_route`.
- **Cost.** A gateway that is behind leaves a segment that the tunnel lost to the client, until it has caught up. All gateways may be unhealthy at once, so a router must keep its last route.

On cores that were too slow for the load even before the fault, waits were still 3 to 10 s. One such run, of an early form of the fix, left a request unanswered for 60 s.
Its cause was not found. Retries now go on after a time of being behind, and it did not come again in 16 runs.
Nor did it in nine more, three at a time on four cores, whose waits were 2.9 s at most. Two bugs that were found since could each have such an effect, and neither is shown to be it:
[a wrong packet in a train](wrong-packet-in-a-train.md), and [an outage taken for a round trip](outage-as-round-trip.md).
Beside 24 busy loops on four cores, one new connection's request was acknowledged and then waited 19 s in the program, until the load ended.

The test's margin was then measured. The fault itself takes 1 s. On four cores of its own the longest wait was 0.7 to 1.2 s in 15 runs, and beside two busy loops 0.9 to 1.3 s in six.
The same steps beside four loops gave 3.5 and 4.1 s, beside eight 9.6 s, and three clusters beside four loops 7 to 18 s. Those waits are not the gateway's. In captures the requests had been acknowledged, and lay unread.
The primary and its program need 0.6 of a core for this load, and got 0.06 to 0.27, waiting for one the rest of the time. Every request was answered in the end, and the wait of 60 s did not come again.
