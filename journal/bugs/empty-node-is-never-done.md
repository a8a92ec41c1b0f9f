# `maintain --done` never returned for a node with no replica
Area: Commands and control

- **Showed.** It printed "it is down" for ever, of a node that was up.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** A survey asks the holders of the services in its scope, and takes all other nodes for silent.
- **Fix.** A survey of a node asks that node too.
- **Test.** `maintenance::the_maintenance_of_a_node_with_no_replica_ends`.
- **Cost.** None.
