# Witnesses are the gateways that a group uses
Area: Failover

**In short.** Dropping a silent one, and the simpler rule that the model refuted.

**The problem.** A majority with a rebooted member went on only by the word of every gateway in the cluster, and a lost rack usually takes one along.
With nine nodes in three racks, a rack's loss and then one reboot left 2 to 4 of 8 to 12 services holding until `recover --trust-disks`. So did a rack that came back after another machine had died.
Above 64 gateways nobody vouched at all, and each busy primary announced itself to every gateway.

**What was built.** A group enrols the gateways that it uses, and eight spares. While a voter is away its primary calls the roll, and drops a silent gateway through the log. [The rules](../../docs/internals/restarts.md#gateways-as-witnesses) were modelled first.

## Options

| Option | Result |
|---|---|
| A setting that says disks are never rolled back | Not needed: the model did not refute dropping. |
| Never drop below two witnesses | Safe, and no help to a cluster of two gateways, which is the case that was measured. |
| Drop outright, once another has recorded the drop | Safe. But with a machine dead, let the first gateway fail, then the second, and let the first return. The old design served then. This one holds: only the second could witness the first's return. |
| Let a dropped gateway witness its own return | Refuted, in 7 steps (`DroppedGatewayRecordsAlone`). The absent voter comes back and commits with the primary. The other backup lags, the primary's disk goes back, and the two ask only the gateway that knows nothing. |
| **Tie the drop to the voters that were present** | Chosen. A dropped gateway's record counts for what *all* of them have stored. A rally does without it only if *one* of them has kept its vote, and so has all of that. With one machine dead those two are every quorum anyway, so nothing waits. |
| Drop whenever a gateway is silent | An idle, healthy group would need timers, and the loss of the last witness with one voter would hold it. Only a group that lacks a voter is one restart from a rally. |
| Two spares in different racks | Gateways have no racks. Eight by a hash of service and name share one of eight equal racks once in two million services, and with up to eight gateways all are enrolled, as before. |

The model `rally` now has groups of three and five, drops, returns, failovers, forgotten gateways and two old disks: 5.1 million states for five. Seven new rules each have a run that breaks without it.
Those runs end with their last election, whose winner must have all that was seen. Without that cut, five had not finished after three minutes. One run of three goes on beyond it.

## What else it took

- **A reboot forgets that the drop is committed,** if that is the last entry of an idle service. The rally takes a commit from any hello.
- **An announcement made every gateway ask for a lease,** which looks like use. Only a request to record does that now, and only witnesses get one.
- **A new gateway's first packet** is taken in at once. Its enrolment is ahead of the answer in the log, so it costs one commit, and not the gateway's next try 100 ms later.
- **etcd** is read only by the witnesses that are needed, and only when their word is all that is lacking. It used to be read by all for the first 10 s of any hold, and for ever beside a restarted gateway.

**A wrong guess.** We first asked only the membership's gateways. `a_gateway_that_was_forgotten_while_it_was_only_cut_off_*` then lost answers: a forgotten gateway is listed again unawares, as by a restored etcd, and only the nodes' lists name its successor.
So a spare that the membership has never heard of must vouch too.

## What is left

- A gateway that fails within about 1.4 s before the second machine, or while all three copies were current, has not been dropped. The service holds, and names it.
- With a gateway dropped, let the last witness fail, and also a voter that was present. The absent voter and the dropped gateway then can't carry the service, where they could before. That is four faults, and it is the refuted case above.
- [A restored etcd can still let a forgotten gateway vouch](model-of-authority.md#a-restored-etcd-lets-a-forgotten-gateway-vouch). Vouching without etcd would save its poll and 150 lines, but would lose answers in that case even with no restore.
  With more than eight gateways, other nodes' lists no longer stand in the way of that unless the successor is among the service's spares.
- The cluster crates did not shrink: the roll call is new, and only the limit of 64 and one timer went.
