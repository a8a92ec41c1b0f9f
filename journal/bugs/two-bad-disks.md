# An old disk beside an empty or old one forked the history, though there was proof
Area: Replication

- **Showed.** 20 confirmed saves were gone. Where the gateways knew a later term, nobody was answered while `status` said `protected`.
- **Cause.** A rally went by the disks alone. A marker that disproved a disk, what the third copy knew, and what the gateways had let out were all ignored.
- **Fix.** [Going on needs proof](../../docs/internals/restarts.md#going-on-needs-proof). Replicas keep how far the others have stored. Gateways record the last commit, are asked before a rally, and
  refuse a primary that lacks it. What they say is kept on disk. A primary that hears of a later term holds.
- **Test.** `old_disks::an_old_disk_beside_an_empty_one_holds_the_service_though_no_gateway_remembers`, `old_disks::two_old_disks_hold_the_service_*`,
  `restart_tests::a_disk_with_less_than_another_knows_it_to_have_stored_counts_for_nothing`, `scripts::a_gateway_that_missed_the_rally_*`, and the simulator's mix `old-disks`.
- **Cost.** Up to 6 bytes in each message to a gateway, and about 100 bytes to each backup and its disk every 100 ms of work. A rally waits up to 1 s for a dead gateway, before the restore.
  A listed gateway that lies can hold a service until `recover --accept-loss`. Speed was not measured.
- **Tried in vain.** Nothing can notice two old disks once the third copy has lagged and the gateways have restarted: every byte that is left is as after an honest power cut at an
  earlier moment. Only a commit on all three, or an operator after each power cut, would close that, and each breaks another promise.
- **Since then,** a rally [waits for the witnesses](../decisions/record-of-an-absence.md) if a copy was away.
