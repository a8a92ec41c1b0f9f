# Seeing three copies, and stopping a drain at each step
Area: Testing

- **Problem.** A handover is too short for `status` to show whether there were always three copies.
- **Choice.** Count copies from the replicas' own traces, and stop a drain at each step with ordinary faults.
- **Result.** Of 21,557 epochs in a round of drains, none had fewer than three.

**Counting copies.** Polling `status` shows what the primary believes, about ten times a second, and a handover is shorter
than that. The test reads the replicas' own traces instead, and counts for every epoch the processes that had a whole
image when it was cut and then got that epoch. In one run of 48 services on six nodes, each drained in turn, 21,450
epochs had three copies, 107 had four, and none had fewer. The test ends by killing a node, to show that the count can fall.

**Each step.** Some steps last milliseconds. Hooks in the daemons would have hit them, but would be test code on the
drain's path. Instead the test holds back whoever acts next, with ordinary faults: it pauses the controller, cuts the
target or the source off from etcd, slows the copy, or slows the successors' disks. It kills once it has seen the step.

**Rebuilds under contention.** Six services of 32 MB were rebuilt onto one node with a 200 Mbit/s link and a budget of
10 MB/s, under load. That took 25.9 s, where the budget allows 20, and nobody was deposed. A backup of 200 MB that was
away for 4 s received 6 to 9 MB, whether it was paused, cut off or restarted.
