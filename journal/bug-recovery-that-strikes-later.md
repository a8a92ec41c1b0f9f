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
  So the gateways decide. The first entry commits only once one has recorded it, and from then on that lets nothing of an earlier timeline out, and tells its primary why. A gateway records it only while no majority has been heard.
  So the old group either goes on and the recovery has not committed, or it holds. A trial that no gateway records ends after 5 s.
- **Late messages.** A follower's late answer put a founder that had given up back in that term, off trial, and it stopped the old group. The founder's own late messages drew that group into a new trial.
  Now only a refusal tells of a later timeline. No member of a group with a majority joins a trial, and no follower takes its copy if it has committed more.
- **A trial without an order.** One whose follower's disk filled up during the copy was prolonged for ever, and was carried out when that had room. A trial now ends with its order, and the command waits up to an hour while one is under way.
  Test: `scripts::a_recovery_whose_partners_disk_fills_up_*`.
- **Tests of the two before that.** `scripts::a_recovery_whose_founder_*` strike at random moments of a trial, and passed 1,000 times each. `a_recoverys_first_entry_*`, in `gateway`, and `the_late_order_of_a_trial_*`, in `replica`.
- **Their cost.** `recover --accept-loss` needs one gateway, of this release for the full effect. Without one it says so after 15 s, and goes on waiting.
- **One gateway was too few.** Of 4,000 trials that were struck at random, two let the old group answer for a moment, through the gateway that had missed the record. A tester of recoveries lost 240 saves by killing or restarting those that had it.
  The entry now waits for every gateway that was in touch when it was stored, and then for a quorum to answer once more (`primary/fencing.rs`).
  Tests: `scripts::a_recovery_that_one_gateway_in_touch_*`, `scripts::a_recovery_whose_founder_reaches_only_gateways_*`.
  That costs a round trip. If a gateway dies just then, the trial starts over after 5 s, and copies again. That attempt used to take the last one's follower for a better copy. Test: `scripts::a_recovery_does_without_a_gateway_*`.
- **A gateway that stood still** found the question and the request in its queue when it woke, and stopped a group that had served again for 30 s. The fence had brought that in, and the same tester found it.
  The request must now return a stamp that the gateway made in the last 2.4 s. No message has a new field. Test: `a_recoverys_first_entry_*`, in `gateway`.
- **Open.** A founder that is cut off within half a round trip of its commit has committed alone. If the old group then finds a gateway without the record, because that has restarted or was out of touch, it serves, and those answers are lost when the founder is heard.
  No further message between replicas can close that: one is always the last. Nor does it help to bind the followers, since the old majority may do without them.
  A record on each gateway's disk would leave only gateways that were out of touch. It has not been built: it is a new stored format, and would make a forged term outlast a restart. Test: `scripts::a_recovery_that_only_its_founder_knows_*`.
  A founder that fails between a gateway's record and its commit leaves the service holding, since the old group can't tell that from a commit. 7% of those 4,000 trials ended so. Test: `scripts::a_recovery_that_fails_at_its_last_moment_*`.
