# Commands went to a removed service that had the same name

- **Showed.** A service's machines were away, so it was removed and imported anew. They came back while etcd was down, or after it had been lost and reclaimed.
  `cp`, `export` and `exec` then went to the removed one, and succeeded. `rm`, which `reclaim` advised, would have deleted the live one.
- **Found by** a tester of the operator's tools.
- **Cause.** With no tombstone in reach, a name went to the service with the most nodes, then to the larger id; or to the one that etcd lacked.
- **Fix.** A name leads to one of two services only if most members of the other answer that they have no replica, or `--trust` singles it out (`control/src/client/namesakes.rs`).
  The service that the operator's machine last saw under that name counts as one of them. `rm` refuses while both have copies.
- **Later.** A tester of this fix found that `reclaim` took whichever of two had the smaller id, and a replaced gateway then sent clients to the removed one. It now wants `--trust`.
  And a restored etcd made the operator's machine forget the later service. It now keeps the one that was created last.
  `rm` refused only if two nodes of the other had returned; one is now enough. And a new gateway took the removed service from a restored etcd, while all others served the live one.
  The controller now hands out a route that all gateways have had, whatever etcd lists.
  A tester of those found three gaps, which are mended: `rm` missed a rival that had only the same address; `reclaim` took the removed one while the live one's nodes were away; and that route outlived its service.
- **Open.** If a gateway has lost its disk before that, or is away, it routes to the removed service. The others look just like gateways that were away for the removal, and to side with those would cut off the live one.
  `namesakes::a_gateway_that_has_lost_its_disk_*` is expected to fail.
- **Test.** `namesakes::*`.
- **Cost.** Commands refuse where they had guessed rightly, as when a restored etcd lists a removed service whose machines are gone: `rm` and `reclaim` end that. Clients are served meanwhile.
  The copies of a removed service whose tombstone is lost must be deleted by hand.
- **Weighed.** The later service is the right one, but nodes keep no time of creation, and none would be signed. Gateways know it too, unless they were away as well.
