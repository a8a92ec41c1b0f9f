# A rollout's own undo deleted a database
Area: Commands and control

- **Found by** an independent check of updates and rollouts, by a model.
- **Showed.** A release added `invoices.db` beside a log, which took `--overwrite`. Clients committed 20 rows. The rollout failed, undid the update, and so deleted the file.
- **Cause.** The undo took over all of the update's overrides.
- **Fix.** It takes over only `--keep`, and not that of a folder in which something was overwritten, since "undone" would then be false (`model/src/overrides.rs`).
- **Of the same kind,** from that check and from reading. Each was an override that reached further than its operator had been told.
  - `--overwrite FOLDER` replaced a file that the program wrote after the refusal, as Redis does when it stops, or that the refusal's 64 lines had no room for. A written file now takes its own path (`kernel/src/fs/update/rule.rs`).
  - An update that came while another was stopping brought that one's files without its `--keep`. An independent check of the operator's tools lost 20 rows that way. It is refused now. And a `--keep` that was added to a repeat of an unfinished update was ignored (`understudy/src/overrides.rs`, `update.rs`).
  - After a `cp`, `update --copy FILE --overwrite PATH` with the first file did nothing, and exited with 0. It fails now, and any other `--overwrite` that has nothing to do says so.
- **Tests.** In `life::own_files`: `a_rollouts_undo_*`, `only_its_own_name_*` and `an_update_that_overtakes_*`.
- **Cost.** A bad setting beside a log is no longer undone by itself: its canary stays down until the operator types the undo. To replace many written files, delete them with `exec` first.
- **Weighed, and not built.** To let the undo overwrite files that still hold what the update brought. SQLite's main file does, while all its rows are in its log.
  And to have `--overwrite` put back a file that the update doesn't change. Each repeat of the first command would then have emptied the database.
