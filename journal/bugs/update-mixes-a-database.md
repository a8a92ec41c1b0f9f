# An update mixed a database with a new version of its seed
Area: Commands and control

- **Showed.** `update --copy` brought new code, and a rebuilt `shop.db`. SQLite had 100 confirmed rows in `shop.db-wal`, so the main file was unwritten, and was replaced under its log. The rows were gone.
  The same happened when the seed brought a `-wal` of its own, which was put beside the live file. And a line that dropped its `--copy` would have deleted a server's unwritten tables.
- **Found by** an independent check of the operator's tools.
- **Cause.** Each file was judged alone.
- **Fix.** A database is left whole once the program has written to it (`kernel/src/fs/databases.rs`). It is known by its logs' names, or by a file that its server always writes. The log names what was left.
  That check also saw `/tmp` go with a copy that had had it. The standard folders now stay.
- **Test.** `life::updates::an_update_leaves_all_files_of_a_database_that_is_in_use`.
- **Cost.** A few more lookups for each changed file. A file in such a server's folder can be changed only by `cp`, unless it is named as settings or a key.
- **Later.** An independent check of this fix had a server `kv` that wrote `kv.wal`, and so was never updated. An executable or a script is no database now. And settings that have no new version stay, as do PostgreSQL's tablespaces. Another check saw a folder `PG_dump_2026` taken for one, so the name must now be exact.
  To keep one only if a ledger of the same update had been written was tried, and taken out: a third check moved the data folder, and lost tables again. So the tablespace of a seed that has never run is not updated either.
  A fourth check restored a backup into a new folder by `update --copy`, and got all but its tablespace. Only one that is there already is kept now. The same test has that.
- **Then open.** A database of another kind is still judged file by file. Only names can tell its unwritten tables from code that lies beside them, which an update must replace. `an_update_leaves_a_database_of_an_unknown_kind_*` was expected to fail.
- **Weighed.** To keep each file that was ever opened for writing. That misses tables that were never opened, a new log, and every service that is running already.
- **Then open too.** A fifth check restored one backup by `update --copy`, undid that, and restored another. PostgreSQL served the first one's tablespace, for the reason above. `a_tablespace_that_has_never_run_*` was expected to fail.
- **Closed.** The list is gone. [One rule](../decisions/safe-updates.md) for every folder in which the program has written covers both open cases, and their tests pass.

The guesses here have since given way to [paths that the operator names](../decisions/named-releases.md).
