# One replica's forged placement made its neighbours fail over without end
Area: Security

- **Showed.** A replica told its daemon of a later placement, in which the other nodes had other ports. Another service's term rose by about a
  hundred a second. The placement was saved on all three disks, and outlasted a restart.
- **Cause.** The daemon saved any placement that a replica said it had learned, and a replica passed on any that a peer gave it. Heartbeats had one
  address for each node, which the service with the greatest id decided.
- **Fix.** The control daemon that writes a service's record signs its placement, with the service's id (`wire/src/placement.rs`). A replica passes on, and a
  daemon takes from a replica, only what is later and so signed. A replica that offers anything else is restarted. What comes from etcd, an operator or
  the node's own disk needs no signature, and the controller signs older records in place. Where services name different addresses for a node, heartbeats go to each.
- **Test.** `security::placements::a_replicas_forged_placement_is_refused_and_its_neighbours_notice_nothing`, and the tests in `wire/src/placement.rs`.
  `security::placements::unsigned_placements_in_etcd_and_on_disks_go_on_and_are_signed_in_place` is for state from before.
- **Found on the way.** Saving an assignment raced with lending its folder to a starting replica. The start failed, which lost the order to found the group, or the
  replica came to own the file. The signature made that common, by adding a save. The new file is now left alone by name, and the order is kept until a process
  exists (`an_assignment_that_is_saved_while_its_folder_is_lent_stays_the_daemons`, in `hosting/tests/lending.rs`).
- **Cost.** About 700 bytes more in each copy of a service's record and in each assignment, and 500 in a link's greeting. Speed was not measured. A signature
  counts only while its control daemon's certificate does; after that, the placement spreads through etcd alone.
