# Beside slow disks, no election ever ended
Area: Replication

- **Showed.** An independent check of the fixes gave two disks syncs of 700 ms, or one of 2 s, and killed or drained the primary. The service held until the disks were quick again, with a new term every 1.2 s.
  A [handover for a disk that hangs](hung-disk.md) led a service in memory into the same state.
- **Cause.** A candidate had a fixed 1.2 s, in which its vote and then its voter's must be saved. Each grant came for a term that was over.
  And a primary that handed over stood again after 0.6 s, won with its quicker disk, and handed over again.
- **Fix.** The first time doubles with each term that brings no primary, and the second with each handover that comes back, up to 16 times their length (`replica/src/election.rs`).
- **Later.** An independent check of this fix had a service in memory moved, for balance, to a backup with a slow disk. Each try cost twice the last, up to 9.6 s. Now only a primary that must go waits longer: `a_handover_for_balance_*`.
- **Rallies.** One had a fixed 2.4 s for two syncs in a row. And a leader counted as absent while it saved its pledge, so the other two outbid it, and then gave way to it again.
  Its own sync no longer counts. Each rally that runs out while a living follower saves, or that went without a disk which then came back, doubles the time for those that are still heard,
  and the wait before the next goes without a disk (`replica/src/rally.rs`). A dead follower costs what it did.
- **Handovers.** With syncs of up to 4 s, drawn at random for all three, one in eight had not ended after ten minutes. Now all of 6,000 end within one. There were three more causes.
  A handover began again with 1.2 s, just after an election that had needed more. One refusal ended a candidacy while the third voter saved its grant. And a new leader was deposed while it saved its first entry.
  The last two get more time only after two terms in vain.
- **SIGTERM.** Beside one backup with a slow disk, that held a service in memory for 4 to 14 s. The daemon left as soon as there was a successor, which then needed that disk to save its term.
  Now it stays until both others have saved that, within its 10 s (`node/src/agent/stopping.rs`). [That was too short](vote-behind-a-backlog.md).
- **Later.** An independent check of that fix saw the node which stayed, having no primaries, get those of other services, and new services too. One bounced through 20 terms, and a `run` never ended.
  Now its replicas tell their primaries that they won't lead, and its record says that it stops, so it gets no new ones. It had also waited for its own disk, if that was full. Tests: `a_backup_that_has_resigned_*`, `*_does_not_wait_for_its_own_disk`.
- **Tried.** Calling those that have pledged again, so that they wait for as long as the rally lasts. Where a rally crossed an election, the simulator then found a stall of over 3 s.
- **A reboot beside two such disks.** Two voters whose syncs took 3 s sometimes never seated a third that had rebooted: 61 of 1,500 reboots that were drawn to hit this. There were three causes.
  A voter stood aside for 0.7 s, while its pre-vote still waited for its disk. A primary that was deposed before it had saved its first entry set the doubling back. And a rally without one disk cut the slow election short.
  Now an election counts as finished only when its term has a commit, and both other waits grow with it. None of 6,000 holds, and they take 19 s on average. With any one of the three left out, 21 to 42 of 1,500 still held.
  The simulator then split a vote twice in 0.1 s, and both candidates stood aside for 4.8 s. So those waits also go by how long the last term took: `seeds::candidates_whose_votes_*`. That change had no independent check.
  Giving a rally's leader the doubled time too made it worse: 246 held. Test: `two_disks_whose_syncs_take_three_seconds_*`.
- **Tests.** In `replica`, `an_election_ends_though_*`, `a_rally_ends_though_*`, `a_handover_ends_though_*`, `a_primary_with_a_slow_disk_is_relieved_*` and `a_primary_that_has_resigned_*`. And `machines::a_node_that_is_stopped_stays_*`.
- **Cost.** After several failed terms in a row, a rally waits longer for a candidate that has died, or for a disk that has stopped. Such an election still takes many seconds. A stopping daemon stays about 0.3 s longer, and up to a minute beside a slow disk.
- **Later.** During a change of members, a candidate took a voter who had answered for one who was still saving, and waited 4.8 s after a split vote. The simulator found that in four seeds. Test: `seeds::a_split_vote_*`.
- **One more cost,** which an independent check measured. If all three nodes get SIGTERM at once, the primary's daemon stays for its whole 10 s, where it left after 0.6 s. Clients wait that much longer if none is started before all have ended.
- **Two that take turns.** An independent check on real daemons, by a model, still saw 4 of 48 services hold for two minutes after such a reboot, against 6 of 24 before. Their term rose every 5.3 s, with no doubling.
  A trace of the votes showed no split. The quick replica rallied without whichever slow one was saving. That one came back with the longest log, learnt of the new term, and had to save again.
  The wait before such a rally neither grew nor began anew, since both needed a moment at which all disks counted. Now each disk has that wait from when it last counted, and one that comes back from saving doubles it.
  The unit rig shows it once its primary goes on cutting epochs that nobody gets. Test: `a_quick_disk_does_not_outbid_*`. In one run on real daemons none of 24 services held, and the longest wait was 64 s.

  | Of 2,000 reboots in the rig | Held for 150 s | Over 60 s | Nine in ten within |
  |---|---|---|---|
  | Syncs of 2.8 to 4 s, before | 11 | 28 | 47 s |
  | after | 0 | 3 | 39 s |
  | Syncs of 0.7 to 2.8 s, before | 1 | 2 | 23 s |
  | after | 0 | 0 | 21 s |

- **Tried in vain,** each on top of that, in 500 reboots. A longer pause after a split vote changed nothing. A candidate that gives its voters twice its own sync had 27 take over 60 s, against none.
  Asking for votes during its own sync, if the third voter has restarted, had 10 against 2.
- **Open.** Such an election still takes many syncs in a row: 11 s in the median, and 82 s at worst.
