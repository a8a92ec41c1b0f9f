# Commands followed any node's claim to a service
Area: Security

- **Showed.** A node that had no part in a service said that it held a later placement, with itself in it. With the control plane down, or after etcd had lost the record,
  `status` listed that node, and `exec`, `cp` and `export` would have asked it. It could do the same with a made-up service of the same name. It also blocked `reclaim`, which then advised trusting it.
  With `--trust`, the service would have got that node's placement and program.
- **Cause.** Commands took the highest generation that any node named. Gateways and nodes checked signatures, and commands did not.
- **Fix.** One rule, in `control/src/client/claims.rs`. The latest placement that is signed, or that two nodes agree on, says who the service's nodes are, and only they are heard.
  Of two services with one name, the one with more nodes has it. What a node can't remember of a record is dropped, and `status` prints no control character of a command.
- **Test.** `security::impostors::*`, and `client::claims::tests::*`
- **Cost.** Without the control plane, `status` shows one service for each name. A signature is checked only where nodes differ.
- **A silent service, and addresses.** A lone node could still pose as a service none of whose nodes answered, with an unsigned placement or with its own service's under another name. And any node or gateway could keep addresses from `run`.
  A signature now covers the name and the address, by 16 bytes of a hash, and one holder's word counts only with one. So a lone replica that the first release stored, and that no control daemon has signed since, is not found until `reclaim --trust`.
- **Left.** What was once true [can be said again](former-nodes-word.md), where nothing later is known: a node that has left a service looks like one that missed the move, and a wiped etcd has no tombstones.
