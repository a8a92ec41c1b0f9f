# A thread with its own descriptors ended its process's locks
Area: The kernel and memory

- **Showed.** A thread called `unshare(CLONE_FILES)` and ended. Another process could then take a record lock that the first still relied on.
- **Found by** an independent check of clients and real servers.
- **Cause.** Our locks belong to a process, and any of its threads' closes ended them. Linux's belong to a table of descriptors.
- **Fix.** A table owns its locks here too, once it is a further one of its process, or is shared by two processes (`kernel/src/fs/locks.rs`). Any other goes by its process's name, as before.
  All 600 random scripts of an independent check now end as on Linux.
- **Test.** Five in `syscalls::file_locks`, from `a_thread_with_its_own_descriptors_*` on, and `files::a_lock_ends_with_a_close_*`, in `sandbox`.
- **Cost.** Saved state has one more kind of record and of owner, which only such programs use, and which an earlier build can't read. Threads that parted under an earlier build still share their locks.
  The lock of a table that processes share names any one of them.
- **Tried in vain.** To keep a lock while the first thread's table, or an older one, has the file open. That needed no new state, but in those scripts one lock still ended too early, and 14 too late.
