# One false figure ended every control daemon
Area: Security

- **Showed.** A program overwrote its kernel's count of bytes in files. All control daemons aborted, and again at each start, since the figure was in
  etcd. A smaller lie made three nodes count as full. A node's record did the same, and a replica's counters ended its node's daemon.
- **Cause.** Figures went from the sandbox to the replica, the daemon, etcd and the planner as they came, and a release build aborts when a sum
  overflows.
- **Fix.** Whoever takes a value across a wall cuts it to size first (`model::bounds`): the supervisor, the node's daemon, each control daemon as it
  reads etcd, and each command as it hears a node. A cut is counted, and logged with its sender. Each implementation names every field, so a new field
  doesn't compile until it has a bound. The planner also takes no service for much larger than the highest limits that it has had, which its record
  now keeps.
- **Test.** `security::claims::a_replicas_false_figures_and_texts_harm_nobody_else`, `false_figures_that_are_in_etcd_already_stop_no_control_daemon`,
  `a_service_is_never_taken_to_need_far_more_than_its_limits`, `a_sandbox_is_not_believed_about_more_files_than_it_may_have`, and the fuzzer
  `fuzz_claims`.
- **Cost.** A service's record has one more field. A record from before has no limits in it until its first `update`, so until then a lying replica or
  node, though no program, can still make that service's nodes count as full.
- **Tried in vain.** Saturating sums alone were considered and not built: they end the aborts, and leave a petabyte believed.
