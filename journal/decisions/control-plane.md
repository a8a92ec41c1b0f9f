# The control plane: one guard, one key a node, and nothing deleted on absence
Area: Operating and security

- **Problem.** Three control daemons may each die or stall between reading the fleet and changing it.
- **Choice.** Guard every change with one key in etcd, let the controller only state wishes, and never delete because a record is missing.
- **Result.** With 300 nodes and 2,400 idle services, a lost rack was made good in 23 s.

Three control daemons take requests, one of them also moves replicas, and any may die or stall
between reading the fleet and writing to it. Two decisions made from the same picture could give out the same
address or the same last gigabyte.

**One guard.** Every change to services or drains also rewrites one key, `plan`, and is conditional on that key's
revision. The alternatives were a guard for each thing touched (name, address, each node's memory), or sending
all writes to the elected daemon. The first is many rules to get right, and the second makes `run` wait for an
election. With one guard the election is only an economy. The cost is that decisions are serial, so they are
written many to a transaction.

**The controller only states wishes.** It writes the three members that a service should have, and keeps the old
ones listed as `leaving` until the primary reports that all three are current and the old ones are out of its
group. `reconcile` is a pure function of the fleet and a few timers, so there is no step at which a death leaves
anything half done. The wish for a primary is erased once it is met. Otherwise a primary that had failed over
would be handed back to its old machine the moment that came up.

**One key for all of a node's reports,** under its lease, which is also how it is known to be alive. The first
sketch had a key for each replica. That needs rules for a dead node's leftovers, and for the gap between a
restarted node's first and last write. One key changes as a whole and vanishes as a whole.

**Nothing is deleted because a record is missing.** A node deletes a replica only if etcd holds a newer placement
without that node, or a tombstone. Gateways keep routes on the same terms. A test wipes all of etcd under load,
and the service goes on. What is missing: such services are not taken back into the new etcd.

**Status asks the nodes.** A lease takes 5 s to run out, and a script that kills a node and waits for `protected`
would read the old answer and kill the next. So when 32 nodes or fewer are concerned, the command asks them
itself, and one that is silent for 1.5 s counts for nothing. The same path answers with etcd down. At first the
survivors' answers were taken at the start of that wait, so `status` straight after a kill said `holding` of a
service that had failed over meanwhile. They are now asked again at the end.

**A wrong guess.** I took a daemon to be up to date once it had listed the fleet and opened its watch. In the first
run of 13 clusters side by side, one `run` straight after `dev up` was refused with "nodes: 0": the daemon had
listed an empty fleet, and its watch had not delivered yet. A daemon now writes a key and serves only after its
watch has brought that back.

**At size,** on one 32-core machine that was busy with other work, with the lab in `/dev/shm` and each service an idle
`sleep` (so this measures the control plane, and no copying worth the name). `dev up` of 300 nodes took 2.2 s. With 2,400
services, `status` of all took 0.08 s and the idle controller used 2% of a core. After a rack of 38 nodes was killed, with
a gateway, an etcd member and a control daemon in it, all 912 degraded services were protected again within 23 s, of which
15 s are lease and grace. The first planner was slow: a simulated rack loss and return at that size took 29 s, with 62% of
the time in `memcmp`. Skipping nodes that have already lost, and comparing names by their first word, made it 7 s.
