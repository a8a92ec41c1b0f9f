# Commands went to a removed service that had the same name
Area: Commands and control

- **Showed.** A service's machines were away, so it was removed and imported anew. They came back while etcd was down, or after it had been lost and reclaimed.
  `cp`, `export` and `exec` then went to the removed one, and succeeded. `rm`, which `reclaim` advised, would have deleted the live one.
- **Found by** an independent check of the operator's tools.
- **Cause.** With no tombstone in reach, a name went to the service with the most nodes, then to the larger id; or to the one that etcd lacked.
- **Fix.** A name leads to one of two services only if most members of the other answer that they have no replica, or `--trust` singles it out (`control/src/client/namesakes.rs`).
  The service that the operator's machine last saw under that name counts as one of them. `rm` refuses while both have copies.
- **Later.** An independent check of this fix found that `reclaim` took whichever of two had the smaller id, and a replaced gateway then sent clients to the removed one. It now wants `--trust`.
  And a restored etcd made the operator's machine forget the later service. It now keeps the one that was created last.
  `rm` refused only if two nodes of the other had returned; one is now enough. And a new gateway took the removed service from a restored etcd, while all others served the live one.
  The controller now hands out a route that all gateways have had, whatever etcd lists.
  An independent check of those found three gaps, which are mended: `rm` missed a rival that had only the same address; `reclaim` took the removed one while the live one's nodes were away; and that route outlived its service.
- **Later still.** If one gateway had lost its disk before the restore, or was away, it routed to the removed service: the others looked just like gateways that were away for the removal.
  But their records say when each service was created, and an address is given out again only after a removal. So they now tell that too, and the controller hands out the route if all who remember it call it the later one (`daemon/lost_routes.rs`).
  Tests: `namesakes::a_gateway_that_has_lost_its_disk_*`, and for the mirror case `a_gateway_that_was_away_*`.
  That costs one more field in a gateway's list. It rests on the control daemons' clocks, and on a time that nobody has signed, so a gateway's stolen key can lie about it where two nodes show a removed service whose tombstone is lost.
- **A namesake with one epoch** passed for an empty replica just after its reboot, so commands had no doubt. One of these tests showed that by chance. A replica with a term now counts as a copy.
- **In the end** [a signed record names what it replaces](../decisions/one-record.md), and gateways keep tombstones. That took the place of the creation times and the controller's routes, and needs no gateway to remember the later service.
- **Test.** `namesakes::*`.
- **Cost.** Commands refuse where they had guessed rightly, as when a restored etcd lists a removed service whose machines are gone: `rm` and `reclaim` end that. Clients are served meanwhile.
  The copies of a removed service whose tombstone is lost must be deleted by hand.
- **Weighed.** Nodes could keep the time of creation too, which is a new stored field. Unsigned, it would let any two nodes' keys take an address that they once served, and a signature ends with its certificate.
  A time in the service's id would be signed, but leaves too few random bits, and does nothing for services that are running already.
- **Tried, and undone.** A new service's record named the last eight that were removed from its address. Its nodes kept those names, and two of them could so displace a record in a restored etcd. That mended the marked case, unless those nodes were away too.
  But an independent check of the fix removed the successor as well, with its nodes away, and restored etcd. When they returned, they took the address from the listed service at every gateway: connections were reset, and a counter went back.
  That needed no lost disk, and let two nodes' stolen keys take an address, so it was worse than the bug. Gateways that keep the ids of removed services for good could refuse such a route. That was not built.
