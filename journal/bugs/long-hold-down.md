# A gateway that came back was kept out of the route while the other was down
Area: TCP and gateways

- **Showed.** `zombies::a_woken_gateway_drops_the_answers_of_a_primary_that_has_been_replaced` had waits of 3.0 to 3.3 s in 3 runs of 6.
- **Cause.** The fix for [a crashing gateway](crashing-gateway.md) doubles the hold-down at each relapse, and a standstill soon after a start is one. So a gateway that had stood still for seconds
  was held down for 1.2 s more, though it was the only one left. Clients missed their try at 1.4 s, and the next comes at 3.
- **Fix.** The longer time counts from when the standstill began, since the gateway has been out of the route from then on. After it, 600 ms are enough (`gateway/src/daemon/hold_down.rs`).
- **Test.** That one, and `a_long_standstill_counts_towards_the_time_of_a_relapse`, in `gateway`.
- **Cost.** None known.
