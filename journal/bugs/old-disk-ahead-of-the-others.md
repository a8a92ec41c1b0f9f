# A power cut held a service whose one old disk had caught up beyond the others
Area: Replication

- **Showed.** One disk was rolled back, and its replica caught up, with no seat yet. The other two disks were full, so it got five entries further than they. Then all three lost power, and the service held.
- **Found by** an independent check, with the simulator: seed 771000096 of the usual mix.
- **Cause.** That disk doesn't count, and has entries that an operator might have seen, beyond the best log that does. All three might have stored those, and the other two be old, so the gateways' word is not enough.
- **Fix.** That log leads, since it has all that the others have (`replica/src/rally.rs`). It adds nothing to their majority, and every gateway must vouch as before.
- **Test.** `scripts::rallies::a_power_cut_does_not_hold_*`, with a wiped disk. The model `rally` allows the same step, and finds no loss, also with one disk wiped and two rolled back.
- **Cost.** None is known.
