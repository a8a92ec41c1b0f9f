# One lost rack held a service that was growing or shrinking
Area: Replication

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
  Tests: `a_drained_voter_that_falls_silent_gives_no_seat_of_three_to_a_fourth_copy` and `a_drained_voter_gives_its_seat_*` in `replica`, and `the_first_three_of_five_*` in `control`. It costs a lost voter's seat a wait for one particular newcomer.
- **Weighed.** Racks in the message that carries a placement. That changes the protocol, and every replica would have to repeat the controller's choice.

## Two replacements at once

- **Found by** an independent check of five replicas, by a model, which read the code.
- **Cause.** The controller vets the old placement and the new, and no mix of them. The first newcomer took either leaver's seat, so one rack could have three of five voters, or two of three.
- **Fix.** If several voters are to go, one that works keeps its seat until the whole placement can take over (`reconfiguration.rs`).
- **Tests.** `voters_that_work_give_up_*` and `a_lost_voters_seat_*`, in `replica`.
- **Cost.** Such a drain waits for the slower newcomer.
- **Left.** A voter that is silent or can't save gives its seat to either newcomer, in whatever rack. That takes away no working vote. But had it waited for that voter's return, the racks might have been better.

## A drain beside a lost newcomer

- **Showed.** With no node free, the drain never ended, and `status` called the other newcomer "behind".
- **Found by** an independent check of lost racks, by a model. The second cause showed while the cluster test was written.
- **Cause.** The controller kept a leaver's copy until all members were current voters. And the lost newcomer could be the very one that was to take the drained seat.
- **Fix.** Only members with a seat count, since no other needs a leaver to rally (`seated_members`). A lost newcomer that can't be replaced changes places with one that is ready (`pass_over`).
- **Tests.** `five_replicas::a_drain_ends_though_*`, and `a_drain_ends_once_its_seat_is_taken_*` in `control`.
- **Cost.** Two of the three voters may then share a rack until the growth ends, as after any drain with no better node.
- **Open.** An independent check, by a model, let the newcomer die first, and then a voter. The service had two voters after 59 s, twice, while the other newcomer waited for a seat.
  A dead voter with nowhere to go stays a member, so `pass_over` does nothing. To try: let it change places with a ready newcomer, and have the primary give up a silent voter that is not among the first three.
