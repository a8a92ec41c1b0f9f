# A file named `/dev/shm` could hang the kernel on every machine
Area: The kernel and memory

- **Showed.** A program put a file in the place of `/dev/shm`, unlinked it while it was open, and called `fstat`. That never returned, after a failover either, and no client was served.
- **Found by** an independent check of the core, with a fuzzer of calls.
- **Cause.** An unlinked file beneath `/dev/shm` takes that directory for its parent, to [keep its device](database-skips-fsync.md). The directory was known by its name alone, so this file became its own parent.
- **Fix.** Only a directory counts (`kernel/src/fs/tree.rs`). No other kind of inode is then anyone's parent.
- **Test.** `files::a_file_that_has_taken_the_name_of_shared_memory_*`, in `sandbox`.
- **Cost.** None.
