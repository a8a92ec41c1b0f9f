# One backup with a clock that was ahead hid all later ones from `restore --at`
Area: Commands and control

- **Showed.** After one backup that was dated tomorrow, `--at 2s` gave up 30 writes which a later backup had.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** A backup's name was its place in the order and its date, so each later one was dated tomorrow too.
- **Fix.** Each has its own clock's time as well, for `--at`, `--list` and the metric. `backup` warns of one from the future.
- **Test.** `a_new_backup_is_the_latest_though_*`, in `vault`.
- **Cost.** `--at` and `--list` read each backup's small file.
