# A primary never counted its own full disk as away
Area: Replication

- **Showed.** The primary's disk had been full for 10 s. The two others were then rolled back in a power cut, and the gateways came late. The service went on, said `protected`, and lacked a file that had been synced.
  Beside a dead gateway, the same full disk made a backup's reboot hold the service. In `memory` mode so did a backup's full disk.
- **Found by** an independent check of the replicas, by a model.
- **Cause.** The roll call listed the voters that were not current, and a primary was always current. In `memory` mode so is a backup that can't save. So there was no [record of an absence](../decisions/record-of-an-absence.md), and no dead gateway was dropped.
- **Fix.** One rule says whether a replica keeps up (`replica/src/primary/keeping_up.rs`), and the primary applies it to its own disk too. The roll call counts each voter that doesn't, or that can't save.
  In `memory` mode nothing may be waiting for a sync, so a failed write now asks for one. A backup tells its primary when its answer changes.
- **Weighed.** The primary's `has_disk` only notices one sync of over a second. A disk that finishes each in less, and falls ever further behind, would have stayed off the record.
- **Our mistake.** At first the roll call went by who was current whenever no majority saved, so that gateways were still enrolled. One backup's stall then struck the full primary off the record, and an independent check, by a model, lost a synced file again.
  Now only the leave to propose goes by who is current. The record may so name most voters, and a rally then suspects any disk. A service in memory drops no gateway while most of its disks can't save.
- **Tests.** `restart_tests::absences` in `replica`, `two_old_disks_wait_for_the_witnesses_if_*` in the simulator's scripts, and `a_full_disk_is_away_*` in the model `rally`, which now has full disks.
- **Cost.** A primary whose disk falls a second behind makes two memberships, as a backup's does, and calls its witnesses meanwhile. After a power cut in that time, each witness must answer.
- **Left.** `status` still counts a primary whose disk is slow, and gives no errors, as a copy. It hands over only once that has finished no sync for 12 s.
