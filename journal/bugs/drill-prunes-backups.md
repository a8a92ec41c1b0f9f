# A drill deleted production's backups
Area: Commands and control

**How it showed.** Two clusters shared a folder. The second restored a service as a drill, and ran its usual `backup --keep 3`. That deleted all three of the first
cluster's backups. The first cluster's `restore --accept-loss` then took the drill's state: 1 of 3 saved bookings. An independent check of operating a fleet, by a model, found it.

**Cause.** A backup did not say where it was made. Pruning followed `restored_from` to the original's id, which is right for a restore in place, and so reached
the original's later backups too. `restore` took the latest file under a name. The mark of a removal was by name as well, so `rm` of the drill hid production's service from `restore --all`.

**Fix.** Each backup records its cluster. Pruning first drops all that is not its own. A removal names the service's id. `restore` refuses a fork (`lineage::rival`),
and needs `--site-is-off` for a service that is not its cluster's.

| What names a cluster | |
|---|---|
| a random id in etcd | lost by a wipe, after which a cluster would disown its backups |
| a random id in `cluster.toml` | 0.3 refuses unknown keys there, and homes that exist have none |
| etcd's addresses | two sites may use the same private ones, and an operator may change them |
| **a hash of the authority's certificate** | every home has it already, and `renew` keeps it. Two sites with a copied authority count as one, which they already are to every daemon |

| At a fork | |
|---|---|
| take the latest | the bug |
| take this cluster's | wrong after a takeover: the old site returns, and goes back a week without a word |
| ignore a branch whose service was removed | wrong if production was removed by a slip while the drill runs |
| treat "restored from the other's last backup" as no fork | the original may have gone on without a backup, so it holds only in the cluster that restored it |
| **refuse, and print `--cluster` for each** | chosen, with that one exception. It costs an option until the drill's files are deleted |

**Backups of 0.3** name no cluster. A service's id and its time of creation never pass through a restore, so an equal one proves the cluster. `restored_from` proves nothing, and is not followed to them.
Never pruning any of them was simpler, but leaves `--keep` times the fleet's size in the folder for good.

**Found later,** by an independent check of backups, by a model:

| What happened | Now |
|---|---|
| West ran a drill from east's last backup, spoiled it, saved it and removed it. East was lost before its next backup. West's `restore kv` took the drill's state, and `restore --all --site-is-off` left the service out, and succeeded | the exception holds only for a service that exists, and without `--site-is-off` |
| With backups of 0.3, it did so even if east had saved again between the backup that the drill took and the drill's start | backups that name no cluster are rivals of any service that was restored. So a restore in place by 0.3 now costs another cluster an `--at` |
| `restore --all --site-is-off` took the services of the lost site and of the living one. At the living one, it advised `--accept-loss` for its own | `--all` refuses several clusters |
| After one clock had been ahead, two saves at once both took the millisecond after the last name, and one replaced the other. With `--keep 1` a cluster had no backup left in 2 rounds of 8, and both commands succeeded | a file never replaces another, and takes the next free millisecond |

**Cost.** About 360 lines more with unit tests, and no time constant. `restore` now reads each listed backup's small file. A restore into a new cluster needs one more option.

[Two more faults of shared folders](shared-backup-folder.md) were mended later.

**Tests.** `life::restores::a_drill_in_a_second_cluster_neither_prunes_nor_replaces_the_backups_of_the_first`, and the unit tests in `lineage.rs` and `retention.rs`.
