# A wiped or restored etcd cut services off, deleted their copies and gave their addresses away
Area: Commands and control

- **Showed.** After a restore, a service that had moved since got no traffic. One whose backups had moved lost both of them. `stop` said "is stopped", and did nothing. After a wipe, the next `run` took a running service's address.
- **Cause.** Nothing compared etcd with the fleet. Gateways took older routes. The controller changed the old record until its generation passed the true one. Free addresses came from etcd alone.
- **Fix.** Each report says which record its node holds: name, address, generation and revision. A node is never ahead of etcd unless etcd went back, so a service on which one of its holders is ahead, or any two nodes are, is left alone: no move, change or removal. Its name and address stay taken. Commands see it as its nodes have it, and `status` says what to do. A gateway's routes only go forward, and an address stays with its service until that is removed. A gateway tells etcd the addresses that it routes and etcd lacks, and `run` picks none of them. A node drops a gateway only if it was forgotten or revoked. A control daemon that sees etcd go back, or starts and finds services, decides nothing for five seconds, in which nodes report afresh. `understudy reclaim` writes the records back, each on the word of two nodes.
- **Test.** `lost_etcd::*`
- **Cost.** About 80 bytes in each replica's report. Those five seconds, after each start of a control daemon; repairs wait eight in any case. A holder that lies can stop changes to its own service until it is revoked.
- **A change made blind.** With all of a service's nodes down, nothing showed that a restored etcd was behind, and `stop` was recorded under a revision that the nodes had used for an update. They skipped it, nothing was ahead any more, and the next `restart` undid the update. A change is now recorded only once two replicas with a copy have said which revision they have. So a service with one copy left can't be stopped or updated until it is recovered; the command waits a minute, as it did before it failed. Test: `lost_etcd::a_change_waits_for_the_nodes_that_may_be_ahead_of_a_restored_etcd`.
- **A damaged assignment.** Such a replica has no generation to compare, and was deleted if etcd's record left it out. Its node now also needs a control daemon's word that three other copies are current, by reports that can't have come out of a backup. Test: `lost_etcd::a_replica_with_a_damaged_assignment_is_not_deleted_on_a_restored_etcds_word`.
- **A removal made blind.** A service that had moved since the backup, to nodes that were out of touch, looked like one that had been removed, for which the guide says `rm`. Gateways then dropped its route, and its nodes deleted it when they came back. `apply` did the same unasked to a record from before the program's start. A tombstone now has the generation of the record that was removed, and a later replica or route outlives it, and can be reclaimed. `rm` refuses if a node that answers has a later one. Older tombstones still count for all. Tests: `lost_etcd::a_tombstone_with_only_a_name_*`, `lost_etcd::a_service_that_has_moved_out_of_touch_*`, `lost_etcd::a_restored_etcd_takes_no_change_or_removal_*`, which also has a change that was given and not yet made.
- **`apply` after `reclaim`** failed at any line with `--cpu-features`, since nodes keep the features that were granted, and not those that were asked for. Any list that comes to the same features is taken now. Test: `lost_etcd::the_line_that_made_a_service_*`.
- **A move made blind.** A restored etcd keeps the reports of silent nodes for up to ten seconds, and the controller began after five. With a drain in the backup, it wrote a generation that the nodes had already used. If that was their latest, nothing would be ahead any more, and the next generation could leave out a copy. It now places nothing for ten seconds. So drains and handovers begin five seconds later after a control daemon starts; a dead node's eight seconds still count from the fifth. Test: `lost_etcd::the_controller_uses_no_generation_again_*`.
- **A daemon that was away since the backup** can't see that etcd went back, and made that same move. Nor do ten seconds do if etcd elects another leader, which renews the old leases. So nodes now answer each daemon's roll call, by writing their reports again.
  No service is placed while one of its nodes has only an earlier report, for up to a minute, and a command waits up to five seconds for the answers. That costs a write from each node whenever a control daemon connects. Test: `lost_etcd::a_controller_that_was_away_*`. The second election has no test.
- **What a blind removal still took.** A later replica whose assignment was damaged counted as of generation 0, and a gateway compared only etcd's record, not the placement that nodes had shown it. The gateway now takes the later of the two.
  The replica goes only once a control daemon has heard every listed node and gateway, and none has the service. So it stays while any machine is down. A gateway that has heard nothing of the move [drops the route until its nodes show that](route-after-a-blind-removal.md).
  Tests: `lost_etcd::the_removal_of_an_old_record_*`, `strays::a_removed_services_replica_*`.
- **Left.** [One case](address-of-an-unheard-service.md) in which `run` still picks an address that is in use.
