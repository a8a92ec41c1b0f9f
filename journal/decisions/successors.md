# Pending services, and recovery by a successor
Area: Operating and security

**Problem.** Two things were driven by a command, and guarded by timers. A `run` whose first node died stayed `starting`, because nobody could tell that its one order would never be carried out.
`recover --accept-loss` forced a term on the old group, and could take effect long after it had failed, or leave the old pair serving through a gateway that had missed it.
We knew from [three](../bugs/import-cut-short.md) [open](../bugs/recovery-that-strikes-later.md) [bugs](../bugs/former-nodes-word.md), each of which had outlived several fixes that made a wait longer.

**Choice.** A service is pending until it has its copies, so its id can always be thrown away. A recovery suspends the old id and founds a new one. The controller takes each step, by pure functions, after saved acknowledgements.
[The manual](../../docs/internals/founding-and-recovery.md) has the steps.

## Options

Only the chosen design was built. The others were given up by argument.

- **The command gives the order to found, and the controller only discards.** A founder that restarts would lose the order for no reason. Now it founds from its assignment, and the daemon no longer remembers who was told what.
- **Found as soon as the files are on the node.** This was written first. But the command also hashes the node's copies, and replaces damaged ones. That check would have raced with the program's start, so the founder waits for the command's word.
- **Replace a pending group's members as for a live one.** Its generation would rise. A restored etcd could then discard generation 2 as pending, and that tombstone beats generation 2 as live.
- **Go live with two copies,** as before. It was the source of the services that `run` could neither finish nor remove. A recovery does go on with two, since it must do with what is left.
- **Keep the old record until the successor has three copies.** Two records in force would share a name, `rm` of one would revive the other, and a cluster of three with a dead node would hold each image twice for good. The old record goes at the commit, and the source keeps its old store until the successor is live.
- **Recover by a plain import.** That starts the revisions again, so the last `restart` would have been carried out a second time, and would have ended the recovered program. A record in the image (kind 175) maps the new id to the first.
- **Route a successor only once it is live.** Its nodes and the gateways hear that at the same time, so its resets, which nothing sends again, could be lost. Gateways forward from the committed record on, and the nodes still wait.
- **An etcd lease for each command.** A leader that wakes from a pause revokes leases, and a restore renews them. One key that is written each second needs no cleaning, and counts only when it is seen to change.

## What went wrong

- The operator's machine remembers each name's last id. After a recovery it took the old nodes for a removed namesake's, so that even `status` was refused without etcd. `two_nodes_that_a_recovery_has_left_behind_*` showed it. It now remembers the earlier ids too.
- Uploading to each founder only when it asked sent a shared file twice to one that was late, since it fetched that as a backup too. `scale::a_file_that_many_services_share_*` showed it. All founders are now supplied first, as before.
- We expected a recovery to end the hold of [a fatal input](../bugs/fatal-input.md). The successor was made, and failed in the same way. A reset leaves acknowledged bytes to be read. Those are now dropped if the program kept failing.

## Cost

- `run` takes one more step through etcd. In one logged test on a busy machine, a service was pending for 0.11 s, and a recovery took 3.4 s from the order to the commit, 2.6 s of it in asking the gateways. Neither was timed against the old design.
- A dead gateway must be forgotten before a recovery can go on, unless every holder is up. It used to be passed over after 2.4 s.
- `--accept-loss` needs etcd, and room on the source for a second store.
- A new service whose third node can't be reached, and can't be replaced, no longer serves with two copies.

## Tests that were replaced

| Was | Is | Why it is as strict |
|---|---|---|
| `run_keeps_a_service_whose_first_node_is_silent_*`, marked | `run_starts_over_elsewhere_*` | It demands what the mark excused, and that the first node's return harms nothing. |
| `status_says_that_the_first_node_has_rebooted_*`, `status_says_that_an_import_was_cut_short_*` | `the_controller_discards_*`, `an_import_that_was_cut_short_is_finished_or_discarded_*` | They asked for advice on a state that must now end by itself. |
| `an_order_that_was_called_off_*`, `nothing_starts_a_service_whose_removal_*` | `a_late_removal_spares_*` | The calls are gone. They kept a late removal from a service that had served, which is now a condition of the removal itself. |
| `a_launch_that_runs_out_of_patience_keeps_its_service` | `*_leaves_nothing_of_a_service_that_has_never_run`, `no_program_runs_before_its_third_copy_*` | It was kept because it might have served with two copies. The second test shows that it can't. |
| `run_keeps_a_service_that_has_served_*`, `run_does_not_take_a_stale_replicas_word_*`, `apply_replaces_only_*`, `*_is_mended_by_an_update` | the same | Only the set-up differs. |
| `an_order_to_recover_waits_beside_*` | `*_is_refused_beside_*` | The order is refused, so none stands that could strike later. |
| `gateways_that_have_restarted_keep_the_old_group_*` | `the_old_majority_answers_nobody_*` | The same faults, without etcd, and with a client that tries. No answer of the successor may be lost now. |
| `a_recovery_waits_for_a_gateway_that_can_not_save_it` | the same | Another file is blocked. |
| `nor_can_they_through_a_gateway_that_has_missed_*`, marked | `*_that_was_off_when_the_recovery_began` | No listed gateway can miss one. |
| `a_gateway_that_returns_with_the_old_majority_*` | the same | The gateway is forgotten first, as it now must be. |
| `a_lone_copy_gets_new_machines_*` | `*_only_for_a_successor` | The old record must not move at all. |

## An independent check

A model that wrote none of this interrupted `run`, `import`, `rm` and `recover --accept-loss` about 30 times on real daemons. It killed or paused the command, cut the power of nodes, gateways, control and etcd, and wiped or restored etcd.
It also recovered a stopped service and an updated one, gave two orders at once, and woke the old majority beside a restored etcd. No answer was lost, and no client reached the wrong service. It found two things:

- With etcd restored to before a finished recovery, `reclaim` refused though all nodes were up, and its last line advised keeping the old service.
- With etcd restored during an `import`, that command waited in silence for over a minute, though only `reclaim` could help.
