# Commands believe a node that has left a service, where nothing later is known

- **Showed.** A node is replaced while it is down. Then the control plane and the service's three nodes die, and that node comes back. `status` lists it as a member.
  `cp` and `export` would take its old copy, with the warning that there is no majority. A node that lies could claim a majority, and would be sent what `exec` and `cp` send.
- **Cause.** With no record, a command takes [the latest signed placement](bug-impostor-node.md) that a node shows. This one was true once, and nobody who answers knows a later one.
  For the same reason, after etcd is wiped, a removed service's signed placement keeps its address from `run`, until that node is revoked, or the service is reclaimed and removed again.
- **Open.** From the answers alone, this can't be told from a service's last survivor, which shows just the same. To ask for two nodes would shut out the salvage of a last copy while etcd is down, as when two machines of three have died.
  Two things would narrow it, and have not been tried: the operator's machine could remember the latest placement that it has seen, and every node's roster could have each service's generation.
- **Before.** The first release believed any node's claim to any service here, signed or not.
- **Test.** `security::impostors::a_node_that_has_left_a_service_*`, which is expected to fail.
