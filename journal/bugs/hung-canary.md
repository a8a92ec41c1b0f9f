# A hung canary passed after a failover
Area: Commands and control

- **Showed.** With `--healthy-for 4s`, a program that hung with no check could still pass, if its primary failed meanwhile.
- **Found by** an independent check of rollouts, by a model, after [the first fix](../decisions/health.md#a-hang-that-a-failover-hid).
- **Cause.** By the code, a primary took 3 s to doubt a program: 2 s by the rule, and one more because it heard each finding at its next tick. Each primary begins anew, and a quick failover falls between two looks of the rollout.
  So the seconds under both added up.
- **Fix.** A rollout counts health under one term only. A primary that has seen a waiting client hears the next findings after 0.1 s.
- **Test.** `health_before_a_failover_and_after_it_do_not_add_up` in `understudy`. By hand, with the primary killed 1 to 2.5 s after the first request, the canary passed in one of six runs before, and in none of six now.
- **Cost.** A failover or a handover starts that service's `--healthy-for` again.
