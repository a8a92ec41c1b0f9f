# A recovery that had come to nothing wiped out the service later
Area: Replication

- **Showed.** `recover --accept-loss` chose a copy on a full disk, and failed. The third machine came back, and the service went on with its connections. When that disk had room again, its replica became primary, and 101 confirmed records were gone.
  The same happened if the full disk was its only partner's, and the founder booted later. And every later `recover` chose that copy again.
- **Found by** an independent check of disks and replication.
- **Cause.** The order, with its expiry and its checks, ended when the founder took the new timeline. But that is far from a commit, and from then on the timeline outranked every term of the old group, for good, and on disk.
- **Fix.** A timeline is *on trial* until its first entry commits (`replica/src/trial.rs`). Its founder gives it up after 5 s without a saved vote and a quorum that answers, or when it hears of a better copy or a living majority.
  A follower gives it up when it stops trusting the founder, and either does when its process ends. Each drops that entry and goes back to its earlier term. Nobody campaigns in it, or tells the old group of it in an answer.
  An order that still stands is carried out anew. A founder whose disk is stuck waits, and among equal copies the command prefers a sound disk.
- **Test.** `trials::a_recovery_that_*_does_not_strike_*`, `trials::a_recovery_whose_copy_*`, `trials::a_recovery_that_waits_for_a_disk_yields_*`. Once, 3,000 seeds that struck only between the order and the commit found nothing more.
- **Cost.** If the founder fails before its first epoch is stored, the order may have to be given again. A follower saves its term twice. No format changes: a follower on trial saves a vote for a vacant seat, which an earlier release takes for any other vote.
- **Later.** A follower whose founder failed between the copy and the entries after it could not go back, if its own log was longer than that copy. It stopped the old group, however long that had served again, until the next `recover`.
  It now notes on disk how much it had, so that the disk counts as an old one, and ends its process. The next has no vote until it has caught up. Test: `trials::a_recovery_that_has_shortened_*`.
- **A commit on the founder alone.** A follower may go back just as its founder commits, and no further message could make both sure. The command failed, the old group served for 30 s, and when the founder was heard again 2,100 saves were gone. The same check found that.
  So the gateways decide. The first entry commits only once one has recorded it, and from then on that lets nothing of an earlier timeline out, and tells its primary why. A gateway records it only while no majority has been heard.
  So the old group either goes on and the recovery has not committed, or it holds. A trial that no gateway records ends after 5 s.
- **Late messages.** A follower's late answer put a founder that had given up back in that term, off trial, and it stopped the old group. The founder's own late messages drew that group into a new trial.
  Now only a refusal tells of a later timeline. No member of a group with a majority joins a trial, and no follower takes its copy if it has committed more.
- **A trial without an order.** One whose follower's disk filled up during the copy was prolonged for ever, and was carried out when that had room. A trial now ends with its order, and the command waits up to an hour while one is under way.
  Test: `trials::a_recovery_whose_partners_disk_fills_up_*`.
- **Tests of the two before that.** `trials::a_recovery_whose_founder_*` strike at random moments of a trial, and passed 1,000 times each. `a_recoverys_first_entry_*`, in `gateway`, and `the_late_order_of_a_trial_*`, in `replica`.
- **Their cost.** `recover --accept-loss` needs one gateway, of this release for the full effect. Without one it says so after 15 s, and goes on waiting.
- **One gateway was too few.** Of 4,000 trials that were struck at random, two let the old group answer for a moment, through the gateway that had missed the record. An independent check of recoveries lost 240 saves by killing or restarting those that had it.
  The entry now waits for every gateway that was in touch when it was stored, and then for a quorum to answer once more (`primary/fencing.rs`).
  Tests: `trials::a_recovery_that_one_gateway_in_touch_*`, `trials::a_recovery_whose_founder_reaches_only_gateways_*`.
  That costs a round trip. If a gateway dies just then, the trial starts over after 5 s, and copies again. That attempt used to take the last one's follower for a better copy. Test: `trials::a_recovery_does_without_a_gateway_*`.
- **A gateway that stood still** found the question and the request in its queue when it woke, and stopped a group that had served again for 30 s. The fence had brought that in, and the same check found it.
  The request must now return a stamp that the gateway made in the last 2.4 s. No message has a new field. Test: `a_recoverys_first_entry_*`, in `gateway`.
- **Gateways that restarted.** A founder that is cut off within half a round trip of its commit has committed alone. If the gateways then restarted, the old group served, and those answers were lost when the founder was heard.
  A gateway now confirms the entry only once another thread has synced it (`control/src/recoveries.rs`), and reads it back before it has any route. What it reads ends earlier timelines, and is shown with its seal, so the next order gets above it. It judges no later primary by that, and vouches no sooner.
  Tests: `trials::a_recovery_that_only_*`, `trials::a_recovery_waits_for_a_gateways_full_disk`, `recoveries::gateways_that_have_restarted_*`, `recoveries::a_recovery_waits_for_a_gateway_*`, and `a_recovery_is_confirmed_*`, in `gateway`.
  Two older scripts needed gateways that forget, and now wipe them where they restarted them.
- **Its cost.** A recovery takes two more syncs, and up to 0.3 s beside them. It waits for a gateway that runs and can't save within 5 s, and `status` names that. An import waits for no disk.
  A new file, which earlier releases ignore, has 150 bytes for each service that was ever recovered. `rm` drops none, since a removed service [can come back](route-after-a-blind-removal.md). A gateway that can't read it does not start.
  A timeline that a replica has forged now outlasts a restart, until that file is deleted. So does the record of a trial that failed, which holds the old group whenever that gateway returns.
- **Open.** The same loss remains if every gateway that has the record is wiped or silent, and the old group finds another. No further message can close that: one is always the last. Nor does it help to bind the followers, since the old majority may do without them.
  The old group could wait for all of its gateways, but not for their lost disks, and [not without a broken promise](former-nodes-word.md). Test: `trials::a_recovery_that_only_*_are_wiped`.
  A founder that fails between a gateway's record and its commit leaves the service holding, since the old group can't tell that from a commit. 7% of those 4,000 trials ended so, before the gateways' syncs made that time longer. Test: `trials::a_recovery_that_fails_at_its_last_moment_*`.
- **What an independent check of the saved record found.** One flipped bit in that file shut a sound service out of its gateway, so it now has a checksum. Test: `a_file_that_is_damaged_*`, in `control`.
  And a gateway whose disk is full or hangs makes the moment between the first record and the commit last as long as the command. An operator who gives up then has a service that holds until the order is given again.
  That is open, as above. To go on without that gateway would bring the loss back; a trial write before any gateway is asked would narrow it, and needs a new message.
- **Mended since** by [successors](../decisions/successors.md).
