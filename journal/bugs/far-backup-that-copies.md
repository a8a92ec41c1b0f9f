# A failover beside a far backup that is copying takes over 3 s
Area: Replication

- **Showed.** The primary dies just as the only other copy, 200 ms away, begins to copy what it missed. Clients waited 3.1 to 3.5 s in 3 runs of 11, and the test was then moved to 150 ms.
- **Cause.** Nothing commits until the copy has ended. It, the election and the clients' backlog each take several round trips. [Earlier work](restart-and-copy-stalls.md#a-far-backup-that-is-copying) brought it down from 6 s.
  The idle link's window began at 1 MB, and being paced it grew by only six tenths in a round trip, so 26 MB took seven. And the backup dropped the entries that the new primary sent during the copy, and had to ask for them again.
- **Fix.** The source of a far copy opens its window to 8 MB, unless that link has ever been found full. A backup keeps up to a window of the entries that come during a copy, and takes them after it, as if they had been late.
- **Result.** At 150 ms the copy takes 0.7 s where it took 1.2 to 1.5, and the promotion comes after 1.15 s where it came after 1.8 to 2.0. On four cores clients waited 1.6, 1.7 and 2.0 s, and at 200 ms 2.1 and 2.4 s. While the machine's host took a fifth of its time they waited 2.9 s at 150 ms.
  On four free cores of a Zen 5, ten runs at 200 ms waited 1.8 to 2.1 s. In a trace the copy ended after 0.9 s, the promotion came after 1.4 s, and the backlog took three or four round trips.
- **Open.** That leaves too little room for a crowded machine, where the backlog alone takes over a second. Two round trips could still go: the dial that shows the source to be far, and the one that confirms a gateway's record of the term's first entry.
- **Test.** `lagging::a_primary_may_die_just_as_a_backup_200_ms_away_begins_to_copy`. It excuses a wait of up to 6 s, and nothing else. At 150 ms, `lagging::a_primary_may_die_just_as_a_far_backup_begins_to_copy` excuses nothing.
  `replica`'s `a_copy_that_a_new_primary_waits_for_*` counts the round trips after the copy.
  On a slow machine the small twins could wait for ever for a copy, since their few transfers had not taken the log past the paused backup. The pause now also lasts until it has.
- **Cost.** A thin path may lose most of those 8 MB once. A backup that copies may hold 8 MB more.
