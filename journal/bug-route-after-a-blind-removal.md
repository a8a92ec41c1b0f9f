# A gateway that heard nothing of a move drops the route when the old record is removed

- **Showed.** A service moves while a gateway is down. etcd is restored to before the move, and the service's nodes are out of touch with it and with the operator, who takes it for removed and gives `rm`.
  The service outlives that, but this gateway drops its route. Its clients wait. Nothing is lost.
- **Cause.** A tombstone removes a route of its own generation or an earlier one, and this gateway knows no later. When the nodes then show it their placement, it has no record to put that in.
- **Half mended.** The route used to stay away until `reclaim`. It now comes back as a [provisional one](bug-address-of-a-removed-service.md) once two of the nodes reach etcd.
- **Open.** While they don't, it stays away. At the removal, nobody in touch can tell this from a service that is really gone. A gateway would have to keep removed records for a while, and let nodes that
  show a later placement bring one back, unless its address has been given out again. That has not been tried.
- **Test.** `lost_etcd::a_gateway_that_heard_nothing_of_a_move_*`. It asserts the mended half, and is expected to fail on the other.
