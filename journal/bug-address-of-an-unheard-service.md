# `run` can pick the address of a service that the control plane has not heard of

- **Showed.** etcd is wiped or restored, every control daemon restarts, and all three nodes of a service are out of touch with etcd, as are the gateways that know it. The next `run` got that service's address, and its clients reached the wrong program. So did `run --address`, though a gateway had said that it was taken.
- **Cause.** Nothing that places a service knows of the first one: only its nodes and the gateways do.
- **Fix.** Each gateway tells etcd [the routes that it lacks](bug-etcd-behind-the-fleet.md), and then answers each control daemon's roll call, which no answer out of a backup can. Such an address is refused, also to `--address`. A daemon picks none while a gateway has not answered, unless it is listed, another has answered, fewer than three nodes are down, and no node is ahead of etcd. Nodes say so if they remember a gateway that etcd has lost, which tells a wiped etcd from a new cluster's (`control/src/daemon/addresses.rs`).
- **Tried.** To wait for any one gateway: it may have been down for the service's whole life. To wait for all of them always: one dead client's machine would stop `run` after each restart of a control daemon.
- **Open.** The service's nodes are silent, and no machine that answers knows that anything is missing: its gateways have lost their disks along with etcd, or they are new to all who answer, or its nodes are newer than the backup and its gateways silent. Those that answer then hold what they would if it had never existed. If nodes kept a list of all other nodes, only the case of a wholly new set of machines would be left. That was not built.
- **Test.** `lost_etcd::run_*`, `lost_etcd::after_a_*`, `lost_etcd::a_dead_gateway_and_new_control_daemons_do_not_stop_run`. Of these, `run_avoids_the_address_of_a_service_of_which_no_machine_in_touch_has_a_trace` is expected to fail.
- **Cost.** While a gateway that a control daemon has never heard is listed, `run` and `import` wait until that daemon has had etcd for ten seconds. If three nodes are down too, or etcd was lost, they need `--address`, or that gateway forgotten. Each gateway writes one key whenever a control daemon connects to etcd. A gateway that lies can keep addresses from being given out, until it is revoked.
