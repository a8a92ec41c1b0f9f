# A gateway that is short of CPU stalls its clients

- **Showed.** After one second with little CPU, a gateway never recovered, even with a third more than it had needed. Beside a sound one, a starved gateway kept returning to the route. Stalls were 4 to 20 s.
- **Cause.** [Copies filled its queue](gateway-backlog.md): the primary's, whenever a probe was answered, our TCP's, and the ACKs that its own replays drew. And its health ignored its queues.
- **Open.** It now carries its load again within 2 to 3 s. While it is behind, it drops data that the client has acknowledged, and replays nothing but to a new primary or way.
  The primary sends no copies to a gateway that is making progress, and a segment that has lain in a gateway takes no route. A thread that lags with less than half a core makes its gateway unhealthy,
  for twice as long at each relapse. But with only one gateway, the longest wait was still 2.8 to 4.1 s, and up to 10 s on cores that were too slow for the load before the fault too.
  One early run left a request unanswered for 60 s. Its cause was not found; retries now go on after a time of being behind, and it was not seen again.
  All of this was measured on a machine that was busy with other work.
- **Test.** `shortages::the_only_gateway_gets_over_a_shortage_of_cpu`, which may fail. The mended parts: in `gateway`, `a_gateway_that_is_behind_makes_no_more_work_for_itself` and `a_thread_that_lags_is_starved_only_if_it_gets_little_time`;
  in `replica`, `a_gateway_that_is_working_through_its_queue_gets_no_copies` and `a_segment_that_has_lain_in_a_gateway_takes_no_route`.
- **Cost.** A gateway that is behind leaves a segment that the tunnel lost to the client, until it has caught up. All gateways may be unhealthy at once, so a router must keep its last route.

Left to try: a window of unconfirmed packets for each gateway, which would keep the queue at the primary; and a longer queue in the device, which overflows within a second at 16,000 requests a second.
