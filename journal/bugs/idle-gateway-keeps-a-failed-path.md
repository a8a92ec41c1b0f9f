# An idle gateway lost requests on a path that another had already left
Area: TCP and gateways

- **Showed.** Both gateways were cut off from the primary. 1.5 s later, 24 clients sent a request and a reset. With six clusters on three cores, one gateway's 10 to 15 requests were lost in 4 runs of 18. None had been acknowledged.
- **Found by** `old_bytes::requests_before_a_reset_reach_a_primary_*`.
- **Cause.** The cut came before one gateway had confirmed its last output. The primary probed it through a backup, so it went round 1.2 s before the requests. The other was idle, and kept its path.
  The first one's requests went in at once, and the second said 0.2 s later what it had missed. By then the primary had had input, so it [asked for no replay](../decisions/old-bytes.md).
- **Fix.** When a gateway's packets or claims begin to come through a backup, the primary sends the others a `HasPrimary` by that way (`delivery/src/router.rs`).
  Each then wants a grant, as for a request, and goes round only if the direct path brings none. A gateway of the release takes the message as a sign of life, and checks nothing.
- **Test.** `old_bytes::requests_before_a_reset_pass_an_idle_gateway_*`; `the_other_gateways_are_told_*`, in `delivery`; `an_idle_gateway_checks_its_way_*`, in `gateway`.
  The first lost all 24 requests in each of three runs on 73f35cc7, and none in 21 with the fix. The crowded runs then lost nothing in 24.
- **Cost.** A message to each gateway that has spoken to the primary, and a question from each idle one, ten times a second at most.
- **Weighed, and not built.** To replay what came up to 30 ms before the last input. That could undo a newer write, and a busy machine spreads requests further than that.
  To probe the others through the backup, which would take idle gateways off sound paths.
- **Left as it is.** Bytes before a reset are still lost if they take a failed path before that check has ended, or one that has failed for their gateway alone, while other input reaches the program.
