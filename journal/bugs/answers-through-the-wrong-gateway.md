# With `--connect-to`, answers went to a gateway that forbade them
Area: TCP and gateways

- **Showed.** With two gateways and no fault, 20 sockets of one host got half of their UDP answers. After a failover or a drain, half of all subscribers never heard again.
- **Found by** an independent check of clients.
- **Cause.** A datagram to a place that is not named may leave only through a gateway that has heard from that port. But the primary chose by address: always since it [pings hosts](calls-through-a-withdrawn-gateway.md),
  and before that for fragments, and when it was new.
- **Fix.** The primary knows the rule, and keeps such datagrams to the gateway that brought their client's. If it knows of none, it asks which has heard that port, and after 20 ms takes any, for half a second (`delivery/src/search.rs`).
  A first fragment counts by its ports, and the others follow it.
- **Test.** `subscribers::subscribers_behind_two_gateways_*`; in `replica`, `an_answer_that_only_its_own_gateway_*` and `a_new_primary_seeks_the_gateway_*`.
- **Tried in vain.** To keep that guess for good. A second check paused a gateway for a second, and its subscribers never heard again.
- **Cost.** A datagram to a forbidden place is refused up to 20 ms later. The question is an old message with a position of zero, which an earlier gateway leaves unanswered.
- **Since then,** [the primary enforces the rule](../decisions/realms.md), so any gateway lets an answer out, and this search is gone.
