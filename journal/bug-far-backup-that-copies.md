# A failover beside a far backup that is copying takes over 3 s

- **Showed.** The primary dies just as the only other copy, 200 ms away, begins to copy what it missed. Clients waited 3.1 to 3.5 s in 3 runs of 11, and the test was then moved to 150 ms.
- **Cause.** Nothing commits until the copy has ended. It, the election and the clients' backlog each take several round trips.
- **Open.** [The ways that were weighed](restart-and-copy-stalls.md#a-far-backup-that-is-copying) brought it down from 6 s, and no further.
- **Test.** `lagging::a_primary_may_die_just_as_a_backup_200_ms_away_begins_to_copy`. It excuses a wait of up to 6 s, and nothing else. At 150 ms, `lagging::a_primary_may_die_just_as_a_far_backup_begins_to_copy` excuses nothing.
- **Cost.** Time only: no connection or answer is lost.
