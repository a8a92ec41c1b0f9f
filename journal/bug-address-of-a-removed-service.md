# A removed service keeps the address of a live one

- **Showed.** A service is removed, and another is run at its address. etcd is restored to before that, and every gateway loses its disk, or has it rolled back as far. The live service's clients then hear nothing,
  while `status` calls it `protected`, with the note that etcd is behind its nodes. No gateway logs it. Nothing is lost, but clients time out in the end.
- **Cause.** A gateway that remembers the live service keeps its route, and lets etcd's record wait (`control/src/route_table.rs`). One that remembers nothing has only etcd's record, and gives that the address.
- **What ends it.** `reclaim` refuses, and names the removed service. After `rm` of that one and `reclaim` again, the live one goes on with all its connections.
- **Open.** No fix has been tried. A gateway would have to take a node's word for a service that etcd does not list, against one that it does.
- **Test.** `lost_etcd::a_removed_service_does_not_keep_its_successors_address_at_gateways_with_empty_disks`, which is expected to fail.
