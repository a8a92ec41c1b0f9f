# One lost rack held a service that was growing or shrinking

- **Showed.** During `update --replicas`, in three racks, it held until the rack came back.
- **Found by** an independent check of the core, by a model.
- **Cause.** Seats changed one at a time. Of four voters two share a rack, and a quorum is three.
- **Fix.** Both seats are added or dropped in one joint membership. The three and the five each keep a majority without any one rack.
- **Test.** `a_group_never_has_four_voters_*`, in `replica`.
- **Cost.** The first newcomer has no vote until the second is current.
