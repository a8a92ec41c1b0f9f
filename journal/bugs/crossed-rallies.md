# A rally waited for a pledge that could never come
Area: Replication

- **Showed.** Beside a lost machine, a backup rebooted, and clients waited over 3 s.
- **Found by** the simulator, in seed 520014240 of the usual mix.
- **Cause.** The primary's log had grown by one entry since its last hello, so each of the two took itself for the best, and both rallied in the same term. The backup then went on to the next term, still by that old hello,
  and gave up when it had a new one. The primary asked for its pledge in the earlier term until its rally ran out, 2.4 s later.
- **Fix.** A rally ends as soon as a voter that it waits for is known to have a later term, or a rally of its own in this one. A request to rally also counts as word of its sender's term and log, so only the better one starts again.
- **Test.** `restart_tests::a_rally_does_not_wait_for_a_voter_that_has_spent_its_pledge_*`, and that seed, as `seeds::two_rallies_that_cross_cost_no_stall`.
- **Cost.** None. The second rally may skip 1,024 terms more.
