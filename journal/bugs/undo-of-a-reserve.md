# `update --undo` after a new `--reserve` undid the update before that
Area: Commands and control

- **Showed.** The old command came back, with a restart that nobody had asked for, and the reserve stayed.
- **Found by** an independent check of the operator's tools.
- **Cause.** Only a change of the spec counted as an update to go back from, and the reserve is not in the spec.
- **Fix.** A change of either is remembered, with both.
- **Test.** `life::updates::undo_takes_back_a_new_reserve_and_nothing_before_it`.
- **Cost.** An optional field in a service's record.
