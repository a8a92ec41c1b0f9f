# An update replaced a database's tables, and kept its log
Area: Commands and control

- **Found by** an independent check of the documented limits, by a model.
- **Showed.** A server had `db/tables` open for writing, and had written only `db/log`. A release came with a rebuilt seed, and 20 synced payments moved to another account. `cp` had no check at all.
- **Cause.** [The rule](../decisions/safe-updates.md) looked only at the folders that a file lies in, and only at what had been written so far.
- **Fix.** Two more signs (`kernel/src/fs/update/written.rs`).
  - A file that is opened for writing gets its object at once, as one that is mapped for writing always did. So it counts as written, with no new saved state.
  - A folder that came without code is one database, wherever in it the program has written. Files that are named like settings or pages are exempt.

  `cp` refuses to replace a part of such a database, or a file that is open for writing, unless it has `--overwrite` (`copies.rs`).
- **Tests.** `life::own_files::an_update_changes_no_part_*` and `a_copy_replaces_no_part_*`.
- **Cost.** More refusals. SQLite opens even a file that it only reads for writing, so the data beside that takes `--overwrite`.
  A `cp` that replaces data looks through the folders above it while clients wait. With 300,000 names that took 1.2 s, so it now stops at 30,000 in each.
- **Then** there remained an `app/tables` that is only ever read, beside `app/server.py` and `app/log`. Its calls are those of a server with templates beside its data.
  So doubt now refuses: a file that the program has read doesn't change freely if it has written anywhere in the same tree, unless its name marks it as code, a setting or a page (`may_be_table`).
  The time of access tells what was read, so there is no new saved state. That a file is pinned would not do, since an update pins all that it brings.
  Tests: `an_update_leaves_tables_that_are_only_read_*`, and `code_pages_and_unread_files_*` for what must go on working.
  It costs an `--overwrite` for a lookup table beside a log.
- **That refused the undo of a canary** which had read a bad data file and logged a line, as an independent check by a model found. A rollout's undo now disregards plain logs (`is_plain_log`). To disregard every file would put old tables under a new redo log.
  Test: `a_rollouts_undo_brings_back_data_*`.
- **A log of text that is replayed,** and named like `events.log`, passed for a plain one, so that undo could put old tables under confirmed writes. A name is no evidence. The undo now disregards logs only if nobody has heard from the program since its update (`has_confirmed_nothing`).
  Only its present run is known to be silent, so a service that has ever spoken, and may have been restarted, is left to the operator.
  The undo said so by a path that is none, among those to overwrite. It has a field now, which is set only when no node is of the last release: such a node drops the field, and then takes the spec for another.
  Test: `a_rollouts_undo_leaves_data_beside_a_plain_log_*`.
- **Tables and a log with no folder of their own in common,** as in `/opt/app` and `/var/lib/app`, look like any program and its data. Doubt now refuses there too: any written file counts against data that was read (`possible_log_of`).
  Files in folders that Linux may empty at a boot don't count, or each pid file would. Nor is a distribution's own data held to it, or each new image would be refused for its time zones.
  Test: `an_update_leaves_tables_whose_log_*`. It costs an `--overwrite` for each changed lookup table of a program that writes anywhere, and such an update is not undone by itself.
- **Two gaps in that,** found by an independent check of the commands, by a model. A program that first answered during the undo's grace got old tables under its confirmed writes, so the primary now asks again after the stop. And a silent run's undo was refused for data in other trees, which no longer counts there.
  With `--restart`, a service that has ever spoken is not known to be silent, and its undo still takes `--overwrite`.
  Tests: `so_it_does_if_the_first_answer_*`, `a_silent_runs_undo_*`.
- **Left.** Tables that are named like pages or settings, or read with `O_NOATIME`, are taken for what they look like: their program's calls are those of one whose pages must change.
  `cp` looks only in the same tree. Its operator has named the very files, and clients would wait while it looked through all others.

The guesses here have since given way to [paths that the operator names](../decisions/named-releases.md).
