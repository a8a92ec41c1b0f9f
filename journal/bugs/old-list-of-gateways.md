# A node's old list of gateways lost answers, and held a failover
Area: Replication

- **Showed.** In the simulator. A service's only gateway is replaced while one node has no etcd, and that node's replica later becomes primary.
  With a voter away, it asked only the old gateway to witness its term. If that one was gone, the service held until etcd was back, though the new one was in reach.
  If it was only cut off from etcd, it let answers out. The new gateway knew nothing of them, and then vouched for one old disk and a third that lagged.
- **Cause.** A primary took every gateway that its node did not list for forgotten, though that list may be older than the membership. The model gave each primary etcd's own knowledge.
- **Fix.** A node passes on the names that etcd says were forgotten or revoked, and takes them back when it loses etcd, since any may be listed again. Only such a gateway comes off the membership, and only if all are such may others witness in their place.
- **Test.** `scripts::a_primary_with_an_old_list_*` and `scripts::backups_with_an_old_list_*`, in `simulator`. That forgetting still works: `scripts::a_service_whose_only_gateway_dies_*`, and
  `old_disks::a_reboot_beside_a_dead_machine_needs_no_word_*`.
- **Cost.** A primary takes no gateway off while its node has no etcd. A gateway that has spoken and was never listed stays a witness until `forget gateway NAME --unlisted`.
