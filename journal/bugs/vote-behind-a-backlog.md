# A stopped node left while its successor needed it, since a vote waited behind a backlog
Area: Replication

- **Showed.** `machines::a_node_that_is_stopped_stays_*` failed in one run of the suite. Beside other writes to the disk it failed 7 times in 48: clients waited 5 to 14 s.
- **Cause.** Two things. A backup acknowledges nothing until it has saved the new term, and that record comes after all the entries that its disk has yet to take, up to 256 MB.
  The store cut those into batches of 4 MB, so that earlier syncs could finish, though nobody could use them. With 3 s for a flush, a young Redis's backlog took over 20 s.
  And the stopping node, which the successor needed for a majority meanwhile, left after 10 s whatever it saw.
- **Fix.** While a vote waits, batches are as large as an increment's, 32 MB (`image/src/store/writer.rs`). That helps after a crash too.
  A node that has handed over, and is still needed, stays for up to a minute (`node/src/agent/stopping.rs`). A handover itself still gets 10 s.
- **Later.** It then failed once in 31 runs, for a third cause. The node asked which services it led only after it had told them to resign. One that had stepped down by then was not waited for at all.
  Now it asks first. No test forces that order. An independent check of the core found the same.
  That check also stopped both ends of a handover that was under way, beside syncs of 300 ms. Neither was primary just then, so both left, and a service in memory needed `recover --accept-loss`.
  Now a replica that awaits its successor, or is about to lead, counts as a primary, and the node looks once more before it leaves. Test: `both_ends_of_a_handover_*` in `replica`.
  And the whole minute was spent on a newcomer that had died, and had no vote. After 8 s, only a voter keeps the node, by saying that it is still saving. Test: `*_does_not_stay_for_a_newcomer`.
  An independent check of that found that a voter whose disk hangs may say nothing, with `disk` durability. Its silence now counts too: `*_stays_for_a_voter_that_lives_*`.
  An independent check of the fix cut one node off for a second. The stopping node then took itself to be of no use, and left. Now one that has been needed for a second leaves only 4 s after it last was.
  Test: `machines::a_node_that_stays_*`.
- **Left.** If the successor's node is stopped as well, it finds nobody to hand over to, and both leave. [A service in memory outlasts that too](stopped-together.md).
- **A backup that sleeps.** With `disk` durability, a backup that slept in one sync for over 1.5 s was suspected, as a dead one is, and that ended the stay: an independent check of the core saw it in 5 runs of 5.
  To stay for any suspected voter would make each stop beside a dead machine take a minute. So what a node says of its own process is now a verdict of its own, *stuck*. It counts as a suspicion everywhere but here.
  Tests: `*_stays_for_a_voter_that_its_disk_*` in `replica`, and `machines::*_stays_for_a_backup_that_sleeps_*`. A cut of 5 s still ends the stay, since it looks like a death.
- **Tests.** `the_backlog_before_a_vote_is_one_batch` in `image`, and `machines::a_node_that_is_stopped_outstays_*`. The test that showed it is unchanged.
- **Cost.** Beside a disk whose syncs take seconds, stopping a node takes up to a minute and not 10 s, unless that replica is replaced sooner. Its unit allows 70 s. A slow backup's peak memory rose from about 320 MB to 430 MB.
  If the disk hangs for longer, the service then holds, as it would after a crash.
