# A gateway that heard nothing of a move dropped the route when the old record was removed
Area: Commands and control

- **Showed.** A service moves while a gateway is down. etcd is restored to before the move, and the service's nodes are out of touch with it and with the operator, who takes it for removed and gives `rm`.
  The service outlives that, but this gateway dropped its route. Its clients waited. Nothing was lost.
- **Found by** review of [an earlier fix](etcd-behind-the-fleet.md).
- **Cause.** A tombstone removes a route of its own generation or an earlier one, and this gateway knows no later. When the nodes then showed it their placement, it had no record to put that in.
- **Fix.** A gateway keeps its last 256 removed routes, on disk (`control/src/removed_routes.rs`). They carry nothing, and give way to any other at their address. When a client or a replica turns up for one,
  the gateway asks its nodes for their placement. A signed one that is later than the tombstone brings the route back [if the gateway has etcd](unaware-gateway.md), and etcd is told that the address is in use.
  Before that, the route came back only as a [provisional one](address-of-a-removed-service.md), once two of the nodes reached etcd.
- **Test.** `lost_etcd::a_gateway_that_heard_nothing_of_a_move_*`, and `a_removed_route_carries_nothing_*`, in `gateway`.
- **Cost.** A file, `removed.json`. A gateway keeps its sessions with those services' nodes, and asks them up to ten times a second while clients call a removed address.
- **Left.** A service that is idle and has left all three of its old nodes can't be found so, by any gateway that was down meanwhile. That takes etcd, as before.
