# An update replaced a database's tables, and kept its log

- **Found by** an independent check of the documented limits, by a model.
- **Showed.** A server had `db/tables` open for writing, and had written only `db/log`. A release came with a rebuilt seed, and 20 synced payments moved to another account. `cp` had no check at all.
- **Cause.** [The rule](safe-updates.md) looked only at the folders that a file lies in, and only at what had been written so far.
- **Fix.** Two more signs (`kernel/src/fs/update/written.rs`).
  - A file that is opened for writing gets its object at once, as one that is mapped for writing always did. So it counts as written, with no new saved state.
  - A folder that came without code is one database, wherever in it the program has written. Files that are named like settings or pages are exempt.

  `cp` refuses to replace a part of such a database, or a file that is open for writing, unless it has `--overwrite` (`copies.rs`).
- **Tests.** `life::own_files::an_update_changes_no_part_*` and `a_copy_replaces_no_part_*`.
- **Cost.** More refusals. SQLite opens even a file that it only reads for writing, so the data beside that takes `--overwrite`.
  A `cp` that replaces data looks through the folders above it while clients wait. With 300,000 names that took 1.2 s, so it now stops at 30,000 in each.
- **Still open.** With `app/server.py`, `app/log`, and an `app/tables` that is only ever read, the tables change freely. `an_update_leaves_tables_that_are_only_read_*` is expected to fail.
  Files and calls are the same as those of a server with `app/templates` beside `app/data`, whose update must go on working. Whether the log is synced doesn't tell them apart either, since that server syncs its data too.
