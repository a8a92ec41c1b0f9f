# Python ran old code after `cp`, and after a file had come back
Area: Commands and control

- **Found by** an independent check of the documented limits, by a model.
- **Showed.** `PRICE = 10` became `PRICE = 20` with the same size and time, by `cp`, or by one `apply` that dropped the file and one that brought it back. Clients got 10.
- **Cause.** [A new time](update-keeps-a-files-time.md) was given only when an update replaced a file.
- **Fix.** `cp` gives one too, and so does an update to a library that it adds. Python's own `.pyc` of that file is deleted, since no time tells two versions of one second apart, and a system file takes its tree's time when it is opened (`kernel/src/fs/update/caches.rs`).
- **Test.** `life::own_files::python_runs_each_new_version_*`.
- **Cost.** A `.pyc` that comes with an added `.py`, and goes by time, is compiled again.
