# `--trust-disks` on an old disk, and `recover` beside a living majority, went ahead though a gateway knew better
Area: Replication

- **Showed.** The first lost answers, and the second left two services.
- **Cause.** Neither asked the gateways.
- **Fix.** `--trust-disks` is refused if a gateway or a replica knows of a later commit. A recovery first has each gateway ask its primary for a lease, and waits while any gets one.
  An old group that is out of everybody's reach stops for good at the first word of the new timeline.
- **Test.** `old_disks::an_old_disk_beside_a_dead_machine_is_not_trusted_and_waits_for_that_machine`, `scripts::a_recovery_waits_while_a_gateway_hears_from_a_majority_even_of_an_idle_service`.
- **Cost.** A recovery takes 1 s longer.
- **Tried in vain.** Where nobody who knows better can be reached, the order is all that there is to go by.
