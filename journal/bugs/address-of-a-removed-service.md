# A removed service kept the address of a live one
Area: Commands and control

- **Showed.** A service is removed, and another is run at its address. etcd is restored to before that, and every gateway loses its disk, or has it rolled back as far. The live service's clients then heard nothing,
  while `status` called it `protected`, with the note that etcd is behind its nodes. No gateway logged it. Nothing was lost, but clients timed out in the end.
- **Cause.** A gateway knew a service that etcd has lost only from its own disk. With an empty one it had no route until `reclaim`, and here it gave the address to etcd's record.
- **Fix.** Nodes already tell etcd the signed placements that it lacks. If a gateway doesn't remember such a service, the controller gives out a provisional route (`control/src/daemon/lost_routes.rs`). That takes a control daemon's signature,
  and two of the nodes in it, which must agree on `--connect-to`. It displaces a listed service only if no node has a copy of that, and two of its own have said so. A gateway keeps it apart from its records, and drops it when etcd does.
- **Tried.** To ask that no node reports the listed service at all. The test failed: a restored etcd has its nodes make empty replicas of it.
- **Not done.** To let gateways read the nodes' lists: they can't see whether the listed service is dead, and a removed one on two stale nodes would take a live one's address. To write the record back unasked: that would revive such a service for good.
- **Test.** `lost_etcd::a_removed_service_does_not_keep_its_successors_address_at_gateways_with_empty_disks`, and those beside the rule.
- **Cost.** One key for each such service, until `reclaim`.
- **Left.** Clients still wait for `reclaim` while no control daemon is up, while fewer than two of the service's nodes have reached etcd, or if anyone names a second lost service at that address: the wrong one would reset the other's clients.
  A gateway whose rolled-back disk has the removed service keeps that if etcd has no record of it, or an earlier one. It logs that at `reclaim`, and the guide says what to do.
