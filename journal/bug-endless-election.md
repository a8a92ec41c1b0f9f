# Beside slow disks, no election ever ended

- **Showed.** A tester of the fixes gave two disks syncs of 700 ms, or one of 2 s, and killed or drained the primary. The service held until the disks were quick again, with a new term every 1.2 s.
  A [handover for a disk that hangs](bug-hung-disk.md) led a service in memory into the same state.
- **Cause.** A candidate had a fixed 1.2 s, in which its vote and then its voter's must be saved. Each grant came for a term that was over.
  And a primary that handed over stood again after 0.6 s, won with its quicker disk, and handed over again.
- **Fix.** The first time doubles with each term that brings no primary, and the second with each handover that comes back, up to 16 times their length (`replica/src/election.rs`).
- **Later.** A tester of this fix had a service in memory moved, for balance, to a backup with a slow disk. Each try cost twice the last, up to 9.6 s. Now only a primary that must go waits longer: `a_handover_for_balance_*`.
- **Open.** A rally, as after a power cut, still has a fixed 2.4 s for its two syncs. Nothing but that time ends a rally whose follower has died, so doubling it would lengthen other holds.
  And a new leader whose own sync takes over 1.5 s can be deposed for its silence. With two disks of 2.5 s, a failover took 20 s in the test's group, and a handover from a quick disk 62 s.
  A primary that must go still waits longer each time. Beside a backup with a slow disk, SIGTERM to its daemon held a service in memory for 4 to over 14 s.
- **Tests.** In `replica`, `an_election_ends_though_syncs_take_seconds`. For what is open, `a_rally_ends_though_syncs_take_seconds` and `a_handover_ends_though_*`.
- **Cost.** After several failed terms in a row, a rally waits longer for a candidate that has died. Such an election still takes many seconds.
