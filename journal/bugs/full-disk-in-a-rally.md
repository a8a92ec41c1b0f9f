# One full disk held a service after a power cut
Area: Replication

- **Showed.** All three machines lost power, and one came back with its disk full. `status` said that a primary was being elected, for as long as the disk stayed full. Had that machine stayed down, the other two would have gone on.
- **Cause.** Its replica answered, so every rally waited for its pledge, which it could not save. If it was the one to lead the rally, nobody else began one.
- **Fix.** A replica whose term or vote has waited a second for its disk says so in its hellos, and the others count it as absent. They then need the gateways' word, or `recover --trust-disks`, as for any absent voter.
  A `recover --accept-loss` still yields to its copy, if that is better.
- **Test.** `disks::one_disk_may_be_full_after_a_power_cut_of_all`
- **Cost.** A flag in each hello. A first rally may have to run out, which takes 2.5 s.
- **Later.** That mended only a power cut of all. If the primary's machine alone rebooted, the backup that kept its vote still hoped for an election, since the full one was absent and yet not suspected.
  It now counts as lost for that too. Tests: `a_full_disk_does_not_hold_a_group_whose_primary_has_rebooted`, in `replica`, and `scripts::a_backups_full_disk_*`.
- **Later still.** If the other backup's machine rebooted instead, the primary stayed, and needed the full disk to seat the new replica. It heard a majority, and no vote was waiting to be saved, so nobody rallied.
  Now any write that has waited a second counts, and acknowledgements say so too. A primary that has a restarted voter's heir at hand, and no majority without such a disk, counts as isolated, and rallies with the heir.
  That costs a restore, also beside a disk that only takes over a second to flush. With no heir, a stuck disk is waited for as before. Test: `a_full_disk_does_not_hold_a_group_whose_other_backup_has_rebooted`.
