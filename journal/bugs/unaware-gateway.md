# A gateway that was out of touch took clients to a program that had been replaced
Area: TCP and gateways

- **Showed.** Confirmed writes were lost, in three ways.
  1. A partition took a service's nodes and a gateway. The operator removed the service, and imported it at its old address. When the partition healed, the removed one answered through that gateway for up to 0.9 s. If they had lost only etcd, both answered for as long as that lasted.
  2. The same after `recover --accept-loss`, with two of the nodes: the old group answered new clients for 0.5 s.
  3. A gateway without etcd [brought back a removed route](route-after-a-blind-removal.md) at an address that had been given out since, and kept it for good.

  And a gateway without etcd stayed healthy, while it lost its share of the clients of a service that was run meanwhile.
- **Found by** the check of the promises, and the third by an independent check of clients.
- **Cause.** Nothing asked whether a gateway's table was still etcd's. The fence is for one service, and needs word of the later term.
- **Fix.**
  1. A removal leaves its address in etcd until every listed gateway has said that its table is later (`control/src/daemon/vacated.rs`). Until then `run` and `import` pass it over, or wait 5 s and refuse it, naming the gateway.
     A command that starts over may keep its address, since its first try has served nobody.
  2. A gateway asks etcd each second (`control/src/contact.rs`). With no answer for 2.5 s, it holds the output of a service that has had no client's packet or no output for 3 s, until all of its nodes have been heard, or for 1 s (`gateway/src/reunion.rs`). The recovered node then shows its term.
  3. A removed route comes back only if etcd answers at that moment.

  A gateway without etcd is also unhealthy [for a moment](gateway-out-for-good.md) when a client has called a service that it lacks, and a node has spoken for one.
- **Test.** `unaware_gateways::*`; in `gateway`, `after_a_silence_without_etcd_*` and `after_a_silence_output_waits_only_a_second_for_a_dead_node_and_not_at_all_with_etcd`.
  `a_new_service_is_reached_through_an_only_gateway_*` cuts the gateway off only once it has answered control's roll call, since `run` is refused before that.
- **Cost.** The address of a service that is removed while a gateway is down stays unused until that gateway returns or is forgotten. Each gateway reads etcd once a second, and writes once for each removal.
  Without etcd, a service's first answer after 3 s of silence takes one more round trip, or 1 s more if one of its nodes is down. A removed route does not come back without etcd.
  etcd has a new folder, `vacated`, and a gateway's answer to a roll call names a revision. Earlier releases ignore both.
- **Left.** The second fix is a wait, not a proof. It needs the recovered node or etcd to be in reach within a second of the clients, and the old side to have had no clients of its own through that gateway.
  Beyond that, [the limit of `recover`](../../docs/internals/replication.md#limits) holds: stop the old machines first. The same goes for a gateway that is forgotten though it runs.
- **Later.** Clients that no router could send elsewhere still waited for a new service until their gateway had etcd. It now takes [the signed record](../decisions/one-record.md) from the replicas, and acknowledges a tombstone in place of a revision.
