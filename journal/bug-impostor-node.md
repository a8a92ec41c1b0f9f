# Commands followed any node's claim to a service

- **Showed.** A node that had no part in a service said that it held a later placement, with itself in it. With the control plane down, or after etcd had lost the record,
  `status` listed that node, and `exec`, `cp` and `export` would have asked it. It could do the same with a made-up service of the same name. It also blocked `reclaim`, which then advised trusting it.
  With `--trust`, the service would have got that node's placement and program.
- **Cause.** Commands took the highest generation that any node named. Gateways and nodes checked signatures, and commands did not.
- **Fix.** One rule, in `control/src/client/claims.rs`. The latest placement that is signed, or that two nodes agree on, says who the service's nodes are, and only they are heard. A signature covers no name, so
  names go by the number of nodes. What a node can't remember of a record is dropped, and `status` prints no control character of a command. When claims leave `run` no address, it names the claimant.
- **Test.** `security::impostors::*`, and `client::claims::tests::*`
- **Cost.** Without the control plane, `status` shows one service for each name. A signature is checked only where nodes differ.
- **Left.** A node can still pose as a service none of whose nodes answers, while the control plane is down or lacks its record. A node or a gateway can keep addresses from `run` until it is revoked.
