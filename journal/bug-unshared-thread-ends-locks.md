# A thread with its own descriptors ended its process's locks

- **Showed.** A thread called `unshare(CLONE_FILES)` and ended. Another process could then take a record lock that the first still relied on.
- **Found by** a tester of clients and real servers.
- **Cause.** Our locks belong to a process, and any of its threads' closes ended them. Linux's belong to a table of descriptors.
- **Fix.** Such a thread's close ends no lock while the first thread has that file open (`kernel/src/fs/locks.rs`). To give locks to tables would change the saved state.
- **Test.** `syscalls::file_locks::a_thread_with_its_own_descriptors_ends_no_lock_of_its_process`.
- **Cost.** If that thread took the lock itself, and the first has the file open too, it lasts until it is unlocked or the first closes the file.
