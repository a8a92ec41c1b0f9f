# The local cluster: control groups are its only record
Area: Testing

- **Problem.** On one machine, `kill` must be a power cut and `dev down` must leave nothing, even after a crash.
- **Choice.** Give each machine a control group and a nameless network namespace, and keep no other record.
- **Result.** No process supervises a cluster, so none can crash and strand it.

`kill` must be a power cut, `pause` must stop a whole tree of processes at once, and `dev down` must
leave nothing, even after a crash, with many clusters side by side.

**Options,** weighed and not measured. Pid files and process groups go stale, and miss a child that leaves its
group. A pid namespace for each machine is exact, but needs an init and a `/proc` of its own, and pausing by
SIGSTOP can be seen by a parent that waits. Named network namespaces are mounts, which outlive a crash.

**Chosen.** One cgroup2 group for each machine, under one named after the cluster's folder. `cgroup.freeze` is
pause and `cgroup.kill` is kill. Namespaces have no names: they are found through a process in the group, and end
with the last one. No process supervises the cluster, so none can crash and strand it.

- Kill freezes every target, deletes their links, and only then kills, so no FIN or RST gets out.
- A restart gets a new namespace, because the old one's orphaned sockets would say their goodbyes once it had a
  link again. The hardware address stays the same.
- Cuts are nftables rules in the bridge, so no machine sees its link go down.

**The route to the gateways** is equal-cost multipath, with a health check every 100 ms that the gateway's forwarding
thread must answer. VRRP was the other choice. A frozen machine's kernel would keep the shared address and go on
answering ARP for it, and one address uses one gateway at a time.
