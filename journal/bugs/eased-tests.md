# Tests that had been eased, or did not check what they were cited for
Area: Testing

- **Showed.** By reading each change to a test since d2666eb, and each "checked by" of the promises.
- **Cause.** A limit or a load was moved after a failure, or a test stopped short of its promise.
- **Fix.** See the table.
- **Test.** Those in the table.
- **Cost.** A few minutes of one cluster's time.

| Was | Is |
|---|---|
| A far backup at 150 ms, and not 200 | Both. [The second is a known issue](far-backup-that-copies.md). |
| A copy whose source came back at once | The source stays away, and the copy must end from another (`reprotection::a_copy_whose_source_is_lost_*`). |
| Power cuts that were left out after a minute of silence | The test fails. |
| `connect` retried after any error | Only while nothing listens. |
| A hung supervisor passed for a hung program | It must notice when that program is killed (`confinement::*scribbling*`). |
| Where `cpuid` can't be trapped, tests checked the opposite | They are listed as ignored. |
| The window at "4 MB or more", and a long path at 800 ms and 7 MB/s | Exactly 5 MB, and 700 ms at 9 MB/s. The 350 ms of before d25ece9 [were given up for throughput](restart-and-copy-stalls.md). |
| Nothing used `O_SYNC`, `O_DSYNC`, `RWF_SYNC` or `msync` | `syncing::*` |
| `--memory` and `--disk` unchecked after a move | `limits::the_limits_on_memory_and_disk_*` |
| A repeated `cp`, `kill` or `update` looked like one, and none was interrupted | `life::inside::a_signal_a_copy_and_an_update_*`, `a_copy_that_is_interrupted_*` |
| No failover to a copy that the scrub had repaired | `scrub::a_failover_to_a_repaired_copy_*` |
| A yielding thread had 96 yields, and once 15 on one CPU, which its test could not meet: it waited 48 times, for one thread each | 15 again, in a test that waits for all at once (`turns::*goes_behind_all*`) |
| `whole-epochs` cited a simulation that shows only that nothing panics | It cites the tests of the image and of the ports. |

**Later,** a review by a model that had written none of them found these:

| Was | Is |
|---|---|
| `old_disks::a_backup_that_missed_a_drain_*` waited 90 s for its answer, and not 5 | 3 s. It takes 0.5 to 0.8. |
| `lost_etcd::a_removed_service_does_not_keep_*` waited 90 s, and not 4 | 4 s. It takes 0.3. |
| `impostors::no_gateway_or_node_keeps_*` revoked only a node | It revokes a gateway too, whose claim must go with it. |
| A source that is cut off from all and comes back had been dropped for the one that stays away | Both (`reprotection::a_copy_whose_source_*`). |
| Mended disks could break again before any answer had been timed | The test waits for answers in between (`disks::a_service_keeps_its_memory_*`). |
| The campaign excused holds and failed commands beside any one member's fault | [Only what etcd itself can't serve](vouching-waits-for-one-member.md). |
| A drain beside a hung disk had 45 s, and not 3 after the move | 3 s for a primary. A backup's has 3 s from when the hang is known, and [the rest is a known issue](hung-disk.md). |
| No gateway was sent a recovery's first entry without a stamp | `a_recoverys_first_entry_ends_no_group_*`, in `gateway` |

**Not put back.** The pacing of a backlog went with its test, and [did not help](backlog-after-outage.md) when it was tried again.
