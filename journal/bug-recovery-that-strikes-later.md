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
- **Left.** A recovery whose first entry has committed is done, whatever became of its command.
