# Deleting timelines and trials
Area: Failover

**In short.** The migration, control in the simulator, and the tests that were replaced.

**The problem.** A recovery used to force a new *timeline* on the old group, and could be undone while it was *on trial*. So Raft had a step that lowered its term, and three sentinels carried the rest.
[It could still lose answers](../bugs/recovery-that-strikes-later.md). A recovery now makes a successor under a new id, and all of that is gone: `trial.rs`, `lookout.rs`, `primary/fencing.rs`, `go_back`, and the gateway's saving of recoveries.

| Sentinel | Now |
|---|---|
| a vote for a vacant seat meant "on trial" | gone |
| an `Answer` in term 0 meant "I have a primary" | `SeekPrimary` and `HasPrimary` |
| a commit in a timeline's last term meant "forked" | `Evidence::fork` |
| an epoch of an earlier timeline meant "reset the connections" | `LastEpoch::Inherited` |

## What the last release stored

`replica/src/migration.rs` reads the old ballot, and `restart_tests/last_release.rs` has each case.

- **During a trial.** A trial ended with its process, so the migration does what a restart did: it drops the trial's entry and vote.
- **After a recovery's first entry, and before its first epoch,** the connections are still reset.
- **A majority that was left behind.** Timelines kept it from leading in the new terms. Without them it would hear of such a term, and elect the next from its old log.
  One general rule takes their place: each message names the latest commit that its sender knows of, and a log that is behind that by a term never leads.
- **A single copy that was left behind** used to be overwritten. It now stops as forked, and keeps its files until its node is drained. Keeping the old way would have kept timelines in `copy.rs`.
- **A gateway's `recoveries.json`** is still obeyed, and never written. Loading it as the witness's record would have been shorter. But a gateway that had missed a second recovery would then have held a sound service for good.

## Control in the simulator

Each host now has a real table of records, a service has a group for each of its ids, and the crate `records` decides founding and recovery. Two new mixes order recoveries beside living majorities: `recoveries` also wipes gateways and ruins a disk, and `lost-etcd` wipes and restores etcd.

- **It found packets multiplying again** (`lost-etcd`, 1 seed of 3,000). A gateway had a suspension that a restored etcd had lost. It dropped the primary's packets, and yet answered its probes and claimed its connections.
  So each search gave it all the waiting packets again, and those came back to wait once more: 188,000 in one term.
- *First fix:* such a gateway answered no probe, and passed clients' packets on. That left 4 stalls in 12,000 seeds, since input made it the route again.
- *Now* it acts as if the primary were out of reach. Output waits at the primary, and input in the replay queue. The same 12,000 seeds pass. Test: `a_suspended_route_passes_for_no_way_*`, in `gateway`.

Every run now begins with a pending record, so **no earlier seed replays the run that it was kept for.** Those in `seeds.rs` stay, and must pass. [The first multiplying](../bugs/multiplying-messages.md) is still guarded by its test in `replica`.

## Tests that were replaced

| Was | Is | Why it is as strict |
|---|---|---|
| 21 scripts in `trials.rs`, two of them marked | `scripts/recoveries.rs`, none marked | The same faults (a source that is mute, cut off, paused, rebooted or killed; a full disk on the source, its partner or a newcomer; gateways restarted, wiped, dead or full) strike at every review from placement to live. Each run must serve again with no second order, and both outcomes must occur. |
| six scripts `a_recovery_waits_*` and `*_that_was_held_up_*` | five `a_recovery_is_refused_*` | The same troubles, against the gateways' search that the controller now uses. No replica asks, so none can be held up. |
| two `a_recoverys_first_entry_*`, the saving half of `a_recovery_is_confirmed_*`, `the_late_order_of_a_trial_*` | none | No such entry or message exists. The half about a restart stays. |
| `no_group_is_recovered_from_an_empty_copy` | `disks_from_before_an_order_*` | It asserts that no successor is placed. |
| `a_gateway_that_claims_a_lease_*`, marked | none | Replicas no longer hear that claim. The wait is a stated limit. |
| the ending `recover_in_vain` | the same | It now suspends the service, and the old id must go on. It no longer drains a node, since a successor has spare machines anyway. |

The oracle has one more check: no successor starts if anything has passed a gateway since its copy was taken. It allows three new things.
A replaced service may be promoted out of touch, if nothing of it gets out. A recovery without some holder may lose saved data. And a successor that has only two copies, or that gateways have only just taken up, may hold when a disk is ruined.
