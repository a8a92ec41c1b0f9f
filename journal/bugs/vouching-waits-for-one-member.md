# A gateway that had lost its member of etcd vouched late, and the campaign excused it
Area: Replication

- **Showed.** Beside a dead machine another rebooted, just as a gateway lost its way to two members of etcd. The third could have answered it at once, and clients waited 3.9 s.
  The campaign let pass any such wait within 4 s of any member's fault. It also excused a failed command beside a fault on any one member or control daemon.
- **Found by** review of the tests that had become looser.
- **Cause.** A gateway [asks etcd before it vouches](forgotten-gateway-vouches.md), and asked only the member that it was talking to. It takes up to 2.5 s to give that up, and 1.5 s for each further one.
- **Fix.** It asks all members at once (`control/src/store/poll.rs`). The campaign reads from etcd itself throughout a round, and excuses that wait only while no member answered, and still for 4 s at most.
  A failed command is excused only near a time when two members, or all control daemons, were struck.
- **Test.** `restarts::a_gateway_vouches_in_time_*` and `life::out_of_touch::commands_outlast_*`. In `lab`, `a_service_that_needs_its_gateways_word_*` and `only_a_fault_at_that_time_*`.
- **Cost.** Three reads where there was one, up to ten times a second while a service has no majority. A gateway that has been asked keeps a connection to each member. `run.json` has a new field, which may be left out.
