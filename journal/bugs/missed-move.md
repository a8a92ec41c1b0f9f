# Two sound voters could not fail over without etcd
Area: Replication

- **Showed.** A backup missed the end of a drain. Then etcd and the primary died, and it refused the newcomer until etcd was back.
- **Cause.** Control deleted the leaving replica once all members were current, which a silent backup stays for a second. Nobody was left who could tell it of the move.
- **Fix.** Control also waits until each member reports that placement, and the primary that each has stored the membership.
  Each must also be in the primary's term: the simulator showed a primary that had just been deposed having a later term's voter deleted.
- **Test.** `a_replica_that_has_left_is_kept_until_every_member_knows_of_the_move`, `a_deposed_primarys_word_deletes_no_replica`.
- **Cost.** A drain takes one more round of reports, and waits for a silent backup or for its replacement. Not measured.
- **Later.** On real daemons, with the drain left waiting, the two failed over in 0.3 s.
- **Later still.** If the drained node died too, nobody was left to tell the backup of the newcomer, whose calls it refused unread. It now takes a signed placement from any node that calls.
  Only the lesser name dials for a link, so the other calls just to show its placement, if it has no link and suspects its peer. That costs a dial every 1 to 4 s.
  Test: `old_disks::a_backup_that_missed_a_drain_*`.
