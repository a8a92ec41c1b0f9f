# `run` can pick the address of a service that the control plane has not heard of
Area: Commands and control

- **Showed.** etcd is wiped or restored, every control daemon restarts, and all three nodes of a service are out of touch with etcd, as are the gateways that know it. The next `run` got that service's address, and its clients reached the wrong program. So did `run --address`, though a gateway had said that it was taken.
- **Cause.** Nothing that places a service knows of the first one: only its nodes and the gateways do.
- **Fix.** Each gateway tells etcd [the routes that it lacks](etcd-behind-the-fleet.md), and then answers each control daemon's roll call, which no answer out of a backup can. Such an address is refused, also to `--address`. A daemon picks none while a gateway has not answered, unless it is listed, another has answered, fewer than three nodes are down, and no node is ahead of etcd. Nodes say so if they remember a gateway that etcd has lost, which tells a wiped etcd from a new cluster's (`control/src/daemon/addresses.rs`).
- **Tried.** To wait for any one gateway: it may have been down for the service's whole life. To wait for all of them always: one dead client's machine would stop `run` after each restart of a control daemon.
- **The roster.** That left a service whose gateways had lost their disks too. So etcd also lists each service's address under a key of its own, and every node keeps a copy of that list on its disk (`node/src/agent/roster.rs`).
  A node says what etcd lacks before it reports, and `run` needs three nodes that report. An address that anyone names is picked last. It is refused if two holders name it, or one shows its signed placement. `forget address` takes a service that is gone for good off the rosters.
  It once said "is free" though a dead node's replica still claimed the address, and `run` went on advising it. Both now name that node, for `forget node`. Test: `an_address_that_a_dead_nodes_replica_claims_*`.
- **The operator's machine** remembers where it has seen each service, and `run` and `import` pass that on. Such an address is picked last, unless etcd knows of that service's removal.
- **What was thought to be beyond a fix.** Every node and gateway in touch, and the operator's machine, is new, or wiped, or has been away since before the service was made, and every control daemon has restarted. Each of them then holds just what it would if the service had never existed:
  after a wipe that is a new cluster, and after a restore one with three dead nodes. To refuse here is to refuse there, where the first `run` must work.
- **In the end** [an empty etcd counts as lost](../decisions/one-record.md), and `init` leaves the one token that says otherwise. The case of a restored etcd is [a limit](../../docs/internals/records.md#limits).
- **Test.** `lost_etcd::run_*`, `lost_etcd::after_a_*`, `lost_etcd::a_dead_gateway_and_new_control_daemons_do_not_stop_run`. Of these, `run_avoids_the_address_of_a_service_of_which_no_machine_in_touch_has_a_trace` wipes all other machines, and then the operator's memory too.
- **Cost.** While a gateway that a control daemon has never heard is listed, `run` and `import` wait until that daemon has had etcd for ten seconds. If three nodes are down too, or etcd was lost, they need `--address`, or that gateway forgotten. Each gateway writes one key whenever a control daemon connects to etcd. Each node watches one more small key for each service, and saves its roster at most every two seconds, so a power cut can take the last of it. Beside a gateway that such a daemon has never heard, one node that says it is ahead is enough for the wait.
