# A recovery that had come to nothing wiped out the service later

- **Showed.** `recover --accept-loss` chose a copy on a full disk, and failed. The third machine came back, and the service went on with its connections. When that disk had room again, its replica became primary, and 101 confirmed records were gone.
  The same happened if the full disk was its only partner's, and the founder booted later. And every later `recover` chose that copy again.
- **Found by** a tester of disks and replication.
- **Cause.** The order, with its expiry and its checks, ended when the founder took the new timeline. But that is far from a commit, and from then on the timeline outranked every term of the old group, for good, and on disk.
- **Fix.** A timeline is *on trial* until its first entry commits (`replica/src/trial.rs`). Its founder gives it up after 5 s without a saved vote and a quorum that answers, or when it hears of a better copy or a living majority.
  A follower gives it up when it stops trusting the founder, and either does when its process ends. Each drops that entry and goes back to its earlier term. Nobody campaigns in it, or tells the old group of it in an answer.
  An order that still stands is carried out anew. A founder whose disk is stuck waits, and among equal copies the command prefers a sound disk.
- **Test.** `scripts::a_recovery_that_*_does_not_strike_*`, `scripts::a_recovery_whose_copy_*`, `scripts::a_recovery_that_waits_for_a_disk_yields_*`. Once, 3,000 seeds that struck only between the order and the commit found nothing more.
- **Cost.** If the founder fails before its first epoch is stored, the order may have to be given again. A follower saves its term twice. No format changes: a follower on trial saves a vote for a vacant seat, which an earlier release takes for any other vote.
- **Later.** A follower whose founder failed between the copy and the entries after it could not go back, if its own log was longer than that copy. It stopped the old group, however long that had served again, until the next `recover`.
  It now notes on disk how much it had, so that the disk counts as an old one, and ends its process. The next has no vote until it has caught up. Test: `scripts::a_recovery_that_has_shortened_*`.
- **A commit on the founder alone.** A follower may go back just as its founder commits, and no further message could make both sure. The command failed, the old group served for 30 s, and when the founder was heard again 2,100 saves were gone. The same tester found that.
  So the gateways decide. The first entry commits only once one has recorded it, and from then on that lets nothing of an earlier timeline out, and tells its primary why. A gateway records it only while a recovery is asking and no majority has been heard.
  So the old group either goes on and the recovery has not committed, or it holds. A trial that no gateway records ends after 5 s.
- **Late messages.** A follower's late answer put a founder that had given up back in that term, off trial, and it stopped the old group. The founder's own late messages drew that group into a new trial.
  Now only a refusal tells of a later timeline. No member of a group with a majority joins a trial, and no follower takes its copy if it has committed more.
- **A trial without an order.** One whose follower's disk filled up during the copy was prolonged for ever, and was carried out when that had room. A trial now ends with its order, and the command waits up to an hour while one is under way.
  Test: `scripts::a_recovery_whose_partners_disk_fills_up_*`.
- **Tests of the two before that.** `scripts::a_recovery_whose_founder_*` strike at random moments of a trial, and passed 1,000 times each. `a_recoverys_first_entry_*`, in `gateway`, and `the_late_order_of_a_trial_*`, in `replica`.
- **Their cost.** `recover --accept-loss` needs one gateway, of this release for the full effect. If its founder fails just after that has recorded the entry, the service holds until the founder is back or the order is given again.
- **Left.** A recovery whose first entry has committed is done, whatever became of its command. The old group can serve beside it only if it hears no gateway that has kept that record, which is the [limit of two services](../docs/replication.md#limits).
  Once, 4,000 trials with a newcomer were struck at random, in both modes, with the old majority returning. None wiped that out. 7% held for another order, and in two a gateway that had missed the record first let out answers for a moment.
