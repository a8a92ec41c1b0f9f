# One lost rack held a service that was growing or shrinking

- **Showed.** During `update --replicas`, in three racks, it held until the rack came back.
- **Found by** an independent check of the core, by a model.
- **Cause.** Seats changed one at a time. Of four voters two share a rack, and a quorum is three.
- **Fix.** Both seats are added or dropped in one joint membership. The three and the five each keep a majority without any one rack.
- **Test.** `a_group_never_has_four_voters_*`, in `replica`.
- **Cost.** The first newcomer has no vote until the second is current.
- **Later.** An independent check of lost racks, by a model, drained a backup's node during the growth. Its seat went to the first newcomer, which had been placed as a fourth copy, in another voter's rack.
  Now a group of another size than its placement goes to that in one step, and before then replaces only a voter that isn't current. So such a drain waits for all newcomers. Test: `a_drain_during_growth_*`.
- **A silent voter.** A further check paused the drained node for 2 s. Its seat then went as before, and a lost rack held the service. Replicas don't know racks, so the placement's order now tells them:
  the controller keeps its first three members in different racks, and only those can take one of three seats. So a drain's seat no longer waits for the other newcomers either.
  Tests: `nor_does_a_drained_voter_*` and `a_drained_voter_gives_its_seat_*` in `replica`, and `the_first_three_of_five_*` in `control`. It costs a lost voter's seat a wait for one particular newcomer.
- **Weighed.** Racks in the message that carries a placement. That changes the protocol, and every replica would have to repeat the controller's choice.
- **Open.** If a newcomer dies and no node is free, the drain doesn't end: the controller keeps a leaver's copy until all members are current. `status` calls newcomers that wait for a seat "behind".
