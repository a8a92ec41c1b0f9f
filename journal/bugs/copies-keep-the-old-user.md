# After `update --user`, the program could not read its own copies
Area: Commands and control

- **Found by** an independent check of updates and rollouts, by a model.
- **Showed.** A secret with mode 600 stayed the old user's. `apply` gave it to the new one.
- **Cause.** Only new copies were given an owner.
- **Fix.** The old user's copies go to the new one (`sandbox/src/base/copy.rs`). A change of only a mode or an owner draws no objection, keeps what was written, and brings back no deleted file.
- **Test.** `life::own_files::a_new_user_gets_*`.
- **Cost.** None. Files that the program has made keep their owner, as with `apply`.
