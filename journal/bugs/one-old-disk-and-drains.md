# One rolled-back disk and two drains lost confirmed saves
Area: Replication

- **Showed.** 25 saves were confirmed, the service then said 5, and `status` said `protected`.
- **Cause.** A rally allowed one empty disk, which spends the only spare copy, and a drain makes an empty disk with no fault at all. The old voter was
  deleted while a backup that counted as current had not stored the new membership, so that backup could rally the old one.
- **Fix.** A store has a name, which is part of each replica's id, and a rally counts only the disks that took the seats. A disk that its marker disproves takes a new name.
  The marker is lowered before entries are replaced, so a sound disk is never disproved. Control deletes a replica only once every voter has stored the membership.
- **Test.** `old_disks::one_old_disk_and_two_drains_lose_nothing`, `restart_tests::a_disk_that_its_marker_disproves_counts_for_nothing_even_after_a_reboot`,
  `no_answer_is_forgotten_however_many_disks_are_ruined`, and `rally::each_rule_of_the_rally_is_needed`, which finds the loss again when an empty disk counts.
- **Cost.** An empty or damaged disk, together with a restart of another copy and of a gateway, now waits for `recover --trust-disks`. The hard state has a tail.
  A voter's disk from before has no name, and counts for seats whose ids have none (`restart_tests::disks_of_the_first_release_*`).
- **Later.** The cluster test raced a drain against a backup's second of silence, and showed the loss in only one run of five. With a slow disk in place of the pause, it showed it in three of three.
