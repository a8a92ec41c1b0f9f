# A model of records, founding and recovery
Area: Failover

**In short.** What it found, and why a restored etcd can let a forgotten gateway vouch.

**The problem.** The losses around `recover` and a lost etcd were in code that neither the simulator nor a model reached. So the design that replaced it was modelled first (`simulator/tests/model/authority`).
The model calls the product's own `Table::merge`, `Acknowledgements`, `recovery::next`, `recovery::finish` and `founding::next`, and caches their answers.

**Keeping it small.** A record reaches a machine only when something comes of it: an acknowledgement, or an answer. Acknowledgements never expire, so control may act on stale ones.
With the two gateways taken as alike, no case in `make test` has much over 100,000 states, and all take about 30 s of one core. `make simulate` adds a move, two recoveries and an abort together: 6.6 million states with etcd restored, and 2.4 million with it wiped.

**What it found.**

| | The rule now |
|---|---|
| A recovery is given up, the old service answers, and is then removed or recovered again. etcd is restored to the first recovery. Machines held only the old tombstone, which clashed with nothing, so they acknowledged the stale successor. Only the largest case showed this, in 29 steps. | A successor is in conflict with any later generation of the service that it was copied from, a tombstone too. `a_restored_etcd_finishes_no_recovery_*` fails without that. |
| A gateway joins while a pending service is about to use a removed one's address. Its table had neither, so it took the removed one's record from a node. | The tombstone stays in the table until the new service is live. |
| After a wipe, one machine's tombstone made the address look free, though other nodes had a later service there. | None: `reclaim` is the operator's word that every node has been heard. It is a stated limit. |

Fourteen rules each have a test that takes the rule out and finds a wrong answer, or a suspension that never ends.

**Wrong guesses.** Taking the bound off `replaces` at first broke nothing, because the real decision refused to commit such a successor. The flaw now goes in after the commit.
A restored etcd with a rolled-back source seemed safe, since the gateways let only one successor answer. But both programs would run, so that now counts as wrong, and is a stated limit.

## A restored etcd lets a forgotten gateway vouch

A gateway and a backup are cut off together, and the gateway is forgotten and replaced. The primary and the new gateway die. The other backup's disk and etcd both go back, and the two that were cut off return. A stale replica is promoted, with only one old replica disk.

`a_restored_etcd_and_an_old_disk_can_not_be_told_*` plays that beside the run in which the gateway was never replaced. In both, the two that were cut off have heard nothing, and the disk and etcd are those of the backup.
Everything that could know better is dead. The second run is a reboot beside a dead machine, which must be survived, so no rule can hold in the first. It is [a limit](../../docs/reference/fault-model.md#what-cant-be-told-from-health).

- *Records* don't help: a later one would be on the same dead or restored disks.
- *Dropping a witness only once all three voters have stored that* doesn't either. Control replaces the backup that is cut off, which then returns with the old membership all the same.
- *Other nodes* may remember the new gateway. But a cluster need have none, and a rally that waited for them would hold whenever any machine of the fleet is down.
- *Never dropping a gateway without its acknowledgement* is safe, and means that a dead gateway can never be replaced.
