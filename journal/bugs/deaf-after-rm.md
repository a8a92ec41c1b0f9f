# After a large `rm`, a node followed no assignment for minutes
Area: Commands and control

- **Showed.** After one `rm` of 40 services, a node still had 36, and the next `run` failed.
- **Cause.** For each batch of changes the node went over all its services in turn. Each that was gone by then cost a second, in asking for a spec that nobody gave out.
- **Fix.** Each service is looked after by itself, with at most one step under way, from its latest record. Gateways are followed apart. Replicas with no assignment are looked up every five seconds.
- **Test.** `life::overlapping::a_node_takes_a_new_replica_at_once_after_many_were_removed_behind_its_back`
- **Cost.** Up to two reads of etcd every five seconds for each replica that etcd doesn't know.
