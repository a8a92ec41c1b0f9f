# A stop during a restart for health sent a second signal
Area: Commands and control

- **Showed.** An unhealthy program had its stop signal, and was saving. `stop --grace 60s` sent another, which ended it.
- **Found by** an independent check of changes to services, by a model.
- **Cause.** `begin_stop` did not look whether a stop was under way. And a new primary had the kernel forget any stop but an operator's.
- **Fix.** The kernel goes on with the stop that it has, whoever began it, and a restart for health keeps that through a failover.
- **Test.** `life::last_saves::a_stop_during_a_restart_for_health_sends_no_second_signal_even_after_a_failover`.
- **Cost.** None.
