# Commands believed a node that had left a service, where nothing later was known
Area: Security

- **Showed.** A node is replaced while it is down. Then the control plane and the service's three nodes die, and that node comes back. `status` listed it as a member.
  `cp` and `export` took its old copy, with the warning that there is no majority, and `logs` with none. A node that lied would have been sent what `exec` and `cp` send. The same held after etcd was wiped.
- **Found by** review of [an earlier fix](impostor-node.md).
- **Cause.** With no record, a command takes the latest signed placement that a node shows. This one was true once, and nobody who answers knows a later one.
- **Fix.** A service moves only with the knowledge of most of its members. So a placement that is not etcd's counts only if two of its members answer (`control/src/client/last_seen.rs`).
  Otherwise `status` says that it can't know, and all else is refused. A last survivor looks the same, so `cp`, `export` and `logs` take `--trust NODE`.
  The operator's machine also remembers where it last saw each service, and a placement from before that is not shown at all.
  That memory at first overruled `--trust`, and so kept the last copy that was left from an operator who wanted it. An independent check found that.
- **Test.** `security::impostors::a_node_that_has_left_a_service_*`.
- **Cost.** With no control plane and one node of three, reading needs that flag, and `exec` fails at once where it used to wait for a minute. A file in the operator's cache, of 100 bytes for each name.
- **Later.** `recover --accept-loss` moves a service without two of its members. If both came back while all else was silent, only that memory told them from a service that has lost one node.
  But they can start no term, since the gateways know better. So with a member silent and no control plane, `cp`, `export` and `logs` read from two only if those serve, and otherwise need `--trust`, after a wait of 3 s.
  Test: `security::impostors::two_nodes_that_a_recovery_has_left_behind_*`.
- **Later still.** A primary and a backup that were only cut off need no new term, and believe that they serve. All that they say is what an idle service says that has lost one node, so `logs` read their old copy, and in `memory` mode all commands did.
  But they can get no gateway to witness a commit. So such a command first asks for one, which now needs its witness in `memory` mode too. Tests: `security::impostors::nor_can_*`.
  It costs an epoch. With no gateway in reach either, reading needs `--trust`. In `memory` mode, an `export` with a member and all gateways silent now comes with the warning that there is no majority.
- **A gateway that had been off** during the recovery was their witness, and served them, though the other was up: that took them for strangers, and told them nothing. An independent check of founding found that.
  It now shows its record to any node that speaks in a timeline that has ended, which stops the two. Test: `a_former_node_is_shown_the_record_*`, in `gateway`. A stranger can so learn how far a recovered or imported service's log has come.
- **Open.** Until they speak to such a gateway, or if there is none, they are the [two services](../../docs/internals/replication.md#limits) that a recovery can leave. With all who know better silent, nothing tells them from two survivors.
  A gateway that has once heard of the recovery [keeps it on disk](recovery-that-strikes-later.md), so it takes one that has been away ever since, or was wiped. Test: `security::impostors::a_pair_can_not_pose_as_the_service_through_a_gateway_that_was_off_when_the_recovery_began`.
- **Why no fix is possible.** Let a partition have the two nodes and a gateway on one side, and etcd and the third node on the other.
  The first side sees just what it would if etcd and one node had died, and then `no-etcd-needed` and `one-fault` say that it serves. So it can wait neither for etcd nor for the third node, and any other gateway may be dead too (`gateway-loss`).
  The second side sees just what it would if the first had burnt down, and `recover --accept-loss` is there to go on from that (`no-silent-loss`). No message passes, so both serve. Only the operator can tell the cases apart, and the order is their word on that.
  A recovery could wait for every listed gateway. But a dead one would then have to be forgotten, which reaches it no more than the recovery did, and so leaves this very case. It would only ask for the same word twice, and need etcd for it.
  A gateway that has restarted could wait for etcd, another gateway or all three nodes. That would hold services that are sound, and not stop one that was only cut off.
- **Left.** A former member's lie about its commit is believed.
  A restored etcd's own record is believed. After etcd is wiped, a removed service's signed placement keeps its address from `run`, until that node is revoked, or the service is reclaimed and removed again.
- **Weighed.** Each service's generation in every node's roster would help only where some other node answers, and would have every move written to every node's disk.
- **Mended since** by [pending services and successors](../decisions/successors.md).
