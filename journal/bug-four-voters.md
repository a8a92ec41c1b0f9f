# One lost rack held a service that was growing or shrinking

- **Showed.** During `update --replicas`, in three racks, it held until the rack came back.
- **Found by** an independent check of the core, by a model.
- **Cause.** Seats changed one at a time. Of four voters two share a rack, and a quorum is three.
- **Fix.** Both seats are added or dropped in one joint membership. The three and the five each keep a majority without any one rack.
- **Test.** `a_group_never_has_four_voters_*`, in `replica`.
- **Cost.** The first newcomer has no vote until the second is current.
- **Later.** An independent check of lost racks, by a model, drained a backup's node during the growth. Its seat went to the first newcomer, which had been placed as a fourth copy, in another voter's rack.
  Now a group of another size than its placement goes to that in one step, and before then replaces only a voter that isn't current. So such a drain waits for all newcomers. Test: `a_drain_during_growth_*`.
- **Open.** A further check paused the drained node for 2 s. Its seat then goes as before, and a lost rack holds the service. Replicas don't know racks. `nor_does_a_drained_voter_*` is expected to fail.
  And if a newcomer dies and no node is free, the drain doesn't end, as before, but its node now keeps its vote too. `status` calls newcomers that wait for a seat "behind".
