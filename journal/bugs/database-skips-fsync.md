# MariaDB never synced its commits
Area: The kernel and memory

- **Showed.** With `--durability memory`, 20 to 29 of 200 confirmed commits were gone after a power cut of all three machines. The server had made no `fsync` for them, and natively made 203.
- **Found by** an independent check of clients and real servers.
- **Cause.** Every file had the same `st_dev`, `/dev/shm` too. InnoDB takes a log on that device for persistent memory: it maps it, and commits without a call.
- **Fix.** A program sees `/dev/shm` and what is under it on a device of its own, and in the table of mounts (`Node::shown_stat`). Saved state, such as the keys of locks, keeps the old number.
- **Test.** `life::updates::mariadb_syncs_each_commit`, and `syscalls::special_files::shared_memory_is_on_a_device_of_its_own`.
- **Cost.** `rename` and `link` into or out of `/dev/shm` fail with `EXDEV`, as on Linux. A `stat` looks at the file's ancestors. A MariaDB that is already running keeps its mapping: restart it.
- **Then,** a second check removed a folder in `/dev/shm`, and its open and linked files changed device. Such a file now remembers `/dev/shm` itself as its folder, and `/proc` names it so. At first a removed folder did too, which bent its `..`, as a third check found.
  Test: `syscalls::special_files::a_file_of_shared_memory_keeps_its_device_when_its_folder_goes`.
- **Then,** review found more of the kind. `statfs` and the table of mounts called the whole tree `tmpfs`: they now say `ext4`, outside `/dev/shm`. A file of `memfd_create` had the tree's device, and now has its own.
  One of `O_TMPFILE` in `/dev/shm` changed device when its folder went. Tests: `only_memory_passes_for_memory` and `a_nameless_file_of_shared_memory_*`, beside the others.
- **Left as it is.** A removed folder of `/dev/shm` that is still open shows the tree's device once its parent is gone too. It can hold no file.
