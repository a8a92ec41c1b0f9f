# With one machine dead, a second's reboot waited for an operator
Area: Replication

- **Showed.** Two sound copies held until `recover --trust-disks`.
- **Cause.** Nothing but a marker could show that a disk is not old.
- **Fix.** A majority goes on when every gateway vouches that nothing later got out. [Several rules](../../docs/internals/restarts.md#gateways-as-witnesses) make that a proof.
- **Test.** `restarts::beside_a_dead_machine_the_gateways_vouch_for_another_that_reboots`, `scripts::what_only_an_operator_has_seen_*`, `scripts::a_new_gateway_lets_nothing_out_*`,
  and the model `rally`, which breaks when any one of its rules is left out.
- **Cost.** In `disk` mode an epoch with a log line or a command's result goes to both backups at once, and commits with the slower one, or after two more round trips by way of a gateway.
  A failover takes those two as well. With a voter and all gateways away, such entries wait. A voter that was absent from such a rally copies the whole image if the log no longer reaches it.
  Memberships and marks have a tail, which lists the gateways. Speed was not measured.
- **Tried in vain.** On paper: a gateway's answer that raises its term. It forgets that when it restarts, and a rally that fails would fence a sound primary. Outwaiting the leases has neither fault.
- **Later.** Under load, clients waited 1.4 s after the machine's return, of which 1.2 s is the wait for leases. On cores that other work kept full, they often waited over 3 s.
