# A long `--connect-to` ended replicas, and made writes that etcd refused
Area: Commands and control

Found by an independent check of the design of 0.4, by a model.

- **Showed.** With 4,000 destinations, drains ended replicas with "Message too long", and in `memory` mode a service once held for good. An `apply` of 24 services with 3,000 each started none, and blamed the control plane. The controller logged "lost etcd" for a write of 15.5 MB.
- **Cause.** The list lies in a service's record, with no bound, and two walls had theirs. A replica's message to its daemon had 64 KiB at most: [an earlier fix](orders-too-long.md) had enclosed only the daemon's. Writes to etcd were cut by their count, and not by their size. Any error of the controller's pass made it connect anew, lose its timers and call the roll.
- **Fix.**
  - The command refuses more than 10,000 destinations. An assertion at compile time ties that to what a daemon reads for a replica, 1 MiB.
  - Any long message between the two goes in a file in memory. The daemon reads it by position, so a replica can't hold it with a pipe.
  - A transaction ends at 1 MiB, unless it is a single step. The largest step, a record for each of five nodes and two that leave, has about 5 MB of etcd's 10.
  - A pass that fails is repeated. The contact counts as lost only if etcd doesn't answer, or its watch stands still.
- **Not chosen.** To refuse any record of over 16 KiB, as the check proposed, would allow 300 destinations, and a cloud's list of ranges has thousands. To keep the list out of the record changes what is signed, and what gateways store.
- **Test.** `oversize::the_longest_lists_of_destinations_start_and_move_and_a_longer_one_is_refused`, and the unit tests of `channel.rs` and `transactions.rs`.
- **Cost.** A service with more than 10,000 destinations goes on, but a line that names them all is refused. Nothing is on a request's path.
