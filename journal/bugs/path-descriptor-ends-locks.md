# Closing an `O_PATH` descriptor ended the process's locks
Area: The kernel and memory

- **Showed.** Four processes added to a counter under `lockf`, and called `lchmod` on its file meanwhile. 866 to 890 of 1,200 updates were lost.
- **Found by** an independent check of clients and real servers.
- **Cause.** Closing any descriptor of a file ends the process's record locks on it. Linux leaves out those of `O_PATH`, and the C library opens one for `lchmod`.
- **Fix.** So do we (`kernel/src/fs/locks.rs`).
- **Test.** `syscalls::file_locks::closing_a_descriptor_of_a_path_ends_no_lock`.
- **Cost.** None.
