# A crashed canary stayed down, since it had opened a new SQLite file
Area: Commands and control

- **Found by** an independent check of updates and rollouts, by a model.
- **Showed.** A release added a lookup table, and code that crashed. The rollout's undo was refused, though no byte had been written.
- **Cause.** [A file that is opened for writing counts as written](update-mixes-tables.md), and the undo would have deleted it.
- **Fix.** The undo is rehearsed first, and keeps each written file that the update had added (`understudy/src/rollout/undo.rs`). That leaves out one that took `--overwrite`, since it may lie among the old program's data.
- **Test.** `life::own_files::a_rollouts_undo_leaves_a_new_file_*`.
- **Cost.** One more rehearsal. The file stays the program's, so the next release that brings it needs `--keep` or `--overwrite`.
- **Then** the undo was still refused if the release had also changed a setting in that folder. A file that the next release lacks, and that is kept by its own name, now doesn't count against settings (`kernel/src/fs/update/rule.rs`).
  Test: `a_rollouts_undo_brings_back_a_setting_*`.
- **Refused on purpose.** Other data beside it doesn't go back, since the new file may be the log of those tables. Nor does an opened file that the release had replaced, whose log may be anywhere.
